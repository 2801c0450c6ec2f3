//! A fleet, its bucket and its network, and the handles by which they are made to fail.

use std::collections::BTreeMap;
use std::net::{Ipv4Addr, SocketAddr};
use std::ops::Deref;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use parking_lot::{Mutex, MutexGuard};
use roost_chunks::{Cache, Chunks, MemoryMedium};
use roost_fence::Fence;
use roost_fence::fleet::FleetMember;
use roost_fence::lease::RideOut;
use roost_gossip::Gossip;
use roost_node::{Config, Node, Parts, Unsaved};
use roost_store::{Bucket, Class, MemoryBackend};
use roost_types::{
    Env, FleetFormat, HostName, Incarnation, IncarnationId, LogName, Name, Runtime, Safeguard, Zone,
};
use tokio::sync::oneshot;
use tokio_util::sync::CancellationToken;

use crate::Chance;
use crate::bucket::{BucketFault, NoRelay, Remote, Throttle};
use crate::executor::{Executor, Process, ProcessId};
use crate::guest::{Guests, SimDriver, SimGuest};
use crate::hardware::{Equipment, Hardware};
use crate::link::{Links, NarrowLink};
use crate::network::{NetworkFault, Port};
use crate::oracle::{Oracle, Trouble, Violation};

type FreeHandles = fn(u64) -> roost_driver::HostHandles;

/// How long a real host answers its peers after it has left the fleet.
const LINGER_AFTER_LEAVING: Duration = Duration::from_millis(500);
/// The threads that a real host has by default, for requests and for commits.
pub(crate) const SERVING_THREADS: usize = 2;
const COMMIT_THREADS: usize = 1;
/// When a real host that has priority lends it to threads that get no core.
const BOOSTED_AFTER: Duration = Duration::from_millis(1500);
const TRUE_RATE_PPM: u64 = 1_000_000;

/// What stays the same throughout a simulation.
#[derive(Clone, Debug)]
pub struct Setup {
    /// How many hosts it starts with.
    pub hosts: usize,
    /// Over how many zones the hosts are dealt, in the order of their addresses. With 0, none has one.
    pub zones: usize,
    /// What they run on, unless work is to take no time.
    pub hardware: Option<Hardware>,
    /// Whether they may raise the priority of their liveness threads, as with `CAP_SYS_NICE`.
    pub has_priority: bool,
    /// Whether this is a measurement under heavy load. The oracle then lets it go on past a late
    /// answer or a lost lease, and leaves out the checks of names, forks and attachments that look
    /// through every call or every log.
    pub is_measured: bool,
    /// The slots of each.
    pub slots: u32,
    /// Whether slots may run out, which excuses refusals.
    pub is_crowded: bool,
    /// Whether random clients make large guests, and the nemesis narrows links.
    pub has_large_guests: bool,
    /// Whether guests cost what emulated Linux machines do. That needs [`Hardware`].
    pub has_linux_guests: bool,
    /// Whether a request costs such a guest more for each other that it has, as with a thread for each.
    pub guests_slow_in_crowds: bool,
    /// The size of each host's cache.
    pub cache_pages: u64,
    /// Each clock is fast or slow by up to this many millionths.
    pub drift_ppm: u64,
    /// The most that each way to a healthy bucket takes.
    pub bucket_ms: u64,
    /// The most objects in a page of a listing.
    pub listing_page: usize,
    /// Hosts treat the index as if it had at least so many rows.
    pub index_rows: usize,
    /// How many polls are held up for a moment.
    pub hiccup_percent: u64,
    /// If set, every machine that a client creates is to be deleted this long afterwards.
    pub timeout_s: Option<u32>,
    /// The `--ride-out-s` of every host.
    pub ride_out: Duration,
    /// Whether that flag is given even if it is the default for one zone.
    pub has_ride_out_flag: bool,
    /// How many paused guests each host has room for.
    pub paused_guests: u64,
    /// Whether flushes save the guests' memory, as they do a Linux guest's.
    pub flushes_memory: bool,
    /// The `--max-format` of every host, if that is set.
    pub max_format: Option<FleetFormat>,
    /// Whether peers relay a host's calls to the bucket. Those of format 5 do not.
    pub has_relays: bool,
    /// With more orphans than this, those that need no owner get none.
    pub max_sleepers_claimed: usize,
    /// A planted bug.
    pub removed: Option<Safeguard>,
}

