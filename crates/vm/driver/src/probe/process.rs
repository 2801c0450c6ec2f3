//! A child of this process, held by a descriptor so that a reused id can never be hit.

use std::io;
use std::os::fd::{AsFd, OwnedFd};

use rustix::process::{Signal, WaitId, WaitIdOptions};
use tokio::io::Interest;
use tokio::io::unix::AsyncFd;

use super::sys::watch;

/// Dropping it kills the child, which the parent thread then reaps within seconds.
pub struct Process(AsyncFd<OwnedFd>);

impl Process {
    pub fn new(pidfd: OwnedFd) -> io::Result<Self> {
        watch(pidfd, Interest::READABLE).map(Self)
    }

    /// Completes once it has exited.
    pub async fn exited(&self) {
        // This fails only when the runtime is shutting down.
        let _ = self.0.readable().await;
    }

    /// Whether it has not exited. If so, its id has named no other process up to now.
    pub fn is_alive(&self) -> bool {
        matches!(self.wait(WaitIdOptions::NOWAIT), Ok(None))
    }

    /// Returns once nothing is left of it.
    pub async fn kill(&self) {
        self.signal(Signal::KILL);
        self.exited().await;
        // An error means that the parent thread reaped it first.
        let _ = self.wait(WaitIdOptions::empty());
    }

    pub fn signal(&self, signal: Signal) {
        // An error means that it has gone already.
        let _ = rustix::process::pidfd_send_signal(&self.0, signal);
    }

    fn wait(
        &self,
        options: WaitIdOptions,
    ) -> rustix::io::Result<Option<rustix::process::WaitIdStatus>> {
        let options = options | WaitIdOptions::EXITED | WaitIdOptions::NOHANG;
        rustix::process::waitid(WaitId::PidFd(self.0.as_fd()), options)
    }
}

impl Drop for Process {
    fn drop(&mut self) {
        self.signal(Signal::KILL);
    }
}
