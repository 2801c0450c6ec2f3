//! A volume that is too small for a journal and was not unmounted, as a guest that is booting sees it.
//!
//! Its bitmaps may be stale, so new files could be given the blocks of old ones. No new machine gets
//! such a volume. One that has it already also has an init that would mount it for writing, so the
//! host shows its kernel a superblock that allows only reading.

use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::SeqCst;

use async_trait::async_trait;
use roost_chunks::PageRun;
use roost_driver::{Disk, DiskError};
use roost_types::{PAGE_BYTES, PAGES_PER_MIB, Settings};

/// What the console says about it.
pub const ADVICE: &str = "/volume is read-only, since it is too small for a journal and was not \
    unmounted; copy its files to a larger volume, or unmount it and run `e2fsck` on /dev/vdb";

const MAGIC_AT: usize = 0x438;
const MAGIC: [u8; 2] = [0x53, 0xef];
/// Flags in ext4's superblock, each as a byte of the device and a bit of that byte.
const WAS_UNMOUNTED: (usize, u8) = (0x43a, 0x01);
const HAS_ERRORS: (usize, u8) = (0x43a, 0x02);
const HAS_JOURNAL: (usize, u8) = (0x45c, 0x04);
const READ_ONLY: (usize, u8) = (0x465, 0x10);

pub struct UncheckedVolume {
    volume: Arc<dyn Disk>,
    is_booting: AtomicBool,
}

impl UncheckedVolume {
    /// Wraps `volume` if it is such a one.
    pub async fn wrap(volume: &Arc<dyn Disk>) -> Result<Option<Arc<Self>>, DiskError> {
        if volume.pages() >= u64::from(Settings::MIN_LINUX_VOLUME_MIB) * PAGES_PER_MIB {
            return Ok(None);
        }
        let mut first = vec![0; PAGE_BYTES];
        volume.read(&[PageRun { first: 0, count: 1 }], &mut first).await?;
        let has = |(byte, bit): (usize, u8)| first[byte] & bit != 0;
        let is_unchecked = first[MAGIC_AT..].starts_with(&MAGIC)
            && !has(HAS_JOURNAL)
            && (!has(WAS_UNMOUNTED) || has(HAS_ERRORS));
        Ok(is_unchecked.then(|| Arc::new(Self { volume: volume.clone(), is_booting: true.into() })))
    }

    /// From now on this is only the volume, so that it can be checked.
    pub fn end(&self) {
        self.is_booting.store(false, SeqCst);
    }
}

#[async_trait]
impl Disk for UncheckedVolume {
    fn pages(&self) -> u64 {
        self.volume.pages()
    }

    async fn read(&self, runs: &[PageRun], out: &mut [u8]) -> Result<(), DiskError> {
        self.volume.read(runs, out).await?;
        for (number, page) in runs.iter().flat_map(PageRun::pages).zip(out.chunks_mut(PAGE_BYTES)) {
            if number == 0 && self.is_booting.load(SeqCst) {
                page[READ_ONLY.0] |= READ_ONLY.1;
            }
        }
        Ok(())
    }

    async fn write(&self, first: u64, data: &[u8]) -> Result<(), DiskError> {
        self.volume.write(first, data).await
    }

    async fn sync(&self) -> Result<(), DiskError> {
        self.volume.sync().await
    }
}

#[cfg(test)]
mod tests {
    use futures::executor::block_on;

    use super::*;

    /// So many MiB, of which every page has ext4's magic and these flags.
    struct Superblocks(u64, &'static [(usize, u8)]);

    #[async_trait]
    impl Disk for Superblocks {
        fn pages(&self) -> u64 {
            self.0 * PAGES_PER_MIB
        }

        async fn read(&self, _: &[PageRun], out: &mut [u8]) -> Result<(), DiskError> {
            for page in out.chunks_mut(PAGE_BYTES) {
                page.fill(0);
                page[MAGIC_AT..][..2].copy_from_slice(&MAGIC);
                self.1.iter().for_each(|&(byte, bit)| page[byte] |= bit);
            }
            Ok(())
        }

        async fn write(&self, _: u64, _: &[u8]) -> Result<(), DiskError> {
            unreachable!("the flag is never stored")
        }

        async fn sync(&self) -> Result<(), DiskError> {
            Ok(())
        }
    }

    #[test]
    fn a_small_volume_that_needs_a_check_is_read_only_during_the_boot() {
        let wrap = |disk: Superblocks| {
            block_on(UncheckedVolume::wrap(&(Arc::new(disk) as Arc<dyn Disk>))).unwrap()
        };
        assert!(wrap(Superblocks(8, &[])).is_none());
        assert!(wrap(Superblocks(7, &[HAS_JOURNAL])).is_none());
        assert!(wrap(Superblocks(7, &[WAS_UNMOUNTED])).is_none());
        assert!(wrap(Superblocks(7, &[WAS_UNMOUNTED, HAS_ERRORS])).is_some());

        let volume = wrap(Superblocks(7, &[])).unwrap();
        let flags = || {
            let mut pages = [0; 2 * PAGE_BYTES];
            block_on(volume.read(&[PageRun { first: 0, count: 2 }], &mut pages)).unwrap();
            [pages[READ_ONLY.0], pages[PAGE_BYTES + READ_ONLY.0]]
        };
        assert_eq!(flags(), [READ_ONLY.1, 0]);
        volume.end();
        assert_eq!(flags(), [0, 0]);
    }
}
