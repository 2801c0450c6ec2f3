//! Gives back the memory that a frozen guest is not likely to need. All of it is in the last
//! capture, from where a fault brings it back.

use std::io;
use std::sync::Arc;

use roost_types::PAGE_BYTES;
use tokio::task::spawn_blocking;

use crate::memory::Trim;
use crate::process::Qemu;

/// How much of the computer's memory the guest will keep after the trim.
pub fn bytes_left(qemu: &Qemu, trim: &Trim) -> io::Result<u64> {
    Ok(qemu.mapping.private_bytes()? + (trim.kept.len() * PAGE_BYTES) as u64)
}

/// The guest must not have run since its capture.
pub async fn carry_out(qemu: Arc<Qemu>, trim: Trim) -> io::Result<()> {
    Ok(spawn_blocking(move || qemu.files.drop_all_but(&trim.kept)).await?)
}
