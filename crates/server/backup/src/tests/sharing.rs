//! What was shared is imported once, and stays for exactly as long as something needs it.

use std::collections::BTreeMap;

use rand::seq::SliceRandom;
use rand::{Rng, SeedableRng};
use roost_chunks::{Manifest, PackId};
use roost_fence::import_pool::is_pool;
use roost_fence::index::{BirthOutcome, Shard};
use roost_fence::record::Image;
use roost_store::{Condition, Part};

use super::*;

/// The packs that each item reads. A pack's bytes are its key, so that its copies can be told.
type Readers = BTreeMap<LogName, BTreeSet<PackId>>;

fn pack(writer: u32, tag: u64) -> PackId {
    let log = LogName::machine(&format!("writer-{writer}").parse().unwrap());
    PackId { log, position: Position::default(), side: Some(100 + tag) }
}

fn item(number: u32) -> LogName {
    let name = format!("item-{number}").parse().unwrap();
    if number.is_multiple_of(3) { LogName::image(&name) } else { LogName::volume(&name) }
}

/// Three items share one pack, and two of them another.
fn family() -> Readers {
    let both = BTreeSet::from([pack(0, 0), pack(1, 0)]);
    [(item(1), both.clone()), (item(2), both), (item(3), [pack(0, 0)].into())].into()
}

impl Store {
    async fn export_readers(&self, readers: &Readers, backup: &Store) {
        self.fence().join_fleet(|_| Vec::new()).await.unwrap();
        for (log, packs) in readers {
            for key in packs.iter().map(PackId::key) {
                self.put(&key, vec![key.clone().into()], Condition::None).await.unwrap();
            }
            let birth = Birth { position: Position::default(), nonce: 1 };
            let disk = Manifest::naming(packs.iter().cloned());
            let state = if *log == LogName::image(&log.name) {
                let snapshot = Snapshot { disk, ..Snapshot::default() };
                State::Image(Image::new(birth, Settings::default().shape(), snapshot, true).into())
            } else {
                State::Volume(Volume::new(birth, RequestId([0; 16]), 16, None, disk, 0).into())
            };
            self.give_birth(log.clone(), state).await;
        }
        self.export(Place::Bucket(backup.bucket())).await.unwrap();
    }

    fn copies(&self) -> usize {
        self.objects.contents().iter().filter(|it| it.1.starts_with(b"machines/writer-")).count()
    }

    async fn check_readers(&self, readers: &Readers) {
        for (log, packs) in readers {
            let mut found = BTreeSet::new();
            for copy in self.last(log.clone()).await.packs(log) {
                let bytes = self.get(&copy.key(), Part::Whole).await;
                let bytes = bytes.unwrap_or_else(|_| panic!("{log} has lost {copy}")).bytes;
                found.extend(PackId::parse(str::from_utf8(&bytes).unwrap()));
            }
            assert_eq!(found, *packs, "{log}");
        }
    }

    /// Does what hosts do with the index, until that changes nothing.
    async fn collect(&self) {
        let (fence, mut before) = (self.fence(), Vec::new());
        while before != self.objects.contents() {
            before = self.objects.contents();
            for intent in fence.intents(&Shard::all().collect(), CLASS).await.unwrap() {
                match fence.birth_outcome(&intent, CLASS).await.unwrap() {
                    BirthOutcome::Over(tail) => drop(fence.collect_life(&intent, &tail).await),
                    BirthOutcome::Pending => fence.abort_birth(&intent, CLASS).await.unwrap(),
                    BirthOutcome::Alive(_) => {}
                }
            }
            fence.scavenge(|_| false).await.unwrap();
        }
    }

    async fn delete_item(&self, name: &LogName) {
        let (log, last) = (self.fence().log(name.clone()), self.last(name.clone()).await);
        match last.image() {
            Some(_) => drop(log.end_image(Some(&last), None).await.unwrap()),
            None => drop(log.claim_for_deletion(&last, CLASS).await.unwrap().unwrap()),
        }
        self.collect().await;
    }

    /// Deletes the items in this order. None may lose a pack before its turn, and no pack may outlast them all.
    async fn delete_in_turn(&self, mut readers: Readers, order: &[LogName]) {
        self.collect().await;
        for log in order {
            self.check_readers(&readers).await;
            readers.remove(log);
            self.delete_item(log).await;
        }
        assert_eq!(self.copies(), 0);
    }

