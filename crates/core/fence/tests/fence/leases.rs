//! When a lease may be ended, and when it must not.

use futures::future::BoxFuture;
use roost_fence::lease::{LeaseListing, TERM};
use roost_types::Runtime;

use super::*;

#[tokio::test(start_paused = true)]
async fn a_lease_that_is_renewed_is_never_ended_even_if_answers_are_lost() {
    let [holder, watcher] = hosts();
    let (held, own) = (holder.lease().await, watcher.lease().await);
    let lose_answers = async {
        for _ in 0..60 {
            holder.suffer(Fault::LoseOneAnswer);
            sleep(Duration::from_secs(1)).await;
            assert!(held.is_live());
        }
    };
    tokio::select! {
        biased;
        () = watcher.outlast(&own, &held) => panic!("a healthy lease was ended"),
        () = lose_answers => {}
    }
}

#[tokio::test(start_paused = true)]
async fn a_lease_stays_live_on_writes_that_are_only_ever_seen_by_reading_them_back() {
    let [holder] = hosts();
    let held = holder.lease().await;
    holder.suffer(Fault::LoseAcknowledgements);
    for _ in 0..200 {
        sleep(Duration::from_millis(100)).await;
        assert!(held.is_live());
    }
}

#[tokio::test(start_paused = true)]
async fn a_lease_that_was_created_with_no_clear_answer_is_not_followed_by_another() {
    let [holder] = hosts();
    holder.suffer(Fault::LoseOneAnswer);
    let held = holder.lease().await;
    assert_eq!(holder.fence.leases(CLASS).await.unwrap(), [held.incarnation().id]);
    sleep(2 * TERM).await;
    assert!(held.is_live());
}

#[tokio::test(start_paused = true)]
async fn a_silent_holder_has_stopped_before_its_lease_is_ended_and_then_finds_out() {
    let [holder, watcher] = hosts();
    let (held, own) = (holder.lease().await, watcher.lease().await);
    holder.suffer(Fault::Unreachable);
    let began = Instant::now();
    watcher.outlast(&own, &held).await;
    assert!(!held.is_live());
    assert!((TERM..TERM + Duration::from_millis(100)).contains(&began.elapsed()));

    holder.suffer(Fault::None);
    assert!(!held.until_live().await);
}

#[tokio::test(start_paused = true)]
async fn a_watcher_that_loses_the_race_to_end_a_lease_knows_as_soon_as_the_winner() {
    let [holder, watcher] = hosts();
    let (held, own) = (holder.lease().await, watcher.lease().await);
    holder.suffer(Fault::Unreachable);
    let outlast = async || {
        watcher.outlast(&own, &held).await;
        Instant::now()
    };
    let (one, other) = tokio::join!(outlast(), outlast());
    assert_eq!(one, other);
}

/// How long a watch takes to end a silent lease, if that was listed 2 s before `meanwhile` and the
/// watch.
async fn outlast_after_a_listing(meanwhile: impl AsyncFnOnce(&Host, &Host)) -> Duration {
    let [holder, watcher] = hosts();
    let (held, own) = (holder.lease().await, watcher.lease().await);
    holder.suffer(Fault::Unreachable);
    let roll = watcher.fence.list_leases(&LeaseListing::new(), CLASS).await.expect("a bucket");
    sleep(Duration::from_secs(2)).await;
    meanwhile(&holder, &watcher).await;
    let mut roll = watcher.fence.list_leases(&roll, CLASS).await.expect("a bucket");
    let (listed, began) = (roll.remove(&held.incarnation().id), Instant::now());
    watcher.outlast_listed(&own, &held, listed).await;
    assert!(!held.is_live());
    began.elapsed()
}

#[tokio::test(start_paused = true)]
async fn a_term_counts_from_a_listing_unless_the_lease_changed_or_the_bucket_failed_since() {
    let ms = Duration::from_millis;
    assert!((ms(500)..ms(600)).contains(&outlast_after_a_listing(async |_, _| {}).await));
    let for_a_moment = async |host: &Host, during, after| {
        host.suffer(during);
        sleep(ms(700)).await;
        host.suffer(after);
    };
    let renews = async |holder: &Host, _: &Host| {
        for_a_moment(holder, Fault::None, Fault::Unreachable).await;
    };
    assert!(outlast_after_a_listing(renews).await >= TERM);
    let fails = async |_: &Host, watcher: &Host| {
        for_a_moment(watcher, Fault::Unreachable, Fault::None).await;
    };
    assert!(outlast_after_a_listing(fails).await >= TERM - ms(100));
}

#[tokio::test(start_paused = true)]
async fn a_revoked_lease_is_waited_out_for_a_whole_term() {
    let [holder, watcher] = hosts();
    let (held, own) = (holder.lease().await, watcher.lease().await);
    holder.suffer(Fault::Unreachable);
    watcher.fence.revoke(held.incarnation().id).await.unwrap();
    assert!(held.is_live(), "it cannot know");
    watcher.outlast(&own, &held).await;
    assert!(!held.is_live());
}

#[tokio::test(start_paused = true)]
async fn an_outage_for_all_ends_no_lease() {
    let [holder, watcher] = hosts();
    let (held, own) = (holder.lease().await, watcher.lease().await);
    let outage = async {
        sleep(Duration::from_secs(1)).await;
        holder.suffer(Fault::Unreachable);
        watcher.suffer(Fault::Unreachable);
        sleep(Duration::from_secs(60)).await;
        assert!(!held.is_live());
        watcher.suffer(Fault::None);
        sleep(Duration::from_secs(1)).await;
        holder.suffer(Fault::None);
        assert!(held.until_live().await);
    };
    let watching = timeout(Duration::from_secs(90), watcher.outlast(&own, &held));
    assert!(tokio::join!(watching, outage).0.is_err());
}

