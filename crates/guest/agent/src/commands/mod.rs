//! Commands and terminals. A command belongs to the agent, not to the client that started it: it
//! runs on when that client leaves, and sleeps and wakes with the machine.

mod backlog;
mod budget;
mod input;
mod output_log;
mod reset;
mod spawn;

use std::collections::VecDeque;
use std::fs::File;
use std::io;
use std::os::unix::process::ExitStatusExt;
use std::process::ExitStatus;
use std::sync::{Arc, Once};

use futures::future::join_all;
use futures::{Stream, StreamExt, stream};
use parking_lot::Mutex;
use roost_init::AGENT_AWAKE_LOCK;
use roost_types::Pairs;
use roost_types::tuning::SHORT_PAUSE;
use rustix::process::{self, Pid};
use tokio::process::Child;
use tokio_util::sync::CancellationToken;
use tokio_util::task::AbortOnDropHandle;

pub use self::backlog::{Backlog, Pending};
use self::budget::Budget;
use self::input::Inlet;
use self::output_log::{Channel, Heard, OutputLog, Reader};
pub use self::reset::{Progress, Reset};
use self::spawn::{Pipe, spawn};
use crate::protocol::process::{
    Acknowledge, Attach, End, Event, EventMessage, KEEP_AWAKE, Listed, Output, Reading, Resize,
    Running, Select, SendSignal, Signal, Start, Which,
};
use crate::protocol::{Blob, Code, Empty, RpcError};
use crate::tuning::{DRAIN_TIMEOUT, MAX_ENDED, MAX_OUTPUT_BYTES, MAX_RUNNING, PIPE_READ_BYTES};
use roost_init::accounts::User;

#[derive(Default)]
pub struct Commands {
    /// The commands that the agent knows of, oldest first.
    known: Mutex<VecDeque<Arc<Command>>>,
    budget: Budget,
}

struct Command {
    listed: Listed,
    output_log: OutputLog,
    budget: Budget,
    /// Where the agent's own remarks go among the output.
    remarks: Channel,
    input: Inlet,
    /// Starts the task that closes the input for another client, once its starter has gone.
    late_close: Once,
    terminal: Mutex<Option<Pipe>>,
    exited: CancellationToken,
}

impl Commands {
    /// Starts a command, and gives its events.
    pub fn start(
        &self,
        start: Start,
        user: &User,
        environment: &Pairs,
        reset: &Reset,
    ) -> Result<impl Stream<Item = Result<EventMessage, RpcError>> + use<>, RpcError> {
        self.make_room()?;
        let wish = start.process.envs.get(KEEP_AWAKE).or(environment.get(KEEP_AWAKE));
        let awake = wish.is_some_and(|wish| wish == "1").then(stay_awake).transpose()?;
        let (child, pipes) = spawn(&start, user, environment)?;
        let pid = child.id().expect("it has not been waited for");
        let command = Arc::new(Command {
            listed: Listed { config: start.process, pid, tag: start.tag },
            output_log: self.budget.open_log(),
            budget: self.budget.clone(),
            remarks: if start.pty.is_some() { Output::Pty } else { Output::Stderr },
            input: Inlet::new(pipes.input),
            late_close: Once::new(),
            terminal: pipes.terminal.into(),
            exited: CancellationToken::new(),
        });
        let reader = command.output_log.read(None, start.reading, reset)?;
        if start.reading == Reading::Acknowledged && command.listed.tag.is_some() {
            reader.mark_as_starters();
        }
        let events = command.events(reader, start.reading);
        self.known.lock().push_back(command.clone());
        tokio::spawn(async move {
            command.attend(child, pipes.outputs).await;
            drop(awake);
        });
        Ok(events)
    }

    fn make_room(&self) -> Result<(), RpcError> {
        let mut commands = self.known.lock();
        // A command counts as running for as long as its client is to be waited for.
        let is_over = |log: &OutputLog| log.has_ended() && !log.is_awaited();
        let mut ended: Vec<_> =
            commands.iter().filter(|command| is_over(&command.output_log)).cloned().collect();
        if commands.len() - ended.len() >= MAX_RUNNING {
            let why = format!("a machine may run {MAX_RUNNING} commands at once");
            return Err(Code::ResourceExhausted.because(why));
        }
        // One of the last to end gives way to an earlier one only if its own end has been told.
        let excess = ended.len().saturating_sub(MAX_ENDED);
        ended.sort_by_key(|command| command.output_log.ended_at());
        let unsent = ended.iter().rev().filter(|it| it.output_log.heard() == Heard::No);
        let spared: Vec<_> = unsent.take(MAX_ENDED).cloned().collect();
        let mut ended: Vec<_> = ended.into_iter().enumerate().collect();
        ended.sort_by_cached_key(|(place, command)| match command.output_log.heard() {
            Heard::Yes => 0,
            Heard::Perhaps if *place < excess => 1,
            Heard::Probably => 2,
            Heard::Perhaps | Heard::No => 3,
        });
        commands.retain(|command| {
            spared.iter().any(|it| Arc::ptr_eq(it, command))
                || !ended[..excess].iter().any(|it| Arc::ptr_eq(&it.1, command))
        });
        Ok(())
    }

