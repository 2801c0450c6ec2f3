//! The console, which `roost logs` shows.
//!
//! Any program that writes to it can stop its flow, or make its own writes fail rather than wait.
//! Init must neither wait nor panic on that account, so it never prints.

use std::fs::File;
use std::io::{self, Write};

use rustix::fs::{Mode, OFlags};
use rustix::termios::{Action, tcflow};

/// The kernel shows messages of this priority even when it is told to be quiet.
const ERROR_PRIORITY: &str = "<3>";

/// Puts a line on the console by way of the kernel's log, which no program can hold up.
pub fn report(line: impl std::fmt::Display) {
    // The kernel limits the rate of messages for each open file, so this one is not kept.
    let _ = match File::options().write(true).open("/dev/kmsg") {
        Ok(mut log) => log.write_all(format!("{ERROR_PRIORITY}{line}\n").as_bytes()),
        // Until `/dev` is mounted, no other program runs.
        Err(_) => writeln!(io::stderr(), "{line}"),
    };
}

/// Opens the console afresh for a program, which so inherits nothing that another has done to it.
pub(crate) fn open() -> io::Result<File> {
    let flags = OFlags::WRONLY | OFlags::NOCTTY | OFlags::CLOEXEC;
    let console = rustix::fs::open("/dev/console", flags, Mode::empty())?;
    // The console is of some use even if this fails.
    let _ = tcflow(&console, Action::OOn);
    Ok(console.into())
}
