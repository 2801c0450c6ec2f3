//! The user's own terminal and standard input.

use std::io::{self, Read};

use roost_agent::protocol::process::{Size, Terminal};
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

/// Standard input, read by a thread that nobody has to wait for.
pub fn input() -> mpsc::Receiver<Vec<u8>> {
    let (sender, receiver) = mpsc::channel(64);
    std::thread::spawn(move || {
        let mut buffer = vec![0; READ_BYTES];
        while let Ok(length @ 1..) = io::stdin().read(&mut buffer)
            && sender.blocking_send(buffer[..length].to_vec()).is_ok()
        {}
    });
    receiver
}
