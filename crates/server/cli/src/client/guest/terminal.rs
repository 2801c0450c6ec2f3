//! The user's own terminal and standard input.

use std::io::{self, ErrorKind, Read};
use std::os::fd::BorrowedFd;

use roost_agent::protocol::process::{Size, Terminal};
use rustix::event::{PollFd, PollFlags, poll};
use rustix::fs::{FileType, fstat};
use rustix::io::retry_on_intr;
use rustix::stdio::stdin;
use rustix::termios::{OptionalActions, Termios, tcgetattr, tcgetwinsize, tcsetattr};
use tokio::sync::mpsc;

use crate::tuning::READ_BYTES;

/// While this lives, every key goes to the guest as it is.
pub struct Raw(Termios);

impl Raw {
    pub fn enter() -> io::Result<Self> {
        let before = tcgetattr(stdin())?;
        let mut raw = before.clone();
        raw.make_raw();
        tcsetattr(stdin(), OptionalActions::Drain, &raw)?;
        Ok(Self(before))
    }
}

impl Drop for Raw {
    fn drop(&mut self) {
        let _ = tcsetattr(stdin(), OptionalActions::Drain, &self.0);
    }
}

/// The terminal that standard input is, if it is one.
pub fn terminal() -> Option<Terminal> {
    let size = tcgetwinsize(stdin()).ok()?;
    Some(Terminal { size: Size { cols: size.ws_col, rows: size.ws_row } })
}

/// Whether standard input is a pipe or a file, and not a device such as a terminal or `/dev/null`.
pub fn is_input_redirected() -> bool {
    fstat(stdin()).is_ok_and(|it| FileType::from_raw_mode(it.st_mode) != FileType::CharacterDevice)
}

/// Standard input, read by a thread that nobody has to wait for.
pub fn input() -> mpsc::Receiver<io::Result<Vec<u8>>> {
    let (sender, receiver) = mpsc::channel(64);
    std::thread::spawn(move || {
        let mut buffer = vec![0; READ_BYTES];
        loop {
            let read = when_ready(stdin(), PollFlags::IN, || io::stdin().read(&mut buffer));
            let (piece, is_last) = match read {
                Ok(0) => return,
                Ok(length) => (Ok(buffer[..length].to_vec()), false),
                Err(error) => (Err(error), true),
            };
            if sender.blocking_send(piece).is_err() || is_last {
                return;
            }
        }
    });
    receiver
}

/// Reads or writes as if `fd` were blocking. Any program that shares it may have made it otherwise.
pub fn when_ready<T>(
    fd: BorrowedFd,
    ready: PollFlags,
    mut call: impl FnMut() -> io::Result<T>,
) -> io::Result<T> {
    loop {
        match call() {
            Err(error)
                if matches!(error.kind(), ErrorKind::WouldBlock | ErrorKind::Interrupted) =>
            {
                retry_on_intr(|| poll(&mut [PollFd::new(&fd, ready)], None))?;
            }
            outcome => return outcome,
        }
    }
}
