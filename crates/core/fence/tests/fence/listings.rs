//! Listings that are of no one instant, and so can miss every entry of a log that is being written.

use futures::future::BoxFuture;
use roost_fence::record::Tombstone;
use roost_fence::tuning::{DELETE_DELAY, DELETE_WINDOW, DELETES_PER_WINDOW};
use roost_types::Runtime;

use super::*;

/// Longer than a dropped entry stays, however the delete queue batches it.
const SLOW: Duration = Duration::from_secs(5);

/// Commits, and has the host's `queue` delete what that drops.
async fn commit_and_discard(writer: &mut Writer, queue: &DeleteQueue, writes: u64) {
    let dropped = writer.append(Vec::new(), Epoch(1), state(writes), CLASS).await;
    queue.discard(dropped.expect("no rival has won"));
}

/// Commits twice a second, from `writes` on.
async fn keep_committing(writer: &mut Writer, queue: &DeleteQueue, writes: u64) {
    for writes in writes.. {
        sleep(Duration::from_millis(500)).await;
        commit_and_discard(writer, queue, writes).await;
    }
}

/// A log whose second entry has been collected, its writer, and the record that came before.
async fn collected_log(host: &Host) -> (Writer, Record) {
    let mut owner = host.claim(None).await.expect("no rival");
    let first = owner.last().clone();
    for writes in 1..3 {
        commit(&mut owner, writes).await.expect("no rival");
    }
    host.collect(owner.last()).await;
    (owner, first)
}

#[tokio::test(start_paused = true)]
async fn a_slow_listing_does_not_confirm_a_claim_of_a_collected_position() {
    let [old, paused] = hosts();
    let (mut owner, seen) = collected_log(&old).await;
    let queue = DeleteQueue::start(old.fence.clone());
    paused.suffer(Fault::SlowListings(SLOW));
    tokio::select! {
        biased;
        claimed = paused.claim(Some(&seen)) => assert!(claimed.is_err(), "there are two writers"),
        () = keep_committing(&mut owner, &queue, 3) => {}
    }
}

#[tokio::test(start_paused = true)]
async fn a_slow_listing_does_not_show_an_old_entry_as_the_tail() {
    let [old, reader] = hosts();
    let mut owner = old.claim(None).await.unwrap();
    commit(&mut owner, 1).await.unwrap();
    let queue = DeleteQueue::start(old.fence.clone());
    reader.suffer(Fault::SlowListings(SLOW));
    tokio::select! {
        biased;
        tail = reader.log.tail(CLASS) => match tail {
            Ok(tail) => assert!(writes(&tail.unwrap().record) >= Some(1)),
            Err(error) => assert!(!error.is_damage(), "{error}"),
        },
        () = keep_committing(&mut owner, &queue, 2) => {}
    }
}

#[tokio::test(start_paused = true)]
async fn a_prompt_listing_does_not_miss_both_a_tombstone_and_the_entry_before_it() {
    let [old, paused] = hosts();
    let (owner, seen) = collected_log(&old).await;
    paused.suffer(Fault::SlowListings(Duration::from_millis(500)));
    let during_its_listing = async {
        sleep(Duration::from_millis(100)).await;
        let tombstone = Tombstone { birth: seen.birth(), ..Tombstone::default() };
        owner.resign(State::Tombstone(tombstone), CLASS).await.unwrap();
        let intent = Intent { log: old.log.name().clone(), position: Position::default() };
        let tail = old.log.tail(CLASS).await.unwrap().unwrap();
        old.fence.collect_life(&intent, &tail).await.unwrap();
    };
    let (claimed, ()) = tokio::join!(paused.claim(Some(&seen)), during_its_listing);
    assert!(claimed.is_err(), "what was deleted has a writer");
}

#[tokio::test(start_paused = true)]
async fn a_log_is_taken_over_though_every_listing_is_slower_than_the_delete_delay() {
    let [old, new] = hosts();
    let (mut owner, _) = collected_log(&old).await;
    new.suffer(Fault::SlowListings(DELETE_DELAY + Duration::from_millis(500)));
    assert_eq!(writes(new.take_over().await.last()), Some(2));
    assert_eq!(commit(&mut owner, 3).await, Err(Fenced));
}

#[tokio::test(start_paused = true)]
async fn a_busy_logs_entries_go_in_few_batches_and_all_go_in_the_end() {
    let [host] = hosts();
    let mut owner = host.claim(None).await.unwrap();
    let queue = DeleteQueue::start(host.fence.clone());
    let entries = async || {
        let objects = host.log.objects(Position::default(), CLASS).await.unwrap();
        objects.iter().filter(|object| object.side.is_none()).count()
    };
    let (mut batches, began) = (0, Instant::now());
    for writes in 1.. {
        commit_and_discard(&mut owner, &queue, writes).await;
        let before = entries().await;
        sleep(Duration::from_millis(700)).await;
        batches += usize::from(entries().await < before);
        if began.elapsed() > DELETE_WINDOW {
            break;
        }
    }
    assert_eq!(batches, DELETES_PER_WINDOW);
    sleep(2 * DELETE_WINDOW).await;
    assert_eq!(entries().await, 2, "the birth and the tail");
}

/// A host whose clock runs at a tenth of the true rate.
struct SlowClock(TokioTimeRuntime);

impl SlowClock {
    const FACTOR: u32 = 10;
}

impl Runtime for SlowClock {
    fn now(&self) -> roost_types::Instant {
        let origin = roost_types::Instant::default();
        origin + (self.0.now() - origin) / Self::FACTOR
    }

    fn sleep_until(&self, deadline: roost_types::Instant) -> BoxFuture<'static, ()> {
        Box::pin(sleep((deadline - self.now()) * Self::FACTOR))
    }

    fn spawn(&self, task: BoxFuture<'static, ()>) {
        self.0.spawn(task);
    }

    fn offload(&self, work: Box<dyn FnOnce() + Send>) {
        self.0.offload(work);
    }

    fn random(&self) -> u64 {
        self.0.random()
    }

    fn unix_time_ms(&self) -> u64 {
        self.0.unix_time_ms()
    }
}

/// Expected to fail, until a log's end is found without a clock. This is bug L1.
#[tokio::test(start_paused = true)]
#[should_panic(expected = "there are two writers")]
async fn known_bug_a_slow_listing_that_a_wrong_clock_times_gives_two_writers() {
    let [old] = hosts();
    let paused = Host::new(Env::new(SlowClock(TokioTimeRuntime::seeded(1))), &old.link.store);
    let (mut owner, seen) = collected_log(&old).await;
    let queue = DeleteQueue::start(old.fence.clone());
    paused.suffer(Fault::SlowListings(SLOW));
    let (claimed, ()) = tokio::join!(paused.claim(Some(&seen)), async {
        sleep(Duration::from_millis(500)).await;
        commit_and_discard(&mut owner, &queue, 3).await;
    });
    let Ok(mut rival) = claimed else { return };
    let commits = [commit(&mut rival, 4).await, commit(&mut owner, 4).await];
    assert!(commits.contains(&Err(Fenced)), "there are two writers");
}