impl Setup {
    /// Whether hosts' clocks may be further out than the promises assume.
    pub(crate) fn has_wrong_clocks(&self) -> bool {
        self.drift_ppm > Self::default().drift_ppm
    }

    /// The same, but a host that loses its own way to the bucket has no other.
    pub fn without_relays(self) -> Self {
        Self { has_relays: false, ..self }
    }
}

impl Default for Setup {
    fn default() -> Self {
        Self {
            hosts: 3,
            zones: 0,
            hardware: None,
            has_priority: false,
            is_measured: false,
            slots: 1000,
            is_crowded: false,
            has_large_guests: false,
            has_linux_guests: false,
            guests_slow_in_crowds: false,
            cache_pages: 4096,
            drift_ppm: 20_000,
            bucket_ms: 30,
            listing_page: 1000,
            index_rows: 0,
            hiccup_percent: 1,
            timeout_s: None,
            ride_out: roost_types::tuning::DEFAULT_RIDE_OUT,
            has_ride_out_flag: false,
            paused_guests: 1000,
            flushes_memory: false,
            max_format: None,
            has_relays: true,
            max_sleepers_claimed: roost_node::MAX_SLEEPERS_CLAIMED,
            removed: None,
        }
    }
}

/// How a simulation went.
#[derive(Debug)]
pub struct Outcome {
    /// The first promise that was broken, which ended it.
    pub violation: Option<Violation>,
    /// Equal for two runs only if every task ran at the same times.
    pub fingerprint: u64,
    /// How much virtual time it took.
    pub simulated: Duration,
    /// How often things of note happened.
    pub counts: BTreeMap<&'static str, u64>,
}

impl Setup {
    pub(crate) fn ride_outs(&self) -> RideOut {
        let is_given =
            self.has_ride_out_flag || self.ride_out != roost_types::tuning::DEFAULT_RIDE_OUT;
        RideOut::new(is_given.then_some(self.ride_out), self.zones > 0)
    }
}

/// One process of a host.
pub struct Host {
    /// Its `--name`.
    pub name: HostName,
    /// The process.
    pub process: Process,
    /// Its cache's disk.
    pub medium: MemoryMedium,
    /// Its clock, its tasks and its chance.
    pub env: Env,
    pub(crate) bucket: Bucket,
    pub(crate) port: Port,
    pub(crate) leaving: CancellationToken,
    node: OnceLock<Node>,
}

impl Host {
    /// Its node, once that has a lease.
    pub fn node(&self) -> Option<Node> {
        self.node.get().cloned()
    }

    /// Its peer port.
    pub fn address(&self) -> SocketAddr {
        self.port.address
    }
}

/// Everything in one simulation. Clones share it.
#[derive(Clone)]
pub struct World(Arc<Shared>);

