//! The boot area: the start of a root disk, hidden from the guest, which holds its kernel.
//!
//! So a machine needs nothing but its own chunks to boot, on any host, even once its image is gone.

use std::sync::Arc;

use bytes::Bytes;
use futures::{StreamExt, stream};
use roost_chunks::{PageRun, PageSet, prefetch};
use roost_driver::{Disk, GuestError};
use roost_types::{PAGE_BYTES, PAGES_PER_MIB};

use crate::tuning::MAX_PARALLEL_READS;

/// The area's size. What is unused is zeros, which cost nothing.
pub const BOOT_AREA_MIB: u32 = 32;
pub(crate) const AREA_PAGES: u64 = BOOT_AREA_MIB as u64 * PAGES_PER_MIB;
/// The first page holds this, which ends in a version; the two lengths; and a first page and a
/// count for each of the boot's reads. All are 32 bits, little-endian.
const MAGIC: &[u8; 8] = b"roostbt\x02";
const MAX_READS: usize = PAGE_BYTES / 8 - 2;
/// The longest of those reads (1 MiB).
const READ_PAGES: u32 = 256;

/// What QEMU boots.
#[derive(Clone, Default)]
pub struct Boot {
    /// A bzImage.
    pub kernel: Bytes,
    /// Its initial RAM disk.
    pub initrd: Bytes,
    /// What the guest is likely to read from its disk as it boots.
    pub reads: Vec<PageRun>,
}

impl Boot {
    /// Remembers the pages of the disk that a boot has read.
    pub fn with_reads(self, pages: &PageSet) -> Self {
        let reads = prefetch::for_boot(pages, AREA_PAGES, READ_PAGES);
        Self { reads: reads.take(MAX_READS).collect(), ..self }
    }

    /// The pages at the start of the area, unless they do not fit in it.
    pub fn to_pages(&self) -> Option<Vec<u8>> {
        let lengths = [&self.kernel, &self.initrd].map(|part| (part.len() as u32).to_le_bytes());
        let mut pages = [MAGIC, lengths.as_flattened()].concat();
        let reads = self.reads.iter().flat_map(|run| [run.first as u32, run.count]);
        pages.extend(reads.flat_map(u32::to_le_bytes));
        pages.resize(PAGE_BYTES, 0);
        pages.extend(self.kernel.iter().chain(&self.initrd));
        pages.resize(pages.len().next_multiple_of(PAGE_BYTES), 0);
        ((pages.len() / PAGE_BYTES) as u64 <= AREA_PAGES).then_some(pages)
    }

    pub(crate) async fn read(disk: &dyn Disk) -> Result<Self, GuestError> {
        let read = async |first, count: usize| {
            let mut pages = vec![0; count * PAGE_BYTES];
            let read = disk.read(&[PageRun { first, count: count as u32 }], &mut pages).await;
            read.map(|()| pages).map_err(|error| GuestError::Unsupported(error.0))
        };
        let (kernel, initrd, reads) = parse(&read(0, 1).await?, disk.pages())
            .ok_or_else(|| GuestError::Unsupported("its root disk holds no kernel".into()))?;
        let both = Bytes::from(read(1, (kernel + initrd).div_ceil(PAGE_BYTES)).await?);
        Ok(Self {
            kernel: both.slice(..kernel),
            initrd: both.slice(kernel..kernel + initrd),
            reads,
        })
    }
}

/// Brings pages into the host's cache, while the kernel starts and before it asks for them one by
/// one.
pub(crate) async fn read_ahead(disk: Arc<dyn Disk>, reads: Vec<PageRun>) {
    let read = async |runs: Vec<PageRun>| {
        let pages: usize = runs.iter().map(|run| run.count as usize).sum();
        let _ = disk.read(&runs, &mut vec![0; pages * PAGE_BYTES]).await;
    };
    // A read of a single run would be taken for the guest's own, and be read ahead of.
    let pairs: Vec<_> = reads.chunks(2).map(Vec::from).collect();
    stream::iter(pairs).for_each_concurrent(MAX_PARALLEL_READS / 2, read).await;
}

fn parse(first_page: &[u8], disk_pages: u64) -> Option<(usize, usize, Vec<PageRun>)> {
    let pairs = first_page.strip_prefix(MAGIC)?.as_chunks().0.as_chunks().0;
    let mut pairs = pairs.iter().map(|pair: &[_; 2]| pair.map(u32::from_le_bytes));
    let [kernel, initrd] = pairs.next()?.map(|length| length as usize);
    let reads = pairs.map(|[first, count]| PageRun { first: first.into(), count });
    let reads =
        reads.filter(|run| (1..=READ_PAGES).contains(&run.count) && run.end() <= disk_pages);
    let fits = ((kernel + initrd).div_ceil(PAGE_BYTES) as u64) < AREA_PAGES;
    fits.then(|| (kernel, initrd, reads.collect()))
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    proptest! {
        #[test]
        fn the_first_page_round_trips_and_junk_in_it_is_bounded(
            pages in prop::collection::vec(0..100_000u64, 0..900),
            junk: Vec<u8>,
        ) {
            let boot = Boot { kernel: "k".into(), ..Boot::default() };
            let boot = boot.with_reads(&pages.into_iter().collect());
            let mut page = boot.to_pages().unwrap()[..PAGE_BYTES].to_vec();
            prop_assert_eq!(parse(&page, 100_000), Some((1, 0, boot.reads)));
            page[16..][..junk.len()].copy_from_slice(&junk);
            let reads = parse(&page, 50_000).unwrap().2;
            prop_assert!(reads.iter().all(|run| run.end() <= 50_000 && run.count <= READ_PAGES));
        }
    }
}
