//! The figures of one run.

use std::iter::zip;
use std::ops::Range;
use std::time::Duration;

use super::load::{Record, Refusal, Request};
use super::{CALM, RECOVERY, SECOND, Victims};
use crate::{Violation, World};

/// A fault must be this old before its refusals have to be quick.
const NOTICED_AFTER: Duration = Duration::from_secs(5);
/// After this long, a slow host's machines should answer as quickly as the rest.
const RELIEVED_AFTER: Duration = Duration::from_secs(20);
/// A fleet is as usual once this share of requests, in each [`CALM`], is within twice the usual p99.
const USUAL_PERCENT: usize = 98;

/// What a fault cost. A request that was never served counts as having waited [`Duration::MAX`],
/// and a percentile of nothing is zero.
#[derive(Debug, Default)]
pub struct Report {
    /// A promise that was broken, such as by a wrong answer. It ended the run.
    pub violation: Option<Violation>,
    /// Leases that others took from victims that were still running.
    pub victims_robbed: usize,
    /// Leases that others took from any other running host.
    pub others_robbed: usize,
    /// Leases that running hosts ended themselves.
    pub resignations: usize,
    /// Machines that went back to older memory, on hosts that had not been killed.
    pub memories_lost: u64,
    /// Requests that were not served within their retries.
    pub unserved: usize,
    /// Requests that Linux guests worked on, and whose answers no client got.
    pub wasted: u64,
    /// Attempts that got an error.
    pub refusals: usize,
    /// Those among them that got a 502.
    pub in_doubt: usize,
    /// The p99 of a refusal, once the fault is five seconds old and for as long as it lasts.
    pub refusal_p99: Duration,
    /// The slowest refusal of the run.
    pub slowest_refusal: Duration,
    /// The p99 of wakes before the fault.
    pub calm_p99: Duration,
    /// The p99 from the fault's beginning to 15 s after its end, of all requests for the victims'
    /// machines.
    pub victims_p99: Duration,
    /// The same for wakes of the other machines.
    pub others_p99: Duration,
    /// The p99 of wakes once the fault is 20 s old and for as long as it lasts: of the victims'
    /// machines, and of the others.
    pub lasting_p99: (Duration, Duration),
    /// The p99 of wakes from 15 s after the fault's end.
    pub recovered_p99: Duration,
    /// The longest wait of a request that was due during the fault, and wrote to no volume.
    pub slowest_without_volume: Duration,
    /// The p99 of all requests before the fault.
    pub usual_p99: Duration,
    /// The p99 of all requests from the fault's beginning to 15 s after its end.
    pub all_p99: Duration,
    /// The unserved requests that were due after the fault's end.
    pub unserved_afterwards: usize,
    /// How long after the fault's end the fleet was as usual for good. [`Duration::MAX`] for never.
    pub usual_after: Duration,
    /// How long the fault lasted.
    pub fault_took: Duration,
    /// How many machines came to another host at least once, twice and three times.
    pub moved: [usize; 3],
    /// The busiest computer's share of CPU less the idlest one's, from 25 to 35 s after the fault's end.
    pub cpu_spread_after: Option<f64>,
    /// Each second, from five before the fault.
    pub seconds: Vec<Second>,
}

/// What happened in one second.
#[derive(Clone, Copy, Debug, Default)]
pub struct Second {
    /// The share of all cores that was in use.
    pub cpu: f64,
    /// The same for the busiest computer, less that for the idlest.
    pub cpu_spread: f64,
    /// Calls on leases.
    pub lease_calls: u64,
    /// Other calls on the bucket.
    pub other_calls: u64,
    /// Bytes of gossip that were sent, for each host.
    pub gossip_bytes: u64,
    /// Connections that were tried.
    pub dials: u64,
    /// Requests that were answered.
    pub answers: u64,
    /// Attempts that were refused.
    pub refusals: u64,
    /// Leases that running hosts have lost so far.
    pub leases_lost: usize,
    /// Machines that got another owner.
    pub moves: u64,
}

fn p99(waits: impl Iterator<Item = Duration>) -> Duration {
    let mut waits: Vec<_> = waits.collect();
    waits.sort_unstable();
    waits.get(waits.len() * 99 / 100).copied().unwrap_or_default()
}

/// How long after `end` requests were as usual for good.
fn usual_after(requests: &[Request], end: Duration, usual_p99: Duration) -> Duration {
    let last = requests.iter().map(|it| it.due).max().unwrap_or_default();
    let is_usual = |after: Duration| {
        let due = requests.iter().filter(|it| (end + after..end + after + CALM).contains(&it.due));
        let quick = due.clone().filter(|it| it.wait <= usual_p99.saturating_mul(2));
        100 * quick.count() >= USUAL_PERCENT * due.count()
    };
    let starts = (0..=last.saturating_sub(end + CALM).as_secs()).map(Duration::from_secs);
    starts.rev().take_while(|after| is_usual(*after)).last().unwrap_or(Duration::MAX)
}

