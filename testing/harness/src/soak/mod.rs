//! `roost-test soak`: machines come and go under load for a long time, while everything that could
//! grow is watched.

mod plot;

use std::fmt::Write as _;
use std::fs;
use std::path::PathBuf;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::{Duration, Instant};

use anyhow::{Context, bail, ensure};
use futures::future::try_join_all;
use roost_launcher::{Fleet, FleetSpec};
use tempfile::TempDir;
use tokio::time::{sleep, sleep_until};

use crate::checker;
use crate::generator::Balancer;
use crate::generator::closed_loop::{Family, churn_summary};
use crate::generator::open_loop::{CancellationToken, Load, Workload};

const MIB: f64 = (1 << 20) as f64;
const SAMPLE_GAP: Duration = Duration::from_secs(10);
const FAMILIES_PER_HOST: usize = 4;
/// The bucket may hold this many times the live data.
const BUCKET_LIMIT: f64 = 2.0;
/// A measure has levelled off if its last quarter is at most this many times its third.
const GROWTH_LIMIT: f64 = 1.1;

/// Create, fork, checkpoint and delete under load, and see that nothing grows for ever
#[derive(Clone, Debug, clap::Args)]
pub struct Args {
    #[command(flatten)]
    binary: crate::Binary,
    /// How long to run
    #[arg(long, env = "ROOST_MINUTES", default_value_t = 30, value_parser = clap::value_parser!(u16).range(1..))]
    minutes: u16,
    /// Hosts to start
    #[arg(long, env = "ROOST_HOSTS", default_value_t = 3, value_parser = clap::value_parser!(u16).range(1..))]
    hosts: u16,
    /// Machines that take the reference load throughout, beside those that come and go
    #[arg(long, env = "ROOST_MACHINES", default_value_t = 300)]
    machines: usize,
    /// Multiply their rates, and divide their idle timeout, by this
    #[arg(long, env = "ROOST_LOAD", default_value_t = 3, value_parser = clap::value_parser!(u16).range(1..))]
    load: u16,
    /// The size of each host's cache
    #[arg(long, env = "ROOST_CACHE_MIB", default_value_t = 256)]
    cache_mib: u64,
    /// Write soak.csv and soak.svg in this directory, as the run goes
    #[arg(long, env = "ROOST_OUT", default_value = ".")]
    out: PathBuf,
}

/// The fleet at one moment. Where hosts differ, it has the largest.
#[derive(Clone, Copy, Debug, Default)]
struct Sample {
    minute: f64,
    live_mib: f64,
    bucket_mib: f64,
    objects: f64,
    cache_mib: f64,
    memory_mib: f64,
    descriptors: f64,
}

/// Runs the soak. Fails on a wrong answer, or if something has not levelled off.
pub fn run(args: Args) -> anyhow::Result<()> {
    let runtime =
        tokio::runtime::Builder::new_multi_thread().worker_threads(2).enable_all().build()?;
    let samples = runtime.block_on(async {
        tokio::select! {
            samples = soak(&args) => samples,
            _ = tokio::signal::ctrl_c() => bail!("interrupted"),
        }
    });
    runtime.shutdown_background();
    let (verdicts, level) = judge(&samples?);
    print!("{verdicts}");
    ensure!(level, "the fleet has not levelled off");
    Ok(())
}

async fn soak(args: &Args) -> anyhow::Result<Vec<Sample>> {
    fs::create_dir_all(&args.out).with_context(|| format!("cannot use {}", args.out.display()))?;
    let dir = TempDir::with_prefix("roost-soak-")?;
    let mut spec = FleetSpec::new(args.binary.path()?, args.hosts.into())
        .bucket_args(["--get-ms=25", "--put-ms=50"])
        .host_args([format!("--cache-mib={}", args.cache_mib)]);
    spec.dir = Some(dir.path().to_owned());
    let fleet = Fleet::start(spec).await?;
    let balancer = Balancer::new(&fleet.clients());
    let load = Workload::for_machines(args.machines, args.load.into());
    let steady_bytes = load.bytes_per_machine() * args.machines as u64;
    let generator = Load::prepare(load, balancer.clone(), Default::default()).await?;

    let duration = Duration::from_secs(u64::from(args.minutes) * 60);
    let end = Instant::now() + duration;
    let live_bytes = AtomicU64::new(steady_bytes);
    let families = (0..usize::from(args.hosts) * FAMILIES_PER_HOST)
        .map(|family| Family::new(family, &balancer, &live_bytes).churn_until(end));
    let (measurements, steps, samples) = tokio::try_join!(
        generator.run(duration, CancellationToken::new()),
        try_join_all(families),
        watch(args, &fleet, &live_bytes, end),
    )?;
    generator.final_reads().await?;
    let mut verdict = generator.verdict();
    verdict.judge_rollbacks(&[]);
    verdict.merge(&checker::check(&balancer.recorder.finish()?));
    println!("{} requests, {} wakes", measurements.answered, measurements.woken);
    println!("{}\n\n{verdict}", churn_summary(steps));
    ensure!(verdict.violations() == 0, "{} wrong answers", verdict.violations());
    ensure!(verdict.unreplayed.is_empty(), "some machines got no verdict");
    Ok(samples)
}

