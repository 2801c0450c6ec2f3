//! The calls on descriptors that have no safe wrapper.

#![allow(unsafe_code)]

use std::io;
use std::os::fd::{AsRawFd, OwnedFd};

use linux_raw_sys::ioctl::TIOCOUTQ;
use tokio::io::unix::AsyncFd;
use tokio::io::{Interest, ReadBuf};

/// Has the runtime watch a descriptor.
pub fn watch(descriptor: OwnedFd, interest: Interest) -> io::Result<AsyncFd<OwnedFd>> {
    // SAFETY: the result owns the descriptor, and no caller takes it out or replaces it.
    Ok(unsafe { AsyncFd::register_with_interest(descriptor, interest) }?)
}

/// Reads once, into room that need not be cleared first.
pub fn read_into(socket: &OwnedFd, buffer: &mut ReadBuf<'_>) -> rustix::io::Result<()> {
    // SAFETY: the kernel only ever writes bytes there, and says how many.
    unsafe {
        let bytes = rustix::io::read(socket, buffer.unfilled_mut())?.0.len();
        buffer.assume_init(bytes);
        buffer.advance(bytes);
    }
    Ok(())
}

/// # Safety
///
/// `argument` must be what `request` takes, and any pointer in it must be good for that use.
pub unsafe fn ioctl<T>(file: &impl AsRawFd, request: u32, argument: &mut T) -> io::Result<usize> {
    // SAFETY: the caller's promise.
    let result =
        unsafe { libc::ioctl(file.as_raw_fd(), request as _, std::ptr::from_mut(argument)) };
    usize::try_from(result).map_err(|_| io::Error::last_os_error())
}

/// What the other end of a Unix socket has not read yet, counted with the kernel's overhead.
pub fn queued_bytes(socket: &OwnedFd) -> io::Result<usize> {
    let mut bytes: i32 = 0;
    // SAFETY: this request writes one integer.
    unsafe { ioctl(socket, TIOCOUTQ, &mut bytes) }?;
    Ok(bytes as usize)
}
