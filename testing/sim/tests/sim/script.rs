//! What scenarios are written with.

use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use roost_sim::{
    Ask, BucketFault, Chance, Failure, Fault, Host, NetworkFault, Reply, Setup, Symptom, Work,
    World, name, ways,
};
use roost_types::{Code, Epoch, IncarnationId, LogName, Name, Settings};

/// Every scenario must hold under this many different schedules.
const SCHEDULES: u64 = 8;

pub const fn seconds(count: u64) -> Duration {
    Duration::from_secs(count)
}

pub fn hosts(hosts: usize) -> Setup {
    Setup { hosts, ..Setup::default() }
}

pub fn scenario(setup: Setup, script: impl AsyncFn(&World)) {
    scenario_times(SCHEDULES, setup, script);
}

/// Runs `script` on a fleet that has gathered, with the oracle watching. `FIRST_SCHEDULE` in the
/// environment picks other schedules, as any change to the hosts would.
pub fn scenario_times(schedules: u64, setup: Setup, script: impl AsyncFn(&World)) {
    if std::env::var_os("ROOST_LOG").is_some() {
        roost_sim::print_logs();
    }
    let first = std::env::var("FIRST_SCHEDULE").map_or(0, |it| it.parse().expect("it is a number"));
    for seed in first..first + schedules {
        println!("schedule {seed}");
        let outcome = World::run(Chance::new(seed), setup.clone(), async |world| {
            world.gather().await;
            script(&world).await;
        });
        assert_eq!(outcome.violation, None);
    }
}

/// Runs `script` so many times on a fleet whose hosts relay calls to the bucket, and on one whose
/// hosts do not.
pub fn with_and_without_relays(schedules: u64, setup: Setup, script: impl AsyncFn(&World)) {
    scenario_times(schedules, setup.clone(), &script);
    scenario_times(schedules, setup.without_relays(), &script);
}

pub fn create(idle_timeout_ms: u64) -> Ask {
    let settings = Settings { memory_mib: 8, disk_mib: 8, idle_timeout_ms, ..Settings::default() };
    Ask::Create { settings, is_named: true }
}

/// Creates a volume, and a machine that has it.
pub async fn create_with_volume(world: &World) -> Name {
    create_with_volume_and_memory(world, Settings::default().memory_mib).await
}

pub async fn create_with_volume_and_memory(world: &World, memory_mib: u32) -> Name {
    let (machine, volume) = (name("m"), name("v"));
    world.call(Ask::CreateVolume.of(&volume)).await.expect("all is well");
    let settings = Settings { volume: Some(volume), memory_mib, ..Settings::default() };
    world.call(Ask::Create { settings, is_named: true }.of(&machine)).await.expect("it is free");
    machine
}

/// Creates machines, and has each write to its memory and root disk.
pub async fn populate(
    world: &World,
    prefix: &str,
    count: usize,
    idle_timeout_ms: u64,
) -> Vec<Name> {
    let names: Vec<_> = (0..count).map(|number| name(format!("{prefix}{number}"))).collect();
    let make = async |name| {
        world.call(create(idle_timeout_ms).of(name)).await.expect("nothing is wrong yet");
        world.call(Ask::Request(Work::Disk).of(name)).await.expect("nothing is wrong yet");
    };
    for batch in names.chunks(50) {
        join_all(batch.iter().map(make)).await;
    }
    names
}

pub async fn count(world: &World, name: &Name) -> Result<Reply, Failure> {
    world.call(Ask::Request(Work::Count).of(name)).await
}

pub async fn count_at(world: &World, host: &Arc<Host>, name: &Name) -> Result<Reply, Failure> {
    world.call_at(host, Ask::Request(Work::Count).of(name)).await
}

pub fn code(outcome: &Result<Reply, Failure>) -> Option<Code> {
    match outcome {
        Err(Failure::Error(error)) => Some(error.code),
        _ => None,
    }
}

pub fn is_served_or_retryable(outcome: &Result<Reply, Failure>) -> bool {
    outcome.is_ok() || code(outcome).is_some_and(Code::is_retryable)
}

/// A machine's epoch, going by the bucket.
pub fn epoch(world: &World, name: &Name) -> Epoch {
    world.oracle().tail(&LogName::machine(name)).expect("it was created").epoch
}

pub fn epochs(world: &World, names: &[Name]) -> Vec<Epoch> {
    names.iter().map(|name| epoch(world, name)).collect()
}

