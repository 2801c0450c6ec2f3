//! A command's output, written by a thread of its own. While whoever reads it pauses, signals are
//! still heard, and so is the agent: a host drops a connection that is not read for a minute.

use std::io;
use std::os::fd::BorrowedFd;
use std::sync::mpsc;

use anyhow::anyhow;
use roost_agent::protocol::process::PIECE_OVERHEAD_BYTES;
use rustix::event::{PollFd, PollFlags, Timespec, poll};
use tokio::sync::watch;

use super::terminal::when_ready;

/// How far the output has come.
#[derive(Default)]
pub struct Progress {
    /// The offset of the next byte to be written.
    pub offset: u64,
    /// The room that all pieces so far took in the agent.
    pub queued: usize,
    /// The same, for those that have been written.
    pub written: usize,
    failure: Option<io::Error>,
}

/// Whether it is a pipe or a socket whose reader has gone.
pub fn is_broken(fd: BorrowedFd) -> bool {
    let mut polled = [PollFd::new(&fd, PollFlags::empty())];
    !rustix::termios::isatty(fd) && poll(&mut polled, Some(&Timespec::default())) == Ok(1)
}

pub struct Writer {
    pieces: mpsc::Sender<(BorrowedFd<'static>, Vec<u8>)>,
    pub progress: watch::Sender<Progress>,
}

impl Writer {
    pub fn new() -> Self {
        let (pieces, queue) = mpsc::channel::<(_, Vec<u8>)>();
        let progress = watch::Sender::<Progress>::default();
        let writer = Self { pieces, progress: progress.clone() };
        std::thread::spawn(move || {
            for (fd, bytes) in queue {
                let mut rest = &bytes[..];
                while !rest.is_empty() {
                    match when_ready(fd, PollFlags::OUT, || Ok(rustix::io::write(fd, rest)?)) {
                        Ok(length) => {
                            progress.send_modify(|it| {
                                it.offset = it.offset.saturating_add(length as u64)
                            });
                            rest = &rest[length..];
                        }
                        Err(error) => return progress.send_modify(|it| it.failure = Some(error)),
                    }
                }
                progress.send_modify(|it| it.written += bytes.len() + PIECE_OVERHEAD_BYTES);
            }
        });
        writer
    }

    pub fn push(&self, fd: BorrowedFd<'static>, bytes: Vec<u8>) {
        self.progress.send_modify(|it| it.queued += bytes.len() + PIECE_OVERHEAD_BYTES);
        // If the thread has gone, `failed` says why.
        drop(self.pieces.send((fd, bytes)));
    }

    pub async fn until(&self, holds: impl FnMut(&Progress) -> bool) {
        drop(self.progress.subscribe().wait_for(holds).await);
    }

    /// Completes if the output cannot be written.
    pub async fn failed(&self) -> anyhow::Error {
        self.until(|it| it.failure.is_some()).await;
        let failure = self.progress.borrow().failure.as_ref().map(io::Error::to_string);
        anyhow!("cannot write its output: {}", failure.unwrap_or_default())
    }
}
