//! Starts a command, attaches to one, and kills one.

use std::time::Duration;

use anyhow::{Context, anyhow, ensure};
use bytes::Bytes;
use http::Method;
use roost_agent::protocol::process::{
    Acknowledge, Attach, Event, EventMessage, Killed, List, Program, Reading, Running, Select,
    SendSignal, Signal, Start, Which,
};
use roost_agent::protocol::{Code, RpcError, STREAM_TYPE, envelope};
use tokio::time::{Instant, timeout, timeout_at};
use tokio_util::sync::CancellationToken;

use crate::agent::{Agent, code_of, json_of};
use crate::client::{InDoubt, is_in_doubt};
use crate::follower::{Beginning, END_TIMEOUT, Follower};
use crate::intake::{Events, parse};

/// How long a command may take that stands in for a call which an older agent lacks.
pub const SCRIPT_TIMEOUT: Duration = Duration::from_secs(30);
/// The longest outage that a reader waits out, and the kill of a cancelled command. That is the longest timeout
/// of MCP's `run`.
pub const LONGEST_OUTAGE: Duration = Duration::from_secs(3600);

/// One command, as one of its readers knows it.
#[derive(Clone)]
pub struct Command {
    /// Its machine's agent.
    pub agent: Agent,
    /// How the agent finds it. If the machine has gone back, the id that it had may be another's.
    pub which: Which,
    /// It tells this reader from the command's others.
    pub reader: u64,
    /// It has the command killed, with all that it has started.
    pub cancel: CancellationToken,
}

impl Agent {
    /// The commands that are running, and if the agent is new enough and `with_ended`, those that it remembers.
    pub async fn processes(&self, with_ended: bool) -> anyhow::Result<Running> {
        Ok(parse(&self.ask("List", &List { with_ended }).await?)?)
    }
}

#[roost_types::boxed]
impl Command {
    /// One that has yet to be started. All that have the same `key` are one command.
    pub fn new(agent: Agent, key: Option<u64>) -> Self {
        let tag = format!("roost-{:016x}", key.unwrap_or_else(rand::random));
        Self { which: Which::Tag(tag), ..Self::with_pid(agent, 0) }
    }

    /// One that has been started.
    pub fn with_pid(agent: Agent, pid: u32) -> Self {
        let (reader, cancel) = (rand::random(), CancellationToken::new());
        Self { agent, which: Which::Pid(pid), reader, cancel }
    }

    /// Starts it, and leaves it running.
    pub async fn detach(&self, start: Start) -> anyhow::Result<u32> {
        let (beginning, events) = self.begin(Start { reading: Reading::Detached, ..start }).await?;
        hear_out(events, END_TIMEOUT);
        // Its client will never learn of it.
        if self.cancel.is_cancelled() {
            self.kill().await?;
            anyhow::bail!("the call was cancelled, and the command was killed");
        }
        Ok(beginning.pid)
    }

    /// Starts it, in order to read its output.
    pub async fn start(self, start: Start) -> anyhow::Result<Follower> {
        let timeout = start.timeout_ms.map(Duration::from_millis);
        let begun = self.begin(Start { reading: Reading::Acknowledged, ..start }).await;
        // It may have begun, though the machine did not say so.
        if begun.as_ref().is_err_and(is_in_doubt) && self.cancel.is_cancelled() {
            drop(self.kill().await);
        }
        let (beginning, events) = begun?;
        Ok(Follower::new(self, beginning, events, timeout))
    }

    /// Reads its output from `offset`, or else from the oldest that is kept.
    pub async fn attach(self, offset: u64) -> anyhow::Result<Follower> {
        let attach = Attach { may_skip: true, ..self.attach_at(offset) };
        let mut events = self.stream("Connect", envelope(&attach)).await?;
        let first = events.next().await.map_err(|fault| match fault.code {
            Code::DataLoss => {
                fault.code.because(format!("it has no output at the offset {offset}"))
            }
            _ => fault,
        });
        let beginning = Beginning::of(first?).context("the stream has no start")?;
        Ok(Follower::new(self, beginning, events, None))
    }

    /// Attaches after a break, unless that would undo a suspend.
    pub(crate) async fn attach_again(&self, attach: &Attach) -> anyhow::Result<Events> {
        let path = format!("/v1/machines/{}", self.agent.machine);
        let status = self.agent.client.call(Method::GET, &path, None).await?;
        let is_suspended = status.headers().get("roost-suspended").is_some_and(|it| it == "true");
        ensure!(!is_suspended, "the machine was suspended, and it will go on when that wakes");
        let attach = envelope(attach);
        self.agent.repeat(|| self.stream("Connect", attach.clone())).await
    }

    /// Lets it write more, since this reader has its output up to `offset` or else `is_leaving`.
    pub async fn acknowledge(&self, offset: u64, is_leaving: bool) -> anyhow::Result<()> {
        let (process, client) = (self.which.clone(), Some(self.reader));
        let message = Acknowledge { process, offset, is_leaving, are_broken: [false; 2], client };
        // A machine that sleeps refuses this until something else wakes it.
        let mut agent = self.agent.clone();
        agent.client.retry_timeout = Duration::ZERO;
        unless_moot(agent.call("/process.Process/Acknowledge", json_of(&message)).await)
    }

    /// Kills it, with all that it has started. This says whether all have ended, and fails with
    /// `not_found` if the agent does not know it.
    pub async fn kill_known(&self) -> anyhow::Result<bool> {
        match self.agent.ask("Kill", &Select { process: self.which.clone(), place: None }).await {
            Err(error) if code_of(&error) == Some(Code::Unimplemented) => {}
            answer => return Ok(!parse::<Killed>(&answer?)?.has_survivors),
        }
        // The machine may be too full for another command, and its own signal is then better than none.
        let killed = self.agent.repeat(|| self.kill_by_script()).await;
        let signal = SendSignal { process: self.which.clone(), signal: Signal::Kill };
        unless_moot(self.agent.ask("SendSignal", &signal).await).context(InDoubt)?;
        killed.map(|()| true).context("what it has started may still be running").context(InDoubt)
    }

