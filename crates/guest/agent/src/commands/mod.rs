//! Commands and terminals. A command belongs to the agent, not to the client that started it: it
//! runs on when that client leaves, and sleeps and wakes with the machine.

mod clients;
mod deadlines;
mod description;
mod drain;
mod input;
mod keys;
mod lull;
mod output_log;
mod pages;
mod spawn;

use std::collections::VecDeque;
use std::fs::File;
use std::io;
use std::os::unix::process::ExitStatusExt;
use std::process::ExitStatus;
use std::sync::Arc;
use std::time::{Duration, SystemTime};

use bytes::Bytes;
use futures::future::{Either, join_all};
use futures::{Stream, StreamExt, TryStreamExt, stream};
use parking_lot::Mutex;
use roost_init::AGENT_AWAKE_LOCK;
use roost_init::cgroups::Cgroup;
use roost_types::Pairs;
use roost_types::tuning::SHORT_PAUSE;
use rustix::process::{self, Pid};
use tokio::process::Child;
use tokio::time::Instant;
use tokio_util::sync::CancellationToken;
use tokio_util::task::AbortOnDropHandle;

use self::clients::{Arrival, Clients, Name, Predecessor};
use self::deadlines::Deadlines;
use self::description::Description;
use self::drain::{Drain, Late, unread_by_filters};
use self::input::Inlet;
use self::keys::Keys;
use self::lull::Lull;
use self::output_log::{OutputLog, Reader};
pub use self::pages::Channel;
use self::spawn::spawn;
pub use self::spawn::{Pipe, Pipes, spawn_as};
use crate::connection::Connection;
use crate::guessing::Heard;
use crate::protocol::process::{
    Acknowledge, Attach, End, Event, EventMessage, KEEP_AWAKE, Killed, List, Listed, POLLER, Place,
    Reading, Resize, Select, SendSignal, Signal, Start, State, Which,
};
use crate::protocol::{Code, Empty, RpcError};
use crate::spool::{Room, Spool};
use crate::tuning::{KILL_TIMEOUT, MAX_ENDED, MAX_OUTPUT_BYTES, MAX_RUNNING, RETURN_TIMEOUT};
use crate::window::Window;
use roost_init::accounts::User;

#[cfg_attr(test, derive(Default))]
pub struct Commands {
    /// The commands that the agent knows of, oldest first.
    known: Mutex<VecDeque<Arc<Command>>>,
    keys: Mutex<Keys>,
    lull: Mutex<Lull>,
    room: Room,
}

struct Command {
    pid: u32,
    started: SystemTime,
    tag: Option<String>,
    /// Whether it has an idempotency key, so that its result may be asked for again.
    has_key: bool,
    is_detached: bool,
    description: Description,
    output_log: OutputLog,
    /// Where the agent's own remarks go among the output.
    remarks: Channel,
    input: Inlet,
    terminal: Mutex<Option<Pipe>>,
    exited: CancellationToken,
    /// Only a test's command, which has no process, has none.
    cgroup: Option<Cgroup>,
    input_inode: Option<u64>,
    /// When it is killed, if its own process still runs. No filter is waited for after that.
    due: Option<Instant>,
    deadlines: Deadlines,
    killed: CancellationToken,
    /// These close the pipes of its standard output and its standard error.
    broken: [CancellationToken; 2],
}

impl Commands {
    /// Their output is kept in `room`.
    pub fn new(room: Room) -> Self {
        Self { known: Mutex::default(), keys: Keys::load().into(), lull: Mutex::default(), room }
    }

    /// Drops every key, and every command that has exited.
    pub fn forget(&self) {
        self.keys.lock().clear();
        self.known.lock().retain(|command| !command.exited.is_cancelled());
    }

