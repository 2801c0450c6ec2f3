//! Reads a command's output to its end, and attaches again if its machine moves.

use std::future::pending;
use std::time::Duration;

use anyhow::{Context, bail};
use roost_agent::protocol::process::{
    ACKNOWLEDGE_BYTES, Event, Output, PIECE_OVERHEAD_BYTES, extend_checksum,
};
use roost_agent::protocol::{Blob, Code};
use tokio::time::{Instant, sleep, sleep_until};

use crate::agent::PAUSE_BEFORE_REPEATING;
use crate::command::{Command, hear_out};
use crate::intake::Events;

/// How long a command that has been killed may be silent before its end.
pub const END_TIMEOUT: Duration = Duration::from_secs(5);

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
    /// Only if [`Follower::acknowledges`] is false: the command will soon wait for [`Command::acknowledge`].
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

/// One reader of a command. The command waits for it, until it is dropped.
pub struct Follower {
    /// The command.
    pub command: Command,
    /// How that stood at first.
    pub beginning: Beginning,
    /// Where the next piece of output begins.
    pub offset: u64,
    /// If this is false, whoever the output is passed on to acknowledges it, and is waited for.
    pub acknowledges: bool,
    /// There are none after the end.
    events: Option<Events>,
    checksum: Option<u32>,
    unacknowledged: usize,
    /// The machine keeps the timeout, so that holds whatever becomes of this process. It is kept here
    /// too, since a guest's clock stands still while it moves.
    due: Option<Instant>,
    is_overdue: bool,
    is_killed: bool,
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
            acknowledges: true,
            events: Some(events),
            checksum: beginning.checksum,
            // The agent may not know that this reader has all before its offset.
            unacknowledged: if beginning.offset > 0 { ACKNOWLEDGE_BYTES } else { 0 },
            due: timeout.map(|it| Instant::now() + it),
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

    /// What happens next. At its timeout or a cancel, the command is killed with all that it has started.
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
            if self.unacknowledged >= ACKNOWLEDGE_BYTES {
                self.unacknowledged = 0;
                if !self.acknowledges {
                    return Ok(Told::AcknowledgementDue);
                }
                // An acknowledgement wakes no machine, so after a move only attaching gets on.
                if self.command.acknowledge(self.offset, false).await.is_err() {
                    self.attach_again().await?;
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
                event = events.next() => event,
                () = sleep(END_TIMEOUT), if self.is_killed => bail!("it has not ended when it was killed"),
            };
            match event.map(|told| told.map(|it| it.event)) {
                Ok(Some(Event::Data(output))) => return Ok(self.note(output)),
                Ok(Some(Event::End(end))) => {
                    self.events.take().into_iter().for_each(|it| hear_out(it, END_TIMEOUT));
                    let timed_out = end.timed_out || self.is_overdue && !end.exited;
                    let (exit_code, warning) = (end.shell_code(), end.warning());
                    return Ok(Told::End(Ending { exit_code, timed_out, warning }));
                }
                Ok(Some(Event::Start { .. } | Event::Keepalive(_))) => {}
                Err(fault) if fault.code != Code::Unavailable => return Err(fault.into()),
                Ok(None) | Err(_) => self.attach_again().await?,
            }
        }
    }

    fn note(&mut self, output: Output) -> Told {
        let is_stderr = matches!(output, Output::Stderr(_));
        let (Output::Stdout(Blob(bytes)) | Output::Stderr(Blob(bytes)) | Output::Pty(Blob(bytes))) =
            output;
        self.offset = self.offset.saturating_add(bytes.len() as u64);
        self.checksum = self.checksum.map(|it| extend_checksum(it, &bytes));
        self.unacknowledged += bytes.len() + PIECE_OVERHEAD_BYTES;
        Told::Output(bytes, is_stderr)
    }

    async fn attach_again(&mut self) -> anyhow::Result<()> {
        sleep(PAUSE_BEFORE_REPEATING).await;
        self.events = Some(self.command.attach_again(self.offset, self.checksum).await?);
        // The last acknowledgement may have been lost too.
        self.unacknowledged = ACKNOWLEDGE_BYTES;
        Ok(())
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
        if self.events.is_some()
            && self.acknowledges
            && let Ok(runtime) = tokio::runtime::Handle::try_current()
        {
            let (command, offset) = (self.command.clone(), self.offset);
            runtime.spawn(async move { drop(command.acknowledge(offset, true).await) });
        }
    }
}
