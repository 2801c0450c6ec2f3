//! One command, joined to this process's input, output and signals.
//!
//! A stream breaks when its machine moves, is suspended or goes back to saved state. The session
//! then attaches again, and says how much input it has given and which output it has. The agent
//! refuses if the machine has forgotten either.

use std::cell::Cell;
use std::convert::Infallible;
use std::io;
use std::time::Instant;

use anyhow::{Context, anyhow, bail, ensure};
use roost_agent::protocol::process::{
    ACKNOWLEDGE_BYTES, Acknowledge, Attach, End, Event, EventMessage, Input, Output, Place,
    Reading, Resize, Select, SendInput, SendSignal, Signal, Start, Which, extend_checksum,
};
use roost_agent::protocol::{Blob, Code, Empty, Envelopes, NO_WAKE};
use rustix::stdio::{stderr, stdout};
use serde::Serialize;
use tokio::signal::unix::{SignalKind, signal};
use tokio::sync::mpsc;
use tokio::time::{sleep, timeout};

use super::output::{Writer, is_broken};
use super::terminal::{self, Raw};
use super::{Agent, Stream, harmless, is_fault};
use crate::tuning::{
    LEAVE_TIMEOUT, MAX_ASLEEP_IN_MOVE, MAX_BLOCKED_AFTER_SIGNAL, MAX_INPUT_BYTES,
    MAX_RUNNING_IN_SUSPEND, MAX_UNWRITTEN_BYTES, MIN_RETRY_PAUSE, POLL_INTERVAL,
};

pub const START: &str = "/process.Process/Start";
const CONNECT: &str = "/process.Process/Connect";

pub struct Session<'a> {
    agent: Agent<'a>,
    which: Which,
    /// The number by which the agent tells this client from the command's others.
    client: u64,
    on_terminal: bool,
    writer: Writer,
    /// Whether the agent counts input. One from an earlier release would take a repeat for more.
    is_input_counted: Cell<bool>,
}

/// What the agent has told of the command so far.
#[derive(Default)]
struct Heard {
    pid: Option<u32>,
    offset: Option<u64>,
    checksum: Option<u32>,
}

/// Standard input, on its way to the command.
struct Feed {
    pieces: mpsc::Receiver<io::Result<Vec<u8>>>,
    /// What the agent has not said that it has taken.
    pending: Vec<u8>,
    /// Where that belongs.
    place: Place,
    /// Whether the command has turned that down. It may want it after all if its machine goes back.
    is_refused: bool,
}

impl<'a> Session<'a> {
    pub fn new(agent: Agent<'a>, which: Which, on_terminal: bool) -> Self {
        let (client, writer) = (rand::random(), Writer::new());
        Self { agent, which, client, on_terminal, writer, is_input_counted: false.into() }
    }

    pub async fn start(&self, start: Start) -> anyhow::Result<End> {
        let start = Start { client: Some(self.client), ..start };
        self.run(self.agent.stream(START, &start).await?, Heard::default()).await
    }

    pub async fn attach(&self, offset: Option<u64>, replaces: Option<u64>) -> anyhow::Result<End> {
        let heard = Heard { offset, ..Heard::default() };
        self.run(self.connect(&heard, None, replaces).await?, heard).await
    }

    async fn connect(
        &self,
        heard: &Heard,
        input: Option<Place>,
        replaces: Option<u64>,
    ) -> anyhow::Result<Stream> {
        let attach = Attach {
            process: self.which.clone(),
            offset: heard.offset,
            checksum: heard.checksum,
            input,
            reading: Reading::Acknowledged,
            client: Some(self.client),
            has_input: terminal::is_input_redirected(),
            replaces,
            may_skip: false,
        };
        self.agent.repeat(async || self.agent.stream(CONNECT, &attach).await).await
    }

    async fn run(&self, stream: Stream, heard: Heard) -> anyhow::Result<End> {
        let _raw = self.on_terminal.then(Raw::enter).transpose()?;
        let all = async {
            let end = self.follow(stream, heard).await;
            if let Some(warning) = end.as_ref().ok().and_then(End::warning)
                && !self.on_terminal
            {
                self.writer.push(stderr(), format!("roost: {warning}\n").into());
            }
            self.writer.until(|it| it.written == it.queued).await;
            end
        };
        let error = tokio::select! {
            end = all => return end,
            error = self.writer.failed() => error,
            Err(error) = self.relay_signals() => error,
            Err(error) = self.relay_resizes(), if self.on_terminal => error,
        };
        drop(timeout(LEAVE_TIMEOUT, self.acknowledge(true)).await);
        // Standard error may be as blocked as the output is, and then the complaint would hang.
        std::thread::spawn(|| {
            std::thread::sleep(LEAVE_TIMEOUT);
            std::process::exit(1)
        });
        Err(error)
    }

