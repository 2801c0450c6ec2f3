//! This host's right to answer for a machine, which is checked before any of its bytes leave.

use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::{Arc, Weak};

use async_trait::async_trait;
use parking_lot::Mutex;
use roost_chunks::Chunks;
use roost_driver::Gate;
use roost_fence::lease::Lease;
use roost_fence::record::Record;
use roost_types::egress::Egress;
use roost_types::tuning::SHORT_PAUSE;
use roost_types::{Env, Epoch, Life, Name, Profile, Settings};

use super::disks::RootDisk;
use super::last_rules::LastRules;
use crate::host::Host;

/// A machine's last commit, for as long as this host owns it.
pub(super) type LastCommit = Arc<Mutex<Option<Arc<Record>>>>;

/// The lease under which a machine was claimed, and the epoch that it has under that lease.
#[derive(Clone)]
pub(super) struct Claim {
    pub lease: Lease,
    pub epoch: Epoch,
}

/// This host's right to answer for a machine, until the machine leaves or its state goes back.
pub(super) struct Ownership {
    pub env: Env,
    /// Replaced when the machine has been claimed again, under a new lease.
    pub claim: Mutex<Claim>,
    pub chunks: Chunks,
    pub life: Life,
    /// The settings are read from here, so that a change holds from the moment that it is durable.
    pub record: LastCommit,
    /// The profile when this began. Only the fields that never change may be read from it.
    pub profile: Arc<Profile>,
    /// Set *before* the write that ends this is sent.
    pub is_over: AtomicBool,
    pub exposure: super::superseded::Exposure,
}

/// Follows a machine's claim through new leases, whatever becomes of its guest.
pub struct ClaimWatch(pub(super) Arc<Ownership>);

impl ClaimWatch {
    /// Whether its lease is live, so that no other host has run the machine since this one first claimed it.
    pub fn is_live(&self) -> bool {
        self.0.claim.lock().lease.is_live()
    }

    /// Whether the host has let go of the machine, and so will not claim it again.
    pub fn is_abandoned(&self) -> bool {
        Arc::strong_count(&self.0) == 1
    }

    pub fn is_same(&self, other: &Self) -> bool {
        Arc::ptr_eq(&self.0, &other.0)
    }
}

impl Ownership {
    pub fn claim(&self) -> Claim {
        self.claim.lock().clone()
    }

    pub fn epoch(&self) -> Epoch {
        self.claim.lock().epoch
    }

    /// Looks at the machine's settings, unless the machine has left.
    pub fn with_settings<T>(&self, look: impl FnOnce(&Settings) -> T) -> Option<T> {
        Some(look(&self.record.lock().as_ref()?.machine()?.settings))
    }

    /// Whether bytes that a guest with this root disk has *already* produced may leave the host
    /// now, under `claim`.
    pub fn is_clear(&self, claim: &Claim, disk: &RootDisk) -> bool {
        !self.is_over.load(SeqCst) && claim.lease.is_live() && disk.recovery.is_recent()
    }

    /// Waits until such bytes may leave, through a lapse of the lease or a late flush. Returns
    /// false if they never may under `claim`.
    pub async fn cleared(&self, claim: &Claim, disk: &RootDisk) -> bool {
        while !self.is_clear(claim, disk) {
            if self.is_over.load(SeqCst) || !claim.lease.until_live().await {
                return false;
            }
            if !self.is_clear(claim, disk) {
                let _ = self.env.timeout(SHORT_PAUSE, disk.recovery.synced()).await;
            }
        }
        self.exposure.show()
    }
}

/// Holds back a guest's outbound traffic whenever its answers would be held back. That traffic
/// names no epoch, so unlike an answer it can wait for the machine to be claimed again.
pub(super) struct EgressGate {
    pub ownership: Arc<Ownership>,
    /// An upload that outlasts its guest must not keep this.
    pub disk: Weak<RootDisk>,
    pub name: Name,
    pub host: Arc<Host>,
    pub last_rules: Arc<LastRules>,
}

#[async_trait]
impl Gate for EgressGate {
    fn is_allowed(&self) -> bool {
        self.ownership.with_settings(|settings| settings.outbound) == Some(true)
    }

    fn rules(&self) -> Option<Arc<Egress>> {
        self.ownership.record.lock().as_ref()?.machine()?.profile.egress.clone()
    }

    async fn lasting_rules(&self) -> Option<Arc<Egress>> {
        // The board that hears of commits may be another, once this ownership is over.
        if self.ownership.is_over.load(SeqCst) || self.ownership.record.lock().is_none() {
            self.last_rules.catch_up(&self.name, &self.host.replica, &self.ownership.env).await;
            return self.last_rules.as_read();
        }
        self.last_rules.get()
    }

    fn project(&self) -> Option<&Name> {
        self.ownership.profile.project.as_ref()
    }

    async fn cleared(&self) -> bool {
        let (ownership, Some(disk)) = (&self.ownership, &self.disk.upgrade()) else { return false };
        while !ownership.cleared(&ownership.claim(), disk).await {
            if ownership.is_over.load(SeqCst) {
                return false;
            }
            ownership.env.sleep(SHORT_PAUSE).await;
        }
        self.is_allowed()
    }
}
