//! Runs one command in a machine, and follows it if the machine moves.

use std::pin::pin;
use std::time::Duration;

use anyhow::{Context, anyhow, bail, ensure};
use bytes::Bytes;
use http::Method;
use http::header::CONTENT_TYPE;
use hyper::body::Incoming;
use roost_agent::protocol::process::{
    ACKNOWLEDGE_BYTES, Acknowledge, Attach, End, Event, EventMessage, Output, PIECE_OVERHEAD_BYTES,
    Program, Reading, Running, Select, SendSignal, Signal, Start, Which, extend_checksum,
};
use roost_agent::protocol::{Blob, Code, Empty, Envelopes, RpcError, STREAM_TYPE, envelope, parse};
use roost_types::Name;
use serde::Serialize;
use serde_json::{Value, json};
use tokio::time::{Instant, sleep, timeout_at};
use tokio_util::sync::CancellationToken;

use crate::client::{Client, InDoubt, is_in_doubt, whole};
use crate::excerpt::Excerpt;

const PAUSE_BEFORE_ATTACHING: Duration = Duration::from_millis(200);
/// How long a command that has been killed is given to end.
const END_TIMEOUT: Duration = Duration::from_secs(5);
/// How long a command may take that stands in for a call which an older agent lacks.
pub const SCRIPT_TIMEOUT: Duration = Duration::from_secs(30);

pub struct Command<'a> {
    client: &'a Client,
    machine: &'a Name,
    user: Option<&'a str>,
    /// It tells the command from any other, and this reader from the command's others.
    id: u64,
    cancel: CancellationToken,
}

struct Started {
    pid: u32,
    /// Whether the agent keeps the timeout that it was given.
    has_timeout: bool,
    events: Envelopes<Incoming>,
}

/// What the agent has told of the command so far.
#[derive(Default)]
struct Heard {
    stdout: Excerpt,
    stderr: Excerpt,
    offset: u64,
    checksum: u32,
    unacknowledged: usize,
}

impl<'a> Command<'a> {
    pub fn new(
        client: &'a Client,
        machine: &'a Name,
        user: Option<&'a str>,
        cancel: CancellationToken,
    ) -> Self {
        Self { client, machine, user, id: rand::random(), cancel }
    }

    /// Starts `program`, and leaves it running.
    pub async fn detach(&self, program: Program) -> anyhow::Result<Value> {
        let Started { pid, .. } = self.start(program, Reading::Detached, None).await?;
        // Its client will never learn of it.
        if self.cancel.is_cancelled() {
            self.kill().await?;
            bail!("the call was cancelled, and the command was killed");
        }
        Ok(json!({"pid": pid}))
    }

    /// Runs `program` to its end. At its `timeout` or a cancel, it is killed with all that it has started.
    ///
    /// The machine keeps the timeout, so that holds whatever becomes of this process. It is kept here too,
    /// since a guest's clock stands still while it moves.
    pub async fn run(&self, program: Program, timeout: Duration) -> anyhow::Result<Value> {
        let outcome = self.attend(program, timeout).await;
        // It may have begun, though the machine did not say so.
        if outcome.as_ref().is_err_and(is_in_doubt) && self.cancel.is_cancelled() {
            drop(self.kill().await);
        }
        outcome
    }

    async fn attend(&self, program: Program, timeout: Duration) -> anyhow::Result<Value> {
        let started = self.start(program, Reading::Acknowledged, Some(timeout)).await?;
        let (mut heard, mut is_overdue, due) = (Heard::default(), false, Instant::now() + timeout);
        if !started.has_timeout {
            self.start_watchdog(started.pid, timeout).await;
        }
        let ending = async {
            let mut following = pin!(self.follow(started.events, &mut heard));
            tokio::select! {
                end = &mut following => return end,
                cancelled = timeout_at(due, self.cancel.cancelled()) => is_overdue = cancelled.is_err(),
            }
            // One that has exited has only its output left to come, and what it has started is meant to run on.
            if is_overdue
                && matches!(self.running_pid().await, Ok(None))
                && let Some(end) = self.cancel.run_until_cancelled(&mut following).await
            {
                return end;
            }
            self.kill().await?;
            let end = timeout_at(Instant::now() + END_TIMEOUT, following).await;
            end.context("it has not ended when it was killed")?
        };
        let end = ending.await.context("the command began, but its end is unknown")?;
        let mut ran = json!({
            "exit_code": end.signal.map_or(end.exit_code, |signal| signal.saturating_add(128)),
            "stdout": heard.stdout.into_text(),
            "stderr": heard.stderr.into_text(),
            "timed_out": end.timed_out || is_overdue && !end.exited,
        });
        if let Some(warning) = end.warning() {
            ran["warning"] = warning.into();
        }
        Ok(ran)
    }

