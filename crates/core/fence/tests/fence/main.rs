//! The races that the fence and the lease exist for, played out one bucket call at a time.
#![allow(clippy::disallowed_methods, reason = "the tests run on tokio's paused clock")]

mod births;
mod collection;
mod fleet;
mod images;
mod leases;
mod listings;

use std::sync::Arc;
use std::time::Duration;

use proptest::prelude::*;
use roost_fence::fork::pin_key;
use roost_fence::gc::{DeleteQueue, Tenure, garbage};
use roost_fence::index::{BirthOutcome, Intent};
use roost_fence::lease::{Lease, ListedVersion};
use roost_fence::log::{Fenced, Log, Writer};
use roost_fence::record::{Birth, Holder, Origin, Record, RequestId, State, Volume};
use roost_fence::watch::{Verdict, Watches};
use roost_fence::{Fence, FenceError};
use roost_store::fake::{self, FakeBackend, Leg, Verb};
use roost_store::{Backend, Bucket, Class, Condition, MemoryBackend, Part, StoreError};
use roost_types::{Env, Epoch, LogName, Position, TokioTimeRuntime};
use tokio::time::{Instant, sleep, timeout};

const CLASS: Class = Class::Waiting;

/// What happens to one host's calls.
#[derive(Clone, Copy, PartialEq)]
enum Fault {
    None,
    /// The next write lands, and reports failure.
    LoseOneAnswer,
    /// Every write that lands does so. Refusals and reads get through.
    LoseAcknowledgements,
    Unreachable,
    /// Reads take a second, and happen at its end.
    SlowReads,
    NoWrites,
    /// Writes to the index are turned away at once, as in a burst.
    IndexIsBusy,
    /// Listings take this long, and after their first key show only what is there throughout.
    SlowListings(Duration),
}

struct Host {
    env: Env,
    fence: Fence,
    log: Log,
    link: Arc<FakeBackend>,
}

fn hosts<const N: usize>() -> [Host; N] {
    let store = MemoryBackend::default();
    std::array::from_fn(|index| Host::new(Env::new(TokioTimeRuntime::seeded(index as u64)), &store))
}

fn name() -> roost_types::Name {
    "data".parse().expect("a good name")
}

/// A volume that has a writer, told apart by its count of writes.
fn state(writes: u64) -> State {
    let birth = Birth { position: Position::default(), nonce: 1 };
    let holder = Some(Holder { machine: name(), birth });
    let request = RequestId([0; 16]);
    State::Volume(Volume::new(birth, request, 1, holder, Default::default(), writes).into())
}

async fn commit(writer: &mut Writer, writes: u64) -> Result<(), Fenced> {
    writer.append(Vec::new(), Epoch(1), state(writes), CLASS).await.map(drop)
}

/// A host's delete queue, and its tenure of the log.
struct Collector {
    queue: DeleteQueue,
    lease: Lease,
    tenure: Tenure,
}

impl Collector {
    async fn of(host: &Host) -> Self {
        let (queue, lease) = (DeleteQueue::start(host.fence.clone()), host.lease().await);
        Self { queue, tenure: Tenure::new(lease.clone()), lease }
    }

    /// Commits, and has the queue delete what that drops.
    async fn commit(&self, writer: &mut Writer, state: State) {
        let dropped = writer.append(Vec::new(), Epoch(1), state, CLASS).await;
        self.queue.discard_dropped(dropped.expect("no rival has won"), writer.last(), &self.tenure);
    }
}

impl Host {
    fn new(env: Env, store: &MemoryBackend) -> Self {
        // The store keeps true time, whatever the host's clock does.
        let link = Arc::new(FakeBackend::new(&Env::new(TokioTimeRuntime::seeded(0)), store));
        let fence = Fence::new(env.clone(), Bucket::new(env.clone(), link.clone()));
        Self { env, log: fence.log(LogName::volume(&name())), fence, link }
    }

