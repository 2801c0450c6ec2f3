//! Gives back the memory that a frozen guest is not likely to need.

use std::io;
use std::sync::Arc;

use roost_chunks::runs_of;
use serde_json::json;
use tokio::task::spawn_blocking;

use crate::memory::{MEMORY, Usage};
use crate::process::Qemu;

/// The guest must not have run since the capture that found this `usage`, nor run until this ends.
pub async fn empty_if_bloated(qemu: &Arc<Qemu>, usage: &Usage) -> io::Result<bool> {
    if !usage.is_bloated() {
        return Ok(false);
    }
    // No other process can drop QEMU's private pages, and QEMU has no command for it. But saving no
    // bytes to the file truncates it, and the kernel then drops every page that came from it.
    let nothing = json!({"val": 0, "size": 0, "filename": MEMORY.path()});
    let truncate = async { qemu.qmp.lock().await.call("pmemsave", nothing).await.map(drop) };
    qemu.files.empty(truncate).await?;
    qemu.mapping.forget();
    qemu.files.install(&runs_of(usage.recent.runs().into_iter().flatten()));
    Ok(true)
}

/// Drops what is kept twice, and returns the size of QEMU's own memory. The guest may be running.
pub async fn measure(qemu: Arc<Qemu>, usage: Option<Usage>) -> io::Result<u64> {
    spawn_blocking(move || {
        usage.inspect(|usage| qemu.files.drop_originals(usage));
        qemu.mapping.own_bytes()
    })
    .await?
}
