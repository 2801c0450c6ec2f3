//! Writing recognisable pages into `probe` machines, and checking every byte of them later.

use std::ops::Range;

use roost_client::probe::{PAGE_BYTES, Space, Status, Work, Write, page_bytes};

use super::{Answer, Client, Disk, Memory, NewMachine};

/// The pages that a mark covers, in memory and on the root disk.
pub const MARKED: Range<u64> = 16..48;

/// A machine that sleeps only when told to.
pub fn sleepless(name: &str) -> NewMachine {
    NewMachine { idle_timeout_ms: Some(0), ..NewMachine::named(name) }
}

/// Steps that must succeed at the first attempt.
pub trait Probes {
    /// Creates a [`sleepless`] machine.
    async fn make(&self, name: &str);
    /// Creates a volume, and a [`sleepless`] machine with it.
    async fn make_with_volume(&self, name: &str, volume: &str);
    /// Fills pages from a seed.
    async fn fill(&self, name: &str, space: Space, pages: Range<u64>, seed: u64) -> Status;
    /// Checks that pages hold what `seed` fills them with; zeros for `None`.
    async fn check(&self, name: &str, space: Space, pages: Range<u64>, seed: Option<u64>)
    -> Answer;
    /// Fills the [`MARKED`] pages of memory and root disk, in one request.
    async fn mark(&self, name: &str, seed: u64) -> Status;
    /// Checks the [`MARKED`] pages; gives the first answer, which tells how the machine woke.
    async fn check_mark(&self, name: &str, seed: u64) -> Answer;
}

fn write(space: Space, pages: Range<u64>, seed: u64) -> Write {
    Write { space, page: pages.start, count: pages.end - pages.start, seed }
}

/// Differs from memory's, so that a page of one space cannot pass for the other's.
fn disk_seed(seed: u64) -> u64 {
    seed + (1 << 40)
}

impl Probes for Client {
    async fn make(&self, name: &str) {
        self.create(&sleepless(name)).await.unwrap();
    }

    async fn make_with_volume(&self, name: &str, volume: &str) {
        self.create_volume(volume, 16).await.unwrap();
        self.create(&NewMachine { volume: Some(volume.into()), ..sleepless(name) }).await.unwrap();
    }

    async fn fill(&self, name: &str, space: Space, pages: Range<u64>, seed: u64) -> Status {
        let work = Work { read: Vec::new(), write: vec![write(space, pages, seed)] };
        self.work(name, &work).await.unwrap().0
    }

    async fn check(
        &self,
        name: &str,
        space: Space,
        pages: Range<u64>,
        seed: Option<u64>,
    ) -> Answer {
        let count = pages.end - pages.start;
        let answer = self.get_pages(name, space, pages.start, count).await.unwrap();
        assert_eq!(answer.body.len(), count as usize * PAGE_BYTES);
        for (page, found) in pages.zip(answer.body.chunks(PAGE_BYTES)) {
            let expected = seed.map_or(vec![0; PAGE_BYTES], |seed| page_bytes(seed, page));
            let zero = found.iter().all(|&byte| byte == 0);
            assert!(
                found == expected,
                "{name}: {space:?} page {page} is not from seed {seed:?} (zero: {zero}); {:?}",
                answer.headers
            );
        }
        answer
    }

    async fn mark(&self, name: &str, seed: u64) -> Status {
        let write = vec![write(Memory, MARKED, seed), write(Disk, MARKED, disk_seed(seed))];
        self.work(name, &Work { read: Vec::new(), write }).await.unwrap().0
    }

    async fn check_mark(&self, name: &str, seed: u64) -> Answer {
        let first = self.check(name, Memory, MARKED, Some(seed)).await;
        self.check(name, Disk, MARKED, Some(disk_seed(seed))).await;
        first
    }
}
