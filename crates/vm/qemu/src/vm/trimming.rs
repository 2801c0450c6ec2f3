//! Gives back the memory that a frozen guest is not likely to need. All of it is in the last
//! capture, from where a fault brings it back.

use std::io;
use std::sync::Arc;

use roost_types::PAGE_BYTES;
use serde_json::json;
use tokio::task::spawn_blocking;

use crate::memory::{MEMORY, Trim};
use crate::process::Qemu;

/// How much of the computer's memory the guest will keep after the trim.
pub fn bytes_left(qemu: &Qemu, trim: &Trim) -> io::Result<u64> {
    let bytes = |pages| (pages * PAGE_BYTES) as u64;
    let emulator = qemu.mapping.private_bytes()?.saturating_sub(bytes(trim.copied.len()));
    Ok(emulator + bytes(trim.pages_left()))
}

/// The guest must not have run since its capture, nor run until this ends or ever if it fails.
pub async fn carry_out(qemu: Arc<Qemu>, trim: Trim) -> io::Result<()> {
    if !trim.drops_copies {
        // The original of a page that QEMU has copied is never read again.
        let needed = trim.kept.without(&trim.copied);
        return Ok(spawn_blocking(move || qemu.files.drop_all_but(&needed)).await?);
    }
    drop_copies(&qemu).await?;
    spawn_blocking(move || qemu.mapping.touch(&qemu.files.refill(&trim.kept))).await?
}

/// Drops every page, private or not. The same holds for this as for [`carry_out`].
pub async fn drop_copies(qemu: &Qemu) -> io::Result<()> {
    // No other process can drop QEMU's private pages, and QEMU has no command for it. But saving no
    // bytes to the file truncates it, and the kernel then drops every page that came from it.
    let nothing = json!({"val": 0, "size": 0, "filename": MEMORY.path()});
    let truncate = async { qemu.qmp.lock().await.call("pmemsave", nothing).await.map(drop) };
    qemu.files.empty(truncate).await?;
    metrics::counter!("roost_linux_refills_total").increment(1);
    Ok(())
}
