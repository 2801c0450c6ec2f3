//! Faults, at times and in a mix that the seed decides. They overlap freely.

use std::sync::Arc;
use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use roost_driver::Guest;

use crate::Chance;
use crate::bucket::{BucketFault, Symptom};
use crate::client::Failure;
use crate::link::{NarrowLink, Queue};
use crate::network::NetworkFault;
use crate::oracle::Trouble;
use crate::world::{Fault, Host, Setup, World, ways};

/// How many hosts may join a fleet, beyond those that it began with.
const MAX_JOINED_HOSTS: usize = 4;

/// In a fleet of this size most hosts are no candidates to witness any one lease.
const LARGE_FLEET: usize = 18;

/// For how long links stay narrow after the last call, so that its flush falls due meanwhile.
const NARROW_AFTER_CALLS: Duration = Duration::from_secs(65);

/// Which faults one simulation has.
#[derive(Clone, Debug)]
pub struct Nemesis {
    /// The longest pause between two faults.
    pub gap_ms: u64,
    mix: Vec<(FaultKind, u64)>,
}

#[derive(Clone, Copy, Debug)]
enum FaultKind {
    Kill,
    KillAll,
    Pause,
    Starve,
    Partition,
    OneWay,
    Partial,
    Lossy,
    BucketAway,
    BucketFlaky,
    BucketSlow,
    UnevenOutage,
    LostRoute,
    Deafness,
    UnlistedLeases,
    Cache,
    CrashGuest,
    HangGuest,
    BusyGuest,
    WallClock,
    Descriptors,
    Terminate,
    Drain,
    Join,
}

impl Nemesis {
    /// Leaves out some kinds of fault and stresses others. One seed in ten has only planned
    /// changes, under which nothing may be refused.
    ///
    /// With large guests that is every other seed, since few other faults leave flushes promised.
    pub fn draw(chance: &Chance, setup: &Setup) -> Self {
        let has_computers = setup.hardware.is_some();
        let unplanned = [
            (FaultKind::Kill, 4),
            (FaultKind::KillAll, 1),
            (FaultKind::Pause, 6),
            (FaultKind::Starve, if has_computers { 10 } else { 0 }),
            (FaultKind::Partition, 3),
            (FaultKind::OneWay, 2),
            (FaultKind::Partial, 2),
            (FaultKind::Lossy, 2),
            (FaultKind::BucketAway, 4),
            (FaultKind::BucketFlaky, 6),
            (FaultKind::BucketSlow, 3),
            (FaultKind::UnlistedLeases, 2),
            (FaultKind::CrashGuest, 2),
            (FaultKind::HangGuest, 1),
            (FaultKind::BusyGuest, 2),
        ];
        let harmless = [
            (FaultKind::Cache, 3),
            (FaultKind::WallClock, 1),
            (FaultKind::Descriptors, 1),
            (FaultKind::Terminate, 3),
            (FaultKind::Drain, 2),
            (FaultKind::Join, 1),
        ];
        let is_only_planned = chance.percent(if setup.has_large_guests { 50 } else { 10 });
        let kinds = unplanned.into_iter().filter(|_| !is_only_planned).chain(harmless);
        let mix = kinds.map(|(kind, weight)| (kind, weight * chance.one_of([0, 0, 1, 1, 3])));
        Self { mix: mix.collect(), gap_ms: chance.one_of([2000, 6000, 20_000]) }
    }

    /// Only the faults that may cost a lease, so close together that they overlap.
    pub fn against_leases(chance: &Chance, setup: &Setup) -> Self {
        let of_the_bucket = [FaultKind::BucketAway, FaultKind::BucketFlaky, FaultKind::BucketSlow];
        let others = [FaultKind::Pause, FaultKind::Partial, FaultKind::OneWay, FaultKind::Lossy];
        let of_the_bucket = of_the_bucket.map(|kind| (kind, chance.one_of([1, 4, 12])));
        let others = others.map(|kind| (kind, chance.one_of([0, 0, 0, 2])));
        let mut mix = [&of_the_bucket[..], &others].concat();
        if setup.hosts >= LARGE_FLEET {
            let of_reach = [FaultKind::UnevenOutage, FaultKind::LostRoute, FaultKind::Deafness];
            mix.extend(of_reach.map(|kind| (kind, chance.one_of([1, 4, 12]))));
        }
        Self { mix, gap_ms: chance.one_of([2000, 6000]) }
    }