    /// Gives the events of a command that runs, or whose end the client may have missed.
    pub fn attach(
        &self,
        Attach { process, offset, checksum, input, reading }: Attach,
        reset: &Reset,
    ) -> Result<impl Stream<Item = Result<EventMessage, RpcError>> + use<>, RpcError> {
        let command = self.find(&process, |c| offset.is_some() || !c.output_log.is_told())?;
        command.input.check(input)?;
        let reader = command.output_log.read(offset, reading, reset)?;
        if checksum.is_some_and(|checksum| checksum != reader.checksum) {
            let why = "the machine has gone back to saved state, and the output differs this time";
            return Err(Code::DataLoss.because(why));
        }
        if reading == Reading::Acknowledged {
            if is_starter(&process) {
                reader.mark_as_starters();
            } else if offset.is_some() && input.is_none() {
                // This is how a new `roost exec` carries on for one that a suspend has ended.
                command.output_log.give_up_on_starter();
            }
        }
        Ok(command.events(reader, reading))
    }

    pub fn acknowledge(&self, message: Acknowledge) -> Result<Empty, RpcError> {
        let command = self.find(&message.process, |_| true)?;
        if is_starter(&message.process) {
            command.output_log.acknowledge_for_starter(message.offset, message.is_leaving);
        }
        command.output_log.acknowledge(message.offset, message.is_leaving);
        Ok(Empty {})
    }

    pub fn list(&self) -> Running {
        let commands = self.known.lock();
        let running = commands.iter().filter(|command| !command.exited.is_cancelled());
        Running { processes: running.map(|command| command.listed.clone()).collect() }
    }

    pub fn signal(&self, SendSignal { process, signal }: SendSignal) -> Result<Empty, RpcError> {
        let pid = self.running(&process)?.listed.pid;
        let signal = match signal {
            Signal::Interrupt => process::Signal::INT,
            Signal::Terminate => process::Signal::TERM,
            Signal::Kill => process::Signal::KILL,
        };
        let group = Pid::from_raw(pid.cast_signed()).expect("a process id is positive");
        process::kill_process_group(group, signal).map_err(|error| RpcError::of(pid, error))?;
        Ok(Empty {})
    }

    pub fn resize(&self, Resize { process, pty }: Resize) -> Result<Empty, RpcError> {
        let terminal = self.running(&process)?.terminal.lock().clone();
        let terminal =
            terminal.ok_or_else(|| Code::FailedPrecondition.because("it has no terminal"))?;
        terminal.resize(pty.size).map_err(|error| RpcError::of("its terminal", error))?;
        Ok(Empty {})
    }

    /// Returns once the kernel has taken all of the input.
    pub async fn feed(
        &self,
        Pending { process, place, bytes }: Pending,
    ) -> Result<Empty, RpcError> {
        let command = self.running(&process)?;
        let written = command.exited.run_until_cancelled(command.input.write(&bytes, place));
        written.await.ok_or_else(input::closed)??;
        Ok(Empty {})
    }

    pub async fn close_input(&self, Select { process, place }: Select) -> Result<Empty, RpcError> {
        let command = self.running(&process)?;
        if command.terminal.lock().is_some() {
            return Err(Code::FailedPrecondition.because("a terminal's input ends with Ctrl-D"));
        }
        if is_starter(&process) {
            return command.input.close(place).await.map(|()| Empty {});
        }
        command.input.check(place)?;
        // `roost exec --attach` sends the end of its own input unasked, and the starter may have more.
        if place.is_some() && command.output_log.has_starter() {
            command.output_log.note_closer(place.is_some_and(|place| place.offset > 0));
            let own = command.clone();
            let close = async move {
                if own.exited.run_until_cancelled(own.output_log.outlast_starter()).await.is_some()
                {
                    own.input.cut_off().await;
                }
            };
            command.late_close.call_once(|| drop(tokio::spawn(close)));
        } else {
            command.input.cut_off().await;
        }
        Ok(Empty {})
    }

    fn running(&self, which: &Which) -> Result<Arc<Command>, RpcError> {
        self.find(which, |command| !command.exited.is_cancelled())
    }

