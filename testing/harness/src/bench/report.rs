//! The figures of a run, worked out from its record. As JSON, this is `roost-test bench --json`.

use std::collections::{BTreeMap, BTreeSet, HashSet};

use roost_client::probe::PAGE_BYTES;
use roost_client::{BucketStats, Metrics, Wake};
use serde::Serialize;

use super::costs::Costs;
use super::memory::PausedMemory;
use super::record::Record;
use crate::generator::open_loop::{Intent, Sample, Workload};
use crate::history::{Fault, FaultKind};

/// Stands for the wait of a request that was never served, so that it sorts as the slowest.
const NEVER: u32 = u32::MAX;

/// Exact percentiles. One that falls on a request never served is infinite, and `null` in JSON.
#[derive(Clone, Copy, Debug, PartialEq, Serialize)]
pub(super) struct Spread {
    pub count: usize,
    pub p50_ms: f64,
    pub p90_ms: f64,
    pub p99_ms: f64,
    pub max_ms: f64,
}

impl Spread {
    /// `None` if there are no times.
    fn of(times_us: impl IntoIterator<Item = u32>) -> Option<Self> {
        let mut times: Vec<_> = times_us.into_iter().collect();
        times.sort_unstable();
        let at = |percent: usize| {
            let time = *times.get((times.len() * percent).div_ceil(100).checked_sub(1)?)?;
            Some(if time == NEVER { f64::INFINITY } else { f64::from(time) / 1e3 })
        };
        Some(Self {
            count: times.len(),
            p50_ms: at(50)?,
            p90_ms: at(90)?,
            p99_ms: at(99)?,
            max_ms: at(100)?,
        })
    }
}

#[derive(Serialize)]
pub(super) struct Report {
    pub hosts: usize,
    pub machines: usize,
    pub generators: usize,
    pub load_factor: f64,
    pub seconds: f64,
    /// The first generator's.
    pub workload: Option<Workload>,
    pub created_per_s: f64,
    pub requests: Requests,
    pub answers: Answers,
    pub waits: Waits,
    pub deaths: Option<Deaths>,
    pub server_timing: BTreeMap<Wake, BTreeMap<String, Spread>>,
    /// How long refused attempts took, by error.
    pub refusals: BTreeMap<String, Spread>,
    pub yardsticks: Yardsticks,
    pub costs: Option<Spending>,
    pub paused: Option<PausedMemory>,
}

#[derive(Serialize)]
pub(super) struct Requests {
    pub count: usize,
    pub served_per_s: f64,
    /// How many of those woke a machine.
    pub wakes_per_s: f64,
    pub never_served: usize,
    pub refusals: usize,
    /// Of those served, the share that waited for a wake.
    pub wake_share: f64,
    /// The mean share of machines past their idle timeout, by the generator's own times.
    pub asleep_share: f64,
    /// Sent to wake a machine, but it was awake.
    pub missed_wakes: usize,
    /// Sent to a machine thought awake, but waited for a wake.
    pub unplanned_wakes: usize,
    /// Not sent, for want of a machine in the right state.
    pub unplaced: u64,
}

#[derive(Serialize)]
pub(super) struct Answers {
    pub right: u64,
    pub undecided: u64,
    pub wrong: u64,
    pub examples: Vec<String>,
    pub new_epochs: u64,
    pub went_back: usize,
}

/// Without killed hosts' machines, and, but for its own row, without the herd.
#[derive(Serialize)]
pub(super) struct Waits {
    pub hot: Option<Spread>,
    pub warm: Option<Spread>,
    pub cold: Option<Spread>,
    pub boot: Option<Spread>,
    /// Those four, and the wakes that were never served.
    pub together: Option<Spread>,
    pub herd: Option<Spread>,
    /// Requests that found the guest there and wrote no volume; then the same by their way in.
    pub none: Option<Spread>,
    pub none_direct: Option<Spread>,
    pub none_forwarded: Option<Spread>,
    pub volume_write: Option<Spread>,
}

#[derive(Serialize)]
pub(super) struct Deaths {
    pub hosts: Vec<String>,
    /// Requests sent to a machine whose last known host was dead.
    pub their_machines: Option<Spread>,
    pub other_wakes_before: Option<Spread>,
    pub other_wakes_after: Option<Spread>,
}

#[derive(Serialize)]
pub(super) struct Yardsticks {
    /// The lower of the next two medians: the stricter yardstick.
    pub floor_ms: Option<f64>,
    pub floor_at_rest: Option<Spread>,
    pub floor_under_load: Option<Spread>,
    pub bucket_read: Option<Spread>,
    pub bucket_write: Option<Spread>,
    pub generator_lateness: Option<Spread>,
}

