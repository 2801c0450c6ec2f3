//! The root disk, and which of its writes are in the bucket.
//!
//! Its pages are uploaded in steps, which need not end at any moment that the guest has seen. Only a
//! [`FrozenDisk`] is ever saved as the machine's disk, so the steps never pass one that is waiting.

use std::sync::{Arc, Weak};

use async_trait::async_trait;
use parking_lot::Mutex;
use roost_chunks::{Frozen, InUse, Manifest, PageRun, Space};
use roost_driver::{Disk, DiskError};
use roost_types::PAGE_BYTES;
use tokio_util::sync::CancellationToken;

use crate::machine::recovery_point::{DiskDate, RecoveryPoint};
use crate::tuning::uploads::{MAX_BUDGET_PAGES, WRITE_PIECE_PAGES};
use crate::uploads::DiskAccount;

/// The root disk. Writes are acknowledged at once, and become durable with the next commit.
pub struct RootDisk {
    pub(super) space: Space,
    pub account: DiskAccount,
    pub recovery: Arc<RecoveryPoint>,
    unflushed: Mutex<Unflushed>,
    /// Held by the write that is waiting for the host's budget. The disk's others queue for this.
    waiting_write: tokio::sync::Mutex<()>,
    /// See [`RootDisk::lift_budget`].
    budget_lifted: CancellationToken,
}

/// What a crash would lose of a root disk.
#[derive(Default)]
struct Unflushed {
    writes: u64,
    /// How many of those are in the machine's saved disk.
    durable_writes: u64,
    /// Every [`FrozenDisk`] that may yet be committed, oldest first.
    moments: Vec<Weak<Moment>>,
}

/// A root disk at one moment.
#[derive(Clone)]
pub struct FrozenDisk {
    disk: Arc<RootDisk>,
    moment: Arc<Moment>,
}

struct Moment {
    /// How many writes the disk had taken.
    writes: u64,
    date: DiskDate,
    pages: Mutex<DiskPages>,
}

/// Where the pages of a [`FrozenDisk`] are.
#[derive(Clone)]
pub enum DiskPages {
    /// Some have yet to be uploaded.
    Frozen(Frozen),
    Uploaded(Manifest),
}

impl Unflushed {
    fn moments(&self) -> impl Iterator<Item = Arc<Moment>> {
        self.moments.iter().filter_map(Weak::upgrade)
    }
}

impl RootDisk {
    pub(super) fn new(space: Space, account: DiskAccount, recovery: Arc<RecoveryPoint>) -> Self {
        let (unflushed, waiting_write, budget_lifted) = Default::default();
        Self { space, account, recovery, unflushed, waiting_write, budget_lifted }
    }

    pub fn freeze(self: &Arc<Self>) -> FrozenDisk {
        let mut unflushed = self.unflushed.lock();
        let pages = Mutex::new(DiskPages::Frozen(self.space.freeze()));
        let (writes, date) = (unflushed.writes, self.recovery.date_disk());
        let moment = Arc::new(Moment { writes, date, pages });
        unflushed.moments.retain(|moment| moment.strong_count() > 0);
        unflushed.moments.push(Arc::downgrade(&moment));
        FrozenDisk { disk: self.clone(), moment }
    }

    /// The next `pages` to upload: of the oldest moment that lacks any, or else of the disk as it is.
    pub fn step(&self, pages: usize) -> Frozen {
        let unflushed = self.unflushed.lock();
        let oldest = unflushed.moments().find_map(|moment| match self.pages_of(&moment) {
            DiskPages::Frozen(frozen) => Some(frozen),
            DiskPages::Uploaded(_) => None,
        });
        oldest.unwrap_or_else(|| self.space.freeze()).step(pages)
    }

    /// A moment that lacks no page is what the space has committed, until the next step.
    fn pages_of(&self, moment: &Moment) -> DiskPages {
        let mut pages = moment.pages.lock();
        if let DiskPages::Frozen(frozen) = &*pages {
            assert!(!frozen.is_overtaken(), "no step passes a moment that is still wanted");
            if frozen.unsaved_weight() == 0 {
                *pages = DiskPages::Uploaded(self.space.manifest());
            }
        }
        pages.clone()
    }