    /// Injects faults until `end`, and returns once every fault is over.
    pub async fn run(&self, world: &World, end: Duration) {
        let planned = tokio::sync::Mutex::new(());
        let mut faults = FuturesUnordered::new();
        let mut at = world.now() + world.chance.millis(0..self.gap_ms);
        while at < end
            && let Some(kind) = world.chance.weighted(&self.mix)
        {
            let planned = &planned;
            faults.push(async move {
                world.executor.sleep_until(at).await;
                Injector { world, chance: &world.chance, planned }.inject(kind).await;
            });
            at += world.chance.millis(0..self.gap_ms);
        }
        while faults.next().await.is_some() {}
    }
}

/// Keeps most hosts' links narrow until a while after `end`, and changes their rates now and then.
pub async fn narrow_links(world: &World, end: Duration) {
    let (chance, end) = (&world.chance, end + NARROW_AFTER_CALLS);
    let queue = chance.one_of([Queue::InOrder, Queue::LargeInOrder, Queue::InTurns]);
    let longest_ms = chance.one_of([20_000, 60_000, 400_000]);
    let weights = [(256, 1), (1 << 10, 2), (2 << 10, 14), (4 << 10, 4), (16 << 10, 2)];
    while world.now() < end {
        let narrow = |host: Arc<Host>| {
            let kib_per_s = chance.weighted(&weights).filter(|_| chance.percent(85))?;
            Some(world.narrow_link(&host, NarrowLink::new(kib_per_s, queue)))
        };
        let _narrow: Vec<_> = world.hosts().into_iter().filter_map(narrow).collect();
        world.executor.sleep_until(end.min(world.now() + chance.millis(5000..longest_ms))).await;
    }
}

struct Injector<'a> {
    world: &'a World,
    chance: &'a Chance,
    /// An operator drains or stops one host at a time.
    planned: &'a tokio::sync::Mutex<()>,
}

