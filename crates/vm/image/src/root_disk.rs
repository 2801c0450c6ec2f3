//! The disk that a build's guest runs on.

use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use async_trait::async_trait;
use parking_lot::Mutex;
use roost_chunks::{PageRun, PageSet, Space};
use roost_driver::{Disk, DiskError};
use roost_fence::record::Image;
use roost_types::tuning::SHORT_PAUSE;
use tokio::time::error::Elapsed;
use tokio::time::{sleep, timeout};

use crate::tuning::{COMMIT_AT_PAGES, DISK_STALL};
use crate::workshop::Workshop;

/// The root disk of an image that is being made.
pub struct RootDisk {
    pub(crate) space: Space,
    /// The pages that guests have read.
    pub(crate) reads: Mutex<PageSet>,
    /// It rises for as long as a guest is kept waiting for the bucket.
    stalls: AtomicU64,
}

impl RootDisk {
    pub(crate) fn of(shop: &Workshop, image: &Image) -> Self {
        let space = shop.open(&image.snapshot.disk, image.shape.disk_mib);
        Self { space, reads: Mutex::default(), stalls: AtomicU64::new(0) }
    }

    pub(crate) fn stalls(&self) -> u64 {
        self.stalls.load(Relaxed)
    }

    /// Gives up on a guest's `work` once it has had a whole `limit` in which this disk did not stall.
    pub(crate) async fn within<T>(
        self: Arc<Self>,
        limit: Duration,
        work: impl Future<Output = T>,
    ) -> Result<T, Elapsed> {
        let mut work = pin!(work);
        loop {
            let before = self.stalls();
            match timeout(limit, &mut work).await {
                Err(_) if self.stalls() > before => {}
                outcome => return outcome,
            }
        }
    }

    async fn counting_stalls<T>(&self, wait: impl Future<Output = T>) -> T {
        let mut wait = pin!(wait);
        loop {
            match timeout(DISK_STALL, &mut wait).await {
                Ok(done) => return done,
                Err(_) => self.stalls.fetch_add(1, Relaxed),
            };
        }
    }
}

#[async_trait]
impl Disk for RootDisk {
    fn pages(&self) -> u64 {
        self.space.pages()
    }

    async fn read(&self, runs: &[PageRun], out: &mut [u8]) -> Result<(), DiskError> {
        runs.iter().for_each(|run| self.reads.lock().insert(run.pages()));
        Ok(self.counting_stalls(self.space.read_or_stall(runs, out)).await?)
    }

    async fn write(&self, first: u64, data: &[u8]) -> Result<(), DiskError> {
        let room = async {
            while self.space.unsaved_pages() >= 2 * COMMIT_AT_PAGES {
                sleep(SHORT_PAUSE).await;
            }
        };
        self.counting_stalls(room).await;
        self.space.write(first, data);
        Ok(())
    }

    async fn sync(&self) -> Result<(), DiskError> {
        Ok(())
    }
}