/// Each cost's rate over the measured time, divided by the rate of wakes or of sleeps.
#[derive(Serialize)]
pub(super) struct Spending {
    pub host_cpu_ms_per_wake: Option<f64>,
    pub guest_cpu_ms_per_wake: Option<f64>,
    pub bucket_cores: Option<f64>,
    pub generator_cores: Option<f64>,
    /// What the computer spent on anything else. Waits mean little unless this is small.
    pub other_cores: Option<f64>,
    /// The largest host, at the end and at its peak.
    pub host_resident_mib: Option<f64>,
    pub host_peak_resident_mib: Option<f64>,
    /// Everything that reached the bucket.
    pub bucket_calls_per_wake: Option<f64>,
    /// Reads that a request waited for.
    pub waiting_reads_per_wake: Option<f64>,
    pub kib_read_per_wake: Option<f64>,
    /// With compaction; without leases and volume commits.
    pub writes_per_sleep: Option<f64>,
    pub kib_written_per_sleep: Option<f64>,
    /// Against the pages that the load wrote, which leaves out a probe's own. What a Linux guest
    /// changes is known only to its host.
    pub written_over_changed: Option<f64>,
    /// The same, before the bytes were compressed.
    pub packed_over_changed: Option<f64>,
    /// What the machines' own packs hold, over what the machines still use of them, at the end.
    pub stored_over_live: Option<f64>,
    pub sleeps: Option<f64>,
    pub lease_writes_per_host_s: Option<f64>,
    pub volume_commits_per_s: Option<f64>,
    pub gossip_bytes_per_host_s: Option<f64>,
    pub gossip_rows_per_host_s: Option<f64>,
    pub leases_lost: Option<f64>,
    pub bucket_stats: Option<BucketStats>,
    /// The rise of each of the hosts' counters.
    pub counters: Metrics,
}

fn wait_us(sample: &Sample) -> u32 {
    sample.served.map_or(NEVER, |served| served.wait_us)
}

fn wake(sample: &Sample) -> Option<Wake> {
    sample.served.map(|served| served.wake)
}

fn meant_to_wake(sample: &Sample) -> bool {
    matches!(sample.intent, Intent::Wake | Intent::Herd)
}

fn is_wake(sample: &Sample) -> bool {
    wake(sample).map_or(meant_to_wake(sample), |wake| wake != Wake::None)
}

fn waits(samples: &[&Sample], keep: impl Fn(&Sample) -> bool) -> Option<Spread> {
    Spread::of(samples.iter().filter(|sample| keep(sample)).map(|sample| wait_us(sample)))
}

fn spreads(times: &BTreeMap<String, Vec<u32>>) -> BTreeMap<String, Spread> {
    times
        .iter()
        .filter_map(|(name, times)| Some((name.clone(), Spread::of(times.clone())?)))
        .collect()
}

impl Report {
    pub fn new(record: &Record) -> Self {
        let (measurements, seconds) = (&record.measurements, record.duration.as_secs_f64());
        let hosts = measurements.hosts.iter().zip(0..=u16::MAX);
        let dead: HashSet<u16> =
            hosts.filter(|(name, _)| record.killed.contains(*name)).map(|host| host.1).collect();
        let orphaned = |sample: &&Sample| {
            let answerer = sample.served.map(|served| served.host);
            sample.owner.is_some_and(|owner| dead.contains(&owner)) && answerer != sample.owner
        };
        let (orphans, others): (Vec<&Sample>, Vec<&Sample>) =
            measurements.samples.iter().partition(orphaned);
        let (herd, others): (Vec<_>, Vec<_>) =
            others.into_iter().partition(|sample| sample.intent == Intent::Herd);
        let death_ms = orphans.iter().map(|sample| sample.due_ms).min().unwrap_or(u32::MAX);
        let machines = record.loads.iter().fold(0, |sum, load| load.machines.saturating_add(sum));
        let creating = record.creation.to.duration_since(record.creation.from).unwrap_or_default();
        let wakes_per_s = measurements.woken as f64 / seconds;
        let changed_bytes_per_s = measurements.changed_pages as f64 * PAGE_BYTES as f64 / seconds;
        Self {
            hosts: record.hosts,
            machines,
            generators: record.loads.len(),
            load_factor: record.load_factor,
            seconds,
            workload: record.loads.first().cloned(),
            created_per_s: machines as f64 / creating.as_secs_f64(),
            requests: Requests::new(record, machines),
            answers: Answers::new(record),
            waits: Waits::new(&others, &herd),
            deaths: (!record.killed.is_empty()).then(|| Deaths {
                hosts: record.killed.iter().cloned().collect(),
                their_machines: waits(&orphans, |_| true),
                other_wakes_before: waits(&others, |sample| {
                    is_wake(sample) && sample.due_ms < death_ms
                }),
                other_wakes_after: waits(&others, |sample| {
                    is_wake(sample) && sample.due_ms >= death_ms
                }),
            }),
            server_timing: measurements
                .steps
                .iter()
                .map(|(wake, steps)| (*wake, spreads(steps)))
                .collect(),
            refusals: spreads(&measurements.refusals),
            yardsticks: Yardsticks::new(record),
            paused: record.paused.clone(),
            costs: record
                .costs
                .as_ref()
                .map(|costs| Spending::new(costs, record.hosts, wakes_per_s, changed_bytes_per_s)),
        }
    }
}

