//! Resetting a Unix socket, for which Linux has no call.
//!
//! It does give the other end `ECONNRESET` if a socket is closed with data unread. So this borrows that
//! other end from its process, as root may, and sends a byte from there.

use std::fs;
use std::os::fd::{BorrowedFd, OwnedFd};

use rustix::net::{AddressFamily, SendFlags, SocketAddrUnix, bind, getpeername, getsockname, send};
use rustix::process::{Pid, PidfdFlags, PidfdGetfdFlags, pidfd_getfd, pidfd_open};

/// Makes the closing of `socket` an error at its other end, if it is a Unix socket. It must be read no more.
pub fn prepare(socket: BorrowedFd) {
    if getsockname(socket).is_ok_and(|it| it.address_family() == AddressFamily::UNIX)
        && let Some(other) = other_end(socket)
    {
        let _ = send(other, &[0], SendFlags::DONTWAIT | SendFlags::NOSIGNAL);
    }
}

/// One end has its listener's name, as those of other connections have. The other has none, and is given
/// one of its own here.
fn other_end(socket: BorrowedFd) -> Option<OwnedFd> {
    let any_name = SocketAddrUnix::new_unnamed();
    let _ = bind(socket, &any_name);
    let own_name = Some(getsockname(socket).ok()?);
    let all = numbers_in("/proc").filter_map(Pid::from_raw).flat_map(sockets_of);
    all.filter(|other| getpeername(other).is_ok_and(|it| it == own_name)).find(|other| {
        let _ = bind(other, &any_name);
        getsockname(other).is_ok_and(|name| getpeername(socket) == Ok(Some(name)))
    })
}

fn sockets_of(pid: Pid) -> impl Iterator<Item = OwnedFd> {
    let process = pidfd_open(pid, PidfdFlags::empty()).ok();
    numbers_in(&format!("/proc/{pid}/fd")).filter_map(move |number| {
        let target = fs::read_link(format!("/proc/{pid}/fd/{number}")).ok()?;
        let process =
            process.as_ref().filter(|_| target.to_string_lossy().starts_with("socket:"))?;
        pidfd_getfd(process, number, PidfdGetfdFlags::empty()).ok()
    })
}

fn numbers_in(directory: &str) -> impl Iterator<Item = i32> + use<> {
    let entries = fs::read_dir(directory).into_iter().flatten().flatten();
    entries.filter_map(|entry| entry.file_name().to_str()?.parse().ok())
}
