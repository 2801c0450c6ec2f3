//! Runs the reads that bring the pages around a guest's miss into the host's cache.

use parking_lot::Mutex;
use roost_chunks::PageRun;
use roost_chunks::prefetch::AlignedWindows;
use roost_types::PAGE_BYTES;
use tokio::task::JoinSet;

use crate::tuning::MAX_READAHEADS;

/// Dropping it ends its reads.
#[derive(Default)]
pub struct ReadaheadTasks(Mutex<(AlignedWindows, JoinSet<()>)>);

impl ReadaheadTasks {
    /// Has the window around `page` of `pages` read in the background, unless it has been.
    pub fn warm<F>(&self, page: u64, pages: u64, read: impl FnOnce(PageRun, Vec<u8>) -> F)
    where
        F: Future<Output = ()> + Send + 'static,
    {
        let (windows, reads) = &mut *self.0.lock();
        while reads.try_join_next().is_some() {}
        if reads.len() < MAX_READAHEADS
            && let Some(run) = windows.take(page, pages)
        {
            reads.spawn(read(run, vec![0; run.count as usize * PAGE_BYTES]));
        }
    }
}