/// What a [`World`] consists of.
pub struct Shared {
    /// What it was made with.
    pub setup: Setup,
    /// Its chance.
    pub chance: Chance,
    /// Its scheduler and true clock.
    pub executor: Executor,
    /// What the bucket holds.
    pub store: MemoryBackend,
    /// The bucket's limit on calls.
    pub throttle: Mutex<Throttle>,
    /// How many leases a listing leaves out. No store may do that, but no ownership rests on a
    /// listing, so this excuses only a 507 that overlooks the slots of a host that was left out.
    pub unlisted_lease_percent: Mutex<u64>,
    /// The store fails every read of a key that begins with one of these. This excuses nothing.
    pub unreadable_prefixes: Mutex<Vec<String>>,
    /// It answers every read of a key that begins with one of these with `SlowDown`. This excuses nothing.
    pub throttled_prefixes: Mutex<Vec<String>>,
    /// Whether a knock across a cut is refused, as by a firewall that rejects and does not drop.
    pub cuts_reject: Mutex<bool>,
    /// The store fails this log's entries, and takes its side packs. This excuses nothing.
    pub failing_entries: Mutex<Option<LogName>>,
    /// The store is full, and fails every write that has pages. This excuses nothing.
    pub is_store_full: Mutex<bool>,
    /// Every write to this log vanishes. This excuses nothing.
    pub swallowed_log: Mutex<Option<LogName>>,
    /// Every write to this log gets `SlowDown`. This excuses nothing.
    pub throttled_log: Mutex<Option<LogName>>,
    /// Every write to this log gets 409, as if it raced with another. This excuses nothing.
    pub contended_log: Mutex<Option<LogName>>,
    /// The newest format that the hosts which start from now on read.
    pub max_format: Mutex<Option<FleetFormat>>,
    pub(crate) links: Mutex<Links>,
    pub(crate) bucket_faults: Mutex<BTreeMap<u64, BucketFault>>,
    pub(crate) network_faults: Mutex<BTreeMap<u64, NetworkFault>>,
    /// Is told of the next process that sends a write other than a lease.
    pub(crate) next_writer: Mutex<Option<oneshot::Sender<ProcessId>>>,
    /// Has the next guest write to its root disk, and then fail to start.
    pub next_start_fails: Mutex<bool>,
    /// Whether the guests that start from now on never park.
    pub no_guest_parks: Mutex<bool>,
    /// Whether every guest says at a capture that it may have cached files, as if a job never stopped writing.
    pub no_cache_is_empty: Mutex<bool>,
    /// While this is set, every start fails after so long.
    pub starts_fail_after: Mutex<Option<Duration>>,
    /// While this is set, every other start takes so much longer.
    pub starts_take: Mutex<Option<Duration>>,
    /// Has the next guest write this many pages of zeros at the end of its root disk as it starts.
    pub next_start_zeroes: Mutex<u64>,
    /// Has the next guest do this work, and then take two seconds to finish starting.
    pub next_start_lingers: Mutex<Option<crate::guest::Work>>,
    /// For how long such a start lingers.
    pub start_lingers_for: Mutex<Duration>,
    pub(crate) guests: Mutex<Guests>,
    /// The memory that each host finds, by its address. The others have no limit.
    pub memory: Mutex<BTreeMap<SocketAddr, roost_driver::HostMemory>>,
    /// What is left to a host that has so many guests, if there is a limit.
    pub free_handles: Mutex<Option<FreeHandles>>,
    /// What each host runs guests on, by its address. The others' guests can be resumed anywhere.
    pub platforms: Mutex<BTreeMap<SocketAddr, roost_types::Platform>>,
    /// What every guest says that it runs.
    pub software: Mutex<Option<roost_types::Software>>,
    pub(crate) equipment: Equipment,
    oracle: Mutex<Oracle>,
    /// Runs clients, faults, and whatever is between hosts.
    pub(crate) process: Process,
    /// The process at each address that has been used, unless it has ended.
    hosts: Mutex<BTreeMap<SocketAddr, Option<Arc<Host>>>>,
}

impl Deref for World {
    type Target = Shared;
    fn deref(&self) -> &Shared {
        &self.0
    }
}

/// A fault, which lasts until this is dropped.
#[must_use = "dropping a fault ends it"]
pub struct Fault {
    world: World,
    id: u64,
    paused: Option<Process>,
    /// A further trouble, which ends with this one.
    besides: Option<Box<Fault>>,
}

impl Drop for Fault {
    fn drop(&mut self) {
        self.world.bucket_faults.lock().remove(&self.id);
        self.world.network_faults.lock().remove(&self.id);
        self.world.links.lock().narrowings.remove(&self.id);
        self.paused.iter().for_each(Process::resume);
        self.world.oracle().troubles.end(self.id, self.world.now());
    }
}