impl Requests {
    fn new(record: &Record, machines: usize) -> Self {
        let (measurements, seconds) = (&record.measurements, record.duration.as_secs_f64());
        let count = |keep: fn(&Sample) -> bool| {
            measurements
                .samples
                .iter()
                .filter(|sample| sample.served.is_some() && keep(sample))
                .count()
        };
        let served = count(|_| true);
        Self {
            count: measurements.samples.len(),
            served_per_s: measurements.answered as f64 / seconds,
            wakes_per_s: measurements.woken as f64 / seconds,
            never_served: measurements.samples.len() - served,
            refusals: measurements.refusals.values().map(Vec::len).sum(),
            wake_share: count(is_wake) as f64 / served as f64,
            asleep_share: 1.0 - measurements.awake_s / seconds / machines as f64,
            missed_wakes: count(|sample| meant_to_wake(sample) && !is_wake(sample)),
            unplanned_wakes: count(|sample| !meant_to_wake(sample) && is_wake(sample)),
            unplaced: measurements.unplaced,
        }
    }
}

impl Answers {
    fn new(record: &Record) -> Self {
        let mut verdict = record.verdict.clone();
        // Generators that are merged have no clock in common, so each fault counts for the whole
        // run.
        let throughout = |kind, hosts| Fault {
            start_us: 0,
            end_us: u64::MAX,
            kind,
            hosts,
            machine: None,
            note: String::new(),
        };
        let wiped = verdict.rollbacks.iter().filter(|_| record.caches_wiped);
        let wiped: BTreeSet<_> = wiped.map(|rollback| rollback.host.clone()).collect();
        verdict.judge_rollbacks(&[
            throughout(FaultKind::Kill, record.killed.iter().cloned().collect()),
            throughout(FaultKind::Cache, wiped.into_iter().collect()),
        ]);
        Self {
            right: verdict.right,
            undecided: verdict.undecided,
            wrong: verdict.violations(),
            examples: verdict.examples(),
            new_epochs: verdict.new_epochs,
            went_back: verdict.rollbacks.len(),
        }
    }
}

impl Waits {
    fn new(samples: &[&Sample], herd: &[&Sample]) -> Self {
        let of_kind = |kind| waits(samples, |sample| wake(sample) == Some(kind));
        let touch = |sample: &Sample| !is_wake(sample) && sample.intent == Intent::Touch;
        let by_way = |way| {
            waits(samples, |sample| {
                touch(sample) && sample.served.and_then(|s| s.forwarded) == Some(way)
            })
        };
        Self {
            hot: of_kind(Wake::Hot),
            warm: of_kind(Wake::Warm),
            cold: of_kind(Wake::Cold),
            boot: of_kind(Wake::Boot),
            together: waits(samples, is_wake),
            herd: waits(herd, |_| true),
            none: waits(samples, touch),
            none_direct: by_way(false),
            none_forwarded: by_way(true),
            volume_write: waits(samples, |sample| sample.intent == Intent::VolumeWrite),
        }
    }
}

impl Yardsticks {
    fn new(record: &Record) -> Self {
        let floors =
            [Spread::of(record.floor.clone()), Spread::of(record.floor_under_load.clone())];
        let steady =
            record.measurements.samples.iter().filter(|sample| sample.intent != Intent::Herd);
        Self {
            floor_ms: floors.iter().flatten().map(|floor| floor.p50_ms).reduce(f64::min),
            floor_at_rest: floors[0],
            floor_under_load: floors[1],
            bucket_read: Spread::of(record.bucket_reads.clone()),
            bucket_write: Spread::of(record.bucket_writes.clone()),
            generator_lateness: Spread::of(steady.map(|sample| sample.late_us)),
        }
    }
}