/// The check of progress blocks for good, as it would on a lock that is never released.
#[tokio::test]
async fn a_host_that_has_deadlocked_stops_renewing_but_not_at_once() {
    let (thread, (release, lock)) = (tokio::runtime::Handle::current(), std::sync::mpsc::channel());
    let requests =
        tokio::runtime::Builder::new_multi_thread().worker_threads(1).enable_all().build().unwrap();
    let entered = requests.enter();
    let env = Env::new(roost_types::SystemRuntime::current().with_liveness(thread));
    drop(entered);
    let fence = Fence::new(env.clone(), Bucket::new(env, Arc::new(MemoryBackend::default())));
    let (host, address) = ("host".parse().unwrap(), ([127, 0, 0, 1], 1).into());
    let deadlock = move || lock.recv().unwrap_or(());
    let held = fence.acquire_lease(host, address, Default::default(), deadlock).await;
    held.set_candidates(Vec::new(), false);
    let read = async || fence.read_lease(held.incarnation().id, Class::Lease).await.unwrap();
    let first = read().await;
    sleep(roost_fence::tuning::MAX_STALL + TERM).await;
    let last = read().await;
    sleep(TERM).await;
    assert!(first != last && last == read().await && !held.is_live());
    drop::<std::sync::mpsc::Sender<()>>(release);
    assert!(held.until_live().await);
    requests.shutdown_background();
}

/// A computer on which timers fire a second late, and the threads for requests never get a core.
struct Starved(TokioTimeRuntime);

impl Runtime for Starved {
    fn now(&self) -> roost_types::Instant {
        self.0.now()
    }
    fn sleep_until(&self, deadline: roost_types::Instant) -> BoxFuture<'static, ()> {
        self.0.sleep_until(deadline + Duration::from_secs(1))
    }
    fn spawn(&self, _: BoxFuture<'static, ()>) {}
    fn spawn_liveness(&self, task: BoxFuture<'static, ()>) {
        self.0.spawn(task);
    }
    fn offload(&self, _: Box<dyn FnOnce() + Send>) {}
    fn random(&self) -> u64 {
        self.0.random()
    }
    fn unix_time_ms(&self) -> u64 {
        self.0.unix_time_ms()
    }
}

#[tokio::test(start_paused = true)]
async fn a_host_that_is_about_to_count_as_deadlocked_asks_for_no_longer_wait() {
    let env = Env::new(Starved(TokioTimeRuntime::seeded(0))).with_may_starve(true);
    let fence = Fence::new(env.clone(), Bucket::new(env, Arc::new(MemoryBackend::default())));
    let (host, address) = ("host".parse().unwrap(), ([127, 0, 0, 1], 1).into());
    let held = fence.acquire_lease(host, address, Default::default(), || {}).await;
    let mut may_starve = Vec::new();
    for _ in 0..40 {
        sleep(TERM / 10).await;
        held.heartbeats();
        let lease = fence.read_lease(held.incarnation().id, Class::Lease).await.unwrap();
        may_starve.push(lease.unwrap().record.may_starve);
    }
    assert!(may_starve[15] && !may_starve[39], "{may_starve:?}");
}

#[tokio::test(start_paused = true)]
async fn the_time_that_a_host_waits_for_a_core_does_not_count_towards_a_deadlock() {
    let env = Env::new(Starved(TokioTimeRuntime::seeded(0)));
    let fence = Fence::new(env.clone(), Bucket::new(env, Arc::new(MemoryBackend::default())));
    let (host, address) = ("host".parse().unwrap(), ([127, 0, 0, 1], 1).into());
    let held = fence.acquire_lease(host, address, Default::default(), || {}).await;
    let began = Instant::now();
    while held.is_live() && began.elapsed() < Duration::from_secs(60) {
        held.heartbeats_are_due().await;
    }
    let kept_s = began.elapsed().as_secs();
    assert!((15..40).contains(&kept_s), "the lease was kept for {kept_s} s");
}

/// A process whose threads for commits poll nothing.
struct CommitsHang(TokioTimeRuntime);

impl Runtime for CommitsHang {
    fn now(&self) -> roost_types::Instant {
        self.0.now()
    }
    fn sleep_until(&self, deadline: roost_types::Instant) -> BoxFuture<'static, ()> {
        self.0.sleep_until(deadline)
    }
    fn spawn(&self, task: BoxFuture<'static, ()>) {
        self.0.spawn(task);
    }
    fn spawn_aside(&self, _: BoxFuture<'static, ()>) {}
    fn offload(&self, _: Box<dyn FnOnce() + Send>) {}
    fn random(&self) -> u64 {
        self.0.random()
    }
    fn unix_time_ms(&self) -> u64 {
        self.0.unix_time_ms()
    }
}

#[tokio::test(start_paused = true)]
async fn a_host_whose_commit_threads_hang_stops_keeping_its_lease_and_an_idle_one_does_not() {
    let acquire = async |env: Env| {
        let fence = Fence::new(env.clone(), Bucket::new(env, Arc::new(MemoryBackend::default())));
        let (host, address) = ("host".parse().unwrap(), ([127, 0, 0, 1], 1).into());
        fence.acquire_lease(host, address, Default::default(), || {}).await
    };
    let hung = acquire(Env::new(CommitsHang(TokioTimeRuntime::seeded(0)))).await;
    let idle = acquire(Env::new(TokioTimeRuntime::seeded(0))).await;
    sleep(Duration::from_secs(30)).await;
    assert!(hung.is_live());
    sleep(Duration::from_secs(25)).await;
    assert!(!hung.is_live() && idle.is_live());
}
