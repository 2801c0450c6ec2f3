//! `roost-test bench`: the reference load on a fleet, with what it waited for and what it cost.

mod args;
mod bucket;
mod costs;
mod floor;
mod memory;
mod progress;
mod record;
mod report;
mod sqlite;
mod table;
mod target;
#[cfg(test)]
mod tests;
mod timeline;
mod usage;

use std::collections::BTreeSet;
use std::io::Write;
use std::sync::Arc;
use std::time::{Duration, Instant, SystemTime};
use std::{env, fs};

use anyhow::{Context, bail, ensure};
use roost_client::{Method, Request};
use tokio::signal::unix::{SignalKind, signal};
use tokio::task::spawn_blocking;
use tokio::time::{sleep, sleep_until};

use crate::generator::open_loop::{
    CancellationToken, GuestKind, Load, Progress, Schedule, Workload,
};
pub use args::Args;
use args::Shard;
use costs::Reading;
use record::Record;
use report::Report;
use target::Target;

const FLOOR_SAMPLES: u64 = 300;
const FLOOR_GAP: Duration = Duration::from_millis(2);
/// Seldom enough to be no load of its own.
const FLOOR_GAP_UNDER_LOAD: Duration = Duration::from_millis(100);
const FEW_PARENTS: usize = 8;
const SHARD_TIMEOUT: Duration = Duration::from_secs(1800);

/// Runs the benchmark and prints a report on each stage. Fails if any answer was wrong.
pub fn run(args: Args) -> anyhow::Result<()> {
    if let Some(path) = &args.timeline {
        return block_on(timeline::run(&args, path));
    }
    if args.sqlite {
        return block_on(interruptible(sqlite::run(&args)));
    }
    let mut wrong = 0;
    let mut publish = |mut record: Record| {
        record.killed.extend(args.killed.iter().cloned());
        let report = Report::new(&record);
        // Each stage's verdict covers the earlier stages too.
        wrong = report.answers.wrong;
        let text = match args.json {
            true => serde_json::to_string_pretty(&report)? + "\n",
            false => report.to_string(),
        };
        let saved = args.save.as_ref().map_or(Ok(()), |path| {
            fs::write(path, record.encode()?)
                .with_context(|| format!("cannot write {}", path.display()))
        });
        std::io::stdout().write_all(text.as_bytes())?;
        saved
    };
    if args.merge.is_empty() {
        block_on(interruptible(run_load(&args, &mut publish)))?;
    } else {
        publish(merge(&args)?)?;
    }
    ensure!(wrong == 0, "{wrong} wrong answers");
    Ok(())
}

fn block_on<T>(work: impl Future<Output = anyhow::Result<T>>) -> anyhow::Result<T> {
    let runtime =
        tokio::runtime::Builder::new_multi_thread().worker_threads(4).enable_all().build()?;
    let outcome = runtime.block_on(work);
    runtime.shutdown_background();
    outcome
}

fn merge(args: &Args) -> anyhow::Result<Record> {
    let mut merged: Option<Record> = None;
    for path in &args.merge {
        let mut add = || {
            let record = Record::decode(&fs::read(path)?)?;
            match &mut merged {
                Some(merged) => merged.merge(record)?,
                None => merged = Some(record),
            }
            anyhow::Ok(())
        };
        add().with_context(|| format!("cannot merge {}", path.display()))?;
    }
    merged.context("no records")
}

/// Takes the record of a stage as soon as it is over.
type Publish<'a> = &'a mut dyn FnMut(Record) -> anyhow::Result<()>;

/// On a signal, the fleet and its gigabytes go with the future that is dropped.
async fn interruptible<T>(work: impl Future<Output = anyhow::Result<T>>) -> anyhow::Result<T> {
    let (mut interrupt, mut terminate) =
        (signal(SignalKind::interrupt())?, signal(SignalKind::terminate())?);
    tokio::select! {
        outcome = work => outcome,
        _ = interrupt.recv() => bail!("interrupted"),
        _ = terminate.recv() => bail!("terminated"),
    }
}