    async fn delete_living_pools(&self) {
        let fence = self.fence();
        for intent in fence.intents(&Shard::all().collect(), CLASS).await.unwrap() {
            let outcome = fence.birth_outcome(&intent, CLASS).await.unwrap();
            if let (BirthOutcome::Alive(tail), true) = (outcome, is_pool(&intent.log)) {
                let _ = fence.delete_pool(&fence.log(intent.log), &tail.record).await.unwrap();
            }
        }
    }
}

#[tokio::test(start_paused = true)]
async fn however_items_share_packs_each_is_imported_once_and_survives_the_delete_of_any_other_item()
{
    for seed in 0..40 {
        let (mut random, [fleet, backup, empty]) =
            (rand::rngs::StdRng::seed_from_u64(seed), stores());
        let mut any_pack = || pack(random.random_range(0..6), random.random_range(0..3));
        let readers = (0..7).map(|it| (item(it), (0..4).map(|_| any_pack()).collect()));
        let readers: Readers = readers.collect();
        fleet.export_readers(&readers, &backup).await;
        empty.import(&backup).await.unwrap();
        assert_eq!(empty.copies(), fleet.copies(), "seed {seed}");

        let mut order = Vec::from_iter(readers.keys().cloned());
        order.shuffle(&mut random);
        empty.delete_in_turn(readers, &order).await;
    }
}

#[tokio::test(start_paused = true)]
async fn the_packs_of_one_family_go_with_it_though_others_still_read_those_of_its_image() {
    let [fleet, backup, empty] = stores();
    fleet.export_readers(&family(), &backup).await;
    empty.import(&backup).await.unwrap();
    empty.delete_item(&item(1)).await;
    assert_eq!(empty.copies(), 2);
    empty.delete_item(&item(2)).await;
    assert_eq!(empty.copies(), 1);
}

#[tokio::test(start_paused = true)]
async fn the_packs_of_a_family_go_with_it_though_it_outnumbers_the_readers_of_its_image() {
    let [fleet, backup, empty] = stores();
    let (image, own) = (BTreeSet::from([pack(0, 0)]), BTreeSet::from([pack(1, 0)]));
    let mut readers = Readers::from([1, 2].map(|it| (item(it), image.clone())));
    readers.insert(item(4), &image | &own);
    readers.extend([5, 7, 8].map(|it| (item(it), own.clone())));
    fleet.export_readers(&readers, &backup).await;
    empty.import(&backup).await.unwrap();
    for log in [4, 5, 7, 8].map(item) {
        empty.check_readers(&readers).await;
        readers.remove(&log);
        empty.delete_item(&log).await;
    }
    assert_eq!(empty.copies(), 1);
    empty.delete_in_turn(readers, &[item(1), item(2)]).await;
}

#[tokio::test(start_paused = true)]
async fn an_import_loses_nothing_whenever_it_is_killed_or_its_pools_are_deleted() {
    let [fleet, backup] = stores();
    fleet.export_readers(&family(), &backup).await;
    for (step, is_killed) in (1..).flat_map(|step| [(step, true), (step, false)]) {
        let objects = MemoryBackend::default();
        let [empty, slow] = [(); 2].map(|()| Store::new(&fleet.env, &objects));
        slow.set_latency(|_, _, _| Duration::from_millis(50));
        let mut import = Box::pin(slow.import(&backup));
        if fleet.env.timeout(Duration::from_millis(100 * step), &mut import).await.is_ok() {
            return assert!(step > 30, "it took only {step} steps");
        }
        if is_killed {
            drop(import);
            empty.import(&backup).await.unwrap();
            assert_eq!(empty.copies(), 2, "step {step}");
        } else {
            let upset = async {
                empty.delete_living_pools().await;
                empty.collect().await;
            };
            futures::join!(upset, import).1.unwrap();
        }
        empty.delete_in_turn(family(), &[item(3), item(1), item(2)]).await;
    }
}

#[tokio::test(start_paused = true)]
async fn hosts_delete_the_pools_of_an_import_that_was_abandoned() {
    let [fleet, backup, empty] = stores();
    fleet.export_readers(&family(), &backup).await;
    let stalled = Store::new(&empty.env, &empty.objects);
    stalled.answer_writes_late(".item-", Duration::from_secs(60));
    empty.env.timeout(Duration::from_secs(2), stalled.import(&backup)).await.unwrap_err();

    let fence = empty.fence();
    for (wait_s, copies) in [(0, 2), (3000, 2), (1000, 0)] {
        empty.env.sleep(Duration::from_secs(wait_s)).await;
        fence.scavenge(is_pool).await.unwrap();
        empty.collect().await;
        assert_eq!(empty.copies(), copies, "after {wait_s} s more");
    }
}
