//! `roost fsck`: walks the bucket, read-only, and reports missing or damaged chunks and garbage.

mod documents;
mod findings;
mod tuning;
mod walk;

use anyhow::{Context, bail, ensure};
use indicatif::{HumanBytes, ProgressBar, ProgressStyle};
use roost_fence::Fence;
use roost_fence::fleet::FleetError;
use roost_store::Bucket;
use roost_types::{Env, SystemRuntime};
pub use walk::{Report, Tally, walk};

/// Check everything in a bucket, changing nothing
///
/// Reads and verifies every lease, every log, and every chunk that a machine, checkpoint or volume
/// needs, and says what to do about each problem. It is safe beside a running fleet, whose newest
/// writes may then be counted as garbage. The exit status is 0 unless something is missing,
/// damaged or could not be checked, or the prefix holds no fleet.
#[derive(Debug, clap::Args)]
pub struct Args {
    /// Where the fleet keeps everything: s3://BUCKET[/PREFIX]
    #[arg(long, env = "ROOST_BUCKET")]
    bucket: String,
    /// The object store's URL, unless it is Amazon's
    #[arg(long, env = "ROOST_BUCKET_ENDPOINT")]
    bucket_endpoint: Option<String>,
    /// Print JSON
    #[arg(long, env = "ROOST_JSON")]
    json: bool,
}

/// Runs the command.
pub fn run(args: Args) -> anyhow::Result<()> {
    let report = tokio::runtime::Runtime::new()?.block_on(async {
        let env = Env::new(SystemRuntime::current());
        let backend = roost_store::connect(&env, &args.bucket, args.bucket_endpoint.as_deref())?;
        let bucket = Bucket::new(env.clone(), backend);
        let unmarked = check_fleet(&env, &bucket, &args.bucket).await?;
        let style = ProgressStyle::with_template("{wide_bar} {pos}/{len} names, {eta} left")?;
        let bar = ProgressBar::no_length().with_style(style);
        let progress = |done: usize, of: usize| {
            bar.set_length(of as u64);
            bar.set_position(done as u64);
        };
        let report = walk(env, bucket, progress).await.context("cannot read the bucket");
        bar.finish_and_clear();
        let mut report = report?;
        report.problems.extend(unmarked);
        anyhow::Ok(report)
    })?;
    if args.json {
        println!("{}", serde_json::to_string_pretty(&report)?);
    } else {
        print(&report);
    }
    ensure!(report.problems.is_empty(), "found {} problems", report.problems.len());
    ensure!(report.unchecked.is_empty(), "could not check {} logs", report.unchecked.len());
    Ok(())
}

/// Fails unless a fleet has used the prefix, and returns what is wrong with its record, if
/// anything.
async fn check_fleet(env: &Env, bucket: &Bucket, url: &str) -> anyhow::Result<Option<String>> {
    match Fence::new(env.clone(), bucket.clone()).check_fleet(|_| Vec::new()).await {
        Ok(Some(_)) => Ok(None),
        Ok(None) => bail!(
            "no fleet has used {url}, so nothing was checked. Compare it with the hosts' --bucket"
        ),
        Err(error @ FleetError::Unmarked) => Ok(Some(format!("No host can start: {error}."))),
        Err(FleetError::Fence(error)) if error.is_damage() => Ok(Some(format!(
            "{error}. No host can start. Use the version that wrote it, or put it back from a copy."
        ))),
        Err(error) => Err(error).context("cannot read the bucket"),
    }
}

fn print(report: &Report) {
    let Report { machines, checkpoints, volumes, needed, records, garbage, problems, unchecked } =
        report;
    println!("{machines} machines, {checkpoints} checkpoints, {volumes} volumes");
    for (what, tally) in [("in use", needed), ("fence records", records), ("garbage", garbage)] {
        println!("{what:<14} {:>9} objects  {}", tally.objects, HumanBytes(tally.bytes));
    }
    for log in unchecked {
        println!("not checked, because it changed too fast or the bucket was busy: {log}");
    }
    for problem in problems {
        println!("PROBLEM: {problem}");
    }
    if problems.is_empty() && unchecked.is_empty() {
        println!("nothing is missing or damaged");
    } else if problems.is_empty() {
        println!("no problem was found in the rest. Run it again to check those");
    }
}
