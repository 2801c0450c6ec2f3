//! Uploading a running guest's memory before it moves, so that it is stopped only for the rest.
//!
//! The task that wants the move waits here. The owner does the copying in its ticks
//! (`owner/staging.rs`), and so serves requests and commands meanwhile.

use std::sync::Arc;

use roost_types::Name;
use roost_types::tuning::REQUEST_DEADLINE;
use tokio_util::task::task_tracker::TaskTrackerToken;

use super::status::CopyAhead;
use super::table::Machines;
use crate::tuning::uploads::{MIN_LAST_COPY_PAGES, QUICK_ROUND};

impl Machines {
    /// Returns once a running machine has little left to upload, or its uploads have stalled. Keep what
    /// it returns until the machine has moved.
    pub async fn copy_ahead(&self, name: &Name) -> Option<TaskTrackerToken> {
        let status = self.board(name).filter(|it| it.get().gate.is_some())?;
        let (mover, copy) = (self.movers.token(), Arc::new(CopyAhead::default()));
        *status.copy_ahead.lock() = Arc::downgrade(&copy);
        status.updated.notify_one();
        let began = self.env.now();
        loop {
            let moved_at = status.progress.moved_at().max(*copy.queued_at.lock());
            // An owner that has not even begun is busy with something else.
            let until =
                if moved_at >= began { moved_at + REQUEST_DEADLINE } else { began + QUICK_ROUND };
            if self.env.now() >= until
                || self.env.timeout_at(until, copy.done.cancelled()).await.is_ok()
            {
                return Some(mover);
            }
        }
    }

    /// How much a guest may have left when it is stopped. Those that move together share what the link
    /// is trusted with, so that none is kept waiting by the others.
    pub(super) fn last_copy_pages(&self) -> usize {
        let movers = self.movers.len();
        (self.services.uploads.trusted_pages() / movers.max(1)).max(MIN_LAST_COPY_PAGES)
    }
}
