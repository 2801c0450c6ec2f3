//! A blank volume, as a guest that is booting sees it.
//!
//! Only the host can tell that a volume is blank without reading all of it, so it shows init a mark.
//! And it holds back what mke2fs writes until the superblock, which comes last. So a boot that is
//! cut short leaves the volume blank, and the next one formats it.

use std::collections::BTreeMap;
use std::sync::Arc;

use async_trait::async_trait;
use roost_chunks::PageRun;
use roost_driver::{Disk, DiskError};
use roost_init::protocol::{BLANK_MARK, BLANK_MARK_PAGE};
use roost_types::PAGE_BYTES;
use tokio::sync::Mutex;

use crate::tuning::MAX_FORMAT_PAGES;

type Page = [u8; PAGE_BYTES];
type Held = BTreeMap<u64, Box<Page>>;

const ZERO_PAGE: Page = [0; PAGE_BYTES];

pub struct BlankVolume {
    volume: Arc<dyn Disk>,
    /// The pages that are not zeros, until the volume has been given them.
    held: Mutex<Option<Held>>,
}

fn mark() -> Box<Page> {
    let mut page = Box::new(ZERO_PAGE);
    page[..BLANK_MARK.len()].copy_from_slice(BLANK_MARK);
    page
}

impl BlankVolume {
    pub fn new(volume: Arc<dyn Disk>) -> Arc<Self> {
        Arc::new(Self { volume, held: Mutex::new(Some([(BLANK_MARK_PAGE, mark())].into())) })
    }

    /// From now on, whatever has become of the format, this is only the volume.
    pub async fn end(&self) -> Result<(), DiskError> {
        self.release(&mut *self.held.lock().await).await
    }

    async fn release(&self, held: &mut Option<Held>) -> Result<(), DiskError> {
        // These are too few for a write to wait, so no commit comes between them.
        for (number, page) in held.take().into_iter().flatten() {
            if number != BLANK_MARK_PAGE || page != mark() {
                self.volume.write(number, &*page).await?;
            }
        }
        Ok(())
    }
}

#[async_trait]
impl Disk for BlankVolume {
    fn pages(&self) -> u64 {
        self.volume.pages()
    }

    async fn read(&self, runs: &[PageRun], out: &mut [u8]) -> Result<(), DiskError> {
        if let Some(held) = &*self.held.lock().await {
            let pages = out.as_chunks_mut::<PAGE_BYTES>().0;
            for (number, page) in runs.iter().flat_map(PageRun::pages).zip(pages) {
                *page = held.get(&number).map_or(ZERO_PAGE, |held| **held);
            }
            return Ok(());
        }
        self.volume.read(runs, out).await
    }

    async fn write(&self, first: u64, data: &[u8]) -> Result<(), DiskError> {
        let mut locked = self.held.lock().await;
        let Some(held) = &mut *locked else {
            drop(locked);
            return self.volume.write(first, data).await;
        };
        for (number, page) in (first..).zip(data.as_chunks().0) {
            match *page == ZERO_PAGE {
                true => held.remove(&number),
                false => held.insert(number, Box::new(*page)),
            };
        }
        if held.contains_key(&0) || held.len() > MAX_FORMAT_PAGES {
            self.release(&mut locked).await?;
        }
        Ok(())
    }

    async fn sync(&self) -> Result<(), DiskError> {
        if self.held.lock().await.is_some() {
            return Ok(());
        }
        self.volume.sync().await
    }
}

#[cfg(test)]
mod tests {
    use futures::executor::block_on;

    use super::*;

    /// Notes the first byte of each page that is written, and each sync as None.
    #[derive(Default)]
    struct Recorder(parking_lot::Mutex<Vec<Option<(u64, u8)>>>);

    #[async_trait]
    impl Disk for Recorder {
        fn pages(&self) -> u64 {
            8
        }

        async fn read(&self, _: &[PageRun], out: &mut [u8]) -> Result<(), DiskError> {
            out.fill(0);
            Ok(())
        }

        async fn write(&self, first: u64, data: &[u8]) -> Result<(), DiskError> {
            self.0.lock().push(Some((first, data[0])));
            Ok(())
        }

        async fn sync(&self) -> Result<(), DiskError> {
            self.0.lock().push(None);
            Ok(())
        }
    }

    #[test]
    fn a_format_reaches_the_volume_whole_or_not_at_all() {
        let volume = Arc::new(Recorder::default());
        let blank = BlankVolume::new(volume.clone());
        let write = |number, byte| {
            block_on(blank.write(number, &[byte; PAGE_BYTES])).unwrap();
            block_on(blank.sync()).unwrap();
        };
        [(0, 0), (5, 7), (1, 8)].into_iter().for_each(|(number, byte)| write(number, byte));
        assert_eq!(*volume.0.lock(), []);
        write(0, 9);
        assert_eq!(*volume.0.lock(), [Some((0, 9)), Some((1, 8)), Some((5, 7)), None]);
    }

    #[test]
    fn the_mark_is_shown_only_during_the_boot_and_never_stored() {
        let volume = Arc::new(Recorder::default());
        let blank = BlankVolume::new(volume.clone());
        let has_mark = || {
            let mut page = [1; PAGE_BYTES];
            block_on(blank.read(&[PageRun { first: BLANK_MARK_PAGE, count: 1 }], &mut page))
                .unwrap();
            page.starts_with(BLANK_MARK)
        };
        assert!(has_mark());
        block_on(blank.end()).unwrap();
        assert!(!has_mark());
        block_on(blank.sync()).unwrap();
        assert_eq!(*volume.0.lock(), [None]);
    }
}
