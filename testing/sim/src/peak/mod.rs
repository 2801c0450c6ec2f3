//! What one fault costs a fleet that carries its peak load on hardware that can run short.
//! `examples/faults_at_peak.rs` prints a table of them.

mod load;
mod report;

use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;

use self::load::Load;
pub use self::report::{Report, Second};
use crate::{Bursts, Chance, Hardware, Host, NetworkFault, ProcessId, Setup, Trouble, World, ways};

const SECOND: Duration = Duration::from_secs(1);
/// The load runs this long before anything is measured, and as long again before the fault.
const CALM: Duration = Duration::from_secs(5);
/// How long after a fault's end the fleet should be as it was.
const RECOVERY: Duration = Duration::from_secs(15);
/// How many threads spin on each core of a computer that is starved.
const SPINNERS_PER_CORE: usize = 64;
/// By how much a surge multiplies the load.
const SURGE: u32 = 5;

/// Which machines are asked for.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Traffic {
    /// A tenth of requests wake a machine, and the rest go to those awake by Zipf's law.
    Reference,
    /// Requests go to all machines by Zipf's law, and a machine sleeps after a second.
    Zipf,
}

/// What goes wrong.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Fault {
    /// Nothing.
    None,
    /// The bucket's servers are stopped.
    Freeze,
    /// The hosts are split from the others, but not from the bucket.
    Cut,
    /// The hosts vanish, and refuse nothing.
    Lose,
    /// The hosts on the first host's computer vanish. In [`Scenario::busy_linux`] they are a zone.
    LoseComputer,
    /// The hosts' processes are killed, and their crash monitors end their leases.
    Kill,
    /// Each host in turn gets SIGTERM and starts again. This ends as soon as the last is ready.
    Roll,
    /// The same, but each restart also waits until every host has settled.
    RollSettled,
    /// The load is five times as high.
    Surge,
    /// Every host is killed, and starts again with an empty cache.
    Wipe,
    /// Other threads spin on the first host's computer.
    Starve,
    /// The hypervisor of the first host's computer withholds its time. Clients enter by healthy hosts.
    Withhold(Bursts),
}

/// One run.
#[derive(Clone, Debug)]
pub struct Scenario {
    /// The fleet, which must have [`Hardware`].
    pub setup: Setup,
    /// How many machines there are for each host. The load does not depend on it.
    pub machines_per_host: usize,
    /// Which machines are asked for.
    pub traffic: Traffic,
    /// The rate of requests, where the reference load is 100.
    pub load_percent: u32,
    /// How many more requests a second one machine of the first host gets.
    pub popular_per_s: u32,
    /// What goes wrong.
    pub fault: Fault,
    /// How many hosts are cut off or lost. Those on a starved computer are victims anyway.
    pub victims: usize,
    /// How long the fault lasts.
    pub length: Duration,
    /// How long the load goes on after that.
    pub aftermath: Duration,
}

/// The hosts that were cut off, lost or starved.
struct Victims {
    processes: Vec<ProcessId>,
    /// For each machine, whether it was on one of them.
    machines: Vec<bool>,
    /// When the fault ended.
    until: Duration,
}

/// A fleet as large as `hosts`, with the share of the hardware that 400 real hosts were run on:
/// 30 computers of 8 cores, and 17 servers for the bucket's data.
pub fn fleet(hosts: usize) -> Setup {
    let share = |of_400: usize| (hosts * of_400).div_ceil(400);
    Setup {
        hosts,
        hardware: Some(Hardware { computers: share(30), cores: 8, bucket_servers: share(17) }),
        is_measured: true,
        cache_pages: 16_384,
        drift_ppm: 100,
        bucket_ms: 40,
        hiccup_percent: 0,
        ..Setup::default()
    }
}

impl Scenario {
    /// A host falls silent in a fleet of emulated Linux machines, such as 16 real hosts had: each has
    /// a computer of 4 cores, 100 machines and 17 requests a second. The bucket's bytes are ample.
    pub fn linux(hosts: usize) -> Self {
        let hardware = Some(Hardware { computers: hosts, cores: 4, bucket_servers: 64 });
        Self {
            setup: Setup {
                hardware,
                has_linux_guests: true,
                flushes_memory: true,
                has_priority: true,
                ..fleet(hosts)
            },
            machines_per_host: 100,
            traffic: Traffic::Reference,
            load_percent: 22,
            popular_per_s: 0,
            fault: Fault::Lose,
            victims: 1,
            length: Duration::ZERO,
            aftermath: 30 * SECOND,
        }
    }