pub fn is_on(world: &World, name: &Name, host: &Host) -> bool {
    let oracle = world.oracle();
    let owner = oracle.tail(&LogName::machine(name)).and_then(|it| it.machine()?.owner.as_ref());
    owner.is_some_and(|incarnation| incarnation.host == host.name)
}

/// Those of `names` that `host` owns, of which there must be some.
pub fn owned_by(world: &World, names: &[Name], host: &Host) -> Vec<Name> {
    let owned: Vec<_> = names.iter().filter(|name| is_on(world, name, host)).cloned().collect();
    assert!(!owned.is_empty(), "{} owns nothing", host.name);
    owned
}

pub fn owned_by_any(world: &World, names: &[Name], hosts: &[Arc<Host>]) -> Vec<Name> {
    let is_theirs = |name: &&Name| hosts.iter().any(|host| is_on(world, name, host));
    names.iter().filter(is_theirs).cloned().collect()
}

pub fn incarnation(host: &Host) -> IncarnationId {
    host.node().expect("it has started").incarnation_id()
}

/// Demands that the lease of a `host` that is stopped ends within 10 s.
pub async fn await_lease_end(world: &World, host: &Host) {
    assert!(world.until(seconds(10), || world.oracle().holder(incarnation(host)).is_none()).await);
}

/// Demands that, with no request, the lease of a `host` that has just been stopped ends and `name`
/// is taken over. Both have 10 s between them, besides the 20 s that the host is given to return.
pub async fn await_unasked_rescue(world: &World, host: &Host, name: &Name) {
    let due = world.now() + seconds(10 + 20);
    await_lease_end(world, host).await;
    assert!(world.until(due - world.now(), || !is_on(world, name, host)).await);
}

/// A machine's owner, and the other hosts.
pub fn owner_and_others(world: &World, name: &Name) -> (Arc<Host>, Vec<Arc<Host>>) {
    let (mut owner, others): (Vec<_>, _) =
        world.hosts().into_iter().partition(|host| is_on(world, name, host));
    (owner.pop().expect("it has a live owner"), others)
}

/// How many leases have ended, whether by their holders' doing or by others'.
pub fn leases_given_up(world: &World) -> u64 {
    let oracle = world.oracle();
    oracle.counted("leases resigned") + oracle.counted("leases ended")
}

pub fn split(world: &World, one: &[Arc<Host>], other: &[Arc<Host>]) -> Fault {
    world.break_network(NetworkFault::Cut([ways(one, other), ways(other, one)].concat()))
}

/// Every call has `symptom`, for one host or for all.
pub fn bucket(host: Option<&Host>, symptom: Symptom) -> BucketFault {
    let process = host.map(|host| host.process.id());
    BucketFault { process, percent: 100, spares_leases: false, symptom }
}

/// Gives every call of `host` this `symptom`. If its peers could relay for it, it is cut off from them too.
pub fn keep_from_bucket(world: &World, host: &Arc<Host>, symptom: Symptom) -> Vec<Fault> {
    let (alone, peers): (Vec<_>, _) =
        world.hosts().into_iter().partition(|it| Arc::ptr_eq(it, host));
    let cut = world.setup.has_relays.then(|| split(world, &alone, &peers));
    cut.into_iter().chain([world.break_bucket(bucket(Some(host), symptom))]).collect()
}

/// For `length`, asks every machine through every one of `entries` each second. Returns the
/// outcomes.
pub async fn traffic(
    world: &World,
    entries: &[Arc<Host>],
    names: &[Name],
    length: Duration,
) -> Vec<Result<Reply, Failure>> {
    let ask = async |second, entry, name| {
        world.executor.sleep(seconds(second) + world.chance.millis(0..1000)).await;
        count_at(world, entry, name).await
    };
    let mut requests = Vec::new();
    for second in 0..length.as_secs() {
        for entry in entries {
            requests.extend(names.iter().map(|name| ask(second, entry, name)));
        }
    }
    join_all(requests).await
}

/// Asks until the machine answers. Every error before that must be retryable, and come within 10 s.
pub async fn refused_in_time_until_served(world: &World, entry: &Arc<Host>, name: &Name) {
    loop {
        let began = world.now();
        let Err(failure) = count_at(world, entry, name).await else { return };
        let is_retryable =
            matches!(&failure, Failure::Error(error) if matches!(error.code.status(), 502 | 503));
        assert!(is_retryable && world.now() - began <= seconds(10), "{failure:?}");
        world.pass_ms(100).await;
    }
}
