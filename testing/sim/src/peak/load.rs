//! Requests for many machines, from clients that retry.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use parking_lot::Mutex;
use roost_types::{LogName, Name, Settings};
use tokio::sync::Semaphore;

use super::Traffic;
use crate::{Ask, Call, Failure, Host, ProcessId, Work, World, name};

/// A host gets this many requests a second, and one in ten wakes a machine.
const REQUESTS_PER_HOST_S: u32 = 75;
const WAKE_EVERY: u64 = 10;
const IDLE_TIMEOUT: Duration = Duration::from_millis(2500);
/// A machine that was woken gets requests for this long, which is too short for it to fall asleep.
const IN_USE_FOR: Duration = Duration::from_millis(2400);
/// After that it is left alone for this long, so that the next request finds it asleep.
const RESTS_FOR: Duration = Duration::from_millis(3500);
/// Each generator serves this many hosts, has its own popular machines, and has so many sockets.
const HOSTS_PER_GENERATOR: usize = 50;
const GENERATOR_SOCKETS: usize = 16_384;
/// In [`Traffic::Zipf`], the idle timeout and the exponent.
const SHORT_IDLE_TIMEOUT: Duration = Duration::from_secs(1);
const SKEW: f64 = 0.8;
const HEALTH_CHECK_INTERVAL: Duration = Duration::from_secs(2);
const RETRY_AFTER: Duration = Duration::from_millis(500);
/// A request is retried for this long from when it was due.
const GIVE_UP_AFTER: Duration = Duration::from_secs(30);

/// A machine of the load.
pub struct Machine {
    name: Name,
    has_volume: bool,
}

/// What became of one request.
#[derive(Clone, Copy)]
pub struct Request {
    pub due: Duration,
    pub machine: usize,
    /// Whether its machine was meant to be asleep.
    pub is_wake: bool,
    /// Whether it had to wait for a write to a volume, and so for the bucket.
    pub needs_bucket: bool,
    /// From when it was due, through its retries. [`Duration::MAX`] if it was never served.
    pub wait: Duration,
}

/// An attempt that a host answered with an error.
#[derive(Clone, Copy)]
pub struct Refusal {
    pub sent: Duration,
    pub took: Duration,
    /// Whether it was a 502, which leaves the client in doubt.
    pub is_in_doubt: bool,
}

/// All that clients have seen.
#[derive(Default)]
pub struct Record {
    pub requests: Vec<Request>,
    pub refusals: Vec<Refusal>,
}

/// The machines, and their clients.
pub struct Load {
    world: World,
    traffic: Traffic,
    /// How many times its usual rate the load has for now.
    pub surge: Mutex<u32>,
    machines: Vec<Machine>,
    sockets: Semaphore,
    /// The hosts that clients try, as they were a moment ago.
    entrances: Mutex<Vec<Arc<Host>>>,
    /// Those that have failed their health check, if that is made.
    unhealthy: Mutex<Vec<ProcessId>>,
    pub record: Mutex<Record>,
}

impl Load {
    /// Creates `count` machines, and has each answer once. A tenth of the probes have a volume.
    pub async fn prepare(world: &World, count: usize, traffic: Traffic) -> Arc<Self> {
        let is_linux = world.setup.has_linux_guests;
        let machine =
            |n| Machine { name: name(format!("m{n}")), has_volume: n % 10 == 0 && !is_linux };
        let timeout = if traffic == Traffic::Zipf { SHORT_IDLE_TIMEOUT } else { IDLE_TIMEOUT };
        let mut settings = Settings {
            memory_mib: 8,
            disk_mib: 8,
            idle_timeout_ms: timeout.as_millis() as u64,
            ..Settings::default()
        };
        if is_linux {
            (settings.image, settings.pause) = (name("base"), true);
            world.make_image(&settings.image, settings.shape()).await;
        }
        let load = Self {
            world: world.clone(),
            traffic,
            surge: Mutex::new(1),
            machines: (0..count).map(machine).collect(),
            sockets: Semaphore::new(GENERATOR_SOCKETS * world.setup.hosts / HOSTS_PER_GENERATOR),
            entrances: world.hosts().into(),
            unhealthy: Mutex::default(),
            record: Mutex::default(),
        };
        for batch in load.machines.chunks(world.setup.hosts.min(250) * 2) {
            join_all(batch.iter().map(|machine| load.create(machine, &settings))).await;
        }
        Arc::new(load)
    }

    async fn create(&self, Machine { name, has_volume }: &Machine, settings: &Settings) {
        let settings = Settings { volume: has_volume.then(|| name.clone()), ..settings.clone() };
        let asks = [Ask::Create { settings, is_named: true }, Ask::Request(Work::Count)];
        for ask in has_volume.then_some(Ask::CreateVolume).into_iter().chain(asks) {
            self.call(ask.of(name)).await.expect("nothing is wrong yet");
        }
    }

