//! What a frozen guest keeps. That is all its pages until its host is short of memory, and then
//! those that it is likely to need. The rest are in its last capture, and are pinned in the host's
//! cache, from where a fault brings them back.

use std::io;
use std::sync::Arc;

use roost_chunks::{KeptMap, Space, runs_of};
use roost_types::PAGE_BYTES;
use serde_json::json;
use tokio::runtime::Handle;
use tokio::sync::{OwnedMutexGuard, Semaphore};
use tokio::task::spawn_blocking;
use tokio::time::{sleep, timeout};
use tokio_util::sync::{CancellationToken, DropGuard};

use super::Vm;
use crate::memory::{Ledger, MEMORY, Trim};
use crate::process::Qemu;
use crate::tuning::{CACHE_PIN_AFTER_THAW, CACHE_PIN_TIMEOUT, MAX_TRIMS, MIN_TRIM_PAGES};

static TRIMS: Semaphore = Semaphore::const_new(MAX_TRIMS);

/// The state of a guest from its freeze to its thaw.
pub struct Frozen {
    /// What it keeps, once any trim that has begun is done.
    pub bytes: u64,
    /// How much of that is its page map, in the host's own memory.
    map_bytes: u64,
    /// A trim that is worth making, and has not begun.
    trim: Option<Trim>,
    /// Cancelled when the guest is thawed, or ends.
    over: DropGuard,
    runtime: Handle,
}

impl Frozen {
    pub fn spare_bytes(&self) -> u64 {
        self.trim
            .as_ref()
            .map_or(0, |trim| (bytes(trim.freed_pages) + self.map_bytes).min(self.bytes))
    }
}

fn bytes(pages: usize) -> u64 {
    (pages * PAGE_BYTES) as u64
}

impl Vm {
    /// Spares each fault and each commit the reading of the page map, until the guest ends or is trimmed.
    pub(super) fn keep_map(&self) {
        *self.kept_map.lock() = Some(self.memory.keep_map());
    }

    /// Takes stock of a guest that has not run since its capture.
    pub(super) async fn take_stock(&self) -> io::Result<Frozen> {
        let (qemu, ledger) = (&self.qemu, self.ledger.lock().await);
        // The original of a page that QEMU has copied is never read again.
        let hidden = qemu.files.cached().within(ledger.copies());
        if hidden.len() >= MIN_TRIM_PAGES {
            spawn_blocking(qemu.files.take_back(hidden));
        }
        let cached = qemu.files.cached();
        let trim = ledger.plan_trim(&cached, self.holds_no_pages());
        let map_bytes = self.kept_map.lock().as_ref().map_or(0, KeptMap::bytes);
        Ok(Frozen {
            bytes: qemu.mapping.private_bytes()? + bytes(cached.len()) + map_bytes,
            map_bytes,
            trim: (trim.freed_pages >= MIN_TRIM_PAGES).then_some(trim),
            over: qemu.lifecycle.stop.child_token().drop_guard(),
            runtime: Handle::current(),
        })
    }

    /// See [`roost_driver::Guest::shrink`].
    pub(super) fn begin_trim(&self) {
        let Some(frozen) = &mut *self.frozen.lock() else { return };
        // A thaw waits for this lock, and nothing else takes it while the guest is frozen.
        let Ok(ledger) = self.ledger.clone().try_lock_owned() else { return };
        frozen.bytes -= frozen.spare_bytes();
        let Some(trim) = frozen.trim.take() else { return };
        self.kept_map.lock().take();
        let over = frozen.over.token().clone();
        let trimming = carry_out(self.qemu.clone(), self.memory.clone(), ledger, trim, over);
        frozen.runtime.spawn(async move {
            if let Err(error) = trimming.await {
                tracing::debug!(%error, "a frozen guest could not shrink, and has been ended");
            }
        });
    }
}

/// Trims a guest, unless its pause is `over` first, and keeps its pages in the cache until then. If
/// either cannot be done, this ends the guest.
async fn carry_out(
    qemu: Arc<Qemu>,
    memory: Space,
    mut ledger: OwnedMutexGuard<Ledger>,
    trim: Trim,
    over: CancellationToken,
) -> io::Result<()> {
    // This is dropped before the ledger, so a guest that is half trimmed never runs.
    let end_guest = qemu.lifecycle.stop.clone().drop_guard();
    let prepare = async {
        let turn = TRIMS.acquire().await;
        let resident = runs_of(trim.resident.iter());
        (turn, timeout(CACHE_PIN_TIMEOUT, memory.pin_in_cache(&resident)).await)
    };
    let Some((turn, pin)) = over.run_until_cancelled(prepare).await else {
        end_guest.disarm();
        return Ok(());
    };
    let Ok(Some(_pin)) = pin else {
        metrics::counter!("roost_paused_guests_evicted_total", "why" => "cache").increment(1);
        return Err(io::Error::other("the cache cannot keep its pages"));
    };
    if trim.drops_copies {
        drop_copies(&qemu).await?;
    }
    ledger.note_trim(&trim);
    end_guest.disarm();
    drop(ledger);

    // The guest may run during either of these.
    let files = qemu.files.clone();
    match trim.drops_copies {
        true => spawn_blocking(move || files.refill(&trim.kept)).await?,
        false => spawn_blocking(files.take_back(files.cached().without(&trim.kept))).await?,
    }
    drop((turn, qemu));
    over.cancelled().await;
    sleep(CACHE_PIN_AFTER_THAW).await;
    Ok(())
}

/// Drops every page, private or not. The guest must not have run since its capture, nor run until
/// this ends, or ever if it fails.
async fn drop_copies(qemu: &Qemu) -> io::Result<()> {
    // No other process can drop QEMU's private pages, and QEMU has no command for it. But saving no
    // bytes to the file truncates it, and the kernel then drops every page that came from it.
    let nothing = json!({"val": 0, "size": 0, "filename": MEMORY.path()});
    let truncate = async { qemu.qmp.lock().await.call("pmemsave", nothing).await.map(drop) };
    qemu.files.empty(truncate).await?;
    metrics::counter!("roost_linux_refills_total").increment(1);
    Ok(())
}
