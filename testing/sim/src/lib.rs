//! Whole fleets of the shipping [`roost_node::Node`], with its real fence, chunks, gossip and
//! bucket budget, on one thread in virtual time. A seed decides everything, and replays exactly.
//!
//! ```text
//! workload ─► client ─► ingress ─► Node ─► guest          the nemesis injects faults anywhere;
//!                                  │  └──► network        the oracle checks all that happens;
//!                                  └─────► bucket         `settle` checks the final state
//! ```
//!
//! [`simulate`] runs a seed. [`World::run`] runs a script, under the same checks. [`peak`] runs
//! the reference load on [`Hardware`] that can run short, and measures what a fault costs.

mod bucket;
mod chance;
mod client;
mod connections;
mod costs;
mod cpu;
mod executor;
mod guest;
mod hardware;
mod ingress;
mod link;
mod nemesis;
mod network;
mod oracle;
pub mod peak;
mod ride_out;
mod settle;
mod tenants;
mod versions;
mod workload;
mod world;

use std::ops::Range;
use std::time::Duration;

use futures::future::{OptionFuture, join_all};
use roost_types::Safeguard;
use tracing_subscriber::EnvFilter;
use tracing_subscriber::fmt::format::Writer;

pub use bucket::{BucketFault, Symptom};
pub use chance::Chance;
pub use client::{Ask, Call, Failure, Reply};
pub use cpu::Computer;
pub use executor::ProcessId;
pub use guest::{FileWriter, SimGuest, Work};
pub use hardware::{Bursts, Hardware};
pub use link::{NarrowLink, Queue};
pub use nemesis::Nemesis;
pub use network::NetworkFault;
pub use oracle::{Trouble, Violation};
pub use workload::name;
pub use world::{Fault, Host, Outcome, Setup, World, ways};

/// The values of `--ride-out-s` that seeds take in turn.
const RIDE_OUTS_S: [u64; 7] = [6, 0, 6, 55, 6, 3, 20];

/// One of these seeds in ten has large guests and narrow links. Fresh seeds are far higher, and one of
/// those in four has projects.
const FIXED_SEEDS: Range<u64> = 0..1_000_000;

/// How long a seed lasts that has only leases.
const LEASES_ARE_TRIED_FOR: Duration = Duration::from_secs(25);

/// What to use whatever a seed draws.
#[derive(Clone, Copy, Debug, Default)]
pub struct Overrides {
    /// How many hosts the fleet starts with.
    pub hosts: Option<usize>,
    /// Whether to have large guests and narrow links in any case.
    pub has_large_guests: bool,
    /// Whether hosts list the index only where they have a reason, as in a large fleet.
    pub has_large_index: bool,
    /// Whether to have projects in any case.
    pub has_projects: bool,
    /// Whether to have no machines, and only the faults that may cost a lease. Such a seed is far quicker.
    pub has_only_leases: bool,
}

/// Draws a fleet of 1 to 40 hosts. Most are small, because a small fleet is quick to simulate and
/// its faults meet each other more often.
fn draw_fleet_size(chance: &Chance) -> usize {
    let hosts = match chance.within(0..100) {
        0..90 => chance.one_of([1, 2, 2, 3, 3, 3, 4, 5]),
        90..96 => chance.within(6..17),
        _ => chance.within(17..41),
    };
    hosts as usize
}

/// Runs the simulation of `seed`: calls under faults, and then the demand that all comes right.
/// A safeguard that is `removed` is a planted bug.
pub fn simulate(seed: u64, removed: Option<Safeguard>) -> Outcome {
    simulate_fleet(seed, Overrides::default(), removed)
}

