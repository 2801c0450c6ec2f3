//! A sleep that is still being uploaded, when its machine has woken and written to its root disk.
//!
//! No entry overtakes another, so on a narrow link those writes could pass their minute. But their
//! flush would void the sleep's memory as soon as that had landed. So the upload is given up, and the
//! flush is written in its place. That leaves the saved state that the two would have left, and only
//! then is a caller told that the sleep is saved. The pages of memory wait for the next capture.
//!
//! The sleep's own root disk may be late too, if the link was not known to be narrow at first. That
//! disk is then flushed, and the upload begins again.

use std::future::pending;

use roost_fence::log::Writer;
use roost_store::Class;

use super::jobs::Jobs;
use super::{Contents, Edit, WriterTask};
use crate::machine::disks::{CommitError, FrozenDisk};
use crate::tuning::admission::{DISK_AHEAD_AT_AGE, FLUSH_BUDGET, FLUSH_BUDGET_INTERVAL};

impl WriterTask {
    /// Commits a sleep, or else a later root disk that voids it.
    pub(super) async fn save_large_sleep(
        &self,
        writer: &mut Writer,
        sleep: &mut Contents,
        class: Class,
        jobs: &mut Jobs,
        is_disk_saved: bool,
    ) -> Result<(), CommitError> {
        let Contents::All(capture) = sleep else { unreachable!("it is a sleep") };
        let own = capture.disk.clone();
        let mut is_disk_saved = is_disk_saved || own.frozen.unsaved_pages() == 0;
        let later = loop {
            let mut later = None;
            let give_way = async { later = self.disk_at_risk(&own, is_disk_saved, jobs).await };
            match self.commit(writer, sleep, Edit::None, class, give_way).await {
                Err(CommitError::GaveWay) => {}
                outcome => return outcome.map(drop),
            }
            // A later disk voids the sleep only if it differs from this one, which so goes first.
            if !std::mem::replace(&mut is_disk_saved, true) {
                self.flush(writer, &own).await?;
            }
            if let Some(later) = later {
                break later;
            }
        };
        if self.flush(writer, &later).await? {
            let Contents::All(capture) = sleep else { unreachable!("it is a sleep") };
            capture.is_void = true;
            jobs.void_sleeps_before(&later);
        }
        // If the guest wrote only what the disk had, the upload begins again. It then gives way no
        // more, or it might never end.
        self.commit(writer, sleep, Edit::None, class, pending()).await.map(drop)
    }

    /// Waits until a write cannot wait for the link any longer. Returns the later moment of the
    /// sleep's `disk` that is queued, or none if only that disk itself is to go ahead.
    async fn disk_at_risk(
        &self,
        disk: &FrozenDisk,
        is_saved: bool,
        jobs: &mut Jobs,
    ) -> Option<FrozenDisk> {
        let (machines, limiter) = (&self.machines, self.machines.host.parts.bucket.limiter());
        loop {
            machines.env.sleep(FLUSH_BUDGET_INTERVAL).await;
            // In an outage the disk would land no sooner. A host that is giving its machines up needs
            // every page of their memory, and has no time to upload them twice.
            if disk.unflushed_for() >= DISK_AHEAD_AT_AGE
                && limiter.lately_full_link_carries(FLUSH_BUDGET).is_some()
                && !(machines.is_leaving() || machines.is_resigning())
            {
                let later = jobs.disk_newer_than(disk);
                if later.is_some() || !is_saved {
                    return later;
                }
            }
        }
    }
}
