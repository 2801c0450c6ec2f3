//! `roost-test trial`: a real fleet under the reference load, with faults, recorded and checked.
//!
//! A [scenario](scenarios) runs the [generator](crate::generator) against real processes while the
//! [nemesis](crate::nemesis) injects faults. All of it goes into a [`History`], which the
//! [checker](crate::checker) judges.

mod scenarios;
mod timeline;

use std::fs;
use std::net::SocketAddr;
use std::path::{Path, PathBuf};

use anyhow::{Context, bail, ensure};

use crate::checker::Promise;
use crate::history::{History, Recorder};
use crate::nemesis::{Harm, Namespaces};
use scenarios::Scenario;

/// The flags of `roost-test trial`.
#[derive(Clone, Debug, clap::Args)]
pub struct Args {
    #[command(flatten)]
    binary: crate::Binary,
    /// What to put the fleet through
    #[arg(long, env = "ROOST_SCENARIO", value_enum, default_value_t = Scenario::Mixed)]
    scenario: Scenario,
    /// Decides the faults, their victims and their timing [default: a fresh one]
    #[arg(long, env = "ROOST_SEED")]
    seed: Option<u64>,
    /// How many hosts to start [default: 5 to 8, by scenario]
    #[arg(long, env = "ROOST_HOSTS", value_parser = clap::value_parser!(u8).range(4..=200))]
    hosts: Option<u8>,
    /// The load, as a share of the reference load's machines and requests per host
    #[arg(long, env = "ROOST_SCALE", default_value_t = 1.0)]
    scale: f64,
    /// How often `mixed` or `linux` goes through all its faults; once takes about five minutes
    #[arg(long, env = "ROOST_ROUNDS", default_value_t = 1)]
    rounds: u32,
    /// Limit `mixed` or `linux` to these faults
    #[arg(long, env = "ROOST_FAULTS", value_enum, value_delimiter = ',')]
    faults: Vec<Harm>,
    /// How many Linux machines `linux` begins with. Each keeps half a core busy, and is forked
    #[arg(long, env = "ROOST_LINUX_MACHINES", default_value_t = 8)]
    linux_machines: usize,
    /// Report the promises that a slow computer can break, but do not fail for them
    #[arg(long, env = "ROOST_HOWEVER_SLOW")]
    however_slow: bool,
    /// How long `busy-cpus` and a trial on given addresses last
    #[arg(long, env = "ROOST_SECONDS", default_value_t = 3600)]
    seconds: u64,
    /// Where the history, the timeline and the logs go [default: a new temporary directory]
    #[arg(long, env = "ROOST_OUT")]
    out: Option<PathBuf>,
    /// Use the running hosts at these addresses, with ROOST_TOKEN. Inject the faults yourself, and
    /// end them before the time is up
    #[arg(long, env = "ROOST_ADDRESSES", value_delimiter = ',', conflicts_with = "scenario")]
    addresses: Vec<SocketAddr>,
    /// The domain of the hosts at the given addresses
    #[arg(long, env = "ROOST_DOMAIN", default_value = "localhost")]
    domain: String,
    /// Start nothing: check this saved history, and draw its timeline beside it
    #[arg(long, env = "ROOST_CHECK", value_name = "HISTORY", conflicts_with = "addresses")]
    check: Option<PathBuf>,
    /// For builds with a safeguard taken out: succeed only if one of these promises is found
    /// broken, and none that has nothing to do with safeguards
    #[arg(long, env = "ROOST_EXPECT", value_delimiter = ',', value_parser = promise_by_id)]
    expect: Vec<Promise>,
}

fn promise_by_id(id: &str) -> Result<Promise, &'static str> {
    let promise = Promise::ALL.iter().copied().find(|promise| promise.id() == id);
    promise.ok_or("no such promise: docs/promises.md lists them")
}

/// Runs a trial, or checks a saved one. It fails if a promise was broken.
pub fn run(args: Args) -> anyhow::Result<()> {
    if let Some(path) = &args.check {
        let text =
            fs::read_to_string(path).with_context(|| format!("reading {}", path.display()))?;
        return judge(&History::parse(&text)?, path, &args);
    }
    ensure!((0.01..=100.0).contains(&args.scale), "--scale must be from 0.01 to 100");
    // An image is made of packages from the network, which the trial's namespaces do not have.
    let is_sealed = args.addresses.is_empty() && args.scenario != Scenario::Linux;
    let namespaces = if is_sealed { Namespaces::enter()? } else { None };

    let seed = args.seed.unwrap_or_else(|| rand::random::<u32>().into());
    let fresh = || std::env::temp_dir().join(format!("roost-trial-{seed}-{}", std::process::id()));
    let out = std::path::absolute(args.out.clone().unwrap_or_else(fresh))?;
    fs::create_dir_all(&out).with_context(|| format!("making {}", out.display()))?;
    ensure!(fs::read_dir(&out)?.next().is_none(), "{} is not empty", out.display());

    let path = out.join("history.jsonl");
    let recorder = Recorder::create(&path)?;
    let runtime = tokio::runtime::Runtime::new()?;
    let ran = runtime.block_on(scenarios::run(&args, seed, &out, namespaces, &recorder));
    drop(runtime);
    // A trial that was cut short may have seen why.
    let verdict = judge(&recorder.finish()?, &path, &args);
    ran.with_context(|| format!("the trial was cut short; its logs are in {}", out.display()))?;
    if verdict.is_ok() {
        // What is left of a good run is the history and the logs.
        for bulky in ["bucket", "cache"] {
            let _ = fs::remove_dir_all(out.join(bulky));
        }
    }
    verdict
}

fn judge(history: &History, path: &Path, args: &Args) -> anyhow::Result<()> {
    let report = crate::checker::check(history);
    let page = path.with_extension("html");
    fs::write(&page, timeline::draw(history, &report))?;
    println!("\n{}\n{report}", history.header.title);
    for left_out in &history.header.left_out {
        println!("left out: {left_out}");
    }
    let (requests, faults) = (history.exchanges.len(), history.faults.len());
    println!("\nhistory:  {} ({requests} requests, {faults} faults)", path.display());
    println!("timeline: {}", page.display());

    let expected = &args.expect;
    let (excused, broken): (Vec<_>, Vec<_>) =
        report.broken().into_iter().partition(|it| args.however_slow && it.rests_on_speed());
    let ids =
        |promises: &[Promise]| promises.iter().map(|it| it.id()).collect::<Vec<_>>().join(", ");
    let is_explained = |it: &Promise| expected.contains(it) || !it.needs_no_safeguard();
    if !broken.iter().all(is_explained) {
        bail!("broken: {}", ids(&broken));
    } else if broken.iter().any(|promise| expected.contains(promise)) {
        println!("broken, as expected: {}", ids(&broken));
    } else if !expected.is_empty() {
        bail!("expected one of these to be broken: {}", ids(expected));
    } else if !broken.is_empty() {
        bail!("broken: {}", ids(&broken));
    } else if history.healed.is_none() {
        bail!("nothing was seen broken, but the history ends before the healing");
    } else if !report.unreplayed.is_empty() {
        bail!(
            "nothing was seen broken, but {} machines got no verdict. If the history does not say \
             what the faults were, write them into it and check it again",
            report.unreplayed.len()
        );
    } else if !excused.is_empty() {
        println!("broken, perhaps by a slow computer: {}; the rest held", ids(&excused));
    } else {
        println!("every promise that was put to the test held");
    }
    Ok(())
}
