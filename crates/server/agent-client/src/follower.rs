//! Reads a command's output to its end, and attaches again if its machine moves.

use std::future::pending;
use std::time::Duration;

use anyhow::{Context, anyhow, bail};
use roost_agent::protocol::process::{
    ACKNOWLEDGE_BYTES, Attach, Event, Output, PIECE_OVERHEAD_BYTES, extend_checksum,
};
use roost_agent::protocol::{Blob, Code};
use roost_agent::{KEEPALIVE_S, RETURN_TIMEOUT};
use tokio::time::{Instant, sleep, sleep_until, timeout};

use crate::agent::{PAUSE_BEFORE_REPEATING, code_of};
use crate::client::{InDoubt, Refusal, is_in_doubt};
use crate::command::{Command, LONGEST_OUTAGE, hear_out};
use crate::intake::Events;

/// How long a command that has been killed may be silent before its end.
pub const END_TIMEOUT: Duration = Duration::from_secs(5);
/// A stream that has missed its agent's keepalive by this much is taken to have broken.
const SILENCE_TIMEOUT: Duration =
    Duration::from_secs(KEEPALIVE_S as u64).saturating_add(RETURN_TIMEOUT);

/// How a command stood when its reader came.
#[derive(Clone, Copy)]
pub struct Beginning {
    /// Its process id.
    pub pid: u32,
    /// Where the reader begins.
    pub offset: u64,
    /// How much output it had written. An older agent does not say.
    pub written: Option<u64>,
    /// Whether that was all.
    pub has_ended: bool,
    pub(crate) checksum: Option<u32>,
    pub(crate) has_timeout: bool,
}

/// What a [`Follower`] gives.
pub enum Told {
    /// The next piece of output, and whether it went to standard error.
    Output(Vec<u8>, bool),
    /// Only for [`Acknowledger::Caller`] and [`Acknowledger::Client`]: the command may soon wait for [`Command::acknowledge`].
    AcknowledgementDue,
    /// The last.
    End(Ending),
}

/// How a command ended.
pub struct Ending {
    /// As a shell gives it: 128 more than the signal, if one ended it.
    pub exit_code: i32,
    /// Whether it was killed at its timeout.
    pub timed_out: bool,
    /// What its client should be told besides.
    pub warning: Option<&'static str>,
}

/// Who tells the agent that output has arrived. The agent keeps it until then.
#[derive(Clone, Copy, PartialEq)]
pub enum Acknowledger {
    /// The follower, for all that it has given.
    Follower,
    /// Its caller, which may keep output for a while.
    Caller,
    /// Whoever the output is passed on to. The command waits for that client to come back, if the follower is dropped.
    Client,
}

/// One reader of a command. The command waits for it, until it is dropped.
pub struct Follower {
    /// The command.
    pub command: Command,
    /// How that stood at first.
    pub beginning: Beginning,
    /// Where the next piece of output begins.
    pub offset: u64,
    /// For any but the follower itself, the transport must keep to one history of the machine.
    pub acknowledger: Acknowledger,
    /// There are none after the end. A stream that has been given up is kept until the next has begun, since the
    /// command waits for it.
    events: Option<Events>,
    broken: Option<Break>,
    checksum: Option<u32>,
    unacknowledged: usize,
    /// How much of what the stream brings next has been given already.
    repeated_bytes: u64,
    /// The command's timeout, only if its agent is too old to keep one.
    due: Option<Instant>,
    is_overdue: bool,
    is_killed: bool,
}

#[derive(Clone, Copy)]
struct Break {
    since: Instant,
    /// When a host last said that no reader can attach.
    refused_at: Instant,
}

