//! The system calls and instructions that have no safe wrapper.

#![allow(unsafe_code)]

use std::ffi::CString;
use std::io;
use std::ops::Range;
use std::os::fd::{AsRawFd, FromRawFd, OwnedFd, RawFd};

use rustix::thread::UnshareFlags;
use tokio::io::unix::AsyncFd;

/// Closes whatever the host inherited without close-on-exec. For the jailer's first step only.
pub fn close_inherited() {
    // SAFETY: `main` has only just begun, so nothing in this process owns a descriptor above 2.
    unsafe { libc::syscall(libc::SYS_close_range, 3, u32::MAX, 0) };
}

/// Takes a descriptor that the last binary of this process has left open, and has named only once.
pub fn take_inherited(number: RawFd) -> io::Result<OwnedFd> {
    // SAFETY: it was open before `main` began, so nothing else in this process owns it.
    let fd = unsafe { OwnedFd::from_raw_fd(number) };
    rustix::io::fcntl_setfd(&fd, rustix::io::FdFlags::CLOEXEC)?;
    Ok(fd)
}

/// Copies these `addresses` of another process to `out` in one call, and says whether that filled it.
pub fn read_process(pid: u32, addresses: &[Range<u64>], out: &mut [u8]) -> bool {
    let vector = |it: &Range<u64>| libc::iovec {
        iov_base: it.start as *mut _,
        iov_len: (it.end - it.start) as usize,
    };
    let theirs = Vec::from_iter(addresses.iter().map(vector));
    let ours = libc::iovec { iov_base: out.as_mut_ptr().cast(), iov_len: out.len() };
    // SAFETY: the kernel writes only to `out`, and takes the other addresses as the other process's.
    let copied = unsafe {
        libc::process_vm_readv(pid as _, &ours, 1, theirs.as_ptr(), theirs.len() as _, 0)
    };
    copied == out.len() as isize
}

/// Has the runtime watch for a descriptor to become readable.
pub fn watch(descriptor: OwnedFd) -> io::Result<AsyncFd<OwnedFd>> {
    // SAFETY: the result owns the descriptor, and no caller takes it out or replaces it.
    Ok(unsafe { AsyncFd::register_with_interest(descriptor, tokio::io::Interest::READABLE) }?)
}

/// Makes the open descriptor `number` refer to the same file as `to`. Its owner stays the same.
pub fn redirect(number: RawFd, to: &impl AsRawFd) -> io::Result<()> {
    // SAFETY: `number` is never free, since the kernel replaces it in one step.
    match unsafe { libc::dup3(to.as_raw_fd(), number, libc::O_CLOEXEC) } {
        0.. => Ok(()),
        _ => Err(io::Error::last_os_error()),
    }
}

/// Leaves the host's mounts, network, shared memory and name, and if asked its users.
pub fn unshare(users_too: bool) -> io::Result<()> {
    let mut flags =
        UnshareFlags::NEWNS | UnshareFlags::NEWNET | UnshareFlags::NEWIPC | UnshareFlags::NEWUTS;
    flags.set(UnshareFlags::NEWUSER, users_too);
    // SAFETY: only unsharing the table of descriptors is unsafe, and this does not.
    Ok(unsafe { rustix::thread::unshare_unsafe(flags) }?)
}

/// Goes on as the first process of a new namespace, so that all which it starts ends with it. The
/// calling process only waits for that one, and exits as it does. For a jailer only.
pub fn fork_into_own_processes() -> io::Result<()> {
    // SAFETY: this does not unshare the table of descriptors.
    unsafe { rustix::thread::unshare_unsafe(UnshareFlags::NEWPID) }?;
    // SAFETY: a jailer has only one thread, so the child may do anything.
    match unsafe { libc::fork() } {
        -1 => Err(io::Error::last_os_error()),
        0 => Ok(()),
        _ => {
            let ended = rustix::process::wait(rustix::process::WaitOptions::empty())?;
            std::process::exit(ended.and_then(|(_, status)| status.exit_status()).unwrap_or(1))
        }
    }
}

/// Gives `thread` the policy `SCHED_BATCH`, unless the operator has chosen another than the usual one.
pub fn schedule_as_batch(thread: rustix::process::Pid) -> io::Result<()> {
    let id = thread.as_raw_pid();
    // SAFETY: it takes only a number.
    let policy = unsafe { libc::sched_getscheduler(id) };
    if policy & !libc::SCHED_RESET_ON_FORK != libc::SCHED_OTHER {
        return Ok(());
    }
    // SAFETY: all zeros is a valid `sched_param`, and the call only reads it.
    match unsafe { libc::sched_setscheduler(id, policy | libc::SCHED_BATCH, &std::mem::zeroed()) } {
        0 => Ok(()),
        _ => Err(io::Error::last_os_error()),
    }
}

/// How much of what was written to a TCP socket has yet to be sent.
pub fn unsent_bytes(socket: RawFd) -> io::Result<usize> {
    let mut bytes: libc::c_int = 0;
    // SAFETY: the call writes one integer to the address that it is given, and changes nothing else.
    match unsafe { libc::ioctl(socket, libc::SIOCOUTQNSD as _, &raw mut bytes) } {
        0 => Ok(bytes as usize),
        _ => Err(io::Error::last_os_error()),
    }
}

/// Makes the mount at `path`, and all below it, read-only.
pub fn make_read_only(path: &str) -> io::Result<()> {
    let path = CString::new(path)?;
    let attributes = [libc::MOUNT_ATTR_RDONLY | libc::MOUNT_ATTR_NOSUID, 0, 0, 0];
    let (from, how, size) = (libc::AT_FDCWD, libc::AT_RECURSIVE, size_of_val(&attributes));
    // SAFETY: both pointers outlive the call, and a `mount_attr` is four 64-bit words.
    match unsafe {
        libc::syscall(libc::SYS_mount_setattr, from, path.as_ptr(), how, attributes.as_ptr(), size)
    } {
        0 => Ok(()),
        _ => Err(io::Error::last_os_error()),
    }
}

/// Keeps this process from signalling others of its user, where the kernel has Landlock (6.12).
pub fn confine_signals() {
    const SCOPE_SIGNAL: u64 = 2;
    let ruleset = [0, 0, SCOPE_SIGNAL];
    // SAFETY: a `landlock_ruleset_attr` is three 64-bit words. The descriptor closes on `exec`, and
    // if there is none the second call fails too.
    unsafe {
        let size = size_of_val(&ruleset);
        let rules = libc::syscall(libc::SYS_landlock_create_ruleset, ruleset.as_ptr(), size, 0);
        libc::syscall(libc::SYS_landlock_restrict_self, rules, 0);
    }
}

/// Fails unless `/dev/kvm` can be opened, and answers as KVM does.
pub fn check_kvm() -> io::Result<()> {
    const GET_API_VERSION: libc::Ioctl = 0xae00;
    let kvm = std::fs::File::options().read(true).write(true).open("/dev/kvm")?;
    // SAFETY: the request takes no argument.
    match unsafe { libc::ioctl(kvm.as_raw_fd(), GET_API_VERSION, 0) } {
        0.. => Ok(()),
        _ => Err(io::Error::last_os_error()),
    }
}

/// The processor's time-stamp counter, which an emulated guest reads as its own.
pub fn timestamp_counter() -> Option<u64> {
    #[cfg(target_arch = "x86_64")]
    // SAFETY: every x86-64 processor has the instruction.
    return Some(unsafe { std::arch::x86_64::_rdtsc() });
    #[cfg(not(target_arch = "x86_64"))]
    None
}