async fn run_load(args: &Args, publish: Publish<'_>) -> anyhow::Result<()> {
    let progress = Arc::new(Progress::default());
    let work = async {
        let load = workload(args)?;
        progress.begin("starting", 0);
        let target = if args.addresses.is_empty() {
            Target::start(args).await?
        } else {
            Target::given(args).await?
        };
        let outcome = run_stages(args, load, &target, &progress, publish).await;
        if let Some(to) = &args.keep_logs {
            target.copy_logs(to).context("cannot copy the logs")?;
        }
        // A dead process explains more than the errors that it caused.
        outcome.or_else(|error| {
            target.check_alive(&BTreeSet::new()).context(format!("{error:#}")).and(Err(error))
        })
    };
    tokio::select! {
        outcome = work => outcome,
        never = progress::show(progress.clone()) => match never {},
    }
}

fn workload(args: &Args) -> anyhow::Result<Workload> {
    let mut load = args.workload();
    if let Some(problem) = load.problem() {
        bail!("an impossible load: {problem}");
    }
    ensure!(args.kill.unwrap_or(0) < args.host_count(), "--kill must leave a host alive");
    ensure!(!args.stage.seconds.is_zero(), "--seconds must be more than 0");
    if args.parents.is_none() && load.parents == 0 && args.addresses.is_empty() {
        let scratch = args.scratch.clone().unwrap_or_else(env::temp_dir);
        let disk = rustix::fs::statvfs(&scratch)
            .with_context(|| format!("cannot use {}", scratch.display()))?;
        // The bucket and the caches each hold a copy, and both grow during the run.
        if load.bytes_per_machine().saturating_mul(4 * load.machines as u64)
            > disk.f_bavail * disk.f_frsize
        {
            load.parents = FEW_PARENTS;
        }
    }
    Ok(load)
}

/// Makes the machines once, and measures every stage on them.
async fn run_stages(
    args: &Args,
    load: Workload,
    target: &Target,
    progress: &Arc<Progress>,
    publish: Publish<'_>,
) -> anyhow::Result<()> {
    let shard = args.shard.unwrap_or(Shard::ALONE);
    progress.begin("yardsticks", 0);
    let floor = spawn_blocking(|| floor::measure(FLOOR_SAMPLES, FLOOR_GAP))
        .await?
        .context("cannot measure the floor")?;
    let (bucket_reads, bucket_writes) = match &target.bucket {
        Some(bucket) if shard.index == 0 && !bucket.credential.key_id.is_empty() => {
            bucket.measure().await?
        }
        _ => Default::default(),
    };
    if load.guest != GuestKind::Probe {
        progress.begin("image", 0);
        target.build_image(load.memory_mib, args.accel.as_deref()).await?;
    }
    let is_linux = load.guest != GuestKind::Probe;
    let mut generator = Load::prepare(load, target.balancer.clone(), progress.clone()).await?;

    let stages = args.stages();
    for (nth, args) in stages.iter().enumerate() {
        progress.begin("settling", 0);
        await_start(args, target, &generator).await?;
        let (mut record, mut trouble) = measure(args, target, &generator).await?;
        (record.floor, record.bucket_reads, record.bucket_writes) =
            (floor.clone(), bucket_reads.clone(), bucket_writes.clone());
        let next = stages.get(nth + 1);
        if is_linux || next.is_some() {
            generator.go_idle().await;
        }
        let hosts_end = next.is_none_or(|it| it.stage.cold || !it.stage.restart_with.is_empty());
        if trouble.is_ok() && is_linux && hosts_end {
            trouble = memory::stop_and_measure(target).await.map(|paused| record.paused = paused);
        }
        publish(record).and(trouble)?;
        if let Some(next) = next {
            generator = generator.at_pace_of(&next.workload());
        }
    }
    tidy(args, target, generator).await
}

/// Gives one stage's record, but for the yardsticks that are taken at rest, and whatever went wrong
/// too late to spoil it.
async fn measure(
    args: &Args,
    target: &Target,
    generator: &Load,
) -> anyhow::Result<(Record, anyhow::Result<()>)> {
    let (shard, load) = (args.shard.unwrap_or(Shard::ALONE), generator.workload());
    let (schedule, duration) = (schedule(args, load), args.stage.seconds);
    let (measurements, costs, floor_under_load, killed, wiped) = tokio::join!(
        generator.run_to(schedule, CancellationToken::new()),
        async { if shard.index == 0 { Some(watch_costs(target, schedule).await) } else { None } },
        async {
            sleep_until(schedule.measured_from().into()).await;
            let count = duration.div_duration_f64(FLOOR_GAP_UNDER_LOAD + FLOOR_GAP) as u64;
            spawn_blocking(move || floor::measure(count, FLOOR_GAP_UNDER_LOAD)).await
        },
        async {
            sleep_until((schedule.measured_from() + duration / 2).into()).await;
            target.kill(args.kill.unwrap_or(0), args.death).await
        },
        keep_wiping(target, args.wipe_every_s, schedule.end()),
    );
    // Silenced hosts would hold up the final reads.
    target.kill(killed.len(), args::Death::Family).await;
    let trouble = match target.check_alive(&killed).and(wiped) {
        Ok(()) => generator.final_reads().await,
        trouble => trouble,
    };
    let record = Record {
        paused: None,
        loads: vec![load.clone()],
        load_factor: args.load,
        hosts: args.host_count(),
        duration,
        creation: generator.creation(),
        measurements: measurements?,
        verdict: generator.verdict(),
        floor: Vec::new(),
        floor_under_load: floor_under_load?.unwrap_or_default(),
        bucket_reads: Vec::new(),
        bucket_writes: Vec::new(),
        costs,
        killed,
        caches_wiped: args.wipe_every_s.is_some(),
    };
    Ok((record, trouble))
}

