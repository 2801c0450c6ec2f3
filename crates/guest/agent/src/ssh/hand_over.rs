//! How the agent gives a connection to an SSH server.
//!
//! To start a server takes a fifth of a short login, and tools such as `git` log in again and again. So
//! when one ends, the next is started, and waits for its connection. A fork or a committed image has that
//! spare server too, so it gets the machine's variables, and makes its key, only with its connection.

use std::fs::File;
use std::io::{self, BufReader, IoSlice, IoSliceMut, Seek, Write};
use std::mem::MaybeUninit;
use std::os::fd::{AsFd, OwnedFd};
use std::os::unix::net::UnixStream;
use std::process::Stdio;

use parking_lot::Mutex;
use roost_init::HOME;
use roost_init::programs::SSH_SERVER;
use roost_types::Pairs;
use rustix::event::{PollFd, PollFlags, poll};
use rustix::fs::{MemfdFlags, memfd_create};
use rustix::net::{
    RecvAncillaryBuffer, RecvAncillaryMessage, RecvFlags, SendAncillaryBuffer,
    SendAncillaryMessage, SendFlags, Shutdown, recvmsg, sendmsg, shutdown,
};
use tokio::net::TcpStream;
use tokio::process::{Child, Command};
use tokio::sync::Semaphore;

use crate::protocol::SWITCHED;
use crate::tuning::{MAX_RUNNING, SSH_HAND_OVER_TIMEOUT};
use crate::window;

const CONTROL_BYTES: usize = rustix::cmsg_space!(ScmRights(2));

/// A server that has no connection yet. It exits if this is dropped.
struct Waiting {
    process: Child,
    line: UnixStream,
}

impl Waiting {
    fn start() -> io::Result<Self> {
        let (line, its_end) = UnixStream::pair()?;
        let mut command = Command::new(format!("{HOME}/{SSH_SERVER}"));
        command.arg(super::FOR_AGENT).env_clear();
        command.stdin(OwnedFd::from(its_end)).stdout(Stdio::null()).stderr(Stdio::null());
        roost_init::cgroups::confine(command.as_std_mut())?;
        Ok(Self { process: command.spawn()?, line })
    }

    fn give(self, socket: &TcpStream, variables: &File) -> io::Result<Child> {
        let (files, mut room) =
            ([socket.as_fd(), variables.as_fd()], [MaybeUninit::uninit(); CONTROL_BYTES]);
        let mut control = SendAncillaryBuffer::new(&mut room);
        control.push(SendAncillaryMessage::ScmRights(&files));
        sendmsg(&self.line, &[IoSlice::new(&[0])], &mut control, SendFlags::NOSIGNAL)?;
        Ok(self.process)
    }
}

/// Gives a connection to a server, which answers its request. `environment` is the machine's.
pub fn hand_over(socket: &TcpStream, environment: Pairs) -> io::Result<()> {
    static SERVERS: Semaphore = Semaphore::const_new(MAX_RUNNING);
    static SPARE: Mutex<Option<Waiting>> = Mutex::new(None);
    let place = SERVERS.try_acquire().map_err(io::Error::other)?;
    window::make_wide(socket)?;
    let mut variables = File::from(memfd_create("variables", MemfdFlags::CLOEXEC)?);
    variables.write_all(&serde_json::to_vec(&environment)?)?;
    variables.rewind()?;
    // A command may have killed the spare.
    let spare = SPARE.lock().take();
    let mut server = match spare.map(|spare| spare.give(socket, &variables)) {
        Some(Ok(server)) => server,
        _ => Waiting::start()?.give(socket, &variables)?,
    };
    tokio::spawn(async move {
        drop((server.wait().await, place));
        let mut spare = SPARE.lock();
        *spare = spare.take().or_else(|| Waiting::start().ok());
    });
    Ok(())
}

/// A process that has the variables must not stay. The agent starts another if it cannot reach this one.
fn refuse_to_be_spare() -> io::Result<()> {
    let (line, timeout) =
        (io::stdin(), SSH_HAND_OVER_TIMEOUT.try_into().map_err(io::Error::other)?);
    poll(&mut [PollFd::new(&line, PollFlags::IN)], Some(&timeout))?;
    Ok(shutdown(&line, Shutdown::Read)?)
}

/// Waits for the agent's connection, makes that this process's input and output, and answers its request.
/// Returns the machine's variables, unless the agent is an older one, which has started this process with them.
pub fn take_over() -> io::Result<Option<Pairs>> {
    if std::env::vars_os().next().is_some() {
        refuse_to_be_spare()?;
    }
    let mut room = [MaybeUninit::uninit(); CONTROL_BYTES];
    let mut control = RecvAncillaryBuffer::new(&mut room);
    recvmsg(io::stdin(), &mut [IoSliceMut::new(&mut [0])], &mut control, RecvFlags::CMSG_CLOEXEC)?;
    let Some(RecvAncillaryMessage::ScmRights(mut files)) = control.drain().next() else {
        return Err(io::ErrorKind::UnexpectedEof.into());
    };
    let socket = files.next().ok_or(io::ErrorKind::UnexpectedEof)?;
    let variables = files.next().map(|it| serde_json::from_reader(BufReader::new(File::from(it))));
    rustix::stdio::dup2_stdin(&socket)?;
    rustix::stdio::dup2_stdout(&socket)?;
    io::stdout().write_all(SWITCHED.as_bytes())?;
    Ok(variables.transpose()?)
}
