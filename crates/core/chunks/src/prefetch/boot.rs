//! What to read from a disk while a guest boots from it. There is no I/O here.

use crate::tuning::GAP_CHUNKS;
use crate::{PageRun, PageSet};

/// Reads of at most `longest` pages, which cover what an earlier boot `used` from page `first` on.
pub fn for_boot(used: &PageSet, first: u64, longest: u32) -> impl Iterator<Item = PageRun> {
    let spans = used.spans(GAP_CHUNKS.into()).into_iter().filter(move |span| span.start >= first);
    PageRun::split(spans, longest.into())
}
