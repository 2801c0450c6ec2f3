//! Keeps the end of a guest from tearing a file that the agent overwrites in place.
//!
//! The agent is not frozen with the commands. So it holds a shared lock during each overwrite, and
//! begins none while they are frozen. The last sync waits for that lock once they are.

use std::fs::{self, File};
use std::io;
use std::os::unix::fs::OpenOptionsExt;

use crate::cgroups::COMMANDS;
use crate::tuning::FREEZE_CHECK_INTERVAL;

/// Only root can open it, so no command can hold a reboot up.
const LOCK: &str = "/run/roost/overwriting";

fn open() -> io::Result<File> {
    File::options().append(true).create(true).mode(0o600).open(LOCK)
}

/// Waits until the guest is not about to be ended. Its last sync then waits until this is dropped.
pub fn begin() -> io::Result<File> {
    let is_frozen =
        || fs::read(format!("{COMMANDS}/cgroup.freeze")).is_ok_and(|it| it.starts_with(b"1"));
    loop {
        let lock = open()?;
        lock.lock_shared()?;
        if !is_frozen() {
            return Ok(lock);
        }
        drop(lock);
        std::thread::sleep(FREEZE_CHECK_INTERVAL);
    }
}

/// Waits for the overwrites that began before the commands were frozen.
pub(crate) fn await_all() {
    drop(open().and_then(|lock| lock.lock()));
}