async fn watch(
    args: &Args,
    fleet: &Fleet,
    live_bytes: &AtomicU64,
    end: Instant,
) -> anyhow::Result<Vec<Sample>> {
    let start = Instant::now();
    let mut samples = Vec::new();
    let mut csv =
        "minute,live_mib,bucket_mib,objects,cache_mib,memory_mib,descriptors\n".to_owned();
    while Instant::now() + SAMPLE_GAP < end {
        let s = Sample {
            minute: start.elapsed().as_secs_f64() / 60.0,
            live_mib: live_bytes.load(Relaxed) as f64 / MIB,
            ..sample(fleet).await?
        };
        samples.push(s);
        writeln!(
            csv,
            "{:.2},{:.0},{:.0},{},{:.0},{:.0},{}",
            s.minute, s.live_mib, s.bucket_mib, s.objects, s.cache_mib, s.memory_mib, s.descriptors
        )?;
        fs::write(args.out.join("soak.csv"), &csv)?;
        plot::draw(&samples, &args.out.join("soak.svg"))?;
        sleep(SAMPLE_GAP).await;
    }
    sleep_until(end.into()).await;
    Ok(samples)
}

async fn sample(fleet: &Fleet) -> anyhow::Result<Sample> {
    let bucket = fleet.bucket_client().context("no bucket")?.bucket_stats().await?;
    let mut sample = Sample {
        bucket_mib: bucket.stored_bytes as f64 / MIB,
        objects: bucket.objects as f64,
        ..Sample::default()
    };
    for host in 0..fleet.host_count() {
        let pid = fleet.pid(host).with_context(|| fleet.log_tail(host, 20))?;
        let mut cache_blocks = 0;
        for file in fs::read_dir(fleet.cache_dir(host))?.flatten() {
            cache_blocks +=
                file.metadata().map_or(0, |m| std::os::unix::fs::MetadataExt::blocks(&m));
        }
        let status = fs::read_to_string(format!("/proc/{pid}/status"))?;
        // Mapped files are left out: they are the program and the cache.
        let memory_kib = status.lines().find_map(|line| line.strip_prefix("RssAnon:"));
        let memory_kib: f64 =
            memory_kib.context("a host has ended")?.trim_end_matches("kB").trim().parse()?;
        let descriptors = fs::read_dir(format!("/proc/{pid}/fd"))?.count();
        sample.cache_mib = sample.cache_mib.max(cache_blocks as f64 * 512.0 / MIB);
        sample.memory_mib = sample.memory_mib.max(memory_kib / 1024.0);
        sample.descriptors = sample.descriptors.max(descriptors as f64);
    }
    Ok(sample)
}

type Measure = fn(&Sample) -> f64;

/// Compares the means of the last two quarters of the run. Gives a table, and whether all is well.
fn judge(samples: &[Sample]) -> (String, bool) {
    let late = &samples[samples.len() / 2..];
    let (third, last) = late.split_at(late.len() / 2);
    let mean = |part: &[Sample], of: Measure| part.iter().map(of).sum::<f64>() / part.len() as f64;
    let measures: [(&str, Measure, f64); 4] = [
        ("bucket over live data", |s| s.bucket_mib / s.live_mib, BUCKET_LIMIT),
        ("cache, MiB", |s| s.cache_mib, f64::INFINITY),
        ("host memory, MiB", |s| s.memory_mib, f64::INFINITY),
        ("descriptors", |s| s.descriptors, f64::INFINITY),
    ];
    let mut table = format!("{:24}{:>14}{:>14}\n", "", "third quarter", "last quarter");
    let mut all_well = true;
    for (name, measure, limit) in measures {
        let (before, after) = (mean(third, measure), mean(last, measure));
        let verdict = match (after <= before * GROWTH_LIMIT, after <= limit) {
            (true, true) => "level",
            (true, false) => "TOO LARGE",
            (false, _) => "GROWING",
        };
        all_well &= verdict == "level";
        table += &format!("{name:24}{before:14.2}{after:14.2}  {verdict}\n");
    }
    (table, all_well)
}

#[cfg(test)]
mod tests {
    use super::*;

    fn run_of(sample: impl Fn(f64) -> Sample) -> Vec<Sample> {
        (0..180).map(|step| sample(f64::from(step) / 6.0)).collect()
    }

    #[test]
    fn a_leak_or_a_swollen_bucket_fails_and_a_plateau_passes() {
        let level = |minute: f64| Sample {
            live_mib: 100.0,
            bucket_mib: 150.0,
            memory_mib: 10.0 * minute.min(10.0),
            ..Sample::default()
        };
        assert!(judge(&run_of(level)).1);
        assert!(!judge(&run_of(|minute| Sample { descriptors: 50.0 + minute, ..level(minute) })).1);
        assert!(!judge(&run_of(|minute| Sample { bucket_mib: 210.0, ..level(minute) })).1);
    }
}