/// A run that starts now.
fn schedule(args: &Args, load: &Workload) -> Schedule {
    Schedule {
        start: Instant::now(),
        warm_up: args.stage.warm_up_s.unwrap_or(Duration::from_secs(3) + 4 * load.idle_timeout),
        duration: args.stage.seconds,
        herd: args.shard.unwrap_or(Shard::ALONE).part(args.herd),
    }
}

async fn await_start(args: &Args, target: &Target, generator: &Load) -> anyhow::Result<()> {
    let (cold, flags) = (args.stage.cold, &args.stage.restart_with);
    if cold || !flags.is_empty() {
        target.restart(flags, cold).await?;
        // Otherwise a wake would be measured with a takeover in it.
        target.settle(&generator.machines()).await?;
        if !cold {
            generator.wake_each().await?;
        }
    } else if target.fleet().is_some() {
        target.settle(&generator.machines()).await?;
    }
    if let Some(shard) = args.shard {
        meet_other_shards(args, shard, target).await?;
    }
    if let Some(at) = args.start_at {
        sleep((SystemTime::UNIX_EPOCH + at).duration_since(SystemTime::now()).unwrap_or_default())
            .await;
    }
    Ok(())
}

fn ready_marker(args: &Args, shard: usize) -> String {
    format!("{}-ready-{shard}", args.name_prefix.as_deref().unwrap_or_default())
}

/// Generators have nothing in common but the fleet, so each says that it is ready by making a
/// volume.
async fn meet_other_shards(args: &Args, shard: Shard, target: &Target) -> anyhow::Result<()> {
    let started = Instant::now();
    loop {
        match target.balancer.any_but(None).create_volume(&ready_marker(args, shard.index), 1).await
        {
            Err(error) if error.is_retryable() && started.elapsed() < SHARD_TIMEOUT => {
                sleep(Duration::from_secs(1)).await
            }
            Err(error) if error.status() != Some(409) => {
                return Err(error).context("cannot tell the other generators");
            }
            _ => break,
        }
    }
    let marker = async |other| {
        let request =
            Request::api(Method::GET, format!("/v1/volumes/{}", ready_marker(args, other)));
        while target.balancer.any_but(None).call(&request).await.is_err() {
            ensure!(
                started.elapsed() < SHARD_TIMEOUT,
                "generator {other} was not ready in {SHARD_TIMEOUT:?}"
            );
            sleep(Duration::from_millis(100)).await;
        }
        Ok(())
    };
    futures::future::try_join_all((0..shard.count).map(marker)).await.map(drop)
}

async fn watch_costs(target: &Target, schedule: Schedule) -> costs::Costs {
    sleep_until(schedule.measured_from().into()).await;
    let start = Reading::take(target).await;
    sleep_until(schedule.end().into()).await;
    Reading::take(target).await.since(&start)
}

async fn keep_wiping(target: &Target, every: Option<Duration>, end: Instant) -> anyhow::Result<()> {
    while let Some(every) = every
        && Instant::now() + every < end
    {
        target.wipe_caches()?;
        sleep(every).await;
    }
    Ok(())
}

/// Leaves a given fleet as it was found.
async fn tidy(args: &Args, target: &Target, generator: Load) -> anyhow::Result<()> {
    if target.fleet().is_none() && !args.keep_machines {
        generator.remove().await?;
        if let Some(shard) = args.shard {
            target.balancer.any_but(None).delete_volume(&ready_marker(args, shard.index)).await?;
        }
    }
    Ok(())
}