impl Spending {
    fn new(costs: &Costs, hosts: usize, wakes_per_s: f64, changed_bytes_per_s: f64) -> Self {
        let per_s = |amount: f64| amount / costs.seconds;
        let per_wake = |amount: f64| per_s(amount) / wakes_per_s;
        let per_host_s = |amount: f64| per_s(amount) / hosts as f64;
        let counter = |name: &str, labels: &[&str]| {
            // A counter that never rose may be absent; hosts that were not read are taken to be
            // like the rest.
            let sum = costs.counters.sum(name, &labels.join(",")).unwrap_or(0.0);
            (costs.hosts_read > 0).then(|| sum * hosts as f64 / costs.hosts_read as f64)
        };
        let fleet_per_host_s = |name| counter(name, &[]).map(per_host_s);
        let (put, get) = (r#"operation="put""#, r#"operation="get""#);
        let (lease, waiting) = (r#"class="lease""#, r#"class="waiting""#);
        let (calls, bytes) = ("roost_bucket_calls_total", "roost_bucket_bytes_total");
        let for_sleeps = |name| {
            Some(
                counter(name, &[put])?
                    - counter(name, &[put, lease])?
                    - counter(name, &[put, waiting])?,
            )
        };
        // In a steady load there is one sleep to each wake, should the hosts not count them.
        let sleeps = counter("roost_sleeps_total", &[]).filter(|sleeps| *sleeps > 0.0);
        let per_sleep = |amount: f64| sleeps.map_or(per_wake(amount), |sleeps| amount / sleeps);
        let changed_bytes_per_s = match counter("roost_chunks_changed_bytes_total", &[]) {
            Some(bytes) if changed_bytes_per_s == 0.0 => per_s(bytes),
            _ => changed_bytes_per_s,
        };
        let (stats, gauge) = (costs.bucket_stats, |name| costs.gauges.sum(name, ""));
        Self {
            host_cpu_ms_per_wake: costs.hosts_and_guests_cpu_s.map(|cpu_s| per_wake(cpu_s.0) * 1e3),
            guest_cpu_ms_per_wake: costs
                .hosts_and_guests_cpu_s
                .map(|cpu_s| per_wake(cpu_s.1) * 1e3),
            bucket_cores: costs.bucket_cpu_s.map(per_s),
            generator_cores: costs.generator_cpu_s.map(per_s),
            other_cores: costs.others_cpu_s().map(per_s),
            host_resident_mib: costs.hosts.iter().map(|host| host.resident_mib).reduce(f64::max),
            host_peak_resident_mib: costs
                .hosts
                .iter()
                .map(|host| host.peak_resident_mib)
                .reduce(f64::max),
            bucket_calls_per_wake: stats
                .map(|stats| {
                    [stats.gets, stats.puts, stats.lists, stats.deletes]
                        .map(|calls| calls as f64)
                        .iter()
                        .sum()
                })
                .or(counter(calls, &[]))
                .map(per_wake),
            waiting_reads_per_wake: counter(calls, &[get, waiting]).map(per_wake),
            kib_read_per_wake: stats
                .map(|stats| stats.bytes_out as f64)
                .or(counter(bytes, &[get]))
                .map(|bytes| per_wake(bytes) / 1024.0),
            writes_per_sleep: for_sleeps(calls).map(per_sleep),
            kib_written_per_sleep: for_sleeps(bytes).map(|bytes| per_sleep(bytes) / 1024.0),
            written_over_changed: for_sleeps(bytes).map(|bytes| per_s(bytes) / changed_bytes_per_s),
            packed_over_changed: counter("roost_chunks_written_bytes_total", &[])
                .map(|bytes| per_s(bytes) / changed_bytes_per_s),
            stored_over_live: gauge("roost_chunks_stored_bytes")
                .zip(gauge("roost_chunks_live_bytes"))
                .map(|(stored, live)| stored / live),
            sleeps,
            lease_writes_per_host_s: counter(calls, &[put, lease]).map(per_host_s),
            volume_commits_per_s: counter(calls, &[put, waiting]).map(per_s),
            gossip_bytes_per_host_s: fleet_per_host_s("roost_gossip_sent_bytes_total"),
            gossip_rows_per_host_s: fleet_per_host_s("roost_gossip_rows_written_total"),
            leases_lost: counter("roost_leases_lost_total", &[]),
            bucket_stats: stats,
            counters: costs.counters.clone(),
        }
    }
}