impl World {
    /// Starts a fleet and runs `script` on it, until that is done or a promise is broken.
    pub fn run(chance: Chance, setup: Setup, script: impl AsyncFnOnce(World)) -> Outcome {
        let executor = Executor::new(chance.clone(), setup.hiccup_percent);
        let store = MemoryBackend::default();
        let oracle = Oracle::new(executor.clone(), store.clone(), &setup);
        let broken = oracle.broken.clone();
        let world = Self(Arc::new(Shared {
            process: executor.process(TRUE_RATE_PPM, None),
            equipment: setup.hardware.map(|it| Equipment::new(&executor, it)).unwrap_or_default(),
            max_format: setup.max_format.into(),
            setup,
            chance,
            executor,
            store,
            throttle: Mutex::default(),
            unlisted_lease_percent: Mutex::default(),
            unreadable_prefixes: Mutex::default(),
            throttled_prefixes: Mutex::default(),
            cuts_reject: Mutex::default(),
            failing_entries: Mutex::default(),
            is_store_full: Mutex::default(),
            swallowed_log: Mutex::default(),
            throttled_log: Mutex::default(),
            contended_log: Mutex::default(),
            links: Mutex::default(),
            bucket_faults: Mutex::default(),
            network_faults: Mutex::default(),
            next_writer: Mutex::default(),
            next_start_fails: Mutex::default(),
            no_guest_parks: Mutex::default(),
            no_cache_is_empty: Mutex::default(),
            starts_fail_after: Mutex::default(),
            starts_take: Mutex::default(),
            next_start_zeroes: Mutex::default(),
            next_start_lingers: Mutex::default(),
            start_lingers_for: Mutex::new(Duration::from_secs(2)),
            guests: Mutex::default(),
            memory: Mutex::default(),
            free_handles: Mutex::default(),
            platforms: Mutex::default(),
            software: Mutex::default(),
            oracle: Mutex::new(oracle),
            hosts: Mutex::default(),
        }));
        (0..world.setup.hosts).for_each(|_| drop(world.add_host()));
        world.executor.block_on(async {
            tokio::select! {
                biased;
                () = broken.cancelled() => {}
                () = script(world.clone()) => world.oracle().check_causes(),
            }
        });
        let (violation, counts) = world.oracle().conclude();
        let (fingerprint, simulated) = (world.executor.fingerprint(), world.now());
        world.executor.stop();
        let hosts = std::mem::take(&mut *world.hosts.lock());
        drop(hosts);
        Outcome { violation, fingerprint, simulated, counts }
    }

