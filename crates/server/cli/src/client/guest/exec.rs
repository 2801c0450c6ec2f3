//! `roost exec` and `roost shell`.

use std::convert::Infallible;
use std::io::{Write, stderr, stdout};
use std::time::Instant;

use anyhow::{Context, bail};
use roost_agent::protocol::process::{
    Attach, End, Event, EventMessage, Input, KEEP_AWAKE, Output, Program, Resize, Select,
    SendInput, SendSignal, Signal, Start, Terminal, Which,
};
use roost_agent::protocol::{Blob, Code, Empty};
use roost_types::{Name, Pairs};
use tokio::signal::unix::{SignalKind, signal};

use super::terminal::{self, Raw};
use super::{Agent, harmless, is_fault};
use crate::client::api::Api;
use crate::client::yes_or_no;
use crate::tuning::{MAX_ASLEEP_IN_MOVE, MAX_INPUT_BYTES, MAX_RUNNING_IN_SUSPEND, POLL_INTERVAL};

const START: &str = "/process.Process/Start";
const CONNECT: &str = "/process.Process/Connect";

/// The flags of `roost shell`, which `roost exec` has too.
#[derive(clap::Args)]
pub struct Shell {
    /// The machine's name
    machine: Name,
    /// Who to run as [default: user, or root in an image with no such user]
    #[arg(long, short, env = "ROOST_USER")]
    user: Option<String>,
    /// Where to start [default: the user's home]
    #[arg(long, env = "ROOST_CWD", value_name = "DIR")]
    cwd: Option<String>,
    /// A variable to set; may be repeated
    #[arg(long, short, env = "ROOST_ENV", value_name = "NAME=VALUE", value_parser = variable)]
    env: Vec<(String, String)>,
}

/// The flags of `roost exec`.
#[derive(clap::Args)]
pub struct Exec {
    #[command(flatten)]
    place: Shell,
    /// Print the command's process id and leave it running; it sleeps and wakes with the machine
    #[arg(long, short, env = "ROOST_DETACH", value_parser = yes_or_no())]
    detach: bool,
    /// Keep the machine awake until the command exits, even with no client attached
    #[arg(long, env = "ROOST_KEEP_AWAKE", value_parser = yes_or_no())]
    keep_awake: bool,
    /// Attach to a command that was started earlier, and get the output that was missed
    #[arg(long, env = "ROOST_ATTACH", value_name = "PID", conflicts_with_all = ["command", "detach"])]
    attach: Option<u32>,
    /// The program and its arguments
    #[arg(trailing_var_arg = true, required_unless_present = "attach")]
    command: Vec<String>,
}

fn variable(text: &str) -> Result<(String, String), &'static str> {
    let (name, value) = text.split_once('=').ok_or("it has no `=`")?;
    Ok((name.into(), value.into()))
}

impl Shell {
    /// The tag tells the command from one that has its process id after the machine went back.
    fn start(&self, words: &[String], pty: Option<Terminal>) -> (Start, Which) {
        let (cmd, args) = words.split_first().expect("there is a program");
        let envs: Pairs = self.env.iter().cloned().collect();
        let process = Program { cmd: cmd.clone(), args: args.into(), envs, cwd: self.cwd.clone() };
        let tag = format!("roost-{:016x}", rand::random::<u64>());
        (Start { process, pty, tag: Some(tag.clone()), stdin: Some(true) }, Which::Tag(tag))
    }

    async fn agent<'a>(&self, api: &'a Api) -> anyhow::Result<Agent<'a>> {
        Agent::find(api, self.machine.clone(), self.user.clone()).await
    }
}

/// Runs a command, and exits as it does.
pub async fn exec(api: &Api, exec: Exec) -> anyhow::Result<()> {
    let agent = exec.place.agent(api).await?;
    if let Some(pid) = exec.attach {
        let attach = Attach { process: Which::Pid(pid), offset: None };
        exit_as(Session { agent, which: Which::Pid(pid) }.run(CONNECT, &attach, false).await?);
    }
    let (mut start, which) = exec.place.start(&exec.command, None);
    if exec.keep_awake {
        start.process.envs.insert(KEEP_AWAKE.into(), "1".into());
    }
    if !exec.detach {
        exit_as(Session { agent, which }.run(START, &start, false).await?);
    }
    start.stdin = Some(false);
    match agent.stream(START, &start).await?.0.next().await.map_err(harmless)? {
        Some(EventMessage { event: Event::Start { pid, .. } }) => println!("{pid}"),
        _ => bail!("the agent did not say that the command has started"),
    }
    Ok(())
}

/// Runs the user's shell, on a terminal if this is run on one, and exits as it does.
pub async fn shell(api: &Api, shell: Shell) -> anyhow::Result<()> {
    let (agent, pty) = (shell.agent(api).await?, terminal::terminal());
    let words = ["/bin/sh", "-c", r#"exec "${SHELL:-/bin/sh}" -l"#].map(String::from);
    let (mut start, which) = shell.start(&words, pty);
    if let Ok(kind) = std::env::var("TERM") {
        start.process.envs.entry("TERM".into()).or_insert(kind);
    }
    exit_as(Session { agent, which }.run(START, &start, pty.is_some()).await?)
}

fn exit_as(end: End) -> ! {
    std::process::exit(end.signal.map_or(end.exit_code, |signal| signal.saturating_add(128)))
}

/// One command, joined to this process's input, output and signals.
struct Session<'a> {
    agent: Agent<'a>,
    which: Which,
}

