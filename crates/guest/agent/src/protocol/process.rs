//! The messages of the service `process.Process`.

use roost_types::Pairs;
use serde::{Deserialize, Serialize};

use super::{Blob, Empty};

/// A command with this variable set to `1` keeps its machine awake until it exits.
pub const KEEP_AWAKE: &str = "ROOST_KEEP_AWAKE";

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
#[derive(Debug, Serialize, Deserialize)]
pub struct Start {
    /// What to run.
    pub process: Program,
    /// The terminal to run it in, if any.
    pub pty: Option<Terminal>,
    /// A name to find it by.
    pub tag: Option<String>,
    /// Whether it has input; by default it has.
    pub stdin: Option<bool>,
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
    /// Roost's own: how many bytes of its output the client has. By default, all that were sent.
    pub offset: Option<u64>,
}

/// `CloseStdin`, and the beginning of `StreamInput`.
#[derive(Debug, Serialize, Deserialize)]
pub struct Select {
    /// The command.
    pub process: Which,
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
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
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
}

/// The answer to `List`.
#[derive(Debug, Serialize, Deserialize)]
pub struct Running {
    /// The commands that have not ended.
    pub processes: Vec<Listed>,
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