impl Injector<'_> {
    async fn inject(&self, kind: FaultKind) -> Option<()> {
        let Self { world, chance, .. } = self;
        let host = self.victim().await?;
        tracing::info!(?kind, host = %host.name, "a fault");
        world.oracle().count("faults and changes");
        match kind {
            FaultKind::Kill => self.kill(&host).await,
            FaultKind::KillAll => {
                let hosts = world.hosts();
                futures::future::join_all(hosts.iter().map(|host| self.kill(host))).await;
            }
            FaultKind::Pause => self.hold(world.pause(&host)).await,
            FaultKind::Starve => {
                world.starve(&host, chance.one_of([8, 100, 1000]), self.length()).await;
            }
            FaultKind::Partition | FaultKind::OneWay | FaultKind::Partial | FaultKind::Lossy => {
                self.hold(world.break_network(self.network_fault(kind, &host))).await;
            }
            FaultKind::BucketAway | FaultKind::BucketFlaky => {
                let (fault, was_calm) = (self.bucket_fault(kind, &host), world.is_calm());
                let is_ridden_out = was_calm && fault.is_outage();
                tokio::select! {
                    biased;
                    () = self.hold(world.break_bucket(fault)) => {}
                    never = world.demand_ride_out(), if is_ridden_out => match never {},
                }
            }
            FaultKind::BucketSlow => self.hold(world.break_bucket(self.slow_bucket(&host))).await,
            FaultKind::UnevenOutage => self.end_outage_first_for(&host).await,
            FaultKind::LostRoute | FaultKind::Deafness => self.cut_off(kind, &host).await,
            FaultKind::UnlistedLeases => {
                *world.unlisted_lease_percent.lock() = chance.within(5..50);
                self.hold(()).await;
                *world.unlisted_lease_percent.lock() = 0;
            }
            FaultKind::Cache => self.spoil_cache(&host).await,
            FaultKind::CrashGuest | FaultKind::HangGuest => {
                let guest = chance.pick(world.guests())?;
                let _trouble = world.trouble(Trouble::OneGuest(guest.id()));
                if matches!(kind, FaultKind::HangGuest) {
                    guest.hang();
                    world.executor.within(chance.millis(0..30_000), guest.exited()).await;
                }
                guest.crash();
            }
            FaultKind::BusyGuest => {
                let length = chance.millis(0..30_000);
                let guest = chance.pick(world.guests())?;
                guest.keep_busy(length);
                // It excuses refusals, and no loss of state.
                let _trouble = world.trouble(Trouble::OneGuest(guest.id()));
                drop(guest);
                world.executor.sleep(length).await;
            }
            FaultKind::Descriptors => chance.pick(world.guests())?.run_short(chance.within(1..10)),
            FaultKind::WallClock => host.process.jump_wall_clock(),
            FaultKind::Terminate | FaultKind::Drain => self.maintain(kind, &host).await?,
            FaultKind::Join if world.hosts().len() < world.setup.hosts + MAX_JOINED_HOSTS => {
                drop(world.add_host())
            }
            FaultKind::Join => {}
        }
        tracing::info!(?kind, host = %host.name, "a fault is over");
        Some(())
    }

    /// Any host, or one that has just sent a write: that is where the races are.
    async fn victim(&self) -> Option<Arc<Host>> {
        let Self { world, chance, .. } = self;
        if chance.percent(50) {
            let (next_writer, writer_seen) = tokio::sync::oneshot::channel();
            *world.next_writer.lock() = Some(next_writer);
            if let Some(Ok(writer)) =
                world.executor.within(Duration::from_secs(3), writer_seen).await
            {
                let delay_ms = chance.one_of([1, 4 * world.setup.bucket_ms]);
                world.executor.sleep(chance.millis(0..delay_ms)).await;
                return world.hosts().into_iter().find(|host| host.process.id() == writer);
            }
        }
        chance.pick(world.hosts())
    }

    /// How long a fault lasts: less than a lease, about one, or much longer.
    fn length(&self) -> Duration {
        let weights = [(1000, 6), (4000, 8), (12_000, 8), (30_000, 2), (90_000, 1)];
        let longest_ms = self.chance.weighted(&weights).expect("there are weights");
        self.chance.millis(longest_ms / 4..longest_ms)
    }

    /// Keeps a fault up for a while.
    async fn hold<T>(&self, fault: T) {
        self.world.executor.sleep(self.length()).await;
        drop(fault);
    }

    fn lose_bucket(&self, host: &Host) -> Fault {
        let symptom = self.chance.one_of([Symptom::Refused, Symptom::Swallowed]);
        let process = Some(host.process.id());
        self.world.break_bucket(BucketFault {
            process,
            percent: 100,
            spares_leases: false,
            symptom,
        })
    }

    async fn end_outage_first_for(&self, first: &Host) {
        let rest = self.world.hosts().into_iter().filter(|it| it.address() != first.address());
        let for_the_rest = Vec::from_iter(rest.map(|it| self.lose_bucket(&it)));
        if self.chance.percent(50) {
            self.hold(self.lose_bucket(first)).await;
        }
        self.hold(for_the_rest).await;
    }

    /// `host` loses the bucket. It keeps a few of its peers, or else it can only send to them.
    async fn cut_off(&self, kind: FaultKind, host: &Arc<Host>) {
        let (alone, mut peers) = (std::slice::from_ref(host), self.world.hosts());
        peers.retain(|it| it.address() != host.address());
        let cut = match kind {
            FaultKind::Deafness => ways(&peers, alone),
            _ => {
                peers.retain(|_| self.chance.percent(90));
                [ways(&peers, alone), ways(alone, &peers)].concat()
            }
        };
        self.hold((self.lose_bucket(host), self.world.break_network(NetworkFault::Cut(cut)))).await;
    }

    async fn kill(&self, host: &Arc<Host>) {
        if self.world.kill(host) {
            // A host that loses power does not even refuse connections.
            let others = self.world.hosts();
            let cut = NetworkFault::Cut(ways(&others, std::slice::from_ref(host)));
            let dark = self.chance.percent(30).then(|| self.world.break_network(cut));
            if dark.is_none() && self.chance.percent(60) {
                let (world, host) = (self.world.clone(), host.clone());
                let longest_ms = self.chance.one_of([5, 5, 4000]);
                let delay_ms = self.chance.within(0..longest_ms);
                self.world.spawn(async move {
                    world.pass_ms(delay_ms).await;
                    world.send_crash_monitor(&host).await;
                });
            }
            self.hold((dark, self.world.trouble(Trouble::Shortage))).await;
            self.replace(host);
        }
    }

    fn replace(&self, host: &Host) {
        if self.chance.percent(30) {
            return drop(self.world.add_host());
        }
        if self.chance.percent(50) {
            host.medium.wipe();
        }
        self.world.restart(host);
    }

    async fn maintain(&self, kind: FaultKind, host: &Arc<Host>) -> Option<()> {
        let world = self.world;
        let _turn = self.planned.try_lock().ok()?;
        let is_ready = |other: &Arc<Host>| other.node().is_some_and(|node| node.is_ready());
        let is_other = |other: &&Arc<Host>| other.address() != host.address();
        let has_help = world.hosts().iter().filter(is_other).any(is_ready);
        let is_calm = world.oracle().troubles.is_over();
        let _shortage = (!has_help || !is_calm).then(|| world.trouble(Trouble::Shortage));
        if matches!(kind, FaultKind::Terminate) {
            world.terminate(host).await.then_some(())?;
            self.hold(()).await;
            self.replace(host);
        } else {
            world.drain(host, true).await;
            self.hold(()).await;
            world.drain(host, false).await;
        }
        // An operator waits for one host to be back before going on to the next.
        world.pass_ms(2000).await;
        Some(())
    }

    fn network_fault(&self, kind: FaultKind, host: &Arc<Host>) -> NetworkFault {
        let chance = self.chance;
        let is_near = |other: &Arc<Host>| other.address() == host.address() || chance.percent(25);
        let (near, far): (Vec<_>, Vec<_>) = self.world.hosts().into_iter().partition(is_near);
        let mut cut = match kind {
            FaultKind::Lossy => {
                let (percent, delay_ms) = (chance.within(0..40), chance.one_of([5, 200, 3000]));
                return NetworkFault::Lossy { percent, delay_ms };
            }
            FaultKind::OneWay if chance.percent(50) => ways(&near, &far),
            FaultKind::OneWay => ways(&far, &near),
            _ => [ways(&near, &far), ways(&far, &near)].concat(),
        };
        if matches!(kind, FaultKind::Partial) {
            cut.retain(|_| chance.percent(50));
        }
        if chance.percent(15) { NetworkFault::Deaf(cut) } else { NetworkFault::Cut(cut) }
    }

    fn bucket_fault(&self, kind: FaultKind, host: &Host) -> BucketFault {
        let chance = self.chance;
        let (late, slow) = (chance.one_of([300, 5000, 40_000]), chance.one_of([300, 1500, 6000]));
        let symptom = chance.one_of([
            Symptom::Slow(slow),
            Symptom::Busy,
            Symptom::Refused,
            Symptom::Swallowed,
            Symptom::AnswerLost,
            Symptom::Late(late),
            Symptom::Late(late),
        ]);
        BucketFault {
            process: chance.percent(50).then(|| host.process.id()),
            percent: if matches!(kind, FaultKind::BucketAway) { 100 } else { chance.within(5..70) },
            spares_leases: chance.percent(30),
            symptom,
        }
    }

    /// Every call takes the same time, mostly for one host alone.
    fn slow_bucket(&self, host: &Host) -> BucketFault {
        let chance = self.chance;
        let ms = chance.one_of([600, 1100, 1800, 3000, 5000]);
        let there_ms = chance.one_of([0, ms / 2, ms]);
        BucketFault {
            process: chance.percent(80).then(|| host.process.id()),
            percent: 100,
            spares_leases: false,
            symptom: Symptom::Delayed(there_ms, ms - there_ms),
        }
    }

    async fn spoil_cache(&self, host: &Host) {
        let medium = &host.medium;
        match self.chance.within(0..4) {
            0 => medium.wipe(),
            1 => medium.damage(self.chance.number()),
            2 => {
                medium.snapshot();
                self.hold(()).await;
                medium.roll_back();
            }
            _ => {
                medium.set_full(true);
                self.hold(()).await;
                medium.set_full(false);
            }
        }
    }
}

impl World {
    /// Has `host` give its machines away and take none, or take them again.
    pub async fn drain(&self, host: &Host, draining: bool) {
        let Some(node) = host.node() else { return };
        let was_draining = self.oracle().set_unwilling(host.process.id(), true);
        let told = host.process.run(async move { node.drain(node.name(), draining).await }).await;
        let may_be_draining = match told.map(|it| it.map_err(Failure::Error)) {
            Some(Ok(())) => draining,
            Some(Err(failure)) if failure.is_refusal() => was_draining,
            _ => draining || was_draining,
        };
        self.oracle().set_unwilling(host.process.id(), may_be_draining);
    }
}