    /// Gives the events of a new command, or of the one that an earlier call with its key has started.
    pub async fn start_once(
        &self,
        start: Start,
        user: &User,
        environment: &Pairs,
        connection: &Connection,
        deadline: Option<Instant>,
    ) -> Result<impl Stream<Item = Result<EventMessage, RpcError>> + use<>, RpcError> {
        // Nothing is awaited between this and the start, so calls that race start one command.
        let first = start.once.and_then(|once| Some((once, self.keys.lock().get(once)?)));
        let Some((once, first)) = first else {
            return self.start(start, user, environment, connection, deadline).map(Either::Left);
        };
        if first.fingerprint != once.fingerprint {
            let why = "that Idempotency-Key has been used for another command";
            return Err(Code::AlreadyExists.because(why));
        }
        if start.reading == Reading::Detached {
            let event = Event::Start {
                pid: first.pid,
                offset: 0,
                checksum: None,
                dropped: 0,
                has_timeout: start.timeout_ms.is_some(),
                written: None,
                has_ended: false,
            };
            return Ok(Either::Right(Either::Left(stream::iter([Ok(EventMessage { event })]))));
        }
        let which = start.tag.map_or(Which::Pid(first.pid), Which::Tag);
        let attaching = async {
            // An earlier life's command may have the same tag, and have been kept for longer.
            self.find(&which, |command| command.pid == first.pid)?;
            let attach = Attach { may_skip: true, ..Attach::at(which, 0, start.client) };
            self.attach(attach, connection, deadline).await
        };
        match attaching.await {
            Err(error) if error.code == Code::NotFound => {
                let why = format!(
                    "the command with that Idempotency-Key has run already, as process {}, and its \
                     result is no longer kept",
                    first.pid
                );
                Err(Code::AlreadyExists.because(why))
            }
            events => events.map(|it| Either::Right(Either::Right(it))),
        }
    }

    fn start(
        &self,
        start: Start,
        user: &User,
        environment: &Pairs,
        connection: &Connection,
        deadline: Option<Instant>,
    ) -> Result<impl Stream<Item = Result<EventMessage, RpcError>> + use<>, RpcError> {
        self.make_room()?;
        let wish = start.process.envs.get(KEEP_AWAKE).or(environment.get(KEEP_AWAKE));
        let awake = wish.is_some_and(|wish| wish == "1").then(stay_awake).transpose()?;
        let (child, pipes, cgroup) = spawn(&start, user, environment)?;
        let pid = child.id().expect("it has not been waited for");
        start.once.into_iter().for_each(|once| self.keys.lock().insert(once, pid));
        let input = start.input.map(|bytes| {
            let spool = self.room.spool();
            spool.push(&bytes.0);
            spool
        });
        let which = start.tag.clone().map_or(Which::Pid(pid), Which::Tag);
        let listed = Listed { config: start.process, pid, tag: start.tag };
        let command = Arc::new(Command {
            pid,
            started: SystemTime::now(),
            description: Description::new(&self.room, &listed),
            tag: listed.tag,
            has_key: start.once.is_some(),
            is_detached: start.reading == Reading::Detached,
            output_log: OutputLog::new(&self.room),
            remarks: if start.pty.is_some() { Channel::Pty } else { Channel::Stderr },
            input_inode: pipes.input.as_ref().and_then(Pipe::inode),
            input: Inlet::new(pipes.input),
            terminal: pipes.terminal.into(),
            exited: CancellationToken::new(),
            cgroup: Some(cgroup),
            due: start
                .timeout_ms
                .and_then(|it| Instant::now().checked_add(Duration::from_millis(it))),
            deadlines: Deadlines::default(),
            killed: CancellationToken::new(),
            broken: Default::default(),
        });
        let mut reader = command.output_log.read(None, start.reading, connection)?;
        if start.reading == Reading::Acknowledged {
            let name = Name::of(start.client, &which);
            let has_input = input.is_none();
            reader.serve(Arrival { name, is_starter: true, has_input, replaces: None });
        }
        let events = command.events(reader, 0, start.reading, deadline);
        self.known.lock().push_back(command.clone());
        tokio::spawn(async move {
            let (settling, feeding) = (command.description.settle(), command.feed_whole(input));
            tokio::join!(settling, feeding, command.attend(child, pipes.outputs));
            drop(awake);
        });
        Ok(events)
    }

