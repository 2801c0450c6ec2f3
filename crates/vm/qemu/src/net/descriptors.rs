//! The limit on the descriptors that all of a host's guests hold for outbound traffic.

use std::sync::Arc;

use rustix::process::{Resource, getrlimit};
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

use crate::tuning::{
    CROWDED_OUTBOUND, DESCRIPTORS_PER_OUTBOUND, MAX_ORPHANS, OUTBOUND_PER_ORPHAN,
    OUTBOUND_RESERVE_PARTS,
};

/// Has a permit for each outbound connection or name look-up that guests may have at once.
pub struct Descriptors {
    free: Arc<Semaphore>,
    /// The last so many are kept for guests that have few.
    reserve: usize,
    /// For connections that have outlived their guests' ends.
    orphans: Arc<Semaphore>,
}

impl Default for Descriptors {
    fn default() -> Self {
        let limit = getrlimit(Resource::Nofile).current.unwrap_or(u64::MAX);
        Self::new(limit.min(u32::MAX.into()) as usize / DESCRIPTORS_PER_OUTBOUND)
    }
}

impl Descriptors {
    pub fn new(count: usize) -> Self {
        let orphans = Arc::new(Semaphore::new((count / OUTBOUND_PER_ORPHAN).min(MAX_ORPHANS)));
        Self {
            free: Arc::new(Semaphore::new(count)),
            reserve: count / OUTBOUND_RESERVE_PARTS,
            orphans,
        }
    }

    /// Gives one to a connection that no guest has any more, if there is room for that.
    pub fn acquire_for_orphan(&self) -> Option<OwnedSemaphorePermit> {
        self.orphans.clone().try_acquire_owned().ok()
    }

    /// Gives one more to a guest that has so many `open`, if it may have that.
    pub fn acquire(&self, open: usize) -> Option<OwnedSemaphorePermit> {
        let may_ask = open < CROWDED_OUTBOUND || self.free.available_permits() > self.reserve;
        may_ask.then(|| self.free.clone().try_acquire_owned().ok())?
    }
}
