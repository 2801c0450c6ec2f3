//! Makes the calls that may wait in the kernel for this process's own FUSE server.
//!
//! No signal ends such a wait. The kernel ends it when the server's descriptor is closed, but a
//! process's descriptors are closed only when its last thread has exited. So a host that was killed
//! during one would never exit. Each is therefore made on a thread that shares no descriptors.

#![allow(unsafe_code)]

use std::fs::File;
use std::io::{self, IoSlice, Write};
use std::os::fd::AsRawFd;
use std::os::unix::fs::FileExt;

/// Runs `call` on a thread that has only `file` and the standard streams. This blocks.
///
/// # Safety
/// `call` must use and drop no other descriptor. So it must not log, or wake a task.
unsafe fn with_only(file: &File, call: impl FnOnce() -> io::Result<()> + Send) -> io::Result<()> {
    let kept = file.as_raw_fd() as u32;
    let close = |first: u32, last: u32, flags: u32| {
        // SAFETY: this thread's copies of the descriptors are closed, and it uses none of them.
        match unsafe { libc::syscall(libc::SYS_close_range, first, last, flags) } {
            0 => Ok(()),
            _ => Err(io::Error::last_os_error()),
        }
    };
    let apart = || {
        close(kept + 1, u32::MAX, libc::CLOSE_RANGE_UNSHARE)?;
        if kept > 3 {
            close(3, kept - 1, 0)?;
        }
        call()
    };
    std::thread::scope(|scope| {
        let thread = std::thread::Builder::new().name("roost-apart".into());
        let ended = thread.spawn_scoped(scope, apart)?.join();
        ended.unwrap_or_else(|panic| std::panic::resume_unwind(panic))
    })
}

/// Fills each buffer from its offset in `file`.
pub fn read_at(file: &File, reads: &mut [(u64, [u8; 8])]) -> io::Result<()> {
    let read = || reads.iter_mut().try_for_each(|(at, word)| file.read_exact_at(word, *at));
    // SAFETY: it only reads `file`.
    unsafe { with_only(file, read) }
}

pub fn write_at(file: &File, bytes: &[u8], at: u64) -> io::Result<()> {
    // SAFETY: it only writes `file`.
    unsafe { with_only(file, || file.write_all_at(bytes, at)) }
}

/// Changes the kernel's cache of a FUSE file, which waits for any read of those pages that is under
/// way. It has a descriptor of its own, so that the server's can be closed meanwhile.
pub struct Notifier {
    device: File,
    inode: u64,
}

impl Notifier {
    const CLONE: libc::Ioctl = 0x8004_e500;
    const INVALIDATE: u32 = 2;
    const STORE: u32 = 4;

    pub fn new(server: &impl AsRawFd, inode: u64) -> io::Result<Self> {
        let device = File::options().read(true).write(true).open("/dev/fuse")?;
        // SAFETY: the request only reads a descriptor's number.
        match unsafe { libc::ioctl(device.as_raw_fd(), Self::CLONE, &server.as_raw_fd()) } {
            0 => Ok(Self { device, inode }),
            _ => Err(io::Error::last_os_error()),
        }
    }

    /// Puts bytes at each offset. It goes on after a failure, and returns the first.
    pub fn store(&self, parts: &[(u64, &[u8])]) -> io::Result<()> {
        self.send(Self::STORE, parts.iter().map(|&(at, bytes)| (at, bytes.len() as u64, bytes)))
    }

    /// Drops so many bytes at each offset, likewise.
    pub fn invalidate(&self, parts: &[(u64, u64)]) -> io::Result<()> {
        self.send(Self::INVALIDATE, parts.iter().map(|&(at, length)| (at, length, &[][..])))
    }

    /// Both messages are a `fuse_out_header`, an inode, an offset, a length and any data.
    fn send<'a>(
        &self,
        code: u32,
        parts: impl Iterator<Item = (u64, u64, &'a [u8])>,
    ) -> io::Result<()> {
        let parts = Vec::from_iter(parts);
        let send = || {
            let mut outcome = Ok(());
            for &(at, length, data) in &parts {
                let total = (size_of::<[u64; 5]>() + data.len()) as u64;
                let head = [u64::from(code) << 32 | total, 0, self.inode, at, length];
                let head = head.map(u64::to_le_bytes);
                let message = [head.as_flattened(), data].map(IoSlice::new);
                outcome = outcome.and((&self.device).write_vectored(&message).map(drop));
            }
            outcome
        };
        // SAFETY: it only writes the device.
        unsafe { with_only(&self.device, send) }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_thread_that_is_apart_holds_no_other_descriptor_open() {
        let [below, kept, above] = [(); 3].map(|()| File::open("/dev/null").unwrap());
        let is_open = |it: &File| {
            std::fs::symlink_metadata(format!("/proc/thread-self/fd/{}", it.as_raw_fd())).is_ok()
        };
        let mut seen = [false; 3];
        let look = || {
            seen = [&below, &kept, &above].map(is_open);
            Ok(())
        };
        // SAFETY: it uses only the descriptors' numbers.
        unsafe { with_only(&kept, look) }.unwrap();
        assert_eq!((seen, [&below, &kept, &above].map(is_open)), ([false, true, false], [true; 3]));
    }
}
