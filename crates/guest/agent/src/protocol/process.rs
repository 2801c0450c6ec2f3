//! The messages of the service `process.Process`.

use std::num::NonZeroU64;
use std::ops::Not;

use roost_types::Pairs;
use serde::{Deserialize, Serialize};

use super::{Blob, Empty};

/// A command with this variable set to `1` keeps its machine awake until it exits.
pub const KEEP_AWAKE: &str = "ROOST_KEEP_AWAKE";

/// What a piece of output counts for besides its bytes, so that tiny pieces are acknowledged too.
pub const PIECE_OVERHEAD_BYTES: usize = 64;
/// A client that acknowledges output must do so once the pieces that it has dealt with since the
/// last time take this much of that room.
pub const ACKNOWLEDGE_BYTES: usize = 256 << 10;

/// How many of the latest idempotency keys an agent remembers at least.
pub const REMEMBERED_KEYS: usize = 25_000;

/// The client that every poll of a command's output names. The command does not wait for it. An older agent
/// takes it for one reader, so no number of polls makes that forget another.
pub const POLLER: u64 = u64::from_be_bytes(*b"any poll");

/// The checksum of a command's output up to the end of `bytes`, given that of all before them.
pub fn extend_checksum(before: u32, bytes: &[u8]) -> u32 {
    let mut hasher = crc32fast::Hasher::new_with_initial(before);
    hasher.update(bytes);
    hasher.finalize()
}

/// What to run.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(default)]
pub struct Program {
    /// A path, or a name to look for in `PATH`.
    pub cmd: String,
    /// Its arguments.
    pub args: Vec<String>,
    /// Added to the machine's environment.
    pub envs: Pairs,
    /// Where to start, if not in the user's home.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub cwd: Option<String>,
}

impl Program {
    /// What runs `script` in a login shell, as E2B's SDKs do.
    pub fn of_script(script: String) -> Self {
        let args = vec!["-l".into(), "-c".into(), script];
        Self { cmd: "/bin/bash".into(), args, ..Self::default() }
    }
}

/// A terminal.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
#[serde(default)]
pub struct Terminal {
    /// Its size.
    pub size: Size,
}

/// The size of a [`Terminal`].
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
#[serde(default)]
pub struct Size {
    /// Characters in a line.
    pub cols: u16,
    /// Lines.
    pub rows: u16,
}

/// `Start`: runs a command, and answers with a stream of [`EventMessage`].
///
/// An older agent would take no notice of `once` and `input`. So a call with either is named `StartOnce`.
#[derive(Debug, Default, Serialize, Deserialize)]
pub struct Start {
    /// What to run.
    pub process: Program,
    /// The terminal to run it in, if any.
    pub pty: Option<Terminal>,
    /// A name to find it by.
    pub tag: Option<String>,
    /// Whether it has input; by default it has.
    pub stdin: Option<bool>,
    /// Roost's own: how the client takes the output.
    #[serde(default)]
    pub reading: Reading,
    /// Roost's own: the number that a client which acknowledges has chosen, as in its [`Place`].
    pub client: Option<u64>,
    /// Roost's own: after how long it is killed, with all that it has started, unless it has ended.
    pub timeout_ms: Option<u64>,
    /// Roost's own: if a command has been started with this key, the call attaches to that by its tag.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub once: Option<Once>,
    /// Roost's own: all of its input, which it gets whatever becomes of its client.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub input: Option<Blob>,
}

/// What makes a [`Start`] safe to repeat.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Once {
    /// A hash of the client's idempotency key.
    pub key: u64,
    /// A hash of what it has asked for, which must be the same in a repeat.
    pub fingerprint: u32,
    /// The machine's life, which the agent takes from [`super::LIFE_HEADER`].
    #[serde(skip)]
    pub life: Option<NonZeroU64>,
}

/// How a client takes a command's output.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "camelCase")]
pub enum Reading {
    /// It never says what has arrived. E2B's SDKs are like this.
    #[default]
    Silent,
    /// It calls [`Acknowledge`], and the rest of the output is kept for it even if its stream breaks.
    Acknowledged,
    /// It wants none, so its stream ends after the first event.
    Detached,
}

/// How much one client has had the agent do. An agent that remembers less has gone back to saved
/// state since.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Place {
    /// A number that the client chose at random.
    pub client: u64,
    /// How many bytes of input, or how many calls on files.
    pub offset: u64,
}

