//! A session: one process, joined to one channel.

use std::ffi::OsStr;
use std::future::pending;
use std::mem::discriminant;
use std::os::unix::process::ExitStatusExt;
use std::process::ExitStatus;

use futures::future::join_all;
use roost_init::accounts::User;
use roost_init::programs::{SSH_SERVER, or_own_shell};
use roost_types::Pairs;
use russh::server::{Handle, Msg};
use russh::{Channel, ChannelMsg, ChannelReadHalf, ChannelWriteHalf, Sig};
use rustix::process::{Pid, Signal, kill_process_group};
use tokio::process::{Child, Command};
use tokio_util::sync::CancellationToken;
use tokio_util::task::AbortOnDropHandle;

use crate::commands::{Channel as Output, Pipe, Pipes, spawn_as};
use crate::protocol::process::{Program, Reading, Size, Start, Terminal};
use crate::tuning::TERMINAL_DRAIN_READS;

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

/// A session that has its process. To drop it closes that one's pipes, or hangs its terminal up.
pub struct Running {
    group: Option<Pid>,
    terminal: Option<Pipe>,
    serving: AbortOnDropHandle<()>,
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
    ) -> anyhow::Result<Running> {
        let command = command_for(task, user)?;
        let process = Program {
            cmd: command.as_std().get_program().to_string_lossy().into(),
            args: Vec::new(),
            envs: self.variables,
            // Tools take a relative path to start at home, whatever the image's WORKDIR is.
            cwd: user.home.is_dir().then(|| "~".into()),
        };
        let (pty, reading) = (self.terminal, Reading::default());
        let start = Start { process, pty, tag: None, stdin: None, reading, client: None };
        let (child, pipes) = spawn_as(command, &start, user, environment)?;
        let (group, terminal) =
            (child.id().and_then(|id| Pid::from_raw(id as i32)), pipes.terminal.clone());
        let unread = super::closed_output::watch();
        let serving = tokio::spawn(serve(self.channel, child, pipes, transport, unread));
        Ok(Running { group, terminal, serving: AbortOnDropHandle::new(serving) })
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
            command = Command::new(std::env::current_exe()?);
            command.arg0(SSH_SERVER).arg(super::SFTP)
        }
    };
    Ok(command)
}

async fn serve(
    channel: Channel<Msg>,
    child: Child,
    mut pipes: Pipes,
    transport: Handle,
    unread: CancellationToken,
) {
    let (id, (from_client, to_client)) = (channel.id(), channel.split());
    let feeding = feed(from_client, pipes.input.take());
    let status = tokio::select! {
        never = async { feeding.await; pending().await } => never,
        status = until_end(child, pipes, &to_client, &unread) => status,
    };
    // Each of these fails only once the client has gone.
    let _ = to_client.eof().await;
    let signal = status.as_ref().ok().and_then(ExitStatus::signal);
    if let Some((name, _)) = SIGNALS.into_iter().find(|(_, it)| Some(it.as_raw()) == signal) {
        let _ = transport.exit_signal_request(id, name, false, String::new(), String::new()).await;
    } else {
        let code = signal.map(|signal| 128 + signal).or_else(|| status.ok()?.code());
        let _ = to_client.exit_status(code.unwrap_or(255) as u32).await;
    }
    let _ = to_client.close().await;
}

/// Passes on the client's data until that ends, or the process takes no more.
async fn feed(mut from_client: ChannelReadHalf, input: Option<Pipe>) -> Option<()> {
    let input = input?;
    loop {
        match from_client.wait().await? {
            ChannelMsg::Data { data } => input.write_all(&data).await.ok()?,
            ChannelMsg::Eof => return None,
            _ => {}
        }
    }
}

/// As with OpenSSH, pipes are read until nothing holds them, and a terminal until its shell exits. Standard
/// output is closed once it is `unread`.
async fn until_end(
    mut child: Child,
    pipes: Pipes,
    to_client: &ChannelWriteHalf<Msg>,
    unread: &CancellationToken,
) -> std::io::Result<ExitStatus> {
    let Some(terminal) = &pipes.terminal else {
        let pass_on = |(output, pipe): (Output, Pipe)| async move {
            let is_wanted = || matches!(output, Output::Stderr) || !unread.is_cancelled();
            while is_wanted() && send(to_client, output, pipe.read().await).await {}
        };
        join_all(pipes.outputs.into_iter().map(pass_on)).await;
        return child.wait().await;
    };
    loop {
        let bytes = tokio::select! {
            bytes = terminal.read() => bytes,
            _ = child.wait() => break,
            () = unread.cancelled() => return Err(std::io::ErrorKind::BrokenPipe.into()),
        };
        if !send(to_client, Output::Pty, bytes).await {
            break;
        }
    }
    for _ in 0..TERMINAL_DRAIN_READS {
        if !send(to_client, Output::Pty, terminal.read_now()).await {
            break;
        }
    }
    child.wait().await
}

/// Returns whether there was anything to send, and a client to send it to.
async fn send(to_client: &ChannelWriteHalf<Msg>, output: Output, bytes: Vec<u8>) -> bool {
    match output {
        _ if bytes.is_empty() => false,
        Output::Stderr => to_client.extended_data_bytes(1, bytes).await.is_ok(),
        _ => to_client.data_bytes(bytes).await.is_ok(),
    }
}