impl Session<'_> {
    async fn run(
        &self,
        path: &str,
        call: &impl serde::Serialize,
        on_terminal: bool,
    ) -> anyhow::Result<End> {
        let stream = self.agent.stream(path, call).await?;
        let _raw = on_terminal.then(Raw::enter).transpose()?;
        tokio::select! {
            end = self.follow(stream) => end,
            Err(error) = self.feed(on_terminal) => Err(error.context("cannot send input")),
            Err(error) = self.relay_signals(on_terminal) => Err(error),
        }
    }

    /// Copies the command's output until it ends, and follows the machine if that moves.
    async fn follow(&self, (mut events, mut epoch): super::Stream) -> anyhow::Result<End> {
        let (mut pid, mut offset) = (0, 0);
        loop {
            let event = match events.next::<EventMessage>().await {
                Ok(Some(told)) => told.event,
                Err(fault) if fault.code != Code::Unavailable => return Err(harmless(fault).into()),
                Ok(None) | Err(_) => {
                    self.unless_suspended(pid, epoch).await?;
                    let attach = Attach { process: self.which.clone(), offset: Some(offset) };
                    (events, epoch) = self.agent.stream(CONNECT, &attach).await?;
                    continue;
                }
            };
            let (mut out, Blob(bytes)): (Box<dyn Write>, _) = match event {
                Event::Data(Output::Stdout(bytes) | Output::Pty(bytes)) => {
                    (Box::new(stdout()), bytes)
                }
                Event::Data(Output::Stderr(bytes)) => (Box::new(stderr()), bytes),
                Event::End(end) => return Ok(end),
                Event::Start { pid: started, offset: first } => {
                    (pid, offset) = (started, first);
                    continue;
                }
                Event::Keepalive(_) => continue,
            };
            offset = offset.saturating_add(bytes.len() as u64);
            out.write_all(&bytes).and_then(|()| out.flush()).context("cannot write its output")?;
        }
    }

    /// Finds out why a stream broke. To attach again would undo a suspend.
    async fn unless_suspended(&self, pid: u32, epoch: u64) -> anyhow::Result<()> {
        let (broke, mut last_running) = (Instant::now(), Instant::now());
        loop {
            let machine = self.agent.status().await?;
            if machine["state"] != "asleep" {
                last_running = Instant::now();
            }
            if machine["epoch"] != epoch || last_running - broke > MAX_RUNNING_IN_SUSPEND {
                return Ok(());
            }
            if last_running.elapsed() > MAX_ASLEEP_IN_MOVE {
                let name = &self.agent.machine;
                bail!("{name} was suspended; `roost exec {name} --attach {pid}` carries on");
            }
            tokio::time::sleep(POLL_INTERVAL).await;
        }
    }

    async fn feed(&self, on_terminal: bool) -> anyhow::Result<()> {
        let mut pieces = terminal::input();
        while let Some(mut bytes) = pieces.recv().await {
            while bytes.len() < MAX_INPUT_BYTES
                && let Ok(more) = pieces.try_recv()
            {
                bytes.extend(more);
            }
            let input = if on_terminal { Input::Pty } else { Input::Stdin }(Blob(bytes));
            if !self.tell("SendInput", &SendInput { process: self.which.clone(), input }).await? {
                return Ok(());
            }
        }
        self.tell("CloseStdin", &Select { process: self.which.clone() }).await.map(drop)
    }

    /// The first signal goes to the command. The second ends this process, and leaves it running.
    async fn relay_signals(&self, on_terminal: bool) -> anyhow::Result<Infallible> {
        let mut interrupts = signal(SignalKind::interrupt())?;
        let mut terminations = signal(SignalKind::terminate())?;
        let mut resizes = signal(SignalKind::window_change())?;
        let mut was_signalled = false;
        loop {
            let process = self.which.clone();
            let signal = tokio::select! {
                _ = interrupts.recv() => Signal::Interrupt,
                _ = terminations.recv() => Signal::Terminate,
                _ = resizes.recv(), if on_terminal => {
                    let pty = terminal::terminal().unwrap_or_default();
                    self.tell("Update", &Resize { process, pty }).await?;
                    continue;
                }
            };
            if std::mem::replace(&mut was_signalled, true) {
                bail!("the command was left running");
            }
            self.tell("SendSignal", &SendSignal { process, signal }).await?;
        }
    }

    /// Returns false if the command has ended or takes no more input. Its own stream will tell why.
    async fn tell(&self, call: &str, message: &impl serde::Serialize) -> anyhow::Result<bool> {
        match self.agent.call::<Empty>(&format!("/process.Process/{call}"), message).await {
            Err(error) if is_fault(&error, Code::NotFound) => Ok(false),
            Err(error) if is_fault(&error, Code::FailedPrecondition) => Ok(false),
            outcome => outcome.map(|_| true),
        }
    }
}