    /// Every manifest whose packs must be kept, if the space is about to move to the `next` one.
    pub fn manifests(&self, next: Option<&Manifest>) -> Vec<Manifest> {
        let unflushed = self.unflushed.lock();
        let uploaded = unflushed.moments().filter_map(|moment| match self.pages_of(&moment) {
            DiskPages::Frozen(_) => None,
            DiskPages::Uploaded(manifest) => Some(manifest),
        });
        uploaded.chain([next.cloned().unwrap_or_else(|| self.space.manifest())]).collect()
    }

    pub fn pages_to_upload(&self) -> usize {
        self.space.pages_to_upload()
    }

    /// Gives the host's budget back what a step has uploaded.
    pub fn note_uploaded(&self) {
        let _no_write_meanwhile = self.unflushed.lock();
        self.account.note_uploaded(self.pages_to_upload());
    }

    pub fn in_use(&self) -> InUse {
        self.space.in_use()
    }

    pub fn is_dirty(&self) -> bool {
        self.recovery.dirty_since().is_some()
    }

    /// Whether a moment has been frozen that has a write which the machine's saved disk lacks.
    pub fn is_being_flushed(&self) -> bool {
        let unflushed = self.unflushed.lock();
        unflushed.moments().any(|moment| moment.writes > unflushed.durable_writes)
    }

    /// Whether a write is waiting for the host's budget.
    pub fn is_full(&self) -> bool {
        self.waiting_write.try_lock().is_err()
    }

    /// Lets the last writes of a disk that will never be uploaded from here pass the host's budget.
    pub fn lift_budget(&self) {
        self.budget_lifted.cancel();
    }

    /// Waits until the host's budget has room for so many more `pages`.
    async fn admit(&self, pages: usize) {
        let held = self.pages_to_upload();
        if !self.account.try_admit(held, pages) {
            let _first_of_this_disk = self.waiting_write.lock().await;
            tokio::select! {
                biased;
                () = self.account.admit(|| self.pages_to_upload(), pages) => {}
                () = self.budget_lifted.cancelled(), if held < 2 * MAX_BUDGET_PAGES => {}
            }
        }
    }
}

impl FrozenDisk {
    pub fn pages(&self) -> DiskPages {
        self.disk.pages_of(&self.moment)
    }

    /// The weight of its pages that have yet to be uploaded.
    pub fn unsaved_weight(&self) -> usize {
        match self.pages() {
            DiskPages::Frozen(frozen) => frozen.unsaved_weight(),
            DiskPages::Uploaded(_) => 0,
        }
    }

    /// Whether the machine's saved disk has all its writes.
    pub fn is_durable(&self) -> bool {
        self.moment.writes <= self.disk.unflushed.lock().durable_writes
    }

    /// Whether that disk has later writes too.
    pub fn is_overtaken(&self) -> bool {
        self.moment.writes < self.disk.unflushed.lock().durable_writes
    }

    /// Whether it may be saved without memory, which drops the saved memory. If so, it has to be.
    pub fn may_go_alone(&self) -> bool {
        self.disk.recovery.let_disk_go_alone(&self.moment.date)
    }

    /// Notes that this moment's contents are in the bucket.
    pub fn mark_durable(&self) {
        let mut unflushed = self.disk.unflushed.lock();
        unflushed.durable_writes = unflushed.durable_writes.max(self.moment.writes);
        let has_every_write = unflushed.durable_writes == unflushed.writes;
        self.disk.recovery.note_disk_saved(&self.moment.date, has_every_write);
    }
}

#[async_trait]
impl Disk for RootDisk {
    fn pages(&self) -> u64 {
        self.space.pages()
    }

    async fn read(&self, runs: &[PageRun], out: &mut [u8]) -> Result<(), DiskError> {
        Ok(self.space.read_or_stall(runs, out).await?)
    }

    async fn write(&self, first: u64, data: &[u8]) -> Result<(), DiskError> {
        let firsts = (first..).step_by(WRITE_PIECE_PAGES);
        for (first, piece) in firsts.zip(data.chunks(WRITE_PIECE_PAGES * PAGE_BYTES)) {
            self.admit(piece.len() / PAGE_BYTES).await;
            let mut unflushed = self.unflushed.lock();
            unflushed.writes += 1;
            self.recovery.note_write();
            self.space.write(first, piece);
            self.account.note_written(self.pages_to_upload());
        }
        Ok(())
    }

    async fn sync(&self) -> Result<(), DiskError> {
        Ok(())
    }
}
