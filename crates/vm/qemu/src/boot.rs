//! The boot area: the start of a root disk, hidden from the guest, which holds its image's kernel.
//!
//! The kernel in the area of the image `base` is the fleet's, which hosts [supply](crate::supply) to
//! every boot. A machine's own is for a fleet that has none, so it needs nothing but its chunks to boot.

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
/// The page after the RAM disk begins with this, a length of 64 bits, and a byte that is 1 if the kernel
/// is the image's own. The supplies follow that page. An image from before format 6 has zeros there.
const SUPPLIES_MAGIC: &[u8; 8] = b"roostsp\x01";
const MAX_READS: usize = PAGE_BYTES / 8 - 2;
/// The longest of those reads (1 MiB).
const READ_PAGES: u32 = 256;
/// A bzImage begins with at most this much code for its setup, which has its version and its date.
const SETUP_BYTES: usize = 32 << 10;
/// Where that has the place of the version's text, which it counts from `TEXT_BASE`.
const VERSION_AT: usize = 0x20e;
const TEXT_BASE: usize = 0x200;

/// What QEMU boots.
#[derive(Clone, Default)]
pub struct Boot {
    /// A bzImage.
    pub kernel: Bytes,
    /// Its initial RAM disk.
    pub initrd: Bytes,
    /// A gzipped tar file of what an image with this kernel gets in `/.roost`: its modules, two shells
    /// and `mke2fs`.
    pub supplies: Bytes,
    /// Whether the image's machines keep this kernel, whichever the fleet has.
    pub is_images_own: bool,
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
        let supplies_head = [*SUPPLIES_MAGIC, (self.supplies.len() as u64).to_le_bytes()];
        let parts: [&[&[u8]]; 4] = [
            &[],
            &[&self.kernel, &self.initrd],
            &[supplies_head.as_flattened(), &[self.is_images_own.into()]],
            &[&self.supplies],
        ];
        for part in parts {
            part.iter().for_each(|bytes| pages.extend_from_slice(bytes));
            pages.resize(pages.len().next_multiple_of(PAGE_BYTES), 0);
        }
        ((pages.len() / PAGE_BYTES) as u64 <= AREA_PAGES).then_some(pages)
    }

    /// Reads the kernel and its RAM disk.
    pub(crate) async fn read(disk: &dyn Disk) -> Result<Self, GuestError> {
        Header::read(disk).await?.read_kernel(disk).await
    }

    /// Reads what a new image needs from the root disk of another.
    pub async fn read_with_supplies(disk: &dyn Disk) -> Result<Self, GuestError> {
        let header = Header::read(disk).await?;
        let why = "it was made by an earlier Roost, and lacks the kernel's modules; make it again";
        let bytes = header.supplies_bytes.ok_or_else(|| GuestError::Unsupported(why.into()))?;
        let supplies = read_bytes(disk, supplies_page(header.lengths) + 1, bytes).await?;
        Ok(Self { supplies, ..header.read_kernel(disk).await? })
    }
}

/// What a boot area holds. This takes a few pages to find out.
pub(crate) struct Header {
    /// Tells the kernel from others. It covers the kernel's version, its date and its size.
    pub kernel: blake3::Hash,
    /// What `uname -r` prints.
    pub release: String,
    pub is_images_own: bool,
    /// An image from before format 6 has no supplies.
    pub supplies_bytes: Option<usize>,
    pub reads: Vec<PageRun>,
    /// Those of the kernel and of its RAM disk.
    lengths: [usize; 2],
}

