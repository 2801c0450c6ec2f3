//! Makes unassigned guests: processes with empty memory that have not been told which machine to
//! run.
//!
//! A zygote forks them, as children of this process. The kernel kills each when the *thread* that
//! started the zygote ends, so one parent thread does only that and outlives them all.

use std::fs::File;
use std::io::{self, Write};
use std::os::fd::{AsFd, AsRawFd, OwnedFd};
use std::os::unix::process::CommandExt;
use std::process::{Command, Stdio};
use std::sync::Arc;
use std::sync::mpsc::{self, RecvTimeoutError};

use roost_probe::channel::{Inbox, Step, ToHost};
use rustix::fs::{MemfdFlags, SealFlags};
use rustix::io::Errno;
use rustix::net::SocketType;
use rustix::process::{Pid, PidfdFlags, WaitId, WaitIdOptions};
use tokio::sync::{Mutex, oneshot};

use super::channel::{Channel, socket_pair};
use super::connection::Connection;
use super::failure::{Failure, is_shortage};
use super::memory::GuestMemory;
use super::process::Process;
use crate::GuestError;
use crate::tuning::{FORK_TIMEOUT, REAP_INTERVAL};

/// The `roost-probe` program, which `build.rs` has built.
static PROGRAM: &[u8] = include_bytes!(concat!(env!("OUT_DIR"), "/roost-probe"));

/// A guest that is ready for any machine.
pub struct UnassignedGuest {
    pub process: Process,
    pub pid: u32,
    pub memory: GuestMemory,
    pub channel: Channel,
    pub inbox: Inbox,
    /// The first connection is made with the guest, so that the first request need not pass a
    /// descriptor.
    pub connection: Connection,
}

struct Zygote {
    requests: Channel,
    _process: Process,
}

/// Asks the parent thread to start a zygote on this socket, and to send back its pidfd.
type StartZygote = (OwnedFd, oneshot::Sender<io::Result<OwnedFd>>);

/// Forks guests, and replaces a zygote that fails. Dropping it kills its guests, so each guest's
/// supervisor holds it.
pub struct Spawner {
    parent: mpsc::Sender<StartZygote>,
    zygote: Mutex<Option<Arc<Zygote>>>,
}

enum ForkError {
    /// No guest announced itself, which may be the zygote's fault.
    ZygoteFailed(String),
    Refused(GuestError),
}

impl From<io::Error> for ForkError {
    fn from(error: io::Error) -> Self {
        Self::Refused(GuestError::unavailable(error))
    }
}

impl Spawner {
    pub fn new() -> Result<Self, GuestError> {
        let (parent, requests) = mpsc::channel();
        let thread = std::thread::Builder::new().name("guest-parent".into());
        thread.spawn(move || run_parent_thread(&requests)).map_err(GuestError::unavailable)?;
        Ok(Self { parent, zygote: Mutex::default() })
    }

    /// Makes a guest. If this is dropped, the guest finds its channel closed and exits.
    pub async fn fork(&self) -> Result<UnassignedGuest, GuestError> {
        let mut may_retry = true;
        loop {
            let zygote = self.zygote().await.map_err(GuestError::unavailable)?;
            let why = match tokio::time::timeout(FORK_TIMEOUT, zygote.fork()).await {
                Ok(Ok(guest)) => return Ok(guest),
                Ok(Err(ForkError::Refused(error))) => return Err(error),
                Ok(Err(ForkError::ZygoteFailed(why))) => why,
                Err(_) => format!("no answer in {FORK_TIMEOUT:?}"),
            };
            if self.zygote.lock().await.take_if(|held| Arc::ptr_eq(held, &zygote)).is_some() {
                tracing::warn!(why, "the zygote made no guest, and is being replaced");
            }
            if !std::mem::take(&mut may_retry) {
                return Err(GuestError::unavailable(format!("the zygote made no guest: {why}")));
            }
        }
    }

    async fn zygote(&self) -> io::Result<Arc<Zygote>> {
        let mut held = self.zygote.lock().await;
        if let Some(zygote) = &*held {
            return Ok(zygote.clone());
        }
        let (ours, theirs) = socket_pair(SocketType::SEQPACKET)?;
        rustix::io::ioctl_fionbio(&theirs, false)?;
        let (reply, pidfd) = oneshot::channel();
        self.parent.send((theirs, reply)).map_err(io::Error::other)?;
        let process = Process::new(pidfd.await.map_err(io::Error::other)??)?;
        metrics::counter!("roost_guest_zygote_starts_total").increment(1);
        Ok(held
            .insert(Arc::new(Zygote { requests: Channel::new(ours)?, _process: process }))
            .clone())
    }
}

