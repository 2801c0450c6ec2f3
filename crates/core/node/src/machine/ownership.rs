//! This host's right to answer for a machine, which is checked before any of its bytes leave.

use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::SeqCst;

use async_trait::async_trait;
use roost_chunks::Chunks;
use roost_driver::Gate;
use roost_fence::lease::Lease;
use roost_types::tuning::SHORT_PAUSE;
use roost_types::{Env, Epoch, Life, Profile, Settings};

use super::disks::RootDisk;

/// This host's right to answer for a machine in one epoch.
pub(super) struct Ownership {
    pub env: Env,
    pub lease: Lease,
    pub chunks: Chunks,
    pub epoch: Epoch,
    pub life: Life,
    pub settings: Settings,
    /// The profile when the epoch began. Only the fields that never change may be read from it.
    pub profile: Arc<Profile>,
    /// Set *before* the write that ends the epoch is sent.
    pub is_over: AtomicBool,
}

impl Ownership {
    /// Whether bytes that a guest with this root disk has *already* produced may leave the host
    /// now.
    pub fn is_clear(&self, disk: &RootDisk) -> bool {
        !self.is_over.load(SeqCst) && self.lease.is_live() && !disk.is_overdue(self.env.now())
    }

    /// Waits until such bytes may leave, through a lapse of the lease or a late flush. Returns
    /// false if they never may.
    pub async fn cleared(&self, disk: &RootDisk) -> bool {
        while !self.is_clear(disk) {
            if self.is_over.load(SeqCst) || !self.lease.until_live().await {
                return false;
            }
            if !self.is_clear(disk) {
                self.env.sleep(SHORT_PAUSE).await;
            }
        }
        true
    }
}

/// Holds back a guest's outbound traffic whenever its answers would be held back.
pub(super) struct EgressGate(pub Arc<Ownership>, pub Arc<RootDisk>);

#[async_trait]
impl Gate for EgressGate {
    async fn cleared(&self) -> bool {
        self.0.cleared(&self.1).await
    }
}