    /// After a cancel nobody may be left to hear of a failure, so this then outlasts an outage.
    pub(crate) async fn kill(&self) -> anyhow::Result<()> {
        let mut patient = self.clone();
        if self.cancel.is_cancelled() {
            patient.agent.client.retry_timeout = LONGEST_OUTAGE;
        }
        unless_moot(patient.kill_known().await)
    }

    pub(crate) async fn running_pid(&self) -> anyhow::Result<Option<u32>> {
        let mut all = self.agent.processes(false).await?.processes.into_iter();
        let found = all.find(|it| match &self.which {
            Which::Pid(pid) => it.pid == *pid,
            Which::Tag(tag) => it.tag.as_ref() == Some(tag),
        });
        Ok(found.map(|it| it.pid))
    }

    /// For an agent that has no `Kill`.
    async fn kill_by_script(&self) -> anyhow::Result<()> {
        let Some(pid) = self.running_pid().await? else { return Ok(()) };
        let mut killer = self.as_root().start(kill_cgroup(pid, Duration::ZERO)).await?;
        timeout(SCRIPT_TIMEOUT, killer.collect(|_, _| ())).await?.map(drop)
    }

    /// Another command in the same machine.
    pub(crate) fn as_root(&self) -> Self {
        Self::new(self.agent.as_user(Some("root")), None)
    }

    async fn begin(&self, start: Start) -> anyhow::Result<(Beginning, Events)> {
        let timeout = start.timeout_ms.map(Duration::from_millis);
        let (beginning, events) = self.send_start(start).await?;
        // An older agent keeps no timeout, so a second command does. If that fails, there is still the follower's.
        if let Some(timeout) = timeout.filter(|_| !beginning.has_timeout)
            && let Ok((_, events)) =
                self.as_root().send_start(kill_cgroup(beginning.pid, timeout)).await
        {
            hear_out(events, timeout + END_TIMEOUT);
        }
        Ok((beginning, events))
    }

    async fn send_start(&self, start: Start) -> anyhow::Result<(Beginning, Events)> {
        let tag = if let Which::Tag(tag) = &self.which { Some(tag.clone()) } else { None };
        let call =
            if start.once.is_some() || start.input.is_some() { "StartOnce" } else { "Start" };
        let stdin = Some(start.input.is_some());
        let start = envelope(&Start { tag, stdin, client: Some(self.reader), ..start });
        let (client, request) = (&self.agent.client, self.request(call));
        let answer = client.send_unless(&self.cancel, request, start).await?;
        let mut events = Events::new(answer);
        match events.next().await.map(Beginning::of) {
            Ok(Some(beginning)) => Ok((beginning, events)),
            Err(fault) if fault.code == Code::Unimplemented => {
                Err(self.agent.too_old("`stdin` or an `Idempotency-Key`"))
            }
            // An error in place of the start says that nothing was run, whatever its kind.
            Err(fault) if fault.code == Code::Internal => {
                Err(RpcError { code: Code::FailedPrecondition, ..fault }.into())
            }
            Err(fault) if fault.code != Code::Unavailable => Err(fault.into()),
            _ => Err(anyhow!("the machine did not say whether the command began").context(InDoubt)),
        }
    }

    pub(crate) fn attach_at(&self, offset: u64) -> Attach {
        Attach::at(self.which.clone(), offset, Some(self.reader))
    }

    async fn stream(&self, call: &str, message: Bytes) -> anyhow::Result<Events> {
        let answer = self.agent.client.send(self.request(call), message).await?;
        Ok(Events::new(answer))
    }

    fn request(&self, call: &str) -> http::request::Builder {
        self.agent.post(&format!("/process.Process/{call}"), STREAM_TYPE)
    }
}

/// Reads the rest of a stream in the background. Otherwise its connection would be reset, and the agent
/// would keep the command as one whose end nobody has heard.
pub fn hear_out(mut events: Events, within: Duration) {
    let hearing = async move { while let Ok(Some(EventMessage { .. })) = events.next().await {} };
    tokio::spawn(timeout_at(Instant::now() + within, hearing));
}

/// It is no error if the command has ended, or if the agent is too old for the call.
fn unless_moot<T>(outcome: anyhow::Result<T>) -> anyhow::Result<()> {
    match outcome {
        Err(error) if matches!(code_of(&error), Some(Code::NotFound | Code::Unimplemented)) => {
            Ok(())
        }
        outcome => outcome.map(drop),
    }
}

fn kill_cgroup(pid: u32, after: Duration) -> Start {
    let (pid, after_s) = (pid.to_string(), after.as_secs().to_string());
    // With `-p`, bash takes no script and no option from the sandbox's variables.
    let args = ["-pc", include_str!("kill_cgroup.sh"), "roost-timeout", &pid, &after_s];
    let (args, cwd) = (args.map(String::from).into(), Some("/".into()));
    let process = Program { cmd: "/bin/bash".into(), args, cwd, ..Program::default() };
    Start { process, ..Start::default() }
}

impl Beginning {
    fn of(first: Option<EventMessage>) -> Option<Self> {
        let Event::Start { pid, offset, checksum, has_timeout, written, has_ended, .. } =
            first?.event
        else {
            return None;
        };
        Some(Self { pid, offset, checksum, has_timeout, written, has_ended })
    }
}