impl Report {
    pub(super) fn new(
        world: &World,
        Record { requests, refusals }: &Record,
        seconds: Vec<Second>,
        Victims { processes: victims, machines: theirs, .. }: &Victims,
        fault: Range<Duration>,
    ) -> Self {
        let waits = |due: Range<Duration>, counts: &dyn Fn(&Request) -> bool| {
            let requests = requests.iter().filter(|it| due.contains(&it.due) && counts(it));
            p99(requests.map(|request| request.wait))
        };
        let troubled = fault.start..fault.end + RECOVERY;
        let lasting = |are_theirs| {
            let counts = |it: &Request| it.is_wake && theirs[it.machine] == are_theirs;
            waits(fault.start + RELIEVED_AFTER..fault.end, &counts)
        };
        let is_noticed =
            |it: &&Refusal| (fault.start + NOTICED_AFTER..fault.end).contains(&it.sent);
        let without_volume =
            requests.iter().filter(|it| fault.contains(&it.due) && !it.needs_bucket);
        let oracle = world.oracle();
        let robbed = |are_victims| {
            let taken = oracle.leases_lost().filter(|(_, was_taken)| *was_taken);
            taken.filter(|(holder, _)| victims.contains(holder) == are_victims).count()
        };
        let usual_p99 = waits(fault.start - CALM..fault.start, &|_| true);
        let unserved = requests.iter().filter(|it| it.wait == Duration::MAX);
        Self {
            usual_p99,
            all_p99: waits(troubled.clone(), &|_| true),
            unserved_afterwards: unserved.clone().filter(|it| it.due >= fault.end).count(),
            usual_after: usual_after(requests, fault.end, usual_p99),
            victims_robbed: robbed(true),
            others_robbed: robbed(false),
            resignations: oracle.leases_lost().filter(|(_, was_taken)| !was_taken).count(),
            memories_lost: oracle.counted("memories lost on living hosts"),
            unserved: unserved.count(),
            wasted: oracle
                .counted("requests run")
                .saturating_sub(oracle.counted("requests answered")),
            refusals: refusals.len(),
            in_doubt: refusals.iter().filter(|it| it.is_in_doubt).count(),
            refusal_p99: p99(refusals.iter().filter(is_noticed).map(|it| it.took)),
            slowest_refusal: refusals.iter().map(|it| it.took).max().unwrap_or_default(),
            calm_p99: waits(fault.start - CALM..fault.start, &|it| it.is_wake),
            victims_p99: waits(troubled.clone(), &|it| theirs[it.machine]),
            others_p99: waits(troubled.clone(), &|it| it.is_wake && !theirs[it.machine]),
            lasting_p99: (lasting(true), lasting(false)),
            recovered_p99: waits(troubled.end..Duration::MAX, &|it| it.is_wake),
            slowest_without_volume: without_volume.map(|it| it.wait).max().unwrap_or_default(),
            seconds,
            ..Self::default()
        }
    }
}

/// See [`Report::cpu_spread_after`]. A computer that has lost its hosts does not count.
pub(super) fn spread_after(busy: &[Vec<Duration>], end: Duration) -> Option<f64> {
    let seconds = busy.get(end.as_secs() as usize + 25..)?.get(..10)?;
    let share = |computer: usize| seconds.iter().map(|it| it[computer].as_secs_f64() / 10.0).sum();
    let shares = (0..seconds[0].len()).map(share).filter(|share: &f64| *share > 0.0);
    Some(shares.clone().reduce(f64::max)? - shares.reduce(f64::min)?)
}

/// Notes each second from `start` to `end`, and for how much of it each computer's cores were busy.
pub(super) async fn watch(
    world: &World,
    start: Duration,
    end: Duration,
) -> (Vec<Second>, Vec<Vec<Duration>>) {
    let cores = world.setup.hardware.map_or(1, |it| it.cores) as u32;
    let used = || Vec::from_iter(world.computers().iter().map(|it| it.used() / cores));
    let (mut seconds, mut by_computer) = (Vec::new(), Vec::new());
    world.executor.sleep_until(start).await;
    while world.now() < end {
        let (used_before, counts_before) = (used(), world.oracle().conclude().1);
        world.executor.sleep(SECOND).await;
        let oracle = world.oracle();
        let gain = |what| oracle.counted(what) - counts_before.get(what).unwrap_or(&0);
        let mut busy = Vec::from_iter(zip(used(), used_before).map(|(now, before)| now - before));
        by_computer.push(busy.clone());
        busy.sort_unstable();
        seconds.push(Second {
            cpu: busy.iter().sum::<Duration>().as_secs_f64() / busy.len() as f64,
            cpu_spread: (busy[busy.len() - 1] - busy[0]).as_secs_f64(),
            lease_calls: gain("calls on leases"),
            other_calls: gain("other calls"),
            gossip_bytes: gain("bytes of gossip") / world.setup.hosts as u64,
            dials: gain("dials"),
            answers: gain("requests answered"),
            refusals: gain("retryable errors"),
            leases_lost: oracle.leases_lost().count(),
            moves: gain("rescues") + gain("moves"),
        });
    }
    (seconds, by_computer)
}
