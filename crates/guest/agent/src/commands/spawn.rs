//! Starting a process as a user, in a session of its own, on pipes or on a terminal.

use std::io;
use std::os::fd::OwnedFd;
use std::process::Stdio;
use std::sync::Arc;

use futures::FutureExt;
use roost_types::Pairs;
use rustix::buffer::spare_capacity;
use rustix::process::{Gid, Uid};
use rustix::pty::{self, OpenptFlags};
use rustix::termios::{InputModes, OptionalActions, Winsize, tcgetattr, tcsetattr, tcsetwinsize};
use tokio::io::Interest;
use tokio::io::unix::AsyncFd;
use tokio::process::{Child, Command};
use tokio::task::unconstrained;

use super::pages::Channel;
use crate::files::links::follow;
use crate::protocol::process::{Size, Start};
use crate::protocol::{Code, RpcError};
use crate::tuning::PIPE_READ_BYTES;
use roost_init::accounts::User;
use roost_init::cgroups::{Cgroup, confine};
use roost_init::defaults::{Defaults, OWN_PATH};
use roost_init::programs::or_own_shell;

/// The agent's end of a pipe or a terminal.
#[derive(Clone)]
pub struct Pipe(Arc<AsyncFd<OwnedFd>>);

impl Pipe {
    pub fn new(fd: impl Into<OwnedFd>) -> io::Result<Self> {
        let fd = fd.into();
        rustix::io::ioctl_fionbio(&fd, true)?;
        Ok(Self(Arc::new(crate::pollable(fd)?)))
    }

    /// Nothing at the end. A terminal tells of its end by an error. It holds no buffer while it waits.
    pub async fn read(&self) -> Vec<u8> {
        self.0.async_io(Interest::READABLE, read).await.unwrap_or_default()
    }

    /// What there is to read without waiting, which may be nothing.
    pub fn read_now(&self) -> Vec<u8> {
        read(self.0.get_ref()).unwrap_or_default()
    }

    pub async fn write_all(&self, mut bytes: &[u8]) -> io::Result<()> {
        while !bytes.is_empty() {
            self.writable().await;
            bytes = &bytes[self.try_write(bytes)?..];
        }
        Ok(())
    }

    /// Returns once [`Self::try_write`] is worth calling.
    pub async fn writable(&self) {
        drop(self.0.writable().await);
    }

    /// Returns once no process has the other end of this pipe open for reading.
    pub async fn without_reader(&self) {
        drop(self.0.ready(Interest::ERROR).await);
    }

    /// Writes as many of `bytes` as there is room for, which may be none, and says how many.
    pub fn try_write(&self, bytes: &[u8]) -> io::Result<usize> {
        let Some(mut ready) = unconstrained(self.0.writable()).now_or_never().transpose()? else {
            return Ok(0);
        };
        // A full terminal that nobody holds any more would otherwise be tried for ever.
        if ready.ready().is_write_closed() {
            return Err(io::ErrorKind::BrokenPipe.into());
        }
        ready.try_io(|fd| Ok(rustix::io::write(fd, bytes)?)).unwrap_or(Ok(0))
    }

    /// What tells it from other pipes in `/proc`.
    pub fn inode(&self) -> Option<u64> {
        Some(rustix::fs::fstat(&self.0).ok()?.st_ino)
    }

    pub fn resize(&self, Size { cols, rows }: Size) -> io::Result<()> {
        let size = Winsize { ws_row: rows, ws_col: cols, ws_xpixel: 0, ws_ypixel: 0 };
        Ok(tcsetwinsize(&self.0, size)?)
    }
}

fn read(fd: &OwnedFd) -> io::Result<Vec<u8>> {
    let mut bytes = Vec::with_capacity(PIPE_READ_BYTES);
    rustix::io::read(fd, spare_capacity(&mut bytes))?;
    Ok(bytes)
}

/// The agent's ends of what a process was given.
#[derive(Default)]
pub struct Pipes {
    pub input: Option<Pipe>,
    pub terminal: Option<Pipe>,
    pub outputs: Vec<(Channel, Pipe)>,
}

/// Starts what `start` asks for. `environment` is the machine's.
pub fn spawn(
    start: &Start,
    user: &User,
    environment: &Pairs,
) -> Result<(Child, Pipes, Cgroup), RpcError> {
    let mut command = Command::new(&*or_own_shell(&start.process.cmd));
    command.args(&start.process.args);
    let cgroup = confine(command.as_std_mut())
        .map_err(|error| RpcError::own("cannot make a command's cgroup", error))?;
    spawn_as(command, start, user, environment).map(|(child, pipes)| (child, pipes, cgroup))
}