    /// Serves the command until it ends, and follows the machine if that moves.
    async fn follow(
        &self,
        (mut events, mut epoch): Stream,
        mut heard: Heard,
    ) -> anyhow::Result<End> {
        let place = Place { client: self.client, offset: 0 };
        let mut feed =
            Feed { pieces: terminal::input(), pending: Vec::new(), place, is_refused: false };
        loop {
            let is_resumed = heard.offset.is_some();
            // The other calls are given up with the stream, since they would undo a suspend.
            let end = tokio::select! {
                biased;
                end = self.listen(&mut events, &mut heard) => end?,
                Err(error) = self.feed(&mut feed) => return Err(error),
                Err(error) = self.keep_acknowledging(is_resumed) => return Err(error),
            };
            if let Some(end) = end {
                return Ok(end);
            }
            let name = &self.agent.machine;
            if self.was_suspended(epoch).await? {
                // The rest of a pipe is lost with this process. Whoever types can go on typing.
                let is_cut_short = !feed.pieces.is_closed() && terminal::terminal().is_none();
                let has_rest = !feed.pending.is_empty() || !feed.pieces.is_empty();
                ensure!(
                    feed.is_refused || !(has_rest || is_cut_short && feed.place.offset > 0),
                    "{name} was suspended, and the command has not had all its input"
                );
                let (Some(pid), Some(offset)) = (heard.pid, heard.offset) else {
                    bail!("{name} was suspended");
                };
                let need = match is_cut_short && !feed.is_refused {
                    true => ", and must be given all of the command's input",
                    false => "",
                };
                let flags = format!("--attach {pid} --offset {offset} --replace {}", self.client);
                bail!("{name} was suspended; `roost exec {name} {flags}` carries on{need}");
            }
            let has_fed = feed.place.offset > 0 || !(feed.is_refused || feed.pending.is_empty());
            ensure!(
                self.is_input_counted.get() || !has_fed,
                "the connection broke, and the agent of {name} cannot say which input it has"
            );
            (events, epoch) = self.connect(&heard, Some(feed.place), None).await?;
        }
    }

    /// Passes output on until the command ends, or else the stream breaks.
    async fn listen(
        &self,
        events: &mut Envelopes<hyper::body::Incoming>,
        heard: &mut Heard,
    ) -> anyhow::Result<Option<End>> {
        loop {
            // An honest agent waits for an acknowledgement long before this.
            self.writer.until(|it| it.queued - it.written < MAX_UNWRITTEN_BYTES).await;
            let event = match events.next::<EventMessage>().await {
                Ok(Some(told)) => told.event,
                Err(fault) if fault.code != Code::Unavailable => return Err(harmless(fault).into()),
                Ok(None) | Err(_) => return Ok(None),
            };
            let (fd, Blob(bytes)) = match event {
                Event::Data(Output::Stdout(bytes) | Output::Pty(bytes)) => (stdout(), bytes),
                Event::Data(Output::Stderr(bytes)) => (stderr(), bytes),
                Event::End(end) => return Ok(Some(end)),
                Event::Start { pid, offset, checksum, dropped, .. } if heard.pid.is_none() => {
                    *heard = Heard { pid: Some(pid), offset: Some(offset), checksum };
                    if dropped > 0 {
                        eprintln!("roost: {dropped} bytes of earlier output are no longer kept");
                    }
                    self.is_input_counted.set(checksum.is_some());
                    self.writer.progress.send_modify(|it| it.offset = offset);
                    continue;
                }
                Event::Start { .. } | Event::Keepalive(_) => continue,
            };
            heard.offset = heard.offset.map(|it| it.saturating_add(bytes.len() as u64));
            heard.checksum = heard.checksum.map(|it| extend_checksum(it, &bytes));
            self.writer.push(fd, bytes);
        }
    }

    /// Lets the command write more, as its output is read here.
    async fn keep_acknowledging(&self, is_resumed: bool) -> anyhow::Result<Infallible> {
        let written = || self.writer.progress.borrow().written;
        // An earlier acknowledgement may have been lost with its stream.
        let mut due = if is_resumed { 0 } else { ACKNOWLEDGE_BYTES };
        loop {
            self.writer.until(|it| it.written >= due && it.offset > 0).await;
            due = written() + ACKNOWLEDGE_BYTES;
            self.agent.repeat(async || self.acknowledge(false).await).await?;
        }
    }

    async fn acknowledge(&self, is_leaving: bool) -> anyhow::Result<bool> {
        let (process, offset) = (self.which.clone(), self.writer.progress.borrow().offset);
        let client = Some(self.client);
        // A client that has only attached, as in `--attach | head`, must not end the command.
        let is_starter = matches!(self.which, Which::Tag(_));
        let are_broken = [stdout(), stderr()].map(|it| is_leaving && is_starter && is_broken(it));
        self.tell("Acknowledge", &Acknowledge { process, offset, is_leaving, are_broken, client })
            .await
    }

