//! A checkpoint or a fork of a guest whose memory would keep the link to the bucket busy for long.
//!
//! The guest runs on during the upload, and no flush of its root disk can overtake a capture. So
//! the memory is first staged in steps, and the root disk is flushed between them. On a link that
//! has been idle, the first step shows whether more are needed.

use roost_chunks::PageSet;
use roost_driver::GuestError;
use roost_types::{Instant, PAGE_BYTES};

use super::capture::Uncaptured;
use super::make_room::Room;
use super::sync::SyncFor;
use super::{Owner, machine_of};
use crate::calls::Priority;
use crate::machine::gate::RequestGate;
use crate::machine::log_writer::{Contents, Edit};
use crate::tuning::admission::{FLUSH_BUDGET, UNMEASURED_CAPTURE_PAGES, UNSTAGED_STEPS};
use crate::tuning::machine::LARGE_COMMIT_PAGES;

impl Owner<'_> {
    /// Returns once a capture would be uploaded soon, or the guest has shown that it changes memory
    /// faster than the link carries it.
    pub(super) async fn stage_for_link(
        &self,
        gate: &RequestGate,
        by: Instant,
    ) -> Result<Room, Uncaptured> {
        let (mut room, memory) = (Room { by, _long_sync: None }, &self.spaces.memory);
        // Staging keeps other commands out, and one of them may be meant to put this timeout off.
        if self.timer.deletes() {
            return Ok(room);
        }
        let (mut staged, mut staged_pages) = (PageSet::default(), 0);
        let staging = async {
            while staged_pages <= 2 * staged.len()
                && let Some(pages) = self.pages_to_stage(gate, staged_pages == 0).await?
            {
                if !self.context.status.commits.has_urgent_pages() {
                    self.expire_memory_if_due();
                    if self.is_disk_due_before_step() {
                        self.flush_disk();
                    }
                    let step = memory.freeze_step(pages);
                    staged.add(&step.unsaved());
                    staged_pages += step.unsaved_pages().max(LARGE_COMMIT_PAGES);
                    // With a reply it counts as awaited, and leaves the share of flushes to the disks.
                    let reply = tokio::sync::oneshot::channel().0;
                    self.log_writer.submit(Contents::Staged(step), Edit::None, Some(reply));
                }
                let why = "the bucket has not taken the first part of its memory in time";
                self.await_upload(&mut room, SyncFor::Save, why).await?;
            }
            Ok(())
        };
        let staged = self.unless_preempted(Priority::Ordinary, self.while_flushing(staging)).await;
        staged.map_err(Uncaptured::Refused)?.map(|()| room)
    }

    /// A flush voids saved memory. So if there is any, the disk waits as long as it does for the
    /// staging of a periodic flush.
    fn is_disk_due_before_step(&self) -> bool {
        let (disk, record) = (&self.spaces.disk, self.context.status.record.lock().clone());
        match record.is_some_and(|record| machine_of(&record).saved.resume.is_some()) {
            true => disk.needs_flush_at_once(self.context.machines.env.now()),
            false => disk.is_dirty(),
        }
    }

    /// Copies a step of the guest's changes, and gives its size if it is to be uploaded ahead of the
    /// rest. A sleep that gave way has left several steps that are copied already.
    async fn pages_to_stage(
        &self,
        gate: &RequestGate,
        is_first: bool,
    ) -> Result<Option<usize>, Uncaptured> {
        let (machines, memory) = (&self.context.machines, &self.spaces.memory);
        let limiter = machines.host.parts.bucket.limiter();
        let known = limiter
            .lately_full_link_carries(FLUSH_BUDGET)
            .map(|bytes| (bytes as usize / PAGE_BYTES).max(LARGE_COMMIT_PAGES));
        let all = memory.pages() as usize;
        let may_take_long = |step_pages: usize| all > UNSTAGED_STEPS * step_pages;
        if !known.map_or(is_first && all > UNMEASURED_CAPTURE_PAGES, may_take_long) {
            return Ok(None);
        }
        let pages = known.unwrap_or(UNMEASURED_CAPTURE_PAGES);
        let pages = self.pages_that_fit().map_or(pages, |that_fit| that_fit.min(pages));
        match gate.guest.copy_ahead(pages.saturating_sub(memory.unsaved_pages())).await {
            Err(GuestError::Gone) => Err(Uncaptured::Crashed),
            Ok(false) => Ok((memory.unsaved_pages() >= pages / 2).then_some(pages)),
            _ => Ok((memory.unsaved_pages() > 2 * pages).then_some(pages)),
        }
    }
}
