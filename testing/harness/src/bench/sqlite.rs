//! `roost-test bench --sqlite`: what a commit of SQLite on a Linux machine's volume costs.
//!
//! One client commits one row after another. Then the host loses its power and its cache, and every
//! row that was acknowledged must be there. The server in the guest takes these requests:
//!
//! | request | answer |
//! | --- | --- |
//! | `POST /N` | commits row N, in WAL mode with `synchronous=FULL`; the microseconds that took |
//! | `POST /churn` | starts to make and delete files on the volume, until the next boot |
//! | `GET /check` | the rows that hold the right bytes, and what SQLite and `e2fsck` find wrong |

use std::collections::BTreeSet;
use std::time::{Duration, Instant};

use anyhow::{Context, ensure};
use roost_client::{Answer, Client, Method, NewMachine, Request};
use serde::{Deserialize, Serialize};
use tokio::time::sleep;

use super::Args;
use super::args::Death;
use super::target::Target;
use crate::generator::Service;
use crate::generator::open_loop::IMAGE;

const NAME: &str = "sqlite";
const MEMORY_MIB: u64 = 1024;
const VOLUME_MIB: u64 = 256;
/// An emulated guest runs its code slowly the first few times.
const WARM_UP_COMMITS: usize = 20;
const BOOT_TIMEOUT: Duration = Duration::from_secs(300);
/// A crash comes at a random time up to this long after the commits began.
const CRASH_WITHIN: Duration = Duration::from_secs(4);

#[derive(Serialize)]
struct Report {
    commits: usize,
    commits_per_s: f64,
    /// All that the bucket took meanwhile, the host's lease included.
    bucket_writes_per_commit: f64,
    /// Medians. A commit is timed in the guest, and a request by the client.
    bucket_write_ms: f64,
    commit_ms: f64,
    request_ms: f64,
    crashes: usize,
    rows_checked: usize,
}

#[derive(Deserialize)]
struct Findings {
    rows: BTreeSet<u64>,
    problems: Vec<String>,
}

/// The client, which remembers what it was promised.
struct Writer {
    client: Client,
    last_row: u64,
    acknowledged: BTreeSet<u64>,
}

/// Runs it and prints its report. Fails if a row was lost or the filesystem was damaged.
pub(super) async fn run(args: &Args) -> anyhow::Result<()> {
    let mut args = args.clone();
    args.hosts = Some(1);
    let target = Target::start(&args).await?;
    let client = target.balancer.clients()[0].with_timeout(BOOT_TIMEOUT);
    target.build_image(MEMORY_MIB, args.accel.as_deref()).await?;
    install(&args, &client).await?;
    let (_, writes_us) = target.bucket.as_ref().context("no bucket")?.measure().await?;

    let mut writer = Writer { client, last_row: 0, acknowledged: BTreeSet::new() };
    let mut report =
        measure(&target, &mut writer, args.stage.seconds, median_ms(writes_us)).await?;
    for crash in 0..args.sqlite_crashes {
        if crash > 0 {
            writer.client.call(&Request::machine(NAME, Method::POST, "/churn")).await?;
        }
        let commit = async { while writer.commit().await.is_ok() {} };
        tokio::join!(commit, async {
            sleep(CRASH_WITHIN.mul_f64(rand::random())).await;
            target.kill(1, Death::Family).await
        });
        target.restart(&[], true).await?;
        target.settle(&[]).await?;
        writer.check().await.with_context(|| format!("after crash {}", crash + 1))?;
        (report.crashes, report.rows_checked) = (crash + 1, writer.acknowledged.len());
    }
    if args.json {
        println!("{}", serde_json::to_string_pretty(&report)?);
    } else {
        report.print();
    }
    Ok(())
}