    fn suffer(&self, fault: Fault) {
        let cut = fake::Fault::Answers(StoreError::Unreachable("cut".into()));
        let (how, is_for_writes) = match fault {
            Fault::None | Fault::SlowReads => (fake::Fault::None, false),
            Fault::Unreachable => (cut, false),
            Fault::SlowListings(length) => (fake::Fault::SlowListings(length), false),
            Fault::LoseOneAnswer => (fake::Fault::LosesOneAnswer, true),
            Fault::LoseAcknowledgements => (fake::Fault::LosesAcknowledgements, true),
            Fault::NoWrites => (cut, true),
            Fault::IndexIsBusy => (fake::Fault::Answers(StoreError::Busy), true),
        };
        let prefix = if fault == Fault::IndexIsBusy { "index/" } else { "" };
        self.link.set_fault(how, move |verb, key| {
            (verb == Verb::Put || !is_for_writes) && key.starts_with(prefix)
        });
        self.link.set_latency(move |leg, verb, _| match (fault, leg, verb) {
            (Fault::SlowReads, Leg::Work, Verb::Get) => Duration::from_secs(1),
            _ => Duration::ZERO,
        });
    }

    async fn tail(&self) -> Record {
        self.log.tail(CLASS).await.expect("a bucket").expect("a log").record
    }

    async fn claim(&self, last: Option<&Record>) -> Result<Writer, Fenced> {
        let state = last.map_or(state(0), |last| last.state.clone());
        self.log.claim(last, Epoch(1), state, CLASS).await
    }

    async fn take_over(&self) -> Writer {
        let last = self.tail().await;
        let claimed = match self.fence.vacancy(&last, &self.lease().await, CLASS).await {
            Ok(Some(vacancy)) => self.log.take_over(vacancy, last.state.clone(), CLASS).await,
            _ => self.claim(Some(&last)).await,
        };
        claimed.expect("no rival")
    }

    /// Deletes all that may be deleted, as of `record`.
    async fn collect(&self, record: &Record) {
        let objects = self.log.objects(Position::default(), CLASS).await.expect("a bucket");
        let keys: Vec<_> =
            garbage(self.log.name(), record, &objects).iter().map(|p| p.key()).collect();
        self.link.delete(&keys).await.expect("a bucket");
    }

    async fn lease(&self) -> Lease {
        let (host, address) = ("host".parse(), "127.0.0.1:1".parse());
        self.fence
            .acquire_lease(
                host.expect("a name"),
                address.expect("an address"),
                Default::default(),
                || {},
            )
            .await
    }

    /// Observes `peer` until its lease has ended.
    async fn outlast(&self, own: &Lease, peer: &Lease) {
        self.outlast_listed(own, peer, None).await;
    }

    async fn outlast_listed(&self, own: &Lease, peer: &Lease, listed: Option<ListedVersion>) {
        let knock = |_| Box::pin(async { false }) as _;
        let watches = Watches::new(&self.env, self.fence.clone(), own.clone(), knock, drop, drop);
        while watches.observe(peer.incarnation().id, listed.clone(), 1) != Some(Verdict::Ended) {
            sleep(Duration::from_millis(10)).await;
        }
    }
}

fn writes(record: &Record) -> Option<u64> {
    record.volume().map(|volume| volume.writes)
}

#[tokio::test(start_paused = true)]
async fn an_old_owner_is_refused_however_much_has_been_collected_since() {
    let [old, new] = hosts();
    let mut stale = old.claim(None).await.unwrap();
    commit(&mut stale, 1).await.unwrap();
    let mut owner = new.take_over().await;
    for count in 2..5 {
        commit(&mut owner, count).await.unwrap();
    }
    new.collect(owner.last()).await;

    assert_eq!(commit(&mut stale, 99).await, Err(Fenced));
    assert_eq!(writes(&old.tail().await), Some(4));
    assert_eq!(
        new.log.objects(Position::default(), CLASS).await.unwrap().len(),
        3,
        "two seals and the tail"
    );
}

#[tokio::test(start_paused = true)]
async fn of_two_takers_with_one_view_exactly_one_wins() {
    let [old, first, second] = hosts();
    old.claim(None).await.unwrap();
    let seen = old.tail().await;
    assert!(first.claim(Some(&seen)).await.is_ok());
    assert!(second.claim(Some(&seen)).await.is_err());
}