    /// Kills it, with all that it has started.
    async fn kill(&self) -> anyhow::Result<()> {
        match self.ask("Kill", &Select { process: self.which(), place: None }).await {
            Err(error) if code_of(&error) == Some(Code::Unimplemented) => {}
            Err(error) if code_of(&error) == Some(Code::NotFound) => return Ok(()),
            outcome => return outcome.map(drop),
        }
        // The machine may be too full for another command, and its own signal is then better than none.
        let killed = self.repeat(|| self.kill_by_script()).await;
        self.tell("SendSignal", &SendSignal { process: self.which(), signal: Signal::Kill })
            .await?;
        killed.context("what it has started may still be running")
    }

    /// If the machine has gone back, the id that the command had may be another's.
    async fn running_pid(&self) -> anyhow::Result<Option<u32>> {
        let Running { processes } = parse(&self.ask("List", &Empty {}).await?)?;
        Ok(processes.iter().find(|it| it.tag == Some(self.tag())).map(|it| it.pid))
    }

    /// For an agent that has no `Kill`.
    async fn kill_by_script(&self) -> anyhow::Result<()> {
        let Some(pid) = self.running_pid().await? else { return Ok(()) };
        let (killer, script) = (self.as_root(), kill_cgroup(pid, Duration::ZERO));
        let Started { events, .. } = killer.start(script, Reading::Acknowledged, None).await?;
        let (mut heard, due) = (Heard::default(), Instant::now() + SCRIPT_TIMEOUT);
        timeout_at(due, killer.follow(events, &mut heard)).await?.map(drop)
    }

    /// For an agent that keeps no timeout. If this fails, there is still the timer here.
    async fn start_watchdog(&self, pid: u32, timeout: Duration) {
        let started = self.as_root().start(kill_cgroup(pid, timeout), Reading::Silent, None).await;
        if let Ok(Started { mut events, .. }) = started {
            // An end that nobody has heard would be kept in place of a user's.
            let hearing =
                async move { while let Ok(Some(EventMessage { .. })) = events.next().await {} };
            tokio::spawn(timeout_at(Instant::now() + timeout + END_TIMEOUT, hearing));
        }
    }

    /// Another command in the same machine.
    fn as_root(&self) -> Self {
        Self::new(self.client, self.machine, Some("root"), CancellationToken::new())
    }

    async fn start(
        &self,
        process: Program,
        reading: Reading,
        timeout: Option<Duration>,
    ) -> anyhow::Result<Started> {
        let (tag, client, stdin) = (Some(self.tag()), Some(self.id), Some(false));
        let timeout_ms = timeout.map(|it| it.as_millis() as u64);
        let start = Start { process, pty: None, tag, stdin, reading, client, timeout_ms };
        let request = self.request("Start", STREAM_TYPE);
        let answer = self.client.send_unless(&self.cancel, request, envelope(&start)).await?;
        let mut events = Envelopes::new(answer.into_body());
        match events.next().await {
            Ok(Some(EventMessage { event: Event::Start { pid, has_timeout, .. } })) => {
                Ok(Started { pid, has_timeout, events })
            }
            Err(fault) if fault.code != Code::Unavailable => Err(fault.into()),
            _ => Err(anyhow!("the machine did not say whether the command began").context(InDoubt)),
        }
    }

    #[roost_types::boxed]
    async fn follow(
        &self,
        mut events: Envelopes<Incoming>,
        heard: &mut Heard,
    ) -> anyhow::Result<End> {
        loop {
            match events.next::<EventMessage>().await.map(|told| told.map(|it| it.event)) {
                Ok(Some(Event::Data(output))) => heard.push(output),
                Ok(Some(Event::End(end))) => return Ok(end),
                Ok(Some(Event::Start { .. } | Event::Keepalive(_))) => {}
                Err(fault) if fault.code != Code::Unavailable => return Err(fault.into()),
                Ok(None) | Err(_) => {
                    events = self.attach(heard).await?;
                    // The last acknowledgement may have been lost too.
                    heard.unacknowledged = ACKNOWLEDGE_BYTES;
                }
            }
            if heard.unacknowledged >= ACKNOWLEDGE_BYTES {
                let (process, offset, client) = (self.which(), heard.offset, Some(self.id));
                let acknowledge = Acknowledge {
                    process,
                    offset,
                    is_leaving: false,
                    are_broken: [false; 2],
                    client,
                };
                self.tell("Acknowledge", &acknowledge).await?;
                heard.unacknowledged = 0;
            }
        }
    }

