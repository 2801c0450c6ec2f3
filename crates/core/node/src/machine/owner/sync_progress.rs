//! Whether a guest's sync is moving data, which lets its call go on past the deadline.
//!
//! This decides only how soon a caller is answered. It never decides that a guest's cache may go.

use std::time::Duration;

use roost_types::Instant;

use crate::machine::disks::Spaces;
use crate::tuning::machine::SYNC_STEP_PAGES;
use crate::uploads::SaveProgress;

pub(super) struct SyncProgress<'a> {
    spaces: &'a Spaces,
    uploads: &'a SaveProgress,
    /// How many pages the disks had taken at the last step, and at the last look.
    pages_at_step: u64,
    pages_at_look: u64,
    /// No page counts beyond these, since a guest whose sync never ends may write for ever.
    max_pages: u64,
    stepped_at: Instant,
    held_back_at: Instant,
}

/// The cache fits in memory, and the sync shares the disks with the guest's programs.
pub(super) fn max_pages_of_a_sync(spaces: &Spaces) -> u64 {
    2 * spaces.memory.pages()
}

impl<'a> SyncProgress<'a> {
    pub fn new(spaces: &'a Spaces, uploads: &'a SaveProgress, now: Instant) -> Self {
        let pages = spaces.written_disk_pages();
        Self {
            spaces,
            uploads,
            pages_at_step: pages,
            pages_at_look: pages,
            max_pages: pages + max_pages_of_a_sync(spaces),
            stepped_at: now,
            held_back_at: now,
        }
    }

    /// Looks at the disks, and says whether the sync has got a step further.
    pub fn has_stepped(&mut self, now: Instant) -> bool {
        let pages = self.spaces.written_disk_pages();
        let has_written = pages > std::mem::replace(&mut self.pages_at_look, pages);
        if self.spaces.holds_writes_back() {
            self.held_back_at = now;
        }
        // A bucket that holds the guest back sets the pace, however slow that is.
        let has_moved = match &self.spaces.volume {
            Some(volume) if self.spaces.is_volume_stalled() => {
                volume.uploaded_at() > self.stepped_at
            }
            _ if self.held_back_at == now => {
                has_written || self.uploads.landed_at() > self.stepped_at
            }
            _ => pages >= self.pages_at_step + SYNC_STEP_PAGES,
        };
        let has_stepped = has_moved && !self.has_overrun();
        if has_stepped {
            (self.stepped_at, self.pages_at_step) = (now, pages);
        }
        has_stepped
    }

    /// Whether the guest has written more than any sync needs.
    pub fn has_overrun(&self) -> bool {
        self.pages_at_look > self.max_pages
    }

    /// For how long the guest has been free to write, and has made no step.
    pub fn quiet_for(&self, now: Instant) -> Duration {
        now - self.stepped_at.max(self.held_back_at)
    }
}
