//! Saved memory that its owner cannot resume, as after an upgrade of QEMU.
//!
//! The machine has to boot, but a host that can resume that memory may yet be started. So it is kept as
//! an ordinary checkpoint, which its id tells apart from those that clients make.

use roost_fence::record::{Checkpoint, Machine};
use roost_types::Epoch;

use crate::tuning::machine::MAX_CHECKPOINTS;

const ID_PREFIX: &str = "unresumed-";

/// Keeps the memory that was to be resumed in `epoch`, and leaves the machine to boot.
///
/// A machine that has no room for a checkpoint gets this one all the same, in place of the oldest of
/// its kind if it has one.
pub fn memory(machine: &mut Machine, epoch: Epoch, now_unix_ms: u64) {
    let snapshot = machine.saved.usable();
    machine.saved = snapshot.without_memory();
    let checkpoints = &mut machine.checkpoints;
    if snapshot.resume.is_none()
        || checkpoints.iter().any(|it| is_aside(it) && it.snapshot == snapshot)
    {
        return;
    }
    if checkpoints.len() >= MAX_CHECKPOINTS
        && let Some(oldest) = checkpoints.iter().position(is_aside)
    {
        checkpoints.remove(oldest);
    }
    let mut made = Checkpoint::new(format!("{ID_PREFIX}{epoch}"), now_unix_ms, epoch, snapshot);
    made.service_counts = machine.profile.service_counts;
    checkpoints.push(made);
}

/// The id of the newest such checkpoint.
pub fn latest(machine: &Machine) -> Option<String> {
    Some(machine.checkpoints.iter().rfind(|it| is_aside(it))?.id.clone())
}

fn is_aside(checkpoint: &Checkpoint) -> bool {
    checkpoint.id.starts_with(ID_PREFIX)
}
