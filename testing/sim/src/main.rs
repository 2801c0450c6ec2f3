//! Runs many seeds, or one with its trace.

#![expect(clippy::disallowed_methods, reason = "this file is outside the simulations")]

use std::cell::Cell;
use std::collections::BTreeMap;
use std::fmt::Display;
use std::num::NonZero;
use std::ops::Range;
use std::process::ExitCode;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::{Duration, Instant};

use clap::{Parser, ValueEnum};
use indicatif::ProgressBar;
use parking_lot::Mutex;
use roost_sim::{Outcome, Overrides, simulate_fleet};
use roost_types::Safeguard;

/// Run Roost's fleet under faults, in virtual time, and check every promise
#[derive(Parser)]
#[command(group = clap::ArgGroup::new("which").required(true))]
struct Args {
    /// Run the seeds from A up to but not including B
    #[arg(long, group = "which", value_name = "A..B", value_parser = parse_range)]
    seeds: Option<Range<u64>>,
    /// Run this many seeds, from a random one on
    #[arg(long, group = "which", value_name = "N")]
    fresh: Option<u64>,
    /// Run this seed
    #[arg(long, group = "which")]
    seed: Option<u64>,
    /// Print what happens in it; ROOST_LOG=debug prints more
    #[arg(long, requires = "seed")]
    trace: bool,
    /// How many seeds to run at once [default: one for each core]
    #[arg(long)]
    jobs: Option<NonZero<usize>>,
    /// Start every fleet with this many hosts [default: each seed draws 1 to 40]
    #[arg(long, value_name = "N")]
    hosts: Option<NonZero<usize>>,
    /// Have large guests and narrow links in every seed [default: in one of ten below 1000000]
    #[arg(long)]
    large: bool,
    /// Have hosts list the index only where they have a reason, as in a large fleet
    #[arg(long)]
    large_index: bool,
    /// Have projects in every seed [default: in one of four from 1000000 on]
    #[arg(long)]
    projects: bool,
    /// Have no machines, and only the faults that may cost a lease, close together
    #[arg(long)]
    leases: bool,
    /// Plant a bug, to see it caught
    #[arg(long)]
    without: Option<Removed>,
}

impl Args {
    /// What a seed needs beside its number to run as it does here.
    fn flags_of_a_seed(&self) -> String {
        let switches = [
            (self.large, " --large"),
            (self.large_index, " --large-index"),
            (self.projects, " --projects"),
            (self.leases, " --leases"),
        ];
        let hosts = self.hosts.map(|count| format!(" --hosts {count}")).unwrap_or_default();
        switches.iter().filter(|it| it.0).fold(hosts, |flags, it| flags + it.1)
    }
}

#[derive(Clone, Copy, ValueEnum)]
enum Removed {
    Fence,
    LeaseCheck,
    DurableAck,
}

fn parse_range(text: &str) -> Result<Range<u64>, String> {
    let bounds = text.split_once("..").and_then(|(a, b)| Some(a.parse().ok()?..b.parse().ok()?));
    bounds.filter(|range| !range.is_empty()).ok_or_else(|| "write it like 0..1000".into())
}

thread_local! {
    static SEED: Cell<u64> = const { Cell::new(0) };
}

#[derive(Default)]
struct Totals {
    failed: u64,
    simulated: Duration,
    counts: BTreeMap<&'static str, u64>,
}

impl Totals {
    fn add(&mut self, outcome: Outcome) {
        self.failed += u64::from(outcome.violation.is_some());
        self.simulated += outcome.simulated;
        for (what, count) in outcome.counts {
            *self.counts.entry(what).or_default() += count;
        }
    }
}

fn main() -> ExitCode {
    let args = Args::parse();
    let first = args.seed.unwrap_or_else(|| rand::random::<u64>() >> 16);
    let seeds = args.seeds.clone().unwrap_or(first..first.saturating_add(args.fresh.unwrap_or(1)));
    let removed = args.without.map(|removed| match removed {
        Removed::Fence => Safeguard::Fence,
        Removed::LeaseCheck => Safeguard::LeaseCheck,
        Removed::DurableAck => Safeguard::DurableAck,
    });
    if args.trace {
        roost_sim::print_logs();
    }
    let (report_panic, flags) = (std::panic::take_hook(), args.flags_of_a_seed());
    let report = move |what: &dyn Display| {
        println!("seed {0}: {what}\nfailed seed: --seed {0}{flags}", SEED.get());
    };
    let report_seed = report.clone();
    std::panic::set_hook(Box::new(move |panic| {
        report_seed(&"panicked");
        report_panic(panic);
        std::process::abort();
    }));

    let jobs = args.jobs.or(std::thread::available_parallelism().ok()).map_or(1, NonZero::get);
    let (next, totals) = (AtomicU64::new(seeds.start), Mutex::new(Totals::default()));
    let count = seeds.end - seeds.start;
    let bar = if args.trace { ProgressBar::hidden() } else { ProgressBar::new(count) };
    let overrides = Overrides {
        hosts: args.hosts.map(NonZero::get),
        has_large_index: args.large_index,
        has_large_guests: args.large,
        has_projects: args.projects,
        has_only_leases: args.leases,
    };
    let began = Instant::now();
    let work = || {
        while let Some(seed) = Some(next.fetch_add(1, Relaxed)).filter(|it| seeds.contains(it)) {
            SEED.set(seed);
            let outcome = simulate_fleet(seed, overrides, removed);
            if let Some(violation) = &outcome.violation {
                bar.suspend(|| report(violation));
            }
            totals.lock().add(outcome);
            bar.inc(1);
        }
    };
    std::thread::scope(|scope| (0..jobs).for_each(|_| drop(scope.spawn(work))));
    bar.finish_and_clear();

    let Totals { failed, simulated, counts } = totals.into_inner();
    counts.iter().for_each(|(what, count)| println!("{count:>12} {what}"));
    let (hours, took) = (simulated.as_secs_f64() / 3600.0, began.elapsed());
    println!("seeds {seeds:?}: {failed} of {count} failed; {hours:.1} fleet hours in {took:.1?}");
    if failed == 0 {
        return ExitCode::SUCCESS;
    }
    println!("to see one: cargo run --release -p roost-sim -- --trace --seed SEED");
    ExitCode::FAILURE
}