/// Which command is meant.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(rename_all = "camelCase")]
pub enum Which {
    /// The one with this process id.
    Pid(u32),
    /// The newest with this tag.
    Tag(String),
}

/// `Connect`: attaches to a command, and answers with a stream of [`EventMessage`].
#[derive(Debug, Serialize, Deserialize)]
pub struct Attach {
    /// The command.
    pub process: Which,
    /// Roost's own: how many bytes of its output the client has. By default, all that some client
    /// is known to have.
    pub offset: Option<u64>,
    /// Roost's own: their checksum. A machine that went back may have written others instead.
    pub checksum: Option<u32>,
    /// Roost's own: how much of the client's input the command had taken. A client that gives an `offset`
    /// without this asks to take the place of the one that started the command, as `roost exec --offset` does.
    pub input: Option<Place>,
    /// Roost's own: how the client takes the output.
    #[serde(default)]
    pub reading: Reading,
    /// Roost's own: as in [`Start`].
    pub client: Option<u64>,
    /// Roost's own: whether the command's input must stay open until this client has ended its own.
    #[serde(default)]
    pub has_input: bool,
    /// Roost's own: the client that this one carries on for.
    pub replaces: Option<u64>,
    /// Roost's own: whether to begin later, if the output at `offset` is no longer kept.
    #[serde(default, skip_serializing_if = "Not::not")]
    pub may_skip: bool,
}

impl Attach {
    /// For a `client` that acknowledges, has `offset` bytes, gives no input, and takes no other's place.
    pub fn at(process: Which, offset: u64, client: Option<u64>) -> Self {
        Self {
            process,
            offset: Some(offset),
            checksum: None,
            input: Some(Place { client: client.unwrap_or_default(), offset: 0 }),
            reading: Reading::Acknowledged,
            client,
            has_input: false,
            replaces: None,
            may_skip: false,
        }
    }
}

/// `Acknowledge`, which is Roost's own: says how much output has reached its destination.
#[derive(Debug, Serialize, Deserialize)]
pub struct Acknowledge {
    /// The command.
    pub process: Which,
    /// How many bytes.
    pub offset: u64,
    /// Whether the client is going for good, so that the command need not wait for it.
    pub is_leaving: bool,
    /// Whether standard output and standard error have lost their readers, so that a write to them is to fail.
    #[serde(default)]
    pub are_broken: [bool; 2],
    /// As in [`Start`].
    pub client: Option<u64>,
}

/// `CloseStdin`, the beginning of `StreamInput`, and Roost's own `Kill`, which kills a command with all
/// that it has started.
#[derive(Debug, Serialize, Deserialize)]
pub struct Select {
    /// The command.
    pub process: Which,
    /// Roost's own: where the client's input ends.
    pub place: Option<Place>,
}

/// The answer to `Kill`, which waits a little for the processes to end. An older agent does not wait.
#[derive(Debug, Serialize, Deserialize)]
pub struct Killed {
    /// Whether some have yet to end, as one that waits for a disk may.
    #[serde(default)]
    pub has_survivors: bool,
}

/// `Update`: resizes a terminal.
#[derive(Debug, Serialize, Deserialize)]
pub struct Resize {
    /// The command.
    pub process: Which,
    /// Its terminal's new size.
    pub pty: Terminal,
}

/// `SendSignal`.
#[derive(Debug, Serialize, Deserialize)]
pub struct SendSignal {
    /// The command. Its whole process group gets the signal.
    pub process: Which,
    /// The signal.
    pub signal: Signal,
}

/// What can be sent to a command. E2B has only the last two.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub enum Signal {
    /// SIGINT.
    #[serde(rename = "SIGNAL_SIGINT")]
    Interrupt,
    /// SIGTERM.
    #[serde(rename = "SIGNAL_SIGTERM")]
    Terminate,
    /// SIGKILL.
    #[serde(rename = "SIGNAL_SIGKILL")]
    Kill,
}

/// `SendInput`.
#[derive(Debug, Serialize, Deserialize)]
pub struct SendInput {
    /// The command.
    pub process: Which,
    /// What it is to read.
    pub input: Input,
    /// Roost's own: where this comes in the client's input. With it, the call may be repeated.
    pub place: Option<Place>,
}