#[roost_types::boxed]
impl Follower {
    pub(crate) fn new(
        command: Command,
        beginning: Beginning,
        events: Events,
        timeout: Option<Duration>,
    ) -> Self {
        Self {
            command,
            beginning,
            offset: beginning.offset,
            acknowledger: Acknowledger::Follower,
            events: Some(events),
            broken: None,
            checksum: beginning.checksum,
            // The agent may not know that this reader has all before its offset.
            unacknowledged: if beginning.offset > 0 { ACKNOWLEDGE_BYTES } else { 0 },
            repeated_bytes: 0,
            due: timeout.filter(|_| !beginning.has_timeout).map(|it| Instant::now() + it),
            is_overdue: false,
            is_killed: false,
        }
    }

    /// Gives each piece of output to `sink`, with whether it went to standard error.
    pub async fn collect(
        &mut self,
        mut sink: impl FnMut(&[u8], bool) + Send,
    ) -> anyhow::Result<Ending> {
        loop {
            match self.next().await? {
                Told::Output(bytes, is_stderr) => sink(&bytes, is_stderr),
                Told::AcknowledgementDue => {}
                Told::End(ending) => return Ok(ending),
            }
        }
    }

    /// What happens next. At a cancel, the command is killed with all that it has started.
    pub async fn next(&mut self) -> anyhow::Result<Told> {
        let told = self.hear().await;
        // A cancel is not seen while this tries to attach again.
        if told.is_err() && self.command.cancel.is_cancelled() && !self.is_killed {
            drop(self.kill().await);
        }
        told.context("the command began, but its end is unknown")
    }

    async fn hear(&mut self) -> anyhow::Result<Told> {
        loop {
            let acknowledges = self.acknowledger == Acknowledger::Follower;
            if let Some(broken) = self.broken {
                self.attach_again(broken).await?;
                // This host may be the only one that is cut off. A client finds that out when it acknowledges.
                if self.broken.is_some() && !acknowledges {
                    return Ok(Told::AcknowledgementDue);
                }
                continue;
            }
            // The agent would end a stream that is behind its reader's acknowledgement.
            if self.unacknowledged >= ACKNOWLEDGE_BYTES && self.repeated_bytes == 0 {
                self.unacknowledged = 0;
                if !acknowledges {
                    return Ok(Told::AcknowledgementDue);
                }
                // An acknowledgement wakes no machine, so after a move only attaching gets on.
                if self.command.acknowledge(self.offset, false).await.is_err() {
                    self.note_break();
                    continue;
                }
            }
            let events = self.events.as_mut().context("it has ended")?;
            let due = self.due.filter(|_| !self.is_killed);
            let event = tokio::select! {
                biased;
                () = self.command.cancel.cancelled(), if !self.is_killed => {
                    self.kill().await?;
                    continue;
                }
                () = async { match due { Some(due) => sleep_until(due).await, None => pending().await } } => {
                    self.time_out().await?;
                    continue;
                }
                event = timeout(SILENCE_TIMEOUT, events.next()) => event.unwrap_or(Ok(None)),
                () = sleep(END_TIMEOUT), if self.is_killed => bail!("it has not ended when it was killed"),
            };
            match event.map(|told| told.map(|it| it.event)) {
                Ok(Some(Event::Start { offset, .. })) => {
                    let lost = "that part of the command's output is not kept";
                    self.repeated_bytes = self.offset.checked_sub(offset).context(lost)?;
                    // The last acknowledgement may have been lost with the stream.
                    self.unacknowledged = ACKNOWLEDGE_BYTES;
                }
                Ok(Some(Event::Data(output))) => {
                    if let Some(told) = self.note(output) {
                        return Ok(told);
                    }
                }
                Ok(Some(Event::End(end))) => {
                    self.events.take().into_iter().for_each(|it| hear_out(it, END_TIMEOUT));
                    let timed_out = end.timed_out || self.is_overdue && !end.exited;
                    let (exit_code, warning) = (end.shell_code(), end.warning());
                    return Ok(Told::End(Ending { exit_code, timed_out, warning }));
                }
                Ok(Some(Event::Keepalive(_))) => {}
                Err(fault) if fault.code != Code::Unavailable => return Err(fault.into()),
                Ok(None) | Err(_) => self.note_break(),
            }
        }
    }