    /// What knows everything.
    pub fn oracle(&self) -> MutexGuard<'_, Oracle> {
        self.0.oracle.try_lock().expect("the oracle is not asked from within itself")
    }

    /// True time since the start.
    pub fn now(&self) -> Duration {
        self.executor.now()
    }

    /// The true date, which is also the bucket's.
    pub fn unix_time_ms(&self) -> u64 {
        crate::executor::START_UNIX_MS + self.now().as_millis() as u64
    }

    /// Lets `ms` milliseconds pass.
    pub async fn pass_ms(&self, ms: u64) {
        self.executor.sleep(Duration::from_millis(ms)).await;
    }

    /// Waits for up to `limit` until `holds`, and says whether it did.
    pub async fn until(&self, limit: Duration, mut holds: impl FnMut() -> bool) -> bool {
        let (give_up, every) = (self.now() + limit, limit / 200);
        while !holds() {
            if self.now() >= give_up {
                return false;
            }
            self.executor.sleep(every).await;
        }
        true
    }

    /// Runs a task outside any host.
    pub fn spawn(&self, task: impl Future<Output = ()> + Send + 'static) {
        self.process.spawn(Box::pin(task));
    }

    /// The hosts whose processes exist, by address.
    pub fn hosts(&self) -> Vec<Arc<Host>> {
        self.hosts.lock().values().flatten().cloned().collect()
    }

    /// The process `id`, and those that gossip has told it are alive.
    pub(crate) fn processes_known_to(&self, id: ProcessId) -> Vec<ProcessId> {
        let node =
            self.hosts().into_iter().find(|it| it.process.id() == id).and_then(|it| it.node());
        let peers = node.map(|node| node.peers()).unwrap_or_default();
        let peers = peers.into_iter().filter_map(|address| self.listener(address));
        peers.map(|host| host.process.id()).chain([id]).collect()
    }

    pub(crate) fn listener(&self, address: SocketAddr) -> Option<Arc<Host>> {
        self.hosts.lock().get(&address).cloned().flatten()
    }

    /// The guests that are running or frozen.
    pub fn guests(&self) -> Vec<Arc<SimGuest>> {
        let mut guests = self.guests.lock();
        guests.retain(|_, guest| guest.strong_count() > 0);
        guests.values().filter_map(|guest| guest.upgrade()).filter(|it| it.is_alive()).collect()
    }

    /// Starts a host with a new name, a new address and an empty cache.
    pub fn add_host(&self) -> Arc<Host> {
        let number = self.hosts.lock().len();
        self.add_host_named(format!("host-{number}").parse().expect("the name is lawful"))
    }

    /// Starts a host with a new address and an empty cache. Another may have its `name` too.
    pub fn add_host_named(&self, name: HostName) -> Arc<Host> {
        let number = self.hosts.lock().len() as u32;
        let address = SocketAddr::from((Ipv4Addr::from_bits(0x0a00_0000 + number), 7000));
        self.start(name, address, MemoryMedium::default())
    }

    /// The zone of the host at `address`.
    pub fn zone_at(&self, address: SocketAddr) -> Option<Zone> {
        let number = self.hosts.lock().range(..address).count().checked_rem(self.setup.zones)?;
        Some(format!("zone-{number}").parse().expect("the name is lawful"))
    }

    /// Starts a host that has ended again, with the same name, address and cache disk.
    pub fn restart(&self, old: &Host) -> Arc<Host> {
        self.start(old.name.clone(), old.address(), old.medium.clone())
    }

    fn start(&self, name: HostName, address: SocketAddr, medium: MemoryMedium) -> Arc<Host> {
        let drift = self.setup.drift_ppm;
        let drift = self.chance.one_of([0, 2 * drift, self.chance.within(0..2 * drift + 1)]);
        let rate_ppm = TRUE_RATE_PPM - self.setup.drift_ppm + drift;
        let process = self.executor.process(rate_ppm, self.setup.removed);
        let threads = |count, max_wait| self.on_threads(&process, address, count, max_wait);
        let process = threads(SERVING_THREADS, BOOSTED_AFTER)
            .with_others(threads(COMMIT_THREADS, BOOSTED_AFTER), threads(1, Duration::ZERO));
        let may_starve = self.setup.hardware.is_some() && !self.setup.has_priority;
        let env = Env::new(process.clone()).with_may_starve(may_starve);
        let env = self.max_format.lock().into_iter().fold(env, Env::with_max_format);
        let (world, id) = (self.clone(), process.id());
        tracing::info!(%name, %address, process = id.0, rate_ppm, "starting a host");

        let port = Port::new(world.clone(), process.clone(), address);
        let bucket =
            Bucket::new(env.clone(), Arc::new(Remote { world: world.clone(), process: id }));
        if !self.setup.has_relays {
            bucket.set_relay(Arc::new(NoRelay));
        }
        let cache = Cache::in_memory(medium.clone(), self.setup.cache_pages << 12);
        let chunks = Chunks::new(env.clone(), bucket.clone(), cache);
        let network = Arc::new(port.clone());
        let driver = Arc::new(SimDriver {
            world,
            env: env.clone(),
            bucket: bucket.clone(),
            process: id,
            address,
            cached: Mutex::default(),
        });
        let starts_at_once = if self.setup.hardware.is_some() { 2 * SERVING_THREADS } else { 8 };
        let (slots, ride_out) = (self.setup.slots, self.setup.ride_outs());
        let config = Config {
            host: name.clone(),
            build: "simulated",
            zone: self.zone_at(address),
            address,
            slots,
            starts_at_once,
            linux_starts_at_once: self.setup.hardware.map_or(1, |hardware| 2 * hardware.cores),
            paused_bytes: self.setup.paused_guests * crate::guest::FROZEN_BYTES,
            ride_out,
            max_sleepers_claimed: self.setup.max_sleepers_claimed,
        };
        let (leaving, node) = Default::default();
        let host = Arc::new(Host {
            name,
            process,
            medium,
            env,
            bucket: bucket.clone(),
            port,
            leaving,
            node,
        });
        let started = host.clone();
        host.env.spawn(async move {
            let env = started.env.clone();
            let fleet = join_fleet(&env, &bucket).await;
            let parts = Parts { env, bucket, fleet, network, chunks, driver };
            let node = Node::start(config, parts).await;
            node.pretend_index_has(started.port.world.setup.index_rows);
            if started.port.world.setup.hardware.is_some() {
                started.env.spawn(started.port.clone().maintain(node.clone()));
            }
            started.node.get_or_init(|| node);
        });
        self.hosts.lock().insert(address, Some(host.clone()));
        host
    }

    /// As `kill -9`. False if the process had already ended.
    pub fn kill(&self, host: &Host) -> bool {
        let was_alive = !host.process.is_dead();
        if was_alive {
            self.oracle().troubles.flash(Trouble::Killed(host.process.id()), self.now());
            self.end(host);
        }
        was_alive
    }

    /// Does what the crash monitor of a killed host does, as that host and at any later time.
    pub async fn send_crash_monitor(&self, host: &Host) {
        let Some(node) = host.node() else { return };
        let (incarnation, env) = (node.incarnation_id(), Env::new(self.process.clone()));
        let remote = Remote { world: self.clone(), process: host.process.id() };
        let fence = Fence::new(env.clone(), Bucket::new(env, Arc::new(remote)));
        for wake in node.fence().wakes().of(incarnation) {
            fence.wakes().note(incarnation, wake);
        }
        if fence.end_lease_of_dead(incarnation).await.is_ok() {
            self.oracle().count("crash monitors");
        }
    }

    /// Has a bystander tell the fleet by gossip that the lease of `host` has ended, which is false.
    pub async fn announce_false_lease_end(&self, host: &Host) {
        let id = host.node().expect("it has a lease").incarnation_id();
        let victim = Incarnation { id, host: host.name.clone(), address: host.address() };
        let address = SocketAddr::from((Ipv4Addr::BROADCAST, 7000));
        let port = Port::new(self.clone(), self.process.clone(), address);
        let env = Env::new(self.process.clone()).scoped();
        let bystander = Incarnation { id: IncarnationId(env.random()), address, ..victim.clone() };
        let gossip = Gossip::start(env.clone(), Arc::new(port), bystander);
        let tell = async move {
            assert!(gossip.catch_up(&[victim]).await);
            gossip.announce_ended(id);
        };
        self.process.run(tell).await;
        self.pass_ms(500).await;
        env.cancel();
    }

    fn end(&self, host: &Host) {
        tracing::info!(name = %host.name, process = host.process.id().0, "a host ends");
        host.process.kill();
        self.oracle().host_ended(host.process.id());
        self.hosts.lock().insert(host.address(), None);
    }

    /// As SIGTERM; returns when the process has gone. False if something else ended it.
    pub async fn terminate(&self, host: &Arc<Host>) -> bool {
        tracing::info!(name = %host.name, "SIGTERM");
        host.leaving.cancel();
        let Some(node) = host.node() else { return self.kill(host) };
        let env = host.env.clone();
        let leave = host.process.run(async move {
            let outcome = node.shut_down().await;
            env.sleep(LINGER_AFTER_LEAVING).await;
            node.end_lease().await;
            env.sleep(LINGER_AFTER_LEAVING).await;
            outcome
        });
        let outcome = leave.await;
        // What others took is judged when they take it.
        if let Some(Err(error @ (Unsaved::OutOfTime(_) | Unsaved::NeverPaused(_)))) = outcome {
            self.oracle().report("back-only-on-crash", format!("{} left: {error}", host.name));
        }
        let has_left = outcome.is_some() && !host.process.is_dead();
        if has_left {
            self.end(host);
        }
        has_left
    }

    /// Tells the oracle that something is wrong, which excuses some things for a time.
    pub fn trouble(&self, trouble: Trouble) -> Fault {
        let id = self.oracle().troubles.begin(trouble, self.now());
        Fault { world: self.clone(), id, paused: None, besides: None }
    }

    /// As SIGSTOP, or a loop that hangs.
    pub fn pause(&self, host: &Host) -> Fault {
        tracing::info!(name = %host.name, "pausing a host");
        host.process.pause();
        let mut fault = self.trouble(Trouble::Paused(host.process.id()));
        fault.paused = Some(host.process.clone());
        fault
    }

    /// Takes a volume from its writer, which no host does while the volume's machine is owned.
    pub async fn seize_volume(&self, name: &Name) {
        let remote = Remote { world: self.clone(), process: self.process.id() };
        let env = Env::new(self.process.clone());
        let log = Fence::new(env.clone(), Bucket::new(env, Arc::new(remote)));
        let log = log.log(LogName::volume(name));
        let last = self.oracle().tail(log.name()).cloned().expect("there is such a volume");
        let claimed = log.claim(Some(&last), last.epoch, last.state.clone(), Class::Waiting).await;
        claimed.expect("its writer is idle");
        self.oracle().volume_was_seized(&last);
    }

    /// Makes the bucket unwell.
    pub fn break_bucket(&self, how: BucketFault) -> Fault {
        tracing::info!(?how, "breaking the bucket");
        let fault = self.trouble(Trouble::Bucket(how.process));
        self.bucket_faults.lock().insert(fault.id, how);
        fault
    }

    /// Narrows the link from `host` to the bucket.
    pub fn narrow_link(&self, host: &Host, how: NarrowLink) -> Fault {
        tracing::info!(name = %host.name, ?how, "narrowing a link");
        let (id, mut links) = (host.process.id(), self.links.lock());
        let mut fault = self.trouble(Trouble::NarrowLink(id));
        let is_below_floor = !links.keeps_to_floor(id, how, self.now());
        fault.besides = is_below_floor.then(|| Box::new(self.trouble(Trouble::BelowFloor(id))));
        links.narrowings.insert(fault.id, (id, how));
        fault
    }

    /// Makes the network unwell.
    pub fn break_network(&self, mut how: NetworkFault) -> Fault {
        if let NetworkFault::Cut(pairs)
        | NetworkFault::Deaf(pairs)
        | NetworkFault::DeafToGossip(pairs) = &mut how
        {
            pairs.sort_unstable();
        }
        tracing::info!(?how, "breaking the network");
        let is_unheard = |host: &Arc<Host>| match &how {
            NetworkFault::Cut(pairs) | NetworkFault::Deaf(pairs) => {
                pairs.iter().any(|&(from, to)| [from, to].contains(&host.address()))
            }
            NetworkFault::DeafToGossip(_) => false,
            NetworkFault::Lossy { .. } => true,
        };
        let mut fault = self.trouble(Trouble::Network);
        for host in self.hosts().into_iter().filter(is_unheard) {
            let mut unheard = self.trouble(Trouble::Unheard(host.process.id()));
            unheard.besides = fault.besides.take();
            fault.besides = Some(Box::new(unheard));
        }
        self.network_faults.lock().insert(fault.id, how);
        fault
    }
}

/// Every way from one of `from` to one of `to`.
pub fn ways(from: &[Arc<Host>], to: &[Arc<Host>]) -> Vec<(SocketAddr, SocketAddr)> {
    from.iter().flat_map(|from| to.iter().map(|to| (from.address(), to.address()))).collect()
}

/// Waits for the bucket, as a supervisor does by starting the host again.
async fn join_fleet(env: &Env, bucket: &Bucket) -> FleetMember {
    let fence = Fence::new(env.clone(), bucket.clone());
    loop {
        match fence.join_fleet(|_| vec!["the only key".into()]).await {
            Ok(member) => return member,
            Err(error) => assert!(error.is_transient(), "{error}"),
        }
        env.sleep(env.jitter(Duration::from_millis(200))).await;
    }
}