#[tokio::test(start_paused = true)]
async fn a_paused_taker_does_not_win_a_position_that_was_collected() {
    let [old, paused] = hosts();
    let mut owner = old.claim(None).await.unwrap();
    let seen = paused.tail().await;
    commit(&mut owner, 1).await.unwrap();
    commit(&mut owner, 2).await.unwrap();
    old.collect(owner.last()).await;

    assert!(paused.claim(Some(&seen)).await.is_err());
    commit(&mut owner, 3).await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn a_slow_reader_does_not_take_a_doomed_claim_for_the_tail() {
    let [old, paused, reader] = hosts();
    let mut owner = old.claim(None).await.unwrap();
    let seen = paused.tail().await;
    commit(&mut owner, 1).await.unwrap();

    reader.suffer(Fault::SlowReads);
    let between_its_list_and_its_read = async {
        sleep(Duration::from_millis(500)).await;
        commit(&mut owner, 2).await.unwrap();
        old.collect(owner.last()).await;
        assert!(paused.claim(Some(&seen)).await.is_err());
    };
    let (found, ()) = tokio::join!(reader.tail(), between_its_list_and_its_read);
    assert_eq!(writes(&found), Some(2));
}

#[tokio::test(start_paused = true)]
async fn pins_that_lost_do_not_count_however_many_pages_they_fill() {
    let [host] = hosts();
    let (child, position) = (host.fence.log(LogName::machine(&name())), Position::default());
    child.claim(None, Epoch(1), state(0), CLASS).await.unwrap();
    let origin =
        Origin { parent: LogName::machine(&name()), parent_birth: position, share: position };
    for nonce in 2..1100 {
        let pin = pin_key(&origin, &name(), Birth { position, nonce });
        host.link.put(&pin, Vec::new(), Condition::None).await.unwrap();
    }
    assert!(!host.fence.is_pinned(&origin.parent, position).await.unwrap());
}

#[tokio::test(start_paused = true)]
async fn a_reader_follows_a_tail_that_keeps_moving() {
    let [old, reader] = hosts();
    let mut owner = old.claim(None).await.unwrap();
    commit(&mut owner, 1).await.unwrap();
    reader.suffer(Fault::SlowReads);
    let during_each_read = async {
        sleep(Duration::from_millis(500)).await;
        for count in 2..10 {
            commit(&mut owner, count).await.unwrap();
            old.collect(owner.last()).await;
            sleep(Duration::from_secs(1)).await;
        }
    };
    let (found, ()) = tokio::join!(reader.tail(), during_each_read);
    assert_eq!(writes(&found), Some(9));
}

#[tokio::test(start_paused = true)]
async fn a_write_that_landed_but_reported_failure_is_recognised() {
    let [host] = hosts();
    host.suffer(Fault::LoseOneAnswer);
    let mut owner = host.claim(None).await.unwrap();
    host.suffer(Fault::LoseOneAnswer);
    commit(&mut owner, 1).await.unwrap();
    assert_eq!(host.tail().await, *owner.last());
}

#[tokio::test(start_paused = true)]
async fn a_taker_sweeps_the_entry_that_it_took_over_from() {
    let [old, new] = hosts();
    commit(&mut old.claim(None).await.unwrap(), 1).await.unwrap();
    let tail = new.log.tail(CLASS).await.unwrap().unwrap();
    let owner = new.claim(Some(&tail.record)).await.unwrap();
    let swept = garbage(new.log.name(), owner.last(), &tail.objects);
    assert_eq!(swept, [new.log.entry(tail.record.position)]);
}

#[tokio::test(start_paused = true)]
async fn what_was_dropped_in_an_outage_is_deleted_after_it_though_nothing_more_is() {
    let [host] = hosts();
    let mut owner = host.claim(None).await.unwrap();
    commit(&mut owner, 1).await.unwrap();
    let dropped = owner.append(Vec::new(), Epoch(1), state(2), CLASS).await.unwrap();
    let delete_queue = DeleteQueue::start(host.fence.clone());
    host.suffer(Fault::Unreachable);
    delete_queue.discard(dropped);
    sleep(Duration::from_secs(60)).await;
    host.suffer(Fault::None);
    sleep(Duration::from_secs(60)).await;
    assert_eq!(
        host.log.objects(Position::default(), CLASS).await.unwrap().len(),
        2,
        "the birth and the tail"
    );
}

#[tokio::test(start_paused = true)]
async fn a_aborted_birth_cannot_land() {
    let [slow, other] = hosts();
    let intent = Intent { log: slow.log.name().clone(), position: Position::default() };
    assert!(matches!(other.fence.birth_outcome(&intent, CLASS).await, Ok(BirthOutcome::Pending)));
    other.fence.abort_birth(&intent, CLASS).await.unwrap();
    assert!(slow.claim(None).await.is_err());
    assert!(matches!(other.fence.birth_outcome(&intent, CLASS).await, Ok(BirthOutcome::Over(_))));
}

/// Stores `change(bytes)` over the only object under `prefix`.
async fn tamper(host: &Host, prefix: &str, change: impl FnOnce(&mut Vec<u8>)) {
    let store = &host.link.objects;
    let key = store.list(prefix, None).await.expect("a bucket").objects.remove(0).key;
    let mut bytes = store.get(&key, Part::Whole).await.expect("an object").bytes.to_vec();
    change(&mut bytes);
    store.put(&key, vec![bytes.into()], Condition::None).await.expect("a bucket");
}

#[tokio::test(start_paused = true)]
async fn an_entry_of_another_version_is_a_clear_error() {
    let [host] = hosts();
    host.claim(None).await.unwrap();
    tamper(&host, "volumes/", |bytes| {
        let record = bytes.len() - 40;
        bytes[0] = 200;
        let hash = blake3::hash(&[host.log.name().prefix().as_bytes(), &bytes[..record]].concat());
        bytes[record..record + 32].copy_from_slice(hash.as_bytes());
    })
    .await;
    let error = host.log.tail(CLASS).await.unwrap_err().to_string();
    assert!(error.contains("format version 200"), "{error}");
}

fn block_on<T>(work: impl Future<Output = T>) -> T {
    let mut builder = tokio::runtime::Builder::new_current_thread();
    builder.enable_time().start_paused(true).build().expect("a runtime").block_on(work)
}

proptest! {
    #[test]
    fn a_damaged_entry_is_an_error(at: prop::sample::Index, flip in 1u8.., cut: bool) {
        block_on(async {
            let [host] = hosts();
            host.claim(None).await.unwrap();
            tamper(&host, "volumes/", |bytes| {
                let at = at.index(bytes.len());
                if cut { bytes.truncate(at) } else { bytes[at] ^= flip }
            }).await;
            assert!(matches!(host.log.tail(CLASS).await, Err(FenceError::Unreadable { .. })));
        });
    }

    /// With its hash made good again, the damage gets as far as the decoder.
    #[test]
    fn a_mutated_record_never_panics_its_reader(
        damage in prop::collection::vec((any::<prop::sample::Index>(), prop_oneof![0..8u8, any::<u8>()]), 1..4),
    ) {
        block_on(async {
            let [host] = hosts();
            host.claim(None).await.unwrap();
            tamper(&host, "volumes/", |bytes| {
                let (record, footer) = { let length = bytes.len(); bytes.split_at_mut(length - 40) };
                damage.iter().for_each(|(at, byte)| *at.get_mut(record) = *byte);
                footer[..32].copy_from_slice(blake3::hash(record).as_bytes());
            }).await;
            match host.log.tail(CLASS).await {
                Ok(tail) => {
                    let record = tail.expect("the entry is still there").record;
                    drop((record.next(), record.row(host.log.name()), record.packs(host.log.name())));
                }
                Err(error) => assert!(matches!(error, FenceError::Unreadable { .. }), "{error}"),
            }
        });
    }

    #[test]
    fn a_stray_key_in_the_index_is_skipped(
        key in "index/[0-9a-f]/[0-9a-f]/(machine|token|é|)\\.?[a-cA-]{0,3}\\.?(0{7,8}-0{11,12}|[-+.é0-9]{0,9})",
    ) {
        block_on(async {
            let [host] = hosts();
            host.link.objects.put(&key, Vec::new(), Condition::None).await.unwrap();
            let shards = roost_fence::index::Shard::all().collect();
            for intent in host.fence.intents(&shards, CLASS).await.unwrap() {
                assert_eq!(intent.key().rsplit('/').next(), key.rsplit('/').next());
            }
        });
    }

    #[test]
    fn junk_in_place_of_a_lease_is_an_error_and_not_an_ending(junk: Vec<u8>) {
        block_on(async {
            let [host] = hosts();
            let incarnation = host.lease().await.incarnation().id;
            tamper(&host, "leases/", |bytes| *bytes = junk).await;
            let read = host.fence.read_lease(incarnation, CLASS).await;
            assert!(matches!(read, Err(FenceError::Unreadable { .. })));
        });
    }
}

#[tokio::test(start_paused = true)]
async fn a_commit_that_is_sent_twice_is_one_commit_and_is_fenced_like_any() {
    let [old, new] = hosts();
    let mut writer = old.claim(None).await.expect("no rival");
    writer.set_hedged(true);
    assert_eq!(commit(&mut writer, 1).await, Ok(()));
    // The copy that lands says nothing, and the other is refused because of it.
    old.suffer(Fault::LoseOneAnswer);
    assert_eq!(commit(&mut writer, 2).await, Ok(()));
    let taker = new.take_over().await;
    assert_eq!(taker.last().state, state(2));
    assert_eq!(commit(&mut writer, 3).await, Err(Fenced));
    assert_eq!(new.tail().await, *taker.last());
}

#[tokio::test(start_paused = true)]
async fn a_damaged_entry_goes_on_fencing_whether_or_not_it_was_a_seal() {
    for is_seal in [false, true] {
        let [old, new, operator] = hosts();
        let mut writers = vec![old.claim(None).await.unwrap()];
        commit(&mut writers[0], 1).await.unwrap();
        if is_seal {
            writers.push(new.take_over().await);
        }
        let key = old.log.entry(old.tail().await.position).key();
        old.link.put(&key, vec!["cut sh".into()], Condition::None).await.unwrap();

        let remains = operator.log.remains(CLASS).await.unwrap().unwrap();
        let tombstone = operator.log.delete_damaged(&remains, CLASS).await.unwrap().unwrap();
        assert!(tombstone.epoch > Epoch(2));
        let intent = Intent { log: old.log.name().clone(), position: Position::default() };
        let tail = operator.log.tail(CLASS).await.unwrap().unwrap();
        assert!(operator.fence.collect_life(&intent, &tail).await.unwrap().done);

        for writer in &mut writers {
            assert_eq!(commit(writer, 99).await, Err(Fenced), "a seal: {is_seal}");
        }
        assert_eq!(old.tail().await.position, tombstone.position);
    }
}

#[tokio::test(start_paused = true)]
async fn nothing_is_born_in_the_place_of_a_log_that_was_lost() {
    let [host] = hosts();
    let born = host.log.claim_for_birth(None, |_| state(0), CLASS).await.unwrap().unwrap();
    sleep(Duration::from_secs(1)).await;
    host.link.delete(&[host.log.entry(born.last().position).key()]).await.unwrap();
    let again = host.log.claim_for_birth(None, |_| state(0), CLASS).await;
    assert!(matches!(again, Err(FenceError::Incomplete { .. })));
}

#[tokio::test(start_paused = true)]
async fn a_birth_whose_log_was_lost_is_not_aborted() {
    let [host] = hosts();
    let born = host.log.claim_for_birth(None, |_| state(0), CLASS).await.unwrap().unwrap();
    let intent = Intent { log: host.log.name().clone(), position: born.last().position };
    sleep(Duration::from_secs(1)).await;
    host.link.delete(&[host.log.entry(intent.position).key()]).await.unwrap();
    let aborted = host.fence.abort_birth(&intent, CLASS).await;
    assert!(matches!(aborted, Err(FenceError::Incomplete { .. })));
    assert!(host.fence.check_birth(&intent, CLASS).await.is_err());
}

#[tokio::test(start_paused = true)]
async fn a_pin_that_came_too_late_is_removed_once_its_fork_cannot_be_born() {
    let [host] = hosts();
    let (parent, position) = (LogName::machine(&"gone".parse().unwrap()), Position::default());
    let origin = Origin { parent, parent_birth: position, share: position };
    let pins = async || host.link.list("forks/", None).await.unwrap().objects.len();
    let birth = Birth { position, nonce: 1 };
    assert_eq!(host.fence.pin(&origin, &name(), birth, CLASS).await, Ok(false));
    sleep(Duration::from_secs(100)).await;
    assert_eq!(pins().await, 1);

    let intent = Intent { log: LogName::machine(&name()), position };
    host.fence.abort_birth(&intent, CLASS).await.unwrap();
    sleep(Duration::from_secs(100)).await;
    assert_eq!(pins().await, 0);
}

/// S1336.
#[tokio::test(start_paused = true)]
async fn a_lost_record_of_sources_is_neither_taken_for_empty_nor_begun_again() {
    let [host] = hosts();
    let (project, key) = ("acme".parse().unwrap(), "key".parse().unwrap());
    let read = async || host.fence.read_sources(&project, CLASS).await;
    let delete = async |key: &str| host.link.delete(&[key.into()]).await.unwrap();
    assert_eq!(read().await, Ok(Default::default()));
    host.fence.note_end_of_key(&project, &key, 20, CLASS).await.unwrap();
    // A host may die between the record and its mark.
    delete("sources/_written/acme").await;
    host.fence.protect_documents(&mut Default::default()).await.unwrap();

    delete("sources/acme").await;
    host.fence.note_end_of_key(&project, &key, 30, CLASS).await.unwrap();
    assert_eq!(read().await, Err(FenceError::Missing { key: "sources/acme".into() }));
}