/// What a command is to read.
#[derive(Debug, Serialize, Deserialize)]
#[serde(rename_all = "camelCase")]
pub enum Input {
    /// From its pipe.
    Stdin(Blob),
    /// From its terminal.
    Pty(Blob),
}

/// One message of `StreamInput`.
#[derive(Debug, Serialize, Deserialize)]
#[serde(rename_all = "camelCase")]
pub enum StreamInput {
    /// The first.
    Start(Select),
    /// Any other.
    Data {
        /// What the command is to read.
        input: Input,
    },
    /// Nothing.
    Keepalive(Empty),
}

/// One message of a command's stream.
#[derive(Debug, PartialEq, Serialize, Deserialize)]
pub struct EventMessage {
    /// What happened.
    pub event: Event,
}

/// What happens to a command.
#[derive(Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "camelCase")]
pub enum Event {
    /// Always the first.
    Start {
        /// Its process id.
        pid: u32,
        /// Roost's own: how many bytes of its output come before this stream's.
        offset: u64,
        /// Roost's own: their checksum. An agent that gives none knows nothing of a [`Place`] either.
        checksum: Option<u32>,
        /// Roost's own: how many of them are no longer kept, though no client is known to have them.
        #[serde(default)]
        dropped: u64,
        /// Roost's own: whether the agent keeps a timeout for it. An older one takes no notice of that.
        #[serde(default, skip_serializing_if = "Not::not")]
        has_timeout: bool,
        /// Roost's own: how many bytes of output it has written so far.
        written: Option<u64>,
        /// Roost's own: whether those are all.
        #[serde(default, skip_serializing_if = "Not::not")]
        has_ended: bool,
    },
    /// It wrote something.
    Data(Output),
    /// Always the last.
    End(End),
    /// Nothing, for a while.
    Keepalive(Empty),
}

/// What a command wrote.
#[derive(Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "camelCase")]
pub enum Output {
    /// To its standard output.
    Stdout(Blob),
    /// To its standard error.
    Stderr(Blob),
    /// To its terminal.
    Pty(Blob),
}

/// How a command ended.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "camelCase")]
pub struct End {
    /// Its exit code, or -1 if it has none.
    pub exit_code: i32,
    /// Whether it exited by itself.
    pub exited: bool,
    /// Roost's own: the signal that ended it otherwise.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub signal: Option<i32>,
    /// The same, for a person.
    pub status: String,
    /// The same again, unless it succeeded.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub error: Option<String>,
    /// Roost's own: whether its timeout came first.
    #[serde(default, skip_serializing_if = "Not::not")]
    pub timed_out: bool,
    /// Roost's own: whether something that it left running still holds its output. What that writes is dropped.
    #[serde(default, skip_serializing_if = "Not::not")]
    pub is_output_held: bool,
}

impl End {
    /// Its exit code as a shell gives that: 128 more than the signal, if one ended it.
    pub fn shell_code(&self) -> i32 {
        self.signal.map_or(self.exit_code, |signal| signal.saturating_add(128))
    }

    /// What its client should be told besides.
    pub fn warning(&self) -> Option<&'static str> {
        self.is_output_held.then_some(
            "the command has left a process running, whose further output is dropped; \
             redirect that to a file to keep it",
        )
    }
}

/// `List`.
#[derive(Debug, Serialize, Deserialize)]
pub struct List {
    /// Roost's own: whether to list the ended commands that are remembered too, and give each one's [`State`].
    #[serde(default)]
    pub with_ended: bool,
}

/// The answer to `List`.
#[derive(Debug, Serialize, Deserialize)]
pub struct Running {
    /// The commands that have not ended.
    pub processes: Vec<Listed>,
    /// Roost's own: how each of them stands, if that was asked for. An older agent gives none.
    #[serde(default)]
    pub states: Vec<State>,
}

/// How a command stands.
#[derive(Debug, Serialize, Deserialize)]
pub struct State {
    /// When it began, by the guest's clock.
    pub started_unix_ms: u64,
    /// How many bytes of output it has written.
    pub written: u64,
    /// How it ended, if it has.
    pub end: Option<End>,
}

/// A command that has not ended.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Listed {
    /// What it runs.
    pub config: Program,
    /// Its process id.
    pub pid: u32,
    /// Its tag.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub tag: Option<String>,
}