    /// Keeps clients away from the hosts that struggle until `end`, as a load balancer would.
    pub async fn check_health(&self, end: Duration) {
        while self.world.now() < end {
            self.world.executor.sleep(HEALTH_CHECK_INTERVAL).await;
            let mut hosts = self.world.hosts();
            hosts.retain(|host| host.node().is_some_and(|node| node.is_struggling()));
            *self.unhealthy.lock() = hosts.iter().map(|host| host.process.id()).collect();
        }
        self.unhealthy.lock().clear();
    }

    /// For each machine, whether one of `hosts` owns it.
    pub fn owned_by(&self, hosts: &[Arc<Host>]) -> Vec<bool> {
        let oracle = self.world.oracle();
        let is_theirs = |machine: &Machine| {
            let record = oracle.tail(&LogName::machine(&machine.name));
            let owner = record.and_then(|record| record.machine()?.owner.as_ref());
            owner.is_some_and(|owner| hosts.iter().any(|host| host.name == owner.host))
        };
        self.machines.iter().map(is_theirs).collect()
    }

    /// For each machine, how often it comes to another host between `start` and `end`.
    pub async fn count_moves(&self, start: Duration, end: Duration) -> Vec<u32> {
        let (world, mut seen) = (&self.world, vec![(None, 0); self.machines.len()]);
        world.executor.sleep_until(start - RETRY_AFTER).await;
        while world.now() < end {
            for (machine, (last, moves)) in self.machines.iter().zip(&mut seen) {
                let oracle = world.oracle();
                let record = oracle.tail(&LogName::machine(&machine.name));
                if let Some(owner) = record.and_then(|it| it.machine()?.owner.as_ref()) {
                    *moves += u32::from(
                        last.replace(owner.host.clone()).is_some_and(|it| it != owner.host),
                    );
                }
            }
            world.executor.sleep(RETRY_AFTER).await;
        }
        seen.into_iter().map(|(_, moves)| moves).collect()
    }

    /// Sends `percent` of the load's requests until `end`, and waits until the last has ended. One
    /// machine of the first host gets `popular_per_s` more.
    pub async fn run(self: &Arc<Self>, percent: u32, popular_per_s: u32, end: Duration) {
        let sent =
            futures::join!(self.send_usual(percent, end), self.send_to_one(popular_per_s, end));
        let has_ended = || self.record.lock().requests.len() == sent.0 + sent.1;
        self.world.until(2 * GIVE_UP_AFTER, has_ended).await;
    }

    async fn send_to_one(self: &Arc<Self>, per_s: u32, end: Duration) -> usize {
        let (world, began) = (&self.world, self.world.now());
        let machine = self.owned_by(&world.hosts()[..1]).iter().position(|is_its| *is_its);
        let (machine, count) =
            (machine.expect("every host has some"), ((end - began) * per_s).as_secs());
        for due in (0..count).map(|number| began + Duration::from_secs(number) / per_s) {
            world.executor.sleep_until(due).await;
            let request =
                Request { due, machine, is_wake: false, needs_bucket: false, wait: Duration::MAX };
            world.spawn(self.clone().send(request));
        }
        count as usize
    }

    async fn send_usual(self: &Arc<Self>, percent: u32, end: Duration) -> usize {
        let world = &self.world;
        let gap =
            Duration::from_secs(100) / percent / REQUESTS_PER_HOST_S / world.setup.hosts as u32;
        let mut chooser: Box<dyn Chooser> = match self.traffic {
            Traffic::Reference => Box::new(Reference::new(world, self.machines.len(), gap)),
            Traffic::Zipf => Box::new(Zipf::new(world, self.machines.len())),
        };
        let (mut due, mut sent) = (world.now(), 0);
        while due < end {
            world.executor.sleep_until(due).await;
            if sent % world.setup.hosts == 0 {
                let hosts = world.hosts().into_iter().filter(|host| host.node().is_some());
                let hosts = hosts.filter(|it| !self.unhealthy.lock().contains(&it.process.id()));
                *self.entrances.lock() = hosts.filter(|it| !it.leaving.is_cancelled()).collect();
            }
            let (machine, is_wake) = chooser.next(sent as u64, due);
            let needs_bucket =
                !is_wake && self.machines[machine].has_volume && world.chance.percent(10);
            let request = Request { due, machine, is_wake, needs_bucket, wait: Duration::MAX };
            world.spawn(self.clone().send(request));
            (due, sent) = (due + gap / *self.surge.lock(), sent + 1);
        }
        sent
    }

