//! Saving a guest on a host that has no memory for a copy of it.
//!
//! A capture copies all that the guest has changed into the host's own memory, where it stays until
//! it is uploaded. If that would not fit, the kernel would kill a guest. So the pages are first
//! staged, as many at a time as do fit, while the guest runs on.

use roost_driver::GuestError;

use super::Owner;
use super::capture::{Save, Uncaptured};
use crate::machine::phase::{Phase, SaveFor, SaveStep};
use crate::tuning::machine::{IDLE_PAUSE_TIMEOUT, SYNC_CHECK_INTERVAL};

impl Owner<'_> {
    /// Returns once a capture would fit, or the guest has shown that it changes memory too fast.
    pub(super) async fn make_room(&self, save: &mut Save) -> Result<(), Uncaptured> {
        let (phase, memory) = (Phase::Saving(save.purpose, SaveStep::Staging), &self.spaces.memory);
        let mut pages_left = 2 * memory.pages() as usize;
        let staging = async {
            while let Some(pages) = self.pages_that_fit().filter(|_| pages_left > 0) {
                pages_left = pages_left.saturating_sub(pages);
                let unsaved = memory.unsaved_weight();
                match save.gate.guest.copy_ahead(pages.saturating_sub(unsaved)).await {
                    Ok(false) => {}
                    Err(GuestError::Gone) => return Err(Uncaptured::Crashed),
                    Ok(true) | Err(_) => break,
                }
                if !self.context.status.commits.has_urgent_pages() {
                    self.log_writer.stage(memory.freeze(), save.purpose != SaveFor::Idleness);
                }
                self.await_upload(save).await?;
            }
            Ok(())
        };
        self.step(phase, staging).await?
    }

    /// How many pages a capture may copy, unless the guest's whole memory would fit.
    fn pages_that_fit(&self) -> Option<usize> {
        let pages = self.context.machines.pages_that_fit();
        ((pages as u64) < self.spaces.memory.pages()).then_some(pages)
    }

    /// Waits for a step of staging to land.
    async fn await_upload(&self, save: &mut Save) -> Result<(), Uncaptured> {
        let (env, progress) = (&self.env, &self.context.status.progress);
        loop {
            let moved_at = progress.moved_at();
            env.sleep(SYNC_CHECK_INTERVAL).await;
            if progress.moved_at() > moved_at {
                save.by = save.by.max(env.now() + IDLE_PAUSE_TIMEOUT);
                self.context.status.update(|it| it.has_staged = true);
            }
            if env.now() + SYNC_CHECK_INTERVAL > save.by {
                let why = "its host has no memory for a copy of it, and is waiting for the bucket";
                return Err(Uncaptured::Refused(self.not_saved(why)));
            }
            if !self.context.status.commits.has_urgent_pages() {
                return Ok(());
            }
        }
    }
}