impl Zygote {
    async fn fork(&self) -> Result<UnassignedGuest, ForkError> {
        let (ours, theirs) = socket_pair(SocketType::STREAM)?;
        let sent = self.requests.send_bytes(&[0], Some(theirs.as_fd())).await;
        sent.map_err(|error| ForkError::ZygoteFailed(error.to_string()))?;
        drop(theirs);

        // This first message can be believed: the guest has not yet seen a byte of any machine's.
        let (channel, mut inbox) = (Channel::new(ours)?, Inbox::default());
        let mut descriptors = Vec::with_capacity(3);
        let process = match channel.receive(&mut inbox, Some(&mut descriptors)).await {
            Ok(ToHost::Started(process)) => process,
            Ok(ToHost::StartFailed { step, errno }) => {
                return Err(ForkError::Refused(describe_refusal(step, errno)));
            }
            Ok(_) => return Err(ForkError::ZygoteFailed("an unexpected message".into())),
            Err(Failure::System(error)) => return Err(error.into()),
            Err(failure) => return Err(ForkError::ZygoteFailed(failure.to_string())),
        };
        // The kernel leaves out the descriptors that this process has no room for.
        let [pidfd, userfaultfd, connection] =
            descriptors.try_into().map_err(|_| io::Error::from(Errno::MFILE))?;
        let handle = Process::new(pidfd)?;
        crate::oom::kill_first(process.pid)?;
        Ok(UnassignedGuest {
            process: handle,
            pid: process.pid.cast_unsigned(),
            memory: GuestMemory::new(process, userfaultfd)?,
            channel,
            inbox,
            connection: Connection::new(connection, process.pid.cast_unsigned())?,
        })
    }
}

/// Says what the kernel refused, and what to do about it.
fn describe_refusal(step: Step, errno: i32) -> GuestError {
    let error = io::Error::from_raw_os_error(errno);
    let advice = match step {
        Step::Map if errno == libc::ENOMEM => {
            "each guest reserves address space, which `ulimit -v` or vm.overcommit_memory=2 forbids"
        }
        _ if is_shortage(&error) => return GuestError::unavailable(error),
        Step::Process => "a process cannot be made",
        Step::PageSize => "the kernel's pages must have 4,096 bytes",
        Step::Map => "a guest's memory cannot be mapped",
        Step::Userfaultfd => {
            "userfaultfd is refused; the kernel needs CONFIG_USERFAULTFD, and a container's \
             seccomp profile must allow the call"
        }
        Step::WriteTracking => {
            "userfaultfd lacks asynchronous write-protection; Roost needs Linux 6.7 or later"
        }
    };
    GuestError::Unsupported(format!("{advice} ({error})"))
}

/// Starts zygotes and reaps children, until the [`Spawner`] is dropped.
fn run_parent_thread(requests: &mpsc::Receiver<StartZygote>) {
    loop {
        match requests.recv_timeout(REAP_INTERVAL) {
            // A zygote that nobody wants any more finds its socket closed, and exits.
            Ok((socket, reply)) => drop(reply.send(start_zygote(socket))),
            Err(RecvTimeoutError::Timeout) => {}
            Err(RecvTimeoutError::Disconnected) => return reap(WaitIdOptions::empty()),
        }
        reap(WaitIdOptions::NOHANG);
    }
}

/// Reaps this thread's children, and not those of the rest of the process.
fn reap(options: WaitIdOptions) {
    let ours_only = WaitIdOptions::from_bits_retain(libc::__WNOTHREAD as u32);
    let options = options | ours_only | WaitIdOptions::EXITED;
    while let Ok(Some(_)) | Err(Errno::INTR) = rustix::process::waitid(WaitId::All, options) {}
}

/// [`PROGRAM`], as a sealed file in memory.
fn program() -> io::Result<File> {
    let flags = MemfdFlags::CLOEXEC | MemfdFlags::ALLOW_SEALING | MemfdFlags::EXEC;
    let mut file =
        File::from(rustix::fs::memfd_create(c"roost-probe", flags).map_err(|errno| {
            io::Error::other(format!(
                "no program can be run from memory; see vm.memfd_noexec ({errno})"
            ))
        })?);
    file.write_all(PROGRAM)?;
    rustix::fs::fcntl_add_seals(&file, SealFlags::WRITE | SealFlags::GROW | SealFlags::SHRINK)?;
    Ok(file)
}

fn start_zygote(socket: OwnedFd) -> io::Result<OwnedFd> {
    let program = program()?;
    let zygote = Command::new(format!("/proc/self/fd/{}", program.as_raw_fd()))
        .arg0("roost-zygote")
        .env_clear()
        .current_dir("/")
        .stdin(socket)
        .stdout(Stdio::null())
        .stderr(Stdio::null())
        // Ctrl-C is for the host, which wants its guests alive until it has saved them.
        .process_group(0)
        .spawn()?;
    Ok(rustix::process::pidfd_open(Pid::from_child(&zygote), PidfdFlags::empty())?)
}
