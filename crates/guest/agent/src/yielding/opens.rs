//! Holds each process that opens a file in `/etc`, with `fanotify`.

#![expect(unsafe_code, reason = "rustix has no fanotify")]

use std::fs::File;
use std::io::{self, Read, Write};
use std::os::fd::{AsRawFd, FromRawFd, OwnedFd};

use libc::fanotify_event_metadata as Event;

/// When it is closed, all that were held go on.
pub struct Opens(File);

/// One that is held.
pub struct Open {
    pub pid: i32,
    file: OwnedFd,
}

fn checked(result: i32) -> io::Result<i32> {
    if result < 0 { Err(io::Error::last_os_error()) } else { Ok(result) }
}

impl Opens {
    /// The caller, which must have one thread, exits once opens are held. This returns in its child.
    pub fn hold_in_background() -> io::Result<Self> {
        let flags = (libc::O_RDONLY | libc::O_NONBLOCK).cast_unsigned();
        // SAFETY: the call takes only numbers, and nothing else owns the new descriptor.
        let this = Self(unsafe {
            File::from_raw_fd(checked(libc::fanotify_init(libc::FAN_CLASS_CONTENT, flags))?)
        });
        this.mark(libc::FAN_MARK_ADD)?;
        // SAFETY: there is no other thread, whose locks the child could wait for.
        checked(unsafe { libc::daemon(0, 0) })?;
        Ok(this)
    }

    fn mark(&self, how: u32) -> io::Result<()> {
        let (fd, events) = (self.0.as_raw_fd(), libc::FAN_OPEN_PERM | libc::FAN_EVENT_ON_CHILD);
        // SAFETY: the path ends in a zero.
        checked(unsafe { libc::fanotify_mark(fd, how, events, libc::AT_FDCWD, c"/etc".as_ptr()) })
            .map(drop)
    }

    pub fn next(&self) -> io::Result<Open> {
        let mut bytes = [0; size_of::<Event>()];
        (&self.0).read_exact(&mut bytes)?;
        // SAFETY: an event is all numbers.
        let event = unsafe { bytes.as_ptr().cast::<Event>().read_unaligned() };
        // SAFETY: the kernel has opened this descriptor for the reader of the event.
        Ok(Open { pid: event.pid, file: unsafe { OwnedFd::from_raw_fd(checked(event.fd)?) } })
    }

    pub fn allow(&self, open: &Open) {
        let answer = [open.file.as_raw_fd().to_ne_bytes(), libc::FAN_ALLOW.to_ne_bytes()];
        // Its process may have been killed.
        let _ = (&self.0).write_all(answer.as_flattened());
    }

    /// Lets `work` open those files, for which this process would otherwise wait for itself.
    pub fn unheld<T>(&self, work: impl FnOnce() -> T) -> io::Result<T> {
        self.mark(libc::FAN_MARK_REMOVE)?;
        let result = work();
        self.mark(libc::FAN_MARK_ADD).map(|()| result)
    }
}
