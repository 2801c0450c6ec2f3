//! Tells when a guest that was abandoned can no longer write to its disks.

use std::sync::Arc;

use async_trait::async_trait;
use roost_chunks::PageRun;
use roost_driver::{Disk, DiskError};
use tokio::sync::watch;

/// Lends disks to one guest, and tells when its driver has let go of them all.
pub struct Loan(watch::Sender<()>);

struct LentDisk<D> {
    disk: Arc<D>,
    _loan: watch::Receiver<()>,
}

impl Loan {
    pub fn new() -> Self {
        Self(watch::Sender::new(()))
    }

    pub fn lend(&self, disk: Arc<impl Disk>) -> Arc<dyn Disk> {
        Arc::new(LentDisk { disk, _loan: self.0.subscribe() })
    }

    /// Completes once the guest can make no more calls on its disks.
    pub async fn returned(&self) {
        self.0.closed().await;
    }
}

#[async_trait]
impl<D: Disk> Disk for LentDisk<D> {
    fn pages(&self) -> u64 {
        self.disk.pages()
    }

    fn is_blank(&self) -> bool {
        self.disk.is_blank()
    }

    async fn read(&self, runs: &[PageRun], out: &mut [u8]) -> Result<(), DiskError> {
        self.disk.read(runs, out).await
    }

    async fn write(&self, first: u64, data: &[u8]) -> Result<(), DiskError> {
        self.disk.write(first, data).await
    }

    async fn sync(&self) -> Result<(), DiskError> {
        self.disk.sync().await
    }
}