/// The same for a `command` that has its program, its arguments and its cgroup already.
pub fn spawn_as(
    mut command: Command,
    start: &Start,
    user: &User,
    environment: &Pairs,
) -> Result<(Child, Pipes), RpcError> {
    let program = &start.process;
    let image = Defaults::read();
    let directory = match program.cwd.as_deref() {
        None | Some("") => image.directory_for(user).to_owned(),
        Some(asked) => user.resolve(asked),
    };
    let reached = follow(user, &directory);
    if !reached.is_dir() {
        let why = format!("there is no directory {} to start in", directory.display());
        return Err(Code::InvalidArgument.because(why));
    }
    command.current_dir(reached).env_clear();
    command.envs(user.environment()).envs(&image.environment).envs(environment).envs(&program.envs);
    if let Some(path) = program.envs.get("PATH").or(environment.get("PATH")) {
        command.env(OWN_PATH, path);
    }
    become_on_exec(&mut command, user, start.pty.is_some());
    let pipes = match start.pty {
        Some(terminal) => on_terminal(&mut command, terminal.size, user),
        None => on_pipes(&mut command, start.stdin.unwrap_or(true), user),
    };
    let pipes = pipes.map_err(|error| RpcError::own("cannot make a command's pipes", error))?;
    let cannot = |error| match RpcError::own(format!("cannot run {}", program.cmd), error) {
        short @ RpcError { code: Code::ResourceExhausted, .. } => short,
        other => RpcError { code: Code::InvalidArgument, ..other },
    };
    Ok((command.spawn().map_err(cannot)?, pipes))
}

fn on_pipes(command: &mut Command, has_input: bool, user: &User) -> io::Result<Pipes> {
    let mut pipes = Pipes::default();
    let ((stdout, its_stdout), (stderr, its_stderr)) = (io::pipe()?, io::pipe()?);
    command.stdin(Stdio::null()).stdout(its_stdout).stderr(its_stderr);
    pipes.outputs.push((Channel::Stdout, Pipe::new(stdout)?));
    pipes.outputs.push((Channel::Stderr, Pipe::new(stderr)?));
    if has_input {
        let (its_stdin, stdin) = io::pipe()?;
        // The user must own it to open /dev/stdin.
        std::os::unix::fs::fchown(&its_stdin, Some(user.uid), Some(user.gid))?;
        command.stdin(its_stdin);
        pipes.input = Some(Pipe::new(stdin)?);
    }
    Ok(pipes)
}

fn on_terminal(command: &mut Command, size: Size, user: &User) -> io::Result<Pipes> {
    let flags = OpenptFlags::RDWR | OpenptFlags::NOCTTY | OpenptFlags::CLOEXEC;
    let ours = pty::openpt(flags)?;
    pty::unlockpt(&ours)?;
    let its = pty::ioctl_tiocgptpeer(&ours, flags)?;
    std::os::unix::fs::fchown(&its, Some(user.uid), None)?;
    // Commands have a locale of UTF-8, and without this Backspace would erase one byte of a character.
    let mut modes = tcgetattr(&its)?;
    modes.input_modes |= InputModes::IUTF8;
    tcsetattr(&its, OptionalActions::Now, &modes)?;
    command.stdin(its.try_clone()?).stdout(its.try_clone()?).stderr(its);
    let ours = Pipe::new(ours)?;
    ours.resize(size)?;
    let outputs = vec![(Channel::Pty, ours.clone())];
    Ok(Pipes { input: Some(ours.clone()), terminal: Some(ours), outputs })
}

#[allow(unsafe_code)]
fn become_on_exec(command: &mut Command, user: &User, has_terminal: bool) {
    use rustix::{process, stdio};
    let (uid, gid) = (Uid::from_raw(user.uid), Gid::from_raw(user.gid));
    let begin_session = move || {
        // A signal that the agent was started ignoring would stay ignored, and Ctrl-C do nothing.
        for signal in [libc::SIGHUP, libc::SIGINT, libc::SIGQUIT] {
            // SAFETY: the default action runs none of our code.
            unsafe { libc::signal(signal, libc::SIG_DFL) };
        }
        process::setsid()?;
        if has_terminal {
            process::ioctl_tiocsctty(stdio::stdin())?;
        } else {
            // The user must own its pipes to open /dev/stdout. Its input may be /dev/null, which is
            // not ours to give.
            rustix::fs::fchown(stdio::stdout(), Some(uid), Some(gid))?;
            rustix::fs::fchown(stdio::stderr(), Some(uid), Some(gid))?;
        }
        Ok(())
    };
    // SAFETY: between fork and exec this only makes system calls: it allocates and locks nothing.
    unsafe { command.pre_exec(begin_session) };
    roost_init::become_on_exec(command.as_std_mut(), user);
}
