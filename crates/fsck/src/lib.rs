//! `roost fsck`: walks the bucket, read-only, and reports missing or damaged chunks and garbage.

mod walk;

use anyhow::{Context, ensure};
use indicatif::{HumanBytes, ProgressBar, ProgressStyle};
use roost_model::{Env, SystemRuntime};
use roost_store::Bucket;
pub use walk::{Report, Tally, walk};

/// Check everything in a bucket, changing nothing
///
/// Reads and verifies every chunk that a machine, checkpoint or volume needs. It is safe beside a
/// running fleet, whose newest writes may then be counted as garbage. The exit status is 0 unless
/// something is missing or damaged.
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
        let style = ProgressStyle::with_template("{wide_bar} {pos}/{len} names, {eta} left")?;
        let bar = ProgressBar::no_length().with_style(style);
        let progress = |done: usize, of: usize| {
            bar.set_length(of as u64);
            bar.set_position(done as u64);
        };
        let report = walk(env, bucket, progress).await.context("cannot read the bucket");
        bar.finish_and_clear();
        report
    })?;
    if args.json {
        println!("{}", serde_json::to_string_pretty(&report)?);
    } else {
        print(&report);
    }
    ensure!(report.problems.is_empty(), "found {} problems", report.problems.len());
    Ok(())
}

fn print(report: &Report) {
    let Report { machines, checkpoints, volumes, needed, records, garbage, problems } = report;
    println!("{machines} machines, {checkpoints} checkpoints, {volumes} volumes");
    for (what, tally) in [("in use", needed), ("fence records", records), ("garbage", garbage)] {
        println!("{what:<14} {:>9} objects  {}", tally.objects, HumanBytes(tally.bytes));
    }
    for problem in problems {
        println!("PROBLEM: {problem}");
    }
    if problems.is_empty() {
        println!("no chunk is missing or damaged");
    }
}
