//! The report for people. The main figures come last, where a terminal leaves them.

use std::fmt::{self, Display, Formatter};

use super::memory::PausedMemory;
use super::report::{Report, Spending, Spread};
use crate::generator::open_loop::GuestKind;

/// More than the kernel spends on the fleet's files and packets.
const NOISY_CORES: f64 = 2.0;
/// Lateness is part of every wait, and past this it is a part that matters.
const LATE_MS: f64 = 0.5;

impl Display for Report {
    fn fmt(&self, f: &mut Formatter<'_>) -> fmt::Result {
        self.load(f)?;
        let sticks = &self.yardsticks;
        let yardsticks = [
            ("floor, at rest", sticks.floor_at_rest),
            ("floor, under load", sticks.floor_under_load),
            ("bucket read", sticks.bucket_read),
            ("bucket write", sticks.bucket_write),
            ("generator's lateness", sticks.generator_lateness),
        ];
        table(f, "Yardsticks", yardsticks)?;
        let steps = self.server_timing.iter().flat_map(|(wake, steps)| {
            steps.iter().map(move |(step, spread)| {
                (format!("{wake:?}: {step}").to_lowercase(), Some(*spread))
            })
        });
        table(f, "Server-Timing", steps)?;
        table(f, "Refusals", self.refusals.iter().map(|(error, spread)| (error, Some(*spread))))?;
        if let Some(costs) = &self.costs {
            costs.fmt(f)?;
        }
        if let Some(paused) = &self.paused {
            paused.fmt(f)?;
        }
        self.waits(f)?;
        self.summary(f)
    }
}

impl Report {
    fn load(&self, f: &mut Formatter<'_>) -> fmt::Result {
        let Self { hosts, machines, load_factor, seconds, generators, requests, .. } = self;
        writeln!(
            f,
            "{hosts} hosts, {machines} machines, {load_factor}× load, {seconds} s, {generators} generator(s)"
        )?;
        if let Some(load) = &self.workload {
            let (memory, pages, idle) =
                (load.memory_mib, load.working_set_pages, load.idle_timeout.as_millis());
            let data = load.bytes_per_machine() as f64 / f64::from(1 << 20);
            let (moving, to) = (
                load.moving_share * 100.0,
                if load.move_randomly { "random" } else { "neighbouring" },
            );
            writeln!(
                f,
                "  {memory} MiB machines holding {data:.1} MiB, idle timeout {idle} ms, created at {:.0} a second",
                self.created_per_s
            )?;
            match load.guest {
                GuestKind::Probe => writeln!(
                    f,
                    "  working sets of {pages} pages, {moving:.0}% moving to {to} pages at each wake"
                )?,
                guest => {
                    writeln!(f, "  {guest:?} servers, each woken {} times first", load.age_wakes)?
                }
            }
            if load.parents > 0 {
                writeln!(
                    f,
                    "  machines without a volume are FORKS of {} parents; the rest hold only their working set",
                    load.parents * generators
                )?;
            }
        }
        let (wakes, asleep) = (requests.wake_share * 100.0, requests.asleep_share * 100.0);
        writeln!(f, "  {wakes:.1}% of requests were wakes, {asleep:.1}% of machines slept")?;
        let (missed, unplanned, unplaced) =
            (requests.missed_wakes, requests.unplanned_wakes, requests.unplaced);
        writeln!(
            f,
            "  {missed} meant as wakes were not, {unplanned} others were, {unplaced} found no machine to go to"
        )
    }

    fn waits(&self, f: &mut Formatter<'_>) -> fmt::Result {
        let waits = &self.waits;
        let rows = [
            ("hot wake", waits.hot),
            ("warm wake", waits.warm),
            ("cold wake", waits.cold),
            ("boot", waits.boot),
            ("wakes together", waits.together),
            ("the herd", waits.herd),
            ("no wake", waits.none),
            ("  entering at its host", waits.none_direct),
            ("  through two hosts", waits.none_forwarded),
            ("volume write", waits.volume_write),
        ];
        table(f, "Waits", rows)?;
        let Some(deaths) = &self.deaths else { return Ok(()) };
        let rows = [
            ("their machines", deaths.their_machines),
            ("others' wakes, before", deaths.other_wakes_before),
            ("others' wakes, after", deaths.other_wakes_after),
        ];
        table(f, &format!("{} host(s) killed", deaths.hosts.len()), rows)
    }