    fn make_room(&self) -> Result<(), RpcError> {
        let mut commands = self.known.lock();
        // A command counts as running for as long as its client is to be waited for.
        let mut ended: Vec<_> =
            commands.iter().filter(|command| command.output_log.is_over()).cloned().collect();
        if commands.len() - ended.len() >= MAX_RUNNING {
            let why = format!("a machine may run {MAX_RUNNING} commands at once");
            return Err(Code::ResourceExhausted.because(why));
        }
        // One of the last to end gives way to an earlier one only if its own end has been told.
        let excess = ended.len().saturating_sub(MAX_ENDED);
        ended.sort_by_key(|command| command.output_log.ended_at());
        let mut spared = spare(&ended);
        if let Some(lull) = self.lull.lock().note_start() {
            let is_in_lull = |at| lull.start < at && at <= lull.end;
            let unsure = ended.iter().filter(|it| it.output_log.ended_at().is_some_and(is_in_lull));
            spared.extend(unsure.cloned());
        }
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
    pub async fn attach(
        &self,
        attach: Attach,
        connection: &Connection,
        deadline: Option<Instant>,
    ) -> Result<impl Stream<Item = Result<EventMessage, RpcError>> + use<>, RpcError> {
        let Attach { process, offset, input, reading, has_input, .. } = attach;
        let command = self.find(&process, |c| offset.is_some() || !c.output_log.is_told())?;
        command.input.check(input)?;
        let oldest = if attach.may_skip { command.output_log.kept().start } else { 0 };
        let from = offset.map(|it| it.max(oldest));
        let is_poll = attach.client == Some(POLLER);
        let mut reader = match is_poll {
            true => command.output_log.peek(from, connection)?,
            false => command.output_log.read(from, reading, connection)?,
        };
        let checksum = reader.checksum().await?;
        if attach.checksum.is_some_and(|expected| expected != checksum) {
            let why = "the machine has gone back to saved state, and the output differs this time";
            return Err(Code::DataLoss.because(why));
        }
        if reading == Reading::Acknowledged && !is_poll {
            let is_successor = offset.is_some() && input.is_none();
            let named = attach.replaces.map(|it| Predecessor::Named(Name::Own(it)));
            reader.serve(Arrival {
                name: Name::of(attach.client, &process),
                is_starter: matches!(process, Which::Tag(_)),
                has_input,
                replaces: named.or(is_successor.then_some(Predecessor::Starter)),
            });
        }
        Ok(command.events(reader, checksum, reading, deadline))
    }

    pub fn acknowledge(&self, message: Acknowledge) -> Result<Empty, RpcError> {
        let Acknowledge { process, offset, is_leaving, are_broken, client } = message;
        let command = self.find(&process, |_| true)?;
        command.broken.iter().zip(are_broken).filter(|it| it.1).for_each(|it| it.0.cancel());
        if client != Some(POLLER) {
            command.output_log.acknowledge(Name::of(client, &process), offset, is_leaving);
        }
        Ok(Empty {})
    }

    /// The length of the answer to `List`, and its bytes.
    pub fn list(
        &self,
        List { with_ended }: List,
        window: Window,
    ) -> (u64, impl Stream<Item = io::Result<Bytes>> + use<>) {
        let commands = self.known.lock();
        let listed = commands.iter().filter(|command| with_ended || !command.exited.is_cancelled());
        let states = with_ended.then(|| listed.clone().map(|command| command.state()).collect());
        description::list(listed.map(|it| it.description.clone()).collect(), states, window)
    }

    pub fn signal(&self, SendSignal { process, signal }: SendSignal) -> Result<Empty, RpcError> {
        let signal = match signal {
            Signal::Interrupt => process::Signal::INT,
            Signal::Terminate => process::Signal::TERM,
            Signal::Kill => process::Signal::KILL,
        };
        self.running(&process)?.signal_group(signal)?;
        Ok(Empty {})
    }

    pub async fn kill(&self, Select { process, .. }: Select) -> Result<Killed, RpcError> {
        let command = self.find(&process, |_| true)?;
        command.kill();
        let ended = async {
            command.exited.cancelled().await;
            command.until_nothing_runs().await;
        };
        Ok(Killed { has_survivors: tokio::time::timeout(KILL_TIMEOUT, ended).await.is_err() })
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
        process: &Which,
        place: Option<Place>,
        bytes: &Spool,
    ) -> Result<Empty, RpcError> {
        let command = self.running(process)?;
        if let Some(Place { client, .. }) = place {
            command.output_log.with_clients(|all| all.note_input(all.writer(client, process)));
        }
        let written = command.exited.run_until_cancelled(command.input.write(bytes, place));
        written.await.ok_or_else(input::closed)??;
        Ok(Empty {})
    }

    pub async fn close_input(&self, Select { process, place }: Select) -> Result<Empty, RpcError> {
        let command = self.running(&process)?;
        if command.terminal.lock().is_some() {
            return Err(Code::FailedPrecondition.because("a terminal's input ends with Ctrl-D"));
        }
        command.input.check(place)?;
        // `roost exec` ends only its own input. An SDK gives no place, and means the command's.
        let is_last = |Place { client, .. }| {
            command.output_log.with_clients(|all| all.end_input(all.writer(client, &process)))
        };
        if place.is_none_or(is_last) {
            command.close_input().await;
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
            Which::Pid(pid) => command.pid == *pid,
            Which::Tag(tag) => command.tag.as_ref() == Some(tag),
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
            let in_time = match self.due {
                Some(due) => tokio::time::timeout_at(due, child.wait()).await.is_ok(),
                None => true,
            };
            if !in_time {
                self.kill();
            }
            let status = child.wait().await;
            self.exited.cancel();
            (status, !in_time)
        };
        let copying = outputs.into_iter().map(|(channel, pipe)| self.copy(channel, pipe));
        let ((status, timed_out), are_whole, ()) =
            tokio::join!(waiting, join_all(copying), self.close_input_when_over());
        if self.killed.is_cancelled() {
            drop(tokio::time::timeout(KILL_TIMEOUT, self.until_nothing_runs()).await);
        }
        let is_output_held = are_whole.contains(&false) && !self.killed.is_cancelled();
        self.output_log.finish(End { timed_out, is_output_held, ..end_of(status) });
        *self.terminal.lock() = None;
        self.input.close(false).await;
        self.output_log.retire().await;
    }

    /// Gives it the `input` that came with its start, and then the end of that.
    async fn feed_whole(&self, input: Option<Spool>) {
        let Some(input) = input else { return };
        // If the disk is full, the input stays in memory. A command need not read it all.
        drop(input.settle().await);
        drop(self.exited.run_until_cancelled(self.input.write(&input, None)).await);
        self.close_input().await;
    }

    fn state(&self) -> State {
        let since = self.started.duration_since(SystemTime::UNIX_EPOCH).unwrap_or_default();
        let (written, end) = (self.output_log.kept().end, self.output_log.end());
        State { started_unix_ms: since.as_millis() as u64, written, end }
    }

    fn kill(&self) {
        self.killed.cancel();
        self.cgroup.iter().for_each(Cgroup::kill);
        // Root may have left the cgroup. Once the command has exited, its id may be another's.
        if !self.exited.is_cancelled() {
            let _ = self.signal_group(process::Signal::KILL);
        }
    }

    fn signal_group(&self, signal: process::Signal) -> Result<(), RpcError> {
        let pid = self.pid;
        let group = Pid::from_raw(pid.cast_signed()).expect("a process id is positive");
        process::kill_process_group(group, signal).map_err(|error| RpcError::of(pid, error))
    }

    fn processes(&self) -> Vec<u32> {
        self.cgroup.as_ref().map(Cgroup::processes).unwrap_or_default()
    }

    async fn until_nothing_runs(&self) {
        while !self.processes().is_empty() {
            tokio::time::sleep(SHORT_PAUSE).await;
        }
    }

    async fn close_input_when_over(&self) {
        if self.exited.run_until_cancelled(self.output_log.until_input_is_over()).await.is_some() {
            self.close_input().await;
        }
    }

    async fn close_input(&self) {
        let is_cut_off = !self.output_log.with_clients(|all| all.has_starter_ended_input());
        if self.input.close(is_cut_off).await {
            self.output_log.with_clients(Clients::note_input_closed);
        }
    }

    /// `checksum` is that of the output before the reader's.
    fn events(
        &self,
        reader: Reader,
        checksum: u32,
        reading: Reading,
        deadline: Option<Instant>,
    ) -> impl Stream<Item = Result<EventMessage, RpcError>> + use<> {
        let Reader { offset, dropped, .. } = reader;
        let start = Event::Start {
            pid: self.pid,
            offset,
            checksum: Some(checksum),
            dropped,
            has_timeout: self.due.is_some(),
            written: Some(self.output_log.kept().end),
            has_ended: self.output_log.ended_at().is_some(),
        };
        // E2B's SDKs would take no notice of `dropped`.
        let remark = (dropped > 0 && reading == Reading::Silent).then(|| {
            let text = format!("roost: {dropped} bytes of earlier output are no longer kept\r\n");
            Event::Data(self.remarks.carrying(text.into()))
        });
        let following =
            (reading != Reading::Detached).then(|| (reader, self.deadlines.add(deadline)));
        let rest = stream::unfold(following, async |following| {
            let (mut reader, call) = following?;
            let event = reader.next().await;
            let following = matches!(event, Ok(Event::Data(_))).then_some((reader, call));
            Some((event, following))
        });
        let first = stream::iter([start].into_iter().chain(remark)).map(Ok);
        first.chain(rest).map_ok(|event| EventMessage { event })
    }

    /// Says whether it has come to the pipe's end.
    async fn copy(&self, channel: Channel, pipe: Pipe) -> bool {
        let read = || async {
            let broken = match channel {
                Channel::Stdout => &self.broken[0],
                Channel::Stderr => &self.broken[1],
                Channel::Pty => return pipe.read().await,
            };
            broken.run_until_cancelled(pipe.read()).await.unwrap_or_default()
        };
        while let Some(bytes) = self.exited.run_until_cancelled(read()).await {
            if bytes.is_empty() {
                return true;
            }
            self.output_log.write(channel, bytes).await;
        }
        let mut drain = Drain::new(|| {
            let has_time = self.due.is_none_or(|due| Instant::now() < due);
            has_time.then(|| unread_by_filters(&self.processes(), self.input_inode))?
        });
        loop {
            match drain.next(read, || self.deadlines.is_near()).await {
                Late::Output(bytes) => self.output_log.write(channel, bytes).await,
                Late::End => return true,
                Late::Held => break,
            }
        }
        // Whatever holds the pipe now would die of SIGPIPE if nobody read it.
        tokio::spawn(async move { while !pipe.read().await.is_empty() {} });
        false
    }
}

/// Those of the `ended` commands, oldest first, whose results may yet be asked for.
fn spare(ended: &[Arc<Command>]) -> Vec<Arc<Command>> {
    let unsent = ended.iter().rev().filter(|it| it.output_log.heard() == Heard::No);
    // That a host has heard such a command's end does not show that its client has.
    let keyed = ended.iter().rev().filter(|it| it.has_key).take(4 * MAX_ENDED).enumerate();
    let keyed = keyed.filter(|(place, it)| {
        *place < MAX_ENDED
            || it.output_log.ended_at().is_some_and(|at| at.elapsed() < RETURN_TIMEOUT)
    });
    // A client may start as many as can run, and only then wait for each.
    let detached = unsent.clone().filter(|it| it.is_detached).take(MAX_RUNNING);
    let mut kept_bytes = 0;
    for command in detached.clone() {
        let kept = command.output_log.kept();
        kept_bytes += (kept.end - kept.start) as usize;
        if kept_bytes > 4 * MAX_ENDED * MAX_OUTPUT_BYTES {
            command.output_log.drop_output();
        }
    }
    unsent.take(MAX_ENDED).chain(keyed.map(|it| it.1)).chain(detached).cloned().collect()
}

/// Keeps the machine awake until the task is dropped. Init asks whether anyone does by taking the
/// lock itself for a moment, so it may have to be waited for.
fn stay_awake() -> Result<AbortOnDropHandle<()>, RpcError> {
    let file =
        File::open(AGENT_AWAKE_LOCK).map_err(|error| RpcError::own(AGENT_AWAKE_LOCK, error))?;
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
    End {
        exit_code: code.unwrap_or(-1),
        exited: code.is_some(),
        signal,
        status,
        error,
        ..End::default()
    }
}

#[cfg(test)]
mod tests;