    fn find(
        &self,
        which: &Which,
        fits: impl Fn(&Command) -> bool,
    ) -> Result<Arc<Command>, RpcError> {
        let is_meant = |command: &&Arc<Command>| match which {
            Which::Pid(pid) => command.listed.pid == *pid,
            Which::Tag(tag) => command.listed.tag.as_ref() == Some(tag),
        };
        let found =
            self.known.lock().iter().rfind(is_meant).filter(|command| fits(command)).cloned();
        found.ok_or_else(|| match which {
            Which::Pid(pid) => Code::NotFound.because(format!("no command has the pid {pid}")),
            Which::Tag(tag) => Code::NotFound.because(format!("no command has the tag {tag:?}")),
        })
    }
}

impl Command {
    async fn attend(&self, mut child: Child, outputs: Vec<(Channel, Pipe)>) {
        let waiting = async {
            let status = child.wait().await;
            self.exited.cancel();
            status
        };
        let copying = outputs.into_iter().map(|(channel, pipe)| self.copy(channel, pipe));
        let (status, _) = tokio::join!(waiting, join_all(copying));
        self.output_log.finish(end_of(status));
        *self.terminal.lock() = None;
        drop(self.input.close(None).await);
    }

    fn events(
        &self,
        reader: Reader,
        reading: Reading,
    ) -> impl Stream<Item = Result<EventMessage, RpcError>> + use<> {
        let Reader { began_at: offset, checksum, dropped, .. } = reader;
        let start =
            Event::Start { pid: self.listed.pid, offset, checksum: Some(checksum), dropped };
        // E2B's SDKs would take no notice of `dropped`.
        let remark = (dropped > 0 && reading == Reading::Silent).then(|| {
            let text = format!("roost: {dropped} bytes of earlier output are no longer kept\r\n");
            Event::Data((self.remarks)(Blob(text.into())))
        });
        let (is_starters, is_cut_off) = (reader.is_starters(), self.input.watch_cut_off());
        let rest =
            stream::unfold((reading != Reading::Detached).then_some(reader), async |reader| {
                let mut reader = reader?;
                let event = reader.next().await;
                let reader = (!matches!(event, Event::End(_))).then_some(reader);
                Some((event, reader))
            });
        stream::iter([start]).chain(stream::iter(remark)).chain(rest).map(
            move |event| match event {
                // The starter had not ended its input, so this success may be for want of the rest.
                Event::End(End { exit_code: 0, .. }) if is_starters && is_cut_off() => {
                    Err(Code::DataLoss.because(
                        "the command has exited with 0, but another client had closed its input",
                    ))
                }
                event => Ok(EventMessage { event }),
            },
        )
    }

    async fn copy(&self, channel: Channel, pipe: Pipe) {
        let mut buffer = vec![0; PIPE_READ_BYTES];
        let mut enough = std::pin::pin!(async {
            self.exited.cancelled().await;
            tokio::time::sleep(DRAIN_TIMEOUT).await;
        });
        let mut late_bytes = 0;
        while late_bytes < MAX_OUTPUT_BYTES {
            let length = tokio::select! {
                biased;
                length = pipe.read(&mut buffer) => length,
                () = &mut enough => break,
            };
            if length == 0 {
                return;
            }
            late_bytes += if self.exited.is_cancelled() { length } else { 0 };
            self.budget.charge(length);
            self.output_log.write(channel, &buffer[..length]).await;
        }
        // Whatever holds the pipe now would die of SIGPIPE if nobody read it.
        tokio::spawn(async move { while pipe.read(&mut buffer).await > 0 {} });
    }
}

/// The `roost exec` that started a command names it by its tag, and every other by its process id.
fn is_starter(which: &Which) -> bool {
    matches!(which, Which::Tag(_))
}

/// Keeps the machine awake until the task is dropped. Init asks whether anyone does by taking the
/// lock itself for a moment, so it may have to be waited for.
fn stay_awake() -> Result<AbortOnDropHandle<()>, RpcError> {
    let file =
        File::open(AGENT_AWAKE_LOCK).map_err(|error| RpcError::of(AGENT_AWAKE_LOCK, error))?;
    // The host may ask as soon as the command's start has been answered, before the task has run.
    let _ = file.try_lock_shared();
    Ok(AbortOnDropHandle::new(tokio::spawn(async move {
        while file.try_lock_shared().is_err() {
            tokio::time::sleep(SHORT_PAUSE).await;
        }
        std::future::pending().await
    })))
}

fn end_of(status: io::Result<ExitStatus>) -> End {
    let code = status.as_ref().ok().and_then(ExitStatus::code);
    let signal = status.as_ref().ok().and_then(ExitStatusExt::signal);
    let status = status.map_or_else(|error| error.to_string(), |status| status.to_string());
    let error = (code != Some(0)).then(|| status.clone());
    End { exit_code: code.unwrap_or(-1), exited: code.is_some(), signal, status, error }
}

#[cfg(test)]
mod tests;