    fn summary(&self, f: &mut Formatter<'_>) -> fmt::Result {
        let (answers, requests, sticks) = (&self.answers, &self.requests, &self.yardsticks);
        writeln!(f)?;
        for example in &answers.examples {
            writeln!(f, "WRONG {example}")?;
        }
        let other_cores = self.costs.as_ref().and_then(|costs| costs.other_cores);
        if let Some(cores) = other_cores.filter(|cores| *cores > NOISY_CORES) {
            writeln!(f, "NOISY: other programs kept {cores:.1} cores busy")?;
        }
        if let Some(late) = sticks.generator_lateness.filter(|late| late.p99_ms > LATE_MS) {
            writeln!(
                f,
                "LATE: the generator sent 1% of requests over {} ms late",
                ms(late.p99_ms)
            )?;
        }
        let median = |spread: Option<Spread>| spread.map(|spread| spread.p50_ms);
        let ratios = [
            ("wakes together", self.waits.together, median(self.waits.none), "no wake's median"),
            ("warm wake", self.waits.warm, sticks.floor_ms, "the floor"),
            ("cold wake", self.waits.cold, median(sticks.bucket_read), "a bucket read"),
            (
                "volume write",
                self.waits.volume_write,
                median(sticks.bucket_write),
                "a bucket write",
            ),
        ];
        for (what, wait, unit_ms, unit) in ratios {
            if let (Some(wait), Some(unit_ms)) = (wait, unit_ms) {
                let (p50, p99) = (wait.p50_ms / unit_ms, wait.p99_ms / unit_ms);
                writeln!(f, "{what}: p50 {p50:.2}×, p99 {p99:.2}× {unit} of {} ms", ms(unit_ms))?;
            }
        }
        let cpu_ms = self
            .costs
            .as_ref()
            .and_then(|costs| Some(costs.host_cpu_ms_per_wake? + costs.guest_cpu_ms_per_wake?));
        if let (Some(cpu_ms), Some(floor_ms)) = (cpu_ms, sticks.floor_ms) {
            writeln!(f, "CPU per wake: {cpu_ms:.2} ms, {:.2}× the floor", cpu_ms / floor_ms)?;
        }
        let (served, never, refusals) =
            (requests.served_per_s, requests.never_served, requests.refusals);
        writeln!(
            f,
            "requests: {served:.0} served a second, {:.0} of them wakes; {never} never served, {refusals} refusals",
            requests.wakes_per_s
        )?;
        let (right, undecided, wrong) = (answers.right, answers.undecided, answers.wrong);
        let (epochs, back) = (answers.new_epochs, answers.went_back);
        writeln!(
            f,
            "answers: {right} right, {undecided} undecided, {wrong} wrong; {epochs} new epochs, {back} went back"
        )?;
        match self.waits.together {
            Some(wakes) => {
                writeln!(f, "wake p50 {} ms, p99 {} ms", ms(wakes.p50_ms), ms(wakes.p99_ms))
            }
            None => writeln!(f, "no wakes"),
        }
    }
}

impl Display for Spending {
    fn fmt(&self, f: &mut Formatter<'_>) -> fmt::Result {
        let rows = [
            (
                "hosts' CPU",
                self.host_cpu_ms_per_wake,
                "ms a wake, with its sleep and the other requests",
            ),
            ("guests' CPU", self.guest_cpu_ms_per_wake, "ms a wake, likewise"),
            ("bucket's CPU", self.bucket_cores, "cores"),
            ("generator's CPU", self.generator_cores, "cores"),
            ("other programs' CPU", self.other_cores, "cores"),
            ("largest host", self.host_resident_mib, "MiB resident"),
            ("  at its peak", self.host_peak_resident_mib, "MiB resident"),
            ("bucket calls, all", self.bucket_calls_per_wake, "a wake"),
            ("  reads waited for", self.waiting_reads_per_wake, "a wake"),
            ("  writes", self.writes_per_sleep, "a sleep, without leases and volume commits"),
            ("  lease writes", self.lease_writes_per_host_s, "a second, each host"),
            ("  volume commits", self.volume_commits_per_s, "a second, with any takeovers"),
            ("read", self.kib_read_per_wake, "KiB a wake"),
            (
                "written",
                self.kib_written_per_sleep,
                "KiB a sleep, without leases and volume commits",
            ),
            ("  over bytes changed", self.written_over_changed, "×"),
            ("  before compression", self.packed_over_changed, "×"),
            ("stored over live", self.stored_over_live, "×"),
            ("gossip", self.gossip_bytes_per_host_s, "bytes a second, each host"),
            ("  rows written", self.gossip_rows_per_host_s, "a second, each host"),
            ("leases lost", self.leases_lost, ""),
        ];
        writeln!(f, "\nCosts")?;
        for (name, value, unit) in rows {
            if let Some(value) = value {
                writeln!(f, "{}", format!("  {name:<26}{value:>10.2}  {unit}").trim_end())?;
            }
        }
        Ok(())
    }
}

impl Display for PausedMemory {
    fn fmt(&self, f: &mut Formatter<'_>) -> fmt::Result {
        writeln!(f, "\nMiB for each of {} paused guests", self.guests)?;
        for (name, mib, parts) in [
            ("freed when the hosts ended", self.freed_mib, &self.freed_parts),
            ("charged to the QEMUs", self.processes_mib, &self.processes_parts),
        ] {
            let parts: Vec<_> =
                parts.iter().map(|(part, mib)| format!("{part} {mib:.1}")).collect();
            writeln!(f, "  {name:<26}{mib:>10.2}  {}", parts.join(", "))?;
        }
        writeln!(f, "  {:<26}{:>10.2}", "chunks in the page cache", self.cache_mib)
    }
}

/// Leaves out empty rows, and a table that has only those.
fn table(
    f: &mut Formatter<'_>,
    title: &str,
    rows: impl IntoIterator<Item = (impl Display, Option<Spread>)>,
) -> fmt::Result {
    let mut rows = rows.into_iter().filter_map(|(name, spread)| Some((name, spread?))).peekable();
    if rows.peek().is_some() {
        writeln!(
            f,
            "\n{title:<28}{:>10}{:>10}{:>10}{:>10}{:>10}",
            "count", "p50 ms", "p90 ms", "p99 ms", "max ms"
        )?;
    }
    for (name, Spread { count, p50_ms, p90_ms, p99_ms, max_ms }) in rows {
        let [p50, p90, p99, max] = [p50_ms, p90_ms, p99_ms, max_ms].map(ms);
        writeln!(f, "  {name:<26}{count:>10}{p50:>10}{p90:>10}{p99:>10}{max:>10}")?;
    }
    Ok(())
}

fn ms(time: f64) -> String {
    match time {
        f64::INFINITY => "never".into(),
        ..1.0 => format!("{time:.3}"),
        ..100.0 => format!("{time:.2}"),
        _ => format!("{time:.0}"),
    }
}