/// As [`simulate`], but with `overrides`.
pub fn simulate_fleet(seed: u64, overrides: Overrides, removed: Option<Safeguard>) -> Outcome {
    let chance = Chance::new(seed);
    let is_crowded = chance.percent(15);
    let has_large_guests =
        overrides.has_large_guests || FIXED_SEEDS.contains(&seed) && seed % 10 == 9;
    // Large uploads meet each other only if they are on the same host.
    let most_hosts = if has_large_guests { 3 } else { usize::MAX };
    let hosts = overrides.hosts.unwrap_or(draw_fleet_size(&chance).min(most_hosts));
    // Few seeds have these, because a simulation in which work takes time is slower.
    let hardware = chance.percent(20).then(|| Hardware {
        computers: chance.one_of([1, hosts.div_ceil(2), hosts]),
        cores: chance.one_of([1, 2]),
        bucket_servers: 1,
    });
    let setup = Setup {
        hosts,
        zones: seed as usize % 17 % 4,
        hardware,
        has_priority: seed % 11 < 5,
        is_measured: false,
        slots: if is_crowded { chance.within(1..5) as u32 } else { 1000 },
        is_crowded,
        has_large_guests,
        has_linux_guests: false,
        guests_slow_in_crowds: false,
        cache_pages: chance.one_of([16, 256, 4096]),
        drift_ppm: chance.one_of([0, 100, 20_000]),
        bucket_ms: chance.one_of([2, 20, 50]),
        listing_page: chance.one_of([3, 10, 1000]),
        index_rows: if overrides.has_large_index { 100_000 } else { 0 },
        hiccup_percent: chance.one_of([0, 1, 10]),
        timeout_s: None,
        // This draws nothing, so that a seed has the same faults whatever the ride-outs are.
        ride_out: Duration::from_secs(RIDE_OUTS_S[seed as usize % RIDE_OUTS_S.len()]),
        has_ride_out_flag: false,
        paused_guests: [0, 1, 2, 1000, 1000, 1000, 1000][seed as usize % 7],
        flushes_memory: seed % 3 == 2,
        max_format: None,
        has_relays: !seed.is_multiple_of(13),
        max_sleepers_claimed: roost_node::MAX_SLEEPERS_CLAIMED,
        removed,
    };
    if overrides.has_only_leases {
        // With no ride-out, every renewal has as little time as one that a witness is waiting for.
        let ride_out = setup.ride_out * (seed % 2) as u32;
        let hosts = overrides.hosts.unwrap_or(hosts.clamp(2, 6));
        return simulate_leases(chance, Setup { hosts, ride_out, ..setup });
    }
    let workload = workload::Workload::draw(&chance, has_large_guests);
    let nemesis = nemesis::Nemesis::draw(&chance, &setup);
    let (length, clear_out) = (chance.millis(10_000..70_000), chance.percent(50));
    let has_projects = overrides.has_projects || !FIXED_SEEDS.contains(&seed) && seed % 4 == 1;
    World::run(chance, setup, async |world| {
        tracing::info!(seed, setup = ?world.setup, ?workload, ?nemesis, ?length, "the plan");
        world.gather().await;
        let end = world.now() + length;
        let links =
            OptionFuture::from(has_large_guests.then(|| nemesis::narrow_links(&world, end)));
        let tenants = Vec::from_iter(
            has_projects.then(|| tenants::Tenant::draw_two(&world)).into_iter().flatten(),
        );
        let teams = join_all(tenants.iter().map(|it| it.run(&world, end)));
        futures::join!(workload.run(&world, end), nemesis.run(&world, end), links, teams);
        world.settle(clear_out).await;
        join_all(tenants.iter().map(|it| it.demand_room_and_deletion(&world))).await;
    })
}

fn simulate_leases(chance: Chance, setup: Setup) -> Outcome {
    let nemesis = nemesis::Nemesis::against_leases(&chance, &setup);
    World::run(chance, setup, async |world| {
        tracing::info!(setup = ?world.setup, ?nemesis, "the plan");
        world.gather().await;
        let faults = nemesis.run(&world, world.now() + LEASES_ARE_TRIED_FOR);
        world.executor.within(LEASES_ARE_TRIED_FOR, faults).await;
    })
}

/// Prints the hosts' logs and the simulator's, each line with the true time and its process.
pub fn print_logs() {
    let label: fn(&mut Writer<'_>) -> std::fmt::Result = |line| {
        let (time, process) = executor::running();
        write!(line, "{:9.4} p{:<2}", time.as_secs_f64(), process.0)
    };
    let filter = EnvFilter::try_from_env("ROOST_LOG").unwrap_or_else(|_| EnvFilter::new("info"));
    let logs = tracing_subscriber::fmt().with_env_filter(filter).with_timer(label);
    // It fails only if logs are being printed already.
    drop(logs.with_target(false).with_ansi(false).with_test_writer().try_init());
}
