//! A build's guest while the bucket is away.

use roost_chunks::PageRun;
use roost_driver::Disk;
use roost_store::fake::Fault;
use roost_types::PAGE_BYTES;
use tokio::time::timeout;

use super::*;
use crate::builder::{Builder, Network};

const BOOT_LIMIT: Duration = Duration::from_secs(28);

async fn first_bytes(disk: &dyn Disk) -> [u8; 2] {
    let mut pages = vec![0; 2 * PAGE_BYTES];
    disk.read(&[PageRun { first: 0, count: 2 }], &mut pages).await.unwrap();
    [pages[0], pages[PAGE_BYTES]]
}

/// Its first boot writes to the disk, and any that gets to read the disk tells what it has found.
#[derive(Default)]
struct Reader(Mutex<u32>);

#[async_trait::async_trait]
impl Driver for Reader {
    async fn start(&self, launch: Launch) -> Result<Arc<dyn Guest>, GuestError> {
        *self.0.lock() += 1;
        if *self.0.lock() == 1 {
            launch.disk.write(1, &[9; PAGE_BYTES]).await.unwrap();
        }
        let found = timeout(BOOT_LIMIT, first_bytes(&*launch.disk)).await;
        Err(GuestError::Unsupported(format!("{found:?}")))
    }
}

/// An image whose disk begins with a 7 and is in no cache, and the way to its bucket.
async fn cold_builder(driver: Arc<Reader>) -> (Builder, FakeBackend) {
    let store = MemoryBackend::default();
    let ((maker, _), (host, way)) = (host_on(&store, 0), host_on(&store, 1));
    let blank = Image::blank(Sizes::default().or_default());
    let mut parent = begin_hidden(&maker.shop, Uuid::nil(), 0, &blank).await.unwrap();
    let pages = vec![7; crate::tuning::COMMIT_AT_PAGES * PAGE_BYTES];
    let disk = parent.disk();
    disk.write(0, &pages).await.unwrap();
    parent.during(sleep(MOMENT).map(Ok)).await.unwrap();
    let first = parent.finish().await.unwrap().fork();
    let Workshop { env, chunks, .. } = &*host.shop;
    let shop = Workshop::new(env.clone(), way.bucket(), chunks.clone(), driver, "".into(), None);
    let shop = Arc::new(shop.retrying_for(BUILD_TIMEOUT));
    (begin_hidden(&shop, Uuid::nil(), 1, &first).await.unwrap(), way)
}

async fn outage(way: &FakeBackend, length: Duration) {
    way.set_fault(Fault::Hangs, |_, _| true);
    sleep(length).await;
    way.set_fault(Fault::None, |_, _| true);
}

#[tokio::test(start_paused = true)]
async fn a_boot_that_an_outage_has_made_late_begins_again_without_what_it_wrote() {
    let driver = Arc::new(Reader::default());
    let (mut builder, way) = cold_builder(driver.clone()).await;
    let ((), booted) = tokio::join!(outage(&way, 20 * BOOT_LIMIT), builder.boot(Network::Closed));
    let error = booted.err().unwrap().to_string();
    assert!(error.ends_with("Ok([7, 7])"), "{error}");
    assert_eq!(*driver.0.lock(), 2, "a boot that fails by itself is not repeated");
}

#[tokio::test(start_paused = true)]
async fn a_guests_time_does_not_run_out_while_it_waits_for_the_bucket() {
    let (builder, way) = cold_builder(Arc::default()).await;
    let disk = builder.disk();
    let read = builder.disk().within(BOOT_LIMIT, first_bytes(&*disk));
    assert_eq!(tokio::join!(outage(&way, 20 * BOOT_LIMIT), read).1, Ok([7, 7]));
    assert!(disk.within(BOOT_LIMIT, sleep(2 * BOOT_LIMIT)).await.is_err());
}
