//! A guest's memory.
//!
//! QEMU maps a file privately, and the host serves that file by FUSE from the machine's chunks. So
//! a page is read when it is first touched, and a page that the guest writes becomes QEMU's own
//! copy. The kernel's page tables then say which pages were changed, and roughly which were used.

mod fuse;
mod pagemap;

use std::sync::Arc;

use roost_chunks::{PageRun, ReadError, Space};
use roost_types::PAGE_BYTES;

pub use self::fuse::{FuseFiles, INITRD, KERNEL, MEMORY, STATE};
pub use self::pagemap::Mapping;
use crate::readahead::ReadaheadTasks;

/// Where a running guest's pages come from.
pub struct PageSource {
    pub space: Space,
    readahead: ReadaheadTasks,
}

impl PageSource {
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
        self.space.read_or_stall(&[run], &mut pages).await.map(|()| pages)
    }
}
