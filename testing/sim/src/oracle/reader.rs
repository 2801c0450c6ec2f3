//! Reads the bucket as it is at this instant, on an executor of its own, so that looking takes no
//! time and changes nothing.

use std::sync::Arc;

use roost_chunks::{Cache, Chunks, Manifest, MemoryMedium, PackId, PageRun, Space};
use roost_fence::lease::LeaseRecord;
use roost_fence::project::Project;
use roost_fence::record::Record;
use roost_fence::{Fence, FenceError};
use roost_store::{Bucket, Class, MemoryBackend};
use roost_types::{Env, IncarnationId, Name, PAGE_BYTES};

use crate::Chance;
use crate::executor::Executor;
use crate::guest::PAGES;
use crate::versions::{Version, word_of};

const CACHE_BYTES: u64 = 1 << 20;

pub struct Reader {
    executor: Executor,
    env: Env,
    bucket: Bucket,
    fence: Fence,
    chunks: Chunks,
}

impl Reader {
    pub fn new(store: MemoryBackend) -> Self {
        let executor = Executor::new(Chance::new(0), 0);
        let env = Env::new(executor.process(1_000_000, None));
        let bucket = Bucket::new(env.clone(), Arc::new(store));
        let cache = Cache::in_memory(MemoryMedium::default(), CACHE_BYTES);
        let chunks = Chunks::new(env.clone(), bucket.clone(), cache);
        Self { executor, fence: Fence::new(env.clone(), bucket.clone()), env, bucket, chunks }
    }

    pub fn lease(&self, incarnation: IncarnationId) -> Option<LeaseRecord> {
        let read = self.fence.read_lease(incarnation, Class::Lease);
        Some(self.executor.block_on(read).ok()??.record)
    }

    pub fn project(&self, name: &Name) -> Option<Project> {
        Some(self.executor.block_on(self.fence.read_project(name, Class::Lease)).ok()??.0)
    }

    pub fn record(&self, entry: &PackId) -> Result<Option<Record>, FenceError> {
        let log = self.fence.log(entry.log.clone());
        self.executor.block_on(log.read(entry.position, Class::Lease))
    }

    /// The version that a space says that it is, unless that cannot be read.
    pub fn version(&self, manifest: &Manifest) -> Option<Version> {
        let space = Space::open(&self.chunks, manifest.clone(), PAGES);
        let mut page = [0; PAGE_BYTES];
        self.executor.block_on(space.read(&[PageRun { first: 0, count: 1 }], &mut page)).ok()?;
        word_of(&page).map(Version)
    }

    /// What `roost fsck` finds wrong.
    pub fn problems(&self) -> Vec<String> {
        let walk = roost_fsck::walk(self.env.clone(), self.bucket.clone(), |_, _| {});
        self.executor.block_on(walk).map_or_else(|error| vec![error.to_string()], |it| it.problems)
    }
}

impl Drop for Reader {
    fn drop(&mut self) {
        self.executor.stop();
    }
}
