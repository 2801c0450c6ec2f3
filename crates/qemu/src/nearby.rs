//! Reading ahead. A guest waits for one miss at a time, and each is a trip to the bucket; so a miss
//! also brings the pages around it into the host's cache.

use std::collections::HashSet;

use parking_lot::Mutex;
use roost_chunks::PageRun;
use roost_model::PAGE_BYTES;
use tokio::task::JoinSet;

/// 2 MiB: on S3 that takes about as long again as a single page.
const WINDOW_PAGES: u64 = 512;
const MAX_IN_FLIGHT: usize = 4;

/// Dropping it ends its reads.
#[derive(Default)]
pub struct Nearby(Mutex<(HashSet<u64>, JoinSet<()>)>);

impl Nearby {
    /// Has the window around `page` of `pages` read in the background, unless it has been.
    pub fn warm<F>(&self, page: u64, pages: u64, read: impl FnOnce(PageRun, Vec<u8>) -> F)
    where
        F: Future<Output = ()> + Send + 'static,
    {
        let (done, reads) = &mut *self.0.lock();
        while reads.try_join_next().is_some() {}
        let first = page - page % WINDOW_PAGES;
        if reads.len() < MAX_IN_FLIGHT && done.insert(first) {
            let count = WINDOW_PAGES.min(pages - first) as u32;
            reads.spawn(read(PageRun { first, count }, vec![0; count as usize * PAGE_BYTES]));
        }
    }
}