    /// The peak load of `scripts/bench`: 72 Linux machines on six hosts, in three zones that each have
    /// two cores. The requests keep those 60% busy, and guests slow down when they have many at once.
    pub fn busy_linux(fault: Fault, length: Duration) -> Self {
        let linux = Self::linux(6);
        let hardware = Some(Hardware { computers: 3, cores: 2, bucket_servers: 64 });
        Self {
            setup: Setup { hardware, zones: 3, guests_slow_in_crowds: true, ..linux.setup },
            machines_per_host: 12,
            traffic: Traffic::Zipf,
            load_percent: 23,
            fault,
            length,
            aftermath: 40 * SECOND,
            ..linux
        }
    }

    /// Runs it, from `seed`.
    pub fn run(&self, seed: u64) -> Report {
        let mut report = Report::default();
        let outcome = World::run(Chance::new(seed), self.setup.clone(), async |world| {
            let _refusals_are_measured = world.trouble(Trouble::Shortage);
            world.gather().await;
            let machines = self.machines_per_host * self.setup.hosts;
            let load = Load::prepare(&world, machines, self.traffic).await;
            world.executor.sleep(CALM).await;
            let began = world.now() + 2 * CALM;
            let end = began + self.length + self.aftermath;
            let (victims, (seconds, busy), moves, ()) = futures::join!(
                self.inject(&world, &load, began),
                report::watch(&world, began - CALM, end),
                load.count_moves(began, end),
                load.run(self.load_percent, self.popular_per_s, end)
            );
            let record = load.record.lock();
            report = Report::new(&world, &record, seconds, &victims, began..victims.until);
            report.fault_took = victims.until - began;
            report.moved = [1, 2, 3].map(|times| moves.iter().filter(|it| **it >= times).count());
            report.cpu_spread_after = report::spread_after(&busy, CALM + report.fault_took);
        });
        Report { violation: outcome.violation, ..report }
    }

    /// Injects the fault at `time`.
    async fn inject(&self, world: &World, load: &Load, time: Duration) -> Victims {
        world.executor.sleep_until(time).await;
        let hosts = world.hosts();
        let (victims, others) = hosts.split_at(self.victims);
        let first_computers: Vec<_> =
            hosts.iter().step_by(world.computers().len()).cloned().collect();
        let survivors =
            hosts.iter().filter(|it| !first_computers.iter().any(|x| x.name == it.name));
        let survivors: Vec<_> = survivors.cloned().collect();
        let (victims, others) = match self.fault {
            Fault::Starve | Fault::Withhold(_) | Fault::LoseComputer => {
                (&first_computers[..], &survivors[..])
            }
            _ => (victims, others),
        };
        let processes = victims.iter().map(|host| host.process.id()).collect();
        let (machines, until) = (load.owned_by(victims), time + self.length);
        let mut struck = Victims { processes, machines, until };
        let cut = || {
            let both_ways = [ways(victims, others), ways(others, victims)].concat();
            world.break_network(NetworkFault::Cut(both_ways))
        };
        let kill = |host: &Arc<Host>| _ = world.kill(host);
        match self.fault {
            Fault::None => {}
            Fault::Freeze => world.freeze_bucket(self.length).await,
            Fault::Cut => {
                let _cut = cut();
                world.executor.sleep(self.length).await;
            }
            Fault::Kill => {
                victims.iter().for_each(kill);
                join_all(victims.iter().map(|host| world.send_crash_monitor(host))).await;
            }
            Fault::Roll | Fault::RollSettled => {
                roll(world, &hosts, self.fault == Fault::RollSettled).await;
                struck.until = world.now();
            }
            Fault::Surge => {
                *load.surge.lock() = SURGE;
                world.executor.sleep(self.length).await;
                *load.surge.lock() = 1;
            }
            Fault::Lose | Fault::LoseComputer => {
                let _silence = cut();
                victims.iter().for_each(kill);
                world.executor.sleep(self.length + self.aftermath).await;
            }
            Fault::Wipe => {
                hosts.iter().for_each(kill);
                for host in &hosts {
                    host.medium.wipe();
                    world.restart(host);
                }
            }
            Fault::Withhold(bursts) => {
                let withholding = world.withhold(&hosts[0], bursts, self.length);
                futures::join!(withholding, load.check_health(struck.until));
            }
            Fault::Starve => {
                let cores = self.setup.hardware.map_or(0, |hardware| hardware.cores);
                world.starve(&hosts[0], SPINNERS_PER_CORE * cores, self.length).await;
            }
        }
        struck
    }
}

/// Restarts each host as soon as the one before is ready, as a script that waits for `/healthz` does, or
/// else once that says that all have settled.
async fn roll(world: &World, hosts: &[Arc<Host>], awaits_settled: bool) {
    for host in hosts {
        world.terminate(host).await;
        let host = world.restart(host);
        let is_ready = || host.node().is_some_and(|node| node.is_ready());
        assert!(world.until(60 * SECOND, is_ready).await, "{} did not come back", host.name);
        let is_settled = || host.node().is_some_and(|it| it.hosts().iter().all(|it| it.is_settled));
        assert!(!awaits_settled || world.until(60 * SECOND, is_settled).await, "it never settled");
    }
}
