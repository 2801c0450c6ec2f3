//! The process that forks guests, and a guest's first steps.
//!
//! The zygote's standard input is a socket from the host. Each packet on it carries one descriptor,
//! the channel of a guest to be made. The zygote never answers: the guest does.

#![allow(unsafe_code)]

use std::os::fd::{AsFd, OwnedFd};

use rustix::io::Errno;
use rustix::net::{AddressFamily, SocketFlags, SocketType};
use rustix::process::{Pid, PidfdFlags, Resource, Rlimit, Signal};

use crate::channel::{self, ProcessInfo, Step, ToHost};
use crate::host::HostChannel;
use crate::http::Parser;
use crate::memory::Memory;
use crate::server;

/// Forks guests until the host hangs up.
pub fn run() -> ! {
    let host = rustix::process::getppid();
    die_with(host);
    // SAFETY: nothing in this process owns a descriptor above 2: `main` has only just begun. These
    // are whatever the host itself inherited without close-on-exec.
    unsafe { libc::syscall(libc::SYS_close_range, 3, u32::MAX, 0) };
    let most = rustix::process::getrlimit(Resource::Nofile).maximum;
    // At the old limit a guest merely holds fewer connections; and the name is only for `ps`.
    let _ = rustix::process::setrlimit(Resource::Nofile, Rlimit { current: most, maximum: most });
    let _ = rustix::thread::set_name(c"roost-zygote");

    warm_up();

    let mut descriptors = Vec::with_capacity(1);
    while let Ok(1) = channel::receive(std::io::stdin(), &mut [0], &mut descriptors) {
        let Some(socket) = descriptors.pop() else { continue };
        match fork_sibling() {
            Ok(Side::Zygote) => {}
            Ok(Side::Guest) => run_guest(host, socket),
            Err(errno) => report(&socket, (Step::Process, errno)),
        }
    }
    exit()
}

/// Has the libraries look at the processor now, and not in every guest: inside a virtual machine
/// each such look is a trap to the hypervisor.
fn warm_up() {
    let mut request = &b"GET / HTTP/1.1\r\nhost: zygote\r\n\r\n"[..];
    std::hint::black_box((Parser::new(0).parse(&mut request), rustix::param::page_size()));
}

enum Side {
    Zygote,
    Guest,
}

/// Forks a process whose parent is the host. So the host reaps it and is charged for its CPU time,
/// and it outlives the zygote.
fn fork_sibling() -> Result<Side, Errno> {
    // SAFETY: this process has one thread, so the copy holds no lock that another would release.
    // With no new stack and no shared memory, `clone` is `fork`.
    match unsafe { libc::syscall(libc::SYS_clone, libc::CLONE_PARENT | libc::SIGCHLD, 0, 0, 0, 0) }
    {
        0 => Ok(Side::Guest),
        -1 => Err(last_errno()),
        _ => Ok(Side::Zygote),
    }
}

fn run_guest(host: Option<Pid>, socket: OwnedFd) -> ! {
    die_with(host);
    // SAFETY: standard input, the zygote's socket, is never used again, and a guest must not be
    // able to take another's channel from it. Standard output is /dev/null.
    unsafe { libc::dup2(libc::STDOUT_FILENO, libc::STDIN_FILENO) };
    let _ = rustix::thread::set_name(c"roost-pooled");
    match announce(&socket) {
        // Serving ends only when the host has gone, and then there is nobody to tell.
        Ok((mut memory, first)) => drop(server::run(HostChannel::new(socket), &mut memory, first)),
        Err(refusal) => report(&socket, refusal),
    }
    exit()
}

/// Makes all that does not depend on the machine, and hands the host its half.
fn announce(socket: &OwnedFd) -> Result<(Memory, OwnedFd), (Step, Errno)> {
    let refused = |errno| (Step::Process, errno);
    let memory = Memory::map()?;
    let pid = rustix::process::getpid();
    let pidfd = rustix::process::pidfd_open(pid, PidfdFlags::empty()).map_err(refused)?;
    let (ours, theirs) = rustix::net::socketpair(
        AddressFamily::UNIX,
        SocketType::STREAM,
        SocketFlags::NONBLOCK,
        None,
    )
    .map_err(refused)?;
    rustix::io::ioctl_fionbio(socket, false).map_err(refused)?;
    let (memory_at, staging_at) = memory.addresses();
    let started = ToHost::Started(ProcessInfo { pid: pid.as_raw_pid(), memory_at, staging_at });
    let descriptors = [pidfd.as_fd(), memory.userfaultfd(), theirs.as_fd()];
    channel::send(socket, &channel::frame(&started), &descriptors).map_err(refused)?;
    Ok((memory, ours))
}

fn report(socket: &OwnedFd, (step, errno): (Step, Errno)) {
    let failed = ToHost::StartFailed { step, errno: errno.raw_os_error() };
    // If this fails too, the host sees the socket close.
    let _ = channel::send(socket, &channel::frame(&failed), &[]);
}

/// A guest that is stopped, or waiting for a page, would never notice its socket close.
fn die_with(host: Option<Pid>) {
    let armed = rustix::process::set_parent_process_death_signal(Some(Signal::KILL));
    if armed.is_err() || rustix::process::getppid() != host {
        exit();
    }
}

fn exit() -> ! {
    // SAFETY: `_exit` has no preconditions. It skips the exit handlers, which are the zygote's.
    unsafe { libc::_exit(0) }
}

/// The error of the C library call that has just failed.
pub fn last_errno() -> Errno {
    Errno::from_io_error(&std::io::Error::last_os_error()).unwrap_or(Errno::IO)
}