impl Header {
    pub async fn read(disk: &dyn Disk) -> Result<Self, GuestError> {
        let start = read_bytes(disk, 0, PAGE_BYTES + SETUP_BYTES).await?;
        let (first_page, setup) = start.split_at(PAGE_BYTES);
        let (kernel, initrd, reads) = parse(first_page, disk.pages())
            .ok_or_else(|| GuestError::Unsupported("its root disk holds no kernel".into()))?;
        let (lengths, setup) = ([kernel, initrd], &setup[..SETUP_BYTES.min(kernel)]);
        let page = read_bytes(disk, supplies_page(lengths), PAGE_BYTES).await?;
        let room = AREA_PAGES.saturating_sub(supplies_page(lengths) + 1) * PAGE_BYTES as u64;
        let fields = page.strip_prefix(SUPPLIES_MAGIC).and_then(|rest| rest.split_first_chunk());
        let bytes = fields.map(|it| u64::from_le_bytes(*it.0)).filter(|it| (1..=room).contains(it));
        Ok(Self {
            kernel: blake3::hash(&[&first_page[..MAGIC.len() + 8], setup].concat()),
            release: release_in(setup).unwrap_or("unknown").into(),
            is_images_own: fields.is_some_and(|(_, rest)| rest[0] == 1),
            supplies_bytes: bytes.map(|it| it as usize),
            reads,
            lengths,
        })
    }

    /// Reads the kernel and its RAM disk, from the disk that this is of.
    pub async fn read_kernel(&self, disk: &dyn Disk) -> Result<Boot, GuestError> {
        let [kernel, initrd] = self.lengths;
        let both = read_bytes(disk, 1, kernel + initrd).await?;
        let (kernel, initrd) = (both.slice(..kernel), both.slice(kernel..));
        Ok(Boot { kernel, initrd, is_images_own: self.is_images_own, ..Boot::default() })
    }
}

fn supplies_page([kernel, initrd]: [usize; 2]) -> u64 {
    1 + (kernel + initrd).div_ceil(PAGE_BYTES) as u64
}

/// Linux's `Documentation/x86/boot.rst` gives the place. A release has at most 64 characters.
fn release_in(setup: &[u8]) -> Option<&str> {
    let place = u16::from_le_bytes(*setup.get(VERSION_AT..)?.first_chunk()?);
    let text = setup.get(TEXT_BASE + usize::from(place)..)?;
    let word = text.split(|byte| !byte.is_ascii_graphic()).next();
    str::from_utf8(word.filter(|word| (1..=64).contains(&word.len()))?).ok()
}

async fn read_bytes(disk: &dyn Disk, first: u64, length: usize) -> Result<Bytes, GuestError> {
    let mut pages = vec![0; length.next_multiple_of(PAGE_BYTES)];
    let run = PageRun { first, count: (pages.len() / PAGE_BYTES) as u32 };
    disk.read(&[run], &mut pages).await.map_err(|error| GuestError::Unsupported(error.0))?;
    Ok(Bytes::from(pages).slice(..length))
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
    stream::iter(pairs).for_each_concurrent(MAX_PARALLEL_READS, read).await;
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
pub(crate) mod tests {
    use proptest::prelude::*;
    use roost_driver::DiskError;

    use super::*;

    pub struct Area(pub Vec<u8>);

    #[async_trait::async_trait]
    impl Disk for Area {
        fn pages(&self) -> u64 {
            2 * AREA_PAGES
        }

        async fn read(&self, runs: &[PageRun], out: &mut [u8]) -> Result<(), DiskError> {
            let rest = self.0.iter().skip(runs[0].first as usize * PAGE_BYTES);
            out.iter_mut().zip(rest).for_each(|(to, from)| *to = *from);
            Ok(())
        }

        async fn write(&self, _: u64, _: &[u8]) -> Result<(), DiskError> {
            unreachable!("it is only read")
        }

        async fn sync(&self) -> Result<(), DiskError> {
            Ok(())
        }
    }

    #[tokio::test]
    async fn supplies_are_read_back_and_an_older_area_is_said_to_lack_them() {
        let [kernel, initrd, supplies] = [1, 2, 3].map(|it| Bytes::from(vec![it; 5000]));
        let boot = Boot { kernel, initrd, supplies, is_images_own: true, reads: Vec::new() };
        let mut area = Area(boot.to_pages().unwrap());
        assert_eq!(Boot::read_with_supplies(&area).await.unwrap().to_pages().unwrap(), area.0);
        area.0.truncate(4 * PAGE_BYTES);
        assert_eq!(Boot::read(&area).await.unwrap().initrd, boot.initrd);
        let refused = Boot::read_with_supplies(&area).await.err().unwrap();
        assert!(refused.to_string().contains("make it again"), "{refused}");
    }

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