    /// Finds out why a stream broke. To attach again would undo a suspend.
    async fn was_suspended(&self, epoch: u64) -> anyhow::Result<bool> {
        let (mut broke, mut last_running) = (Instant::now(), Instant::now());
        loop {
            sleep(POLL_INTERVAL).await;
            let (machine, is_suspended) = self.agent.api.machine(&self.agent.machine).await?;
            if machine["state"] != "asleep" {
                last_running = Instant::now();
            }
            // A machine that nobody has suspended may be idle, and only for want of this stream.
            if machine["epoch"] != epoch || is_suspended == Some(false) {
                return Ok(false);
            }
            if last_running - broke > MAX_RUNNING_IN_SUSPEND {
                if machine["state"] != "running" || self.agent.is_healthy().await {
                    return Ok(false);
                }
                (broke, last_running) = (Instant::now(), Instant::now());
            }
            if last_running.elapsed() > MAX_ASLEEP_IN_MOVE {
                return Ok(true);
            }
        }
    }

    /// Sends the input and then its end. This is cancel-safe.
    async fn feed(&self, feed: &mut Feed) -> anyhow::Result<()> {
        const UNREADABLE: &str =
            "cannot read standard input; the command was left without the rest";
        feed.is_refused = false;
        loop {
            if feed.pending.is_empty() {
                let Some(piece) = feed.pieces.recv().await else { break };
                feed.pending = piece.context(UNREADABLE)?;
            }
            while feed.pending.len() < MAX_INPUT_BYTES
                && let Ok(more) = feed.pieces.try_recv()
            {
                feed.pending.extend(more.context(UNREADABLE)?);
            }
            let input = if self.on_terminal { Input::Pty } else { Input::Stdin };
            let (process, input) = (self.which.clone(), input(Blob(feed.pending.clone())));
            let message = SendInput { process, input, place: Some(feed.place) };
            let send = async || self.tell_unless_suspended("SendInput", &message).await;
            let sent = match send().await {
                Err(error)
                    if is_fault(&error, Code::Unavailable) && self.is_input_counted.get() =>
                {
                    sleep(MIN_RETRY_PAUSE).await;
                    self.agent.repeat(send).await
                }
                sent => sent,
            };
            feed.is_refused = !sent.context("cannot send input")?;
            if feed.is_refused {
                return Ok(());
            }
            feed.place.offset += std::mem::take(&mut feed.pending).len() as u64;
        }
        let end = Select { process: self.which.clone(), place: Some(feed.place) };
        let closed =
            self.agent.repeat(async || self.tell_unless_suspended("CloseStdin", &end).await).await;
        closed.map(drop).context("cannot send the end of the input")
    }

    /// The first signal goes to the command. The second ends this process, and leaves it running.
    async fn relay_signals(&self) -> anyhow::Result<Infallible> {
        let mut interrupts = signal(SignalKind::interrupt())?;
        let mut terminations = signal(SignalKind::terminate())?;
        let mut next = async || {
            tokio::select! {
                _ = interrupts.recv() => Signal::Interrupt,
                _ = terminations.recv() => Signal::Terminate,
            }
        };
        let first = SendSignal { process: self.which.clone(), signal: next().await };
        let relay = async {
            self.tell("SendSignal", &first).await?;
            // The command's end comes after its output, so it may never be heard.
            loop {
                self.writer.until(|it| it.written < it.queued).await;
                let offset = self.writer.progress.borrow().offset;
                let moved = self.writer.until(|it| it.offset != offset || it.written == it.queued);
                let blocked =
                    |_| anyhow!("the command has had the signal, but nobody reads its output");
                timeout(MAX_BLOCKED_AFTER_SIGNAL, moved).await.map_err(blocked)?;
            }
        };
        tokio::select! {
            _ = next() => bail!("the command was left running"),
            failed = relay => failed,
        }
    }

    async fn relay_resizes(&self) -> anyhow::Result<Infallible> {
        let mut resizes = signal(SignalKind::window_change())?;
        loop {
            resizes.recv().await;
            let pty = terminal::terminal().unwrap_or_default();
            let resize = Resize { process: self.which.clone(), pty };
            self.agent.repeat(async || self.tell_unless_suspended("Update", &resize).await).await?;
        }
    }

    /// For a call that may come while a suspend is under way, and before the stream has broken.
    async fn tell_unless_suspended(
        &self,
        call: &str,
        message: &impl Serialize,
    ) -> anyhow::Result<bool> {
        self.tell(&format!("{call}{NO_WAKE}"), message).await
    }

    /// Returns false if the command has ended or takes no more input, and its own stream will tell
    /// why; or if the agent is too old for the call.
    pub async fn tell(&self, call: &str, message: &impl Serialize) -> anyhow::Result<bool> {
        let refusals = [Code::NotFound, Code::FailedPrecondition, Code::Unimplemented];
        match self.agent.call::<Empty>(&format!("/process.Process/{call}"), message).await {
            Err(error) if refusals.iter().any(|code| is_fault(&error, *code)) => Ok(false),
            outcome => outcome.map(|_| true),
        }
    }
}
