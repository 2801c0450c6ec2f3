//! A session: one process, joined to one channel.

use std::ffi::OsStr;
use std::future::pending;
use std::mem::discriminant;
use std::os::unix::process::ExitStatusExt;
use std::pin::pin;
use std::process::ExitStatus;

use futures::future::maybe_done;
use roost_init::accounts::User;
use roost_init::programs::{SSH_SERVER, or_own_shell};
use roost_types::Pairs;
use russh::server::{Handle, Msg};
use russh::{Channel, ChannelWriteHalf, Sig};
use rustix::process::{Pid, Signal, kill_process_group};
use tokio::process::Command;
use tokio::task::JoinHandle;
use tokio_util::sync::CancellationToken;

use super::channels::Channels;
use super::input::feed;
use super::output::Output;
use crate::commands::{Pipe, spawn_as};
use crate::protocol::process::{Program, Size, Start, Terminal};

const SIGNALS: [(Sig, Signal); 12] = [
    (Sig::ABRT, Signal::ABORT),
    (Sig::ALRM, Signal::ALARM),
    (Sig::FPE, Signal::FPE),
    (Sig::HUP, Signal::HUP),
    (Sig::ILL, Signal::ILL),
    (Sig::INT, Signal::INT),
    (Sig::KILL, Signal::KILL),
    (Sig::PIPE, Signal::PIPE),
    (Sig::QUIT, Signal::QUIT),
    (Sig::SEGV, Signal::SEGV),
    (Sig::TERM, Signal::TERM),
    (Sig::USR1, Signal::USR1),
];

/// What a session runs.
pub enum Task<'a> {
    Shell,
    Command(&'a OsStr),
    Sftp,
}

/// A session that runs nothing yet.
pub struct Session {
    channel: Channel<Msg>,
    pub terminal: Option<Terminal>,
    pub variables: Pairs,
}

/// A session that has its process. Its terminal is hung up once this is dropped and its channel is closed.
pub struct Running {
    group: Option<Pid>,
    terminal: Option<Pipe>,
    serving: JoinHandle<()>,
}

impl Session {
    pub fn new(channel: Channel<Msg>) -> Self {
        // Programs look for this to learn that their user is elsewhere. A tunnel has no addresses.
        let variables = [("SSH_CONNECTION".into(), "127.0.0.1 0 127.0.0.1 22".into())].into();
        Self { channel, terminal: None, variables }
    }

    pub fn start(
        self,
        task: Task,
        user: &User,
        environment: &Pairs,
        transport: Handle,
        channels: &Channels,
    ) -> anyhow::Result<Running> {
        let command = command_for(task, user)?;
        let process = Program {
            cmd: command.as_std().get_program().to_string_lossy().into(),
            args: Vec::new(),
            envs: self.variables,
            // Tools take a relative path to start at home, whatever the image's WORKDIR is.
            cwd: user.home.is_dir().then(|| "~".into()),
        };
        let pty = self.terminal;
        let start = Start { process, pty, ..Start::default() };
        let (child, mut pipes) = spawn_as(command, &start, user, environment)?;
        let (group, terminal) =
            (child.id().and_then(|id| Pid::from_raw(id as i32)), pipes.terminal.clone());
        let (id, (from_client, to_client)) = (self.channel.id(), self.channel.split());
        let output = Output { to_client, unread: super::closed_output::watch() };
        let feeding = feed(from_client, pipes.input.take(), group);
        let running = async move {
            let status = output.until_end(child, pipes).await;
            report(status, &output.to_client, transport).await;
        };
        let serving = channels.serve(id, |closed| serve(feeding, running, closed, pty.is_some()));
        Ok(Running { group, terminal, serving })
    }
}

impl Running {
    pub fn has_ended(&self) -> bool {
        self.serving.is_finished()
    }

    pub fn resize(&self, size: Size) {
        self.terminal.iter().for_each(|terminal| drop(terminal.resize(size)));
    }

    pub fn signal(&self, name: &Sig) {
        let signal = SIGNALS.into_iter().find(|(it, _)| discriminant(it) == discriminant(name));
        if let Some((group, (_, signal))) = self.group.zip(signal).filter(|_| !self.has_ended()) {
            let _ = kill_process_group(group, signal);
        }
    }
}

fn command_for(task: Task, user: &User) -> std::io::Result<Command> {
    // Images give such shells to the accounts that run their servers, which a token may use all the same.
    let is_locked = ["/nologin", "/false"].iter().any(|end| user.shell.ends_with(end));
    let shell = or_own_shell(if is_locked { "/bin/sh" } else { &user.shell });
    let name = shell.rsplit('/').next().unwrap_or_default();
    let mut command = Command::new(&*shell);
    match task {
        Task::Shell => command.arg0(format!("-{name}")),
        Task::Command(line) => command.arg0(name).arg("-c").arg(line),
        Task::Sftp => {
            // The file that this process runs may have been replaced, so it is found by its name.
            command = Command::new(std::env::args_os().next().ok_or(std::io::ErrorKind::NotFound)?);
            command.arg0(SSH_SERVER).arg(super::SFTP)
        }
    };
    Ok(command)
}

/// A close hangs a terminal up at once. A pipe is first given all the input that has arrived.
async fn serve(
    feeding: impl Future<Output = ()>,
    running: impl Future<Output = ()>,
    closed: CancellationToken,
    has_terminal: bool,
) {
    let mut feeding = pin!(maybe_done(feeding));
    tokio::select! {
        biased;
        () = closed.cancelled() => {}
        never = async { feeding.as_mut().await; pending().await } => never,
        () = running => return,
    }
    if !has_terminal {
        feeding.await;
    }
}

/// The status goes first, since a client may close the channel as soon as it has the end of the output.
/// Each message fails only once the client has gone.
async fn report(
    status: std::io::Result<ExitStatus>,
    to_client: &ChannelWriteHalf<Msg>,
    transport: Handle,
) {
    let id = to_client.id();
    let signal = status.as_ref().ok().and_then(ExitStatus::signal);
    if let Some((name, _)) = SIGNALS.into_iter().find(|(_, it)| Some(it.as_raw()) == signal) {
        let _ = transport.exit_signal_request(id, name, false, String::new(), String::new()).await;
    } else {
        let code = signal.map(|signal| 128 + signal).or_else(|| status.ok()?.code());
        let _ = to_client.exit_status(code.unwrap_or(255) as u32).await;
    }
    let _ = to_client.eof().await;
    let _ = to_client.close().await;
}