    async fn send(self: Arc<Self>, mut request: Request) {
        let world = &self.world;
        let work = if request.needs_bucket { Work::Volume } else { Work::Count };
        let call = Ask::Request(work).of(&self.machines[request.machine].name);
        let served = async {
            let _socket = self.sockets.acquire().await;
            while self.attempt(call.clone()).await.is_err() {
                world.executor.sleep(RETRY_AFTER).await;
            }
            world.now() - request.due
        };
        request.wait = world.executor.within(GIVE_UP_AFTER, served).await.unwrap_or(Duration::MAX);
        self.record.lock().requests.push(request);
    }

    async fn attempt(&self, call: Call) -> Result<(), Failure> {
        let sent = self.world.now();
        let outcome = self.call(call).await;
        if let Err(failure @ Failure::Error(_)) = &outcome {
            let (took, is_in_doubt) = (self.world.now() - sent, !failure.is_refusal());
            self.record.lock().refusals.push(Refusal { sent, took, is_in_doubt });
        }
        outcome
    }

    async fn call(&self, call: Call) -> Result<(), Failure> {
        let host = {
            let hosts = self.entrances.lock();
            let index = self.world.chance.number().checked_rem(hosts.len() as u64);
            hosts[index.ok_or(Failure::NoAnswer)? as usize].clone()
        };
        self.world.call_at(&host, call).await.map(drop)
    }
}

/// Decides which machine each request is for.
trait Chooser {
    /// The machine for the request with this `number`, and whether it is meant to be asleep.
    fn next(&mut self, number: u64, now: Duration) -> (usize, bool);
}

/// Chooses as [`Traffic::Zipf`] says.
struct Zipf {
    world: World,
    weights: Vec<(usize, u64)>,
    asked_at: Vec<Duration>,
}

impl Zipf {
    fn new(world: &World, machines: usize) -> Self {
        // The first three are equal, or one guest's processor would limit the whole load.
        let weight = |index: usize| (1e6 * ((index + 1).max(3) as f64).powf(-SKEW)) as u64;
        let weights = (0..machines).map(|index| (index, weight(index))).collect();
        Self { world: world.clone(), weights, asked_at: vec![Duration::ZERO; machines] }
    }
}

impl Chooser for Zipf {
    fn next(&mut self, _: u64, now: Duration) -> (usize, bool) {
        let machine = self.world.chance.weighted(&self.weights).expect("there are machines");
        (machine, now - std::mem::replace(&mut self.asked_at[machine], now) > SHORT_IDLE_TIMEOUT)
    }
}

/// Chooses as [`Traffic::Reference`] says.
struct Reference {
    world: World,
    asleep: Vec<usize>,
    /// By rank of popularity, for one generator after another.
    in_use: Vec<usize>,
    /// Which of those the next machine to wake replaces.
    oldest: usize,
    /// With the time from which each counts as asleep.
    resting: VecDeque<(Duration, usize)>,
}

impl Chooser for Reference {
    fn next(&mut self, number: u64, now: Duration) -> (usize, bool) {
        let is_wake = number.is_multiple_of(WAKE_EVERY);
        (if is_wake { self.sleeper(now) } else { self.popular() }, is_wake)
    }
}

impl Reference {
    fn new(world: &World, machines: usize, gap: Duration) -> Self {
        let in_use = IN_USE_FOR.div_duration_f64(gap * WAKE_EVERY as u32) as usize;
        Self {
            world: world.clone(),
            asleep: (in_use..machines).collect(),
            in_use: (0..in_use).collect(),
            oldest: 0,
            resting: VecDeque::new(),
        }
    }

    fn sleeper(&mut self, now: Duration) -> usize {
        while let Some((_, machine)) = self.resting.pop_front_if(|(until, _)| *until <= now) {
            self.asleep.push(machine);
        }
        assert!(!self.asleep.is_empty(), "the load needs at least 50 machines a host");
        let index = self.world.chance.within(0..self.asleep.len() as u64);
        let machine = self.asleep.swap_remove(index as usize);
        let replaced = std::mem::replace(&mut self.in_use[self.oldest], machine);
        self.resting.push_back((now + RESTS_FOR, replaced));
        self.oldest = (self.oldest + 1) % self.in_use.len();
        machine
    }

    /// A machine that is awake, by Zipf's law.
    fn popular(&self) -> usize {
        let (chance, hosts) = (&self.world.chance, self.world.setup.hosts);
        let generators = hosts.div_ceil(HOSTS_PER_GENERATOR);
        let ranks = self.in_use.len() / generators;
        let share = chance.within(0..1 << 30) as f64 / f64::from(1 << 30);
        let rank = ((ranks + 1) as f64).powf(share) as usize - 1;
        self.in_use[chance.within(0..generators as u64) as usize * ranks + rank]
    }
}
