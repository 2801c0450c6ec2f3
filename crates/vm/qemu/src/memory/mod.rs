//! A guest's memory.
//!
//! QEMU maps a file privately, and the host serves that file by FUSE from the machine's chunks. So a
//! page is read when it is first touched, and a page that the guest writes becomes QEMU's own copy.
//! The kernel's page tables then say which pages were changed, and roughly which were used.

mod files;
mod mapping;

use std::sync::Arc;
use std::time::Duration;

use roost_chunks::{PageRun, ReadError, Space};
use roost_types::PAGE_BYTES;

pub use self::files::{Files, INITRD, KERNEL, MEMORY, STATE};
pub use self::mapping::Mapping;
use crate::readahead::ReadaheadTasks;

const RETRY_AFTER: Duration = Duration::from_millis(100);
/// How many pages are handled in one step.
const BATCH_PAGES: u64 = 64;

/// Where a running guest's pages come from.
pub struct Source {
    pub space: Space,
    readahead: ReadaheadTasks,
}

impl Source {
    pub fn new(space: Space) -> Arc<Self> {
        Arc::new(Self { space, readahead: ReadaheadTasks::default() })
    }

    /// Reads pages that are not in the cache. While the bucket is away the guest stalls.
    async fn fetch(&self, run: PageRun) -> Result<Vec<u8>, ReadError> {
        let space = self.space.clone();
        self.readahead.warm(run.first, space.pages(), |run, mut out| async move {
            let _ = space.read(&[run], &mut out).await;
        });
        let mut pages = vec![0; run.count as usize * PAGE_BYTES];
        loop {
            match self.space.read(&[run], &mut pages).await {
                Err(error) if error.is_retryable() => tokio::time::sleep(RETRY_AFTER).await,
                outcome => return outcome.map(|()| pages),
            }
        }
    }
}

/// The same pages, in runs of at most `longest`.
pub fn batches(
    runs: impl IntoIterator<Item = std::ops::Range<u64>>,
    longest: u64,
) -> impl Iterator<Item = PageRun> {
    runs.into_iter().flat_map(move |run| {
        let batch = move |first| PageRun { first, count: longest.min(run.end - first) as u32 };
        (run.start..run.end).step_by(longest as usize).map(batch)
    })
}