    /// Gives the part of `output` that is new.
    fn note(&mut self, output: Output) -> Option<Told> {
        let is_stderr = matches!(output, Output::Stderr(_));
        let (Output::Stdout(Blob(mut bytes))
        | Output::Stderr(Blob(mut bytes))
        | Output::Pty(Blob(mut bytes))) = output;
        let repeated = self.repeated_bytes.min(bytes.len() as u64);
        self.repeated_bytes -= repeated;
        bytes.drain(..repeated as usize);
        if bytes.is_empty() {
            return None;
        }
        self.offset = self.offset.saturating_add(bytes.len() as u64);
        self.checksum = self.checksum.map(|it| extend_checksum(it, &bytes));
        self.unacknowledged += bytes.len() + PIECE_OVERHEAD_BYTES;
        Some(Told::Output(bytes, is_stderr))
    }

    fn note_break(&mut self) {
        let now = Instant::now();
        (self.broken, self.unacknowledged) = (Some(Break { since: now, refused_at: now }), 0);
    }

    /// Tries for as long as its client repeats a request, and fails only once more tries are of no use.
    /// The time in which hosts refuse, as in an outage of the bucket, does not count for that.
    async fn attach_again(&mut self, Break { since, refused_at }: Break) -> anyhow::Result<()> {
        sleep(PAUSE_BEFORE_REPEATING).await;
        let (attach, client) = (self.request_for_the_rest(), &self.command.agent.client);
        let patience = client.retry_timeout.saturating_add(RETURN_TIMEOUT);
        let silent = |_| Err(anyhow!("the machine does not answer").context(InDoubt));
        let attaching = timeout(patience, self.command.attach_again(&attach));
        let error = match attaching.await.unwrap_or_else(silent) {
            Ok(events) => {
                (self.events, self.broken) = (Some(events), None);
                return Ok(());
            }
            Err(error) => error,
        };
        let is_refused = error.downcast_ref().is_some_and(Refusal::may_pass);
        let refused_at = if is_refused { Instant::now() } else { refused_at };
        let may_pass =
            is_refused || is_in_doubt(&error) || code_of(&error) == Some(Code::Unavailable);
        let has_time = refused_at.elapsed() < RETURN_TIMEOUT && since.elapsed() < LONGEST_OUTAGE;
        if !may_pass || !has_time || self.command.cancel.is_cancelled() {
            return Err(error);
        }
        self.broken = Some(Break { since, refused_at });
        Ok(())
    }

    fn request_for_the_rest(&self) -> Attach {
        // An agent of an earlier release takes the offset of an attach as acknowledged. Others may have less than
        // this follower has given them, so it asks for all that is kept, if the agent can be asked that.
        if self.acknowledger != Acknowledger::Follower && self.beginning.written.is_some() {
            return Attach { may_skip: true, ..self.command.attach_at(self.beginning.offset) };
        }
        // The agent refuses this if the machine has gone back, and has written other output since.
        Attach { checksum: self.checksum, ..self.command.attach_at(self.offset) }
    }

    async fn time_out(&mut self) -> anyhow::Result<()> {
        (self.due, self.is_overdue) = (None, true);
        // One that has exited has only its output left to come, and what it has started is meant to run on.
        match self.command.running_pid().await {
            Ok(None) => Ok(()),
            _ => self.kill().await,
        }
    }

    async fn kill(&mut self) -> anyhow::Result<()> {
        self.is_killed = true;
        self.command.kill().await
    }
}

impl Drop for Follower {
    /// Otherwise the command would wait for this reader to come back.
    fn drop(&mut self) {
        let offset = match self.acknowledger {
            _ if self.events.is_none() => return,
            Acknowledger::Follower => self.offset,
            Acknowledger::Caller => 0,
            Acknowledger::Client => return,
        };
        if let Ok(runtime) = tokio::runtime::Handle::try_current() {
            let command = self.command.clone();
            runtime.spawn(async move { drop(command.acknowledge(offset, true).await) });
        }
    }
}