async fn install(args: &Args, client: &Client) -> anyhow::Result<()> {
    client.create_volume(NAME, VOLUME_MIB).await?;
    let machine = NewMachine {
        image: Some(IMAGE.into()),
        idle_timeout_ms: Some(0),
        volume: Some(NAME.into()),
        ..NewMachine::named(NAME)
    };
    client.create(&machine).await?;
    call_until_booted(client, &Request::api(Method::POST, format!("/v1/machines/{NAME}/wake")))
        .await?;
    let (source, command) = (include_str!("sqlite.py"), "python3 /rows.py".into());
    Service { file: "rows.py", source, command }
        .install(&args.binary.path()?, client, NAME)
        .await?;
    client.flush(NAME).await?;
    Ok(())
}

async fn measure(
    target: &Target,
    writer: &mut Writer,
    duration: Duration,
    bucket_write_ms: f64,
) -> anyhow::Result<Report> {
    for _ in 0..WARM_UP_COMMITS {
        writer.commit().await?;
    }
    let bucket = &target.bucket.as_ref().context("no bucket")?.client;
    let (puts, began) = (bucket.bucket_stats().await?.puts, Instant::now());
    let (mut commits_us, mut requests_us) = (Vec::new(), Vec::new());
    while commits_us.is_empty() || began.elapsed() < duration {
        let sent = Instant::now();
        commits_us.push(writer.commit().await?);
        requests_us.push(sent.elapsed().as_micros() as u32);
    }
    let (commits, puts) = (commits_us.len(), bucket.bucket_stats().await?.puts - puts);
    Ok(Report {
        commits,
        commits_per_s: commits as f64 / began.elapsed().as_secs_f64(),
        bucket_writes_per_commit: puts as f64 / commits as f64,
        bucket_write_ms,
        commit_ms: median_ms(commits_us),
        request_ms: median_ms(requests_us),
        crashes: 0,
        rows_checked: 0,
    })
}

impl Writer {
    /// Commits the next row, and gives the microseconds that the guest counted.
    async fn commit(&mut self) -> anyhow::Result<u32> {
        self.last_row += 1;
        let request = Request::machine(NAME, Method::POST, format!("/{}", self.last_row));
        let took_us = self.client.call_json(&request).await?;
        self.acknowledged.insert(self.last_row);
        Ok(took_us)
    }

    async fn check(&self) -> anyhow::Result<()> {
        call_until_booted(&self.client, &Request::machine(NAME, Method::GET, "/")).await?;
        let check = Request::machine(NAME, Method::GET, "/check");
        let Findings { rows, problems } = self.client.call_json(&check).await?;
        ensure!(problems.is_empty(), "the volume is damaged: {}", problems.join("\n"));
        let lost: Vec<_> = self.acknowledged.difference(&rows).collect();
        ensure!(lost.is_empty(), "these rows were acknowledged and are lost: {lost:?}");
        Ok(())
    }
}

async fn call_until_booted(client: &Client, request: &Request) -> anyhow::Result<Answer> {
    let began = Instant::now();
    loop {
        match client.call(request).await {
            Err(_) if began.elapsed() < BOOT_TIMEOUT => sleep(Duration::from_millis(250)).await,
            outcome => return outcome.context("the machine did not come up"),
        }
    }
}

fn median_ms(mut times_us: Vec<u32>) -> f64 {
    times_us.sort_unstable();
    f64::from(times_us[times_us.len() / 2]) / 1000.0
}

impl Report {
    fn print(&self) {
        let Self { commits, commits_per_s, bucket_writes_per_commit, bucket_write_ms, .. } = self;
        println!("SQLite on a volume: {commits} commits, {commits_per_s:.1} a second");
        println!("  bucket writes for each, with the lease's  {bucket_writes_per_commit:.2}");
        println!("  a bucket write, p50                       {bucket_write_ms:.1} ms");
        let waits = [("a commit", self.commit_ms), ("the request that makes it", self.request_ms)];
        for (what, ms) in waits {
            let (what, writes) = (format!("{what}, p50"), ms / bucket_write_ms);
            println!("  {what:<42}{ms:.1} ms, or {writes:.2} bucket writes");
        }
        let Self { rows_checked, crashes, .. } = self;
        println!("  all {rows_checked} acknowledged rows were there after {crashes} crashes");
    }
}