    /// The agent refuses this if the machine has gone back, and has written other output since.
    async fn attach(&self, heard: &Heard) -> anyhow::Result<Envelopes<Incoming>> {
        sleep(PAUSE_BEFORE_ATTACHING).await;
        let path = format!("/v1/machines/{}", self.machine);
        let status = self.client.call(Method::GET, &path, None).await?;
        let is_suspended = status.headers().get("roost-suspended").is_some_and(|it| it == "true");
        ensure!(!is_suspended, "the machine was suspended, and it will go on when that wakes");
        let attach = Attach {
            process: self.which(),
            offset: Some(heard.offset),
            checksum: Some(heard.checksum),
            input: None,
            reading: Reading::Acknowledged,
            client: Some(self.id),
            has_input: false,
            replaces: None,
        };
        let send = || self.client.send(self.request("Connect", STREAM_TYPE), envelope(&attach));
        Ok(Envelopes::new(self.repeat(send).await?.into_body()))
    }

    /// It is no error if the command has ended, or if the agent is too old for the call.
    async fn tell(&self, call: &str, message: &impl Serialize) -> anyhow::Result<()> {
        match self.ask(call, message).await {
            Err(error) if matches!(code_of(&error), Some(Code::NotFound | Code::Unimplemented)) => {
                Ok(())
            }
            outcome => outcome.map(drop),
        }
    }

    async fn ask(&self, call: &str, message: &impl Serialize) -> anyhow::Result<Bytes> {
        let json = serde_json::to_vec(message)?;
        let send = || self.client.send(self.request(call, "application/json"), json.clone());
        whole(self.repeat(send).await?.into_body()).await
    }

    /// Makes a call that does no harm if it is repeated, until it is not cut off.
    async fn repeat<T, F>(&self, call: impl Fn() -> F) -> anyhow::Result<T>
    where
        F: Future<Output = anyhow::Result<T>>,
    {
        let give_up_at = Instant::now() + self.client.retry_timeout;
        loop {
            match call().await {
                Err(error)
                    if (code_of(&error) == Some(Code::Unavailable) || is_in_doubt(&error))
                        && Instant::now() < give_up_at => {}
                outcome => return outcome,
            }
            sleep(PAUSE_BEFORE_ATTACHING).await;
        }
    }

    fn request(&self, call: &str, content_type: &str) -> http::request::Builder {
        let request = self.client.to_agent(self.machine, self.user).method(Method::POST);
        request.uri(format!("/process.Process/{call}")).header(CONTENT_TYPE, content_type)
    }

    fn which(&self) -> Which {
        Which::Tag(self.tag())
    }

    fn tag(&self) -> String {
        format!("mcp-{:016x}", self.id)
    }
}

fn kill_cgroup(pid: u32, after: Duration) -> Program {
    let (pid, after_s) = (pid.to_string(), after.as_secs().to_string());
    // With `-p`, bash takes no script and no option from the sandbox's variables.
    let args = ["-pc", include_str!("kill_cgroup.sh"), "roost-timeout", &pid, &after_s];
    let (args, cwd) = (args.map(String::from).into(), Some("/".into()));
    Program { cmd: "/bin/bash".into(), args, cwd, ..Program::default() }
}

fn code_of(error: &anyhow::Error) -> Option<Code> {
    error.downcast_ref::<RpcError>().map(|fault| fault.code)
}

impl Heard {
    fn push(&mut self, output: Output) {
        let (excerpt, Blob(bytes)) = match output {
            Output::Stdout(bytes) | Output::Pty(bytes) => (&mut self.stdout, bytes),
            Output::Stderr(bytes) => (&mut self.stderr, bytes),
        };
        excerpt.push(&bytes);
        self.offset += bytes.len() as u64;
        self.checksum = extend_checksum(self.checksum, &bytes);
        self.unacknowledged += bytes.len() + PIECE_OVERHEAD_BYTES;
    }
}
