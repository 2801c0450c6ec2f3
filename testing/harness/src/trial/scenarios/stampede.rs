//! A host with 1,000 machines dies, and the bucket takes only 1,000 calls a second.

use std::ops::Range;
use std::time::Duration;

use anyhow::{Context, ensure};
use futures::future::join_all;
use futures::{StreamExt, TryStreamExt, stream};
use roost_client::probe::{PAGE_BYTES, Read, Space, Work, Write};
use roost_client::{Method, Request};
use roost_launcher::Member;
use tokio::task::JoinSet;
use tokio::time::{Instant, MissedTickBehavior, interval, sleep};

use super::observe::{count_and_first, failed, failed_badly, machine, percentile};
use crate::checker::Promise;
use crate::generator::closed_loop::{create, fresh_seed, replicas_agree, until_served};
use crate::history::Role;
use crate::nemesis::Rig;

const ORPHANS: f64 = 1000.0;
const LIMIT: [&str; 1] = ["--max-rps=1000"];
const BYSTANDERS: usize = 100;
const BYSTANDER_WAKE_EVERY: Duration = Duration::from_millis(25);
const IDLE_TIMEOUT_MS: u64 = 300;
const WORKING_SET: Read = Read { space: Space::Memory, page: 16, count: 256 };
const WORKING_SET_BYTES: u64 = WORKING_SET.count * PAGE_BYTES as u64;
/// Twice what a map needs, at 64 bytes for a page's hash and place. Any more is the pages
/// themselves.
const MAX_MAP_BYTES: u64 = 2 * 64 * WORKING_SET.count;
const TIMEOUT: Duration = Duration::from_secs(90);
const BASELINE: Duration = Duration::from_secs(20);

fn wake(name: &str, pages_written: u64) -> Request {
    let Read { space, page, .. } = WORKING_SET;
    let write = vec![Write { space, page, count: pages_written, seed: fresh_seed() }];
    Request::work(name, &Work { read: vec![WORKING_SET], write })
}

async fn each(rig: &Rig, requests: impl Iterator<Item = Request>) -> anyhow::Result<()> {
    let send = async |request: Request| {
        let answer = until_served(&rig.balancer, &request, TIMEOUT).await;
        answer.map(drop).with_context(|| format!("setting up: {} was not served", request.path))
    };
    stream::iter(requests).map(Ok).try_for_each_concurrent(64, send).await
}

/// Nothing in the API places a machine, so every host gets about as many as the victim needs.
/// Only the victim's and the bystanders, which this returns, are given data.
async fn populate(rig: &Rig, victim: &str, scale: f64) -> anyhow::Result<[Vec<String>; 2]> {
    let wanted = (ORPHANS * scale) as usize;
    let (mut made, mut owners) = (0, rig.owners().await?);
    while let missing @ 1.. = wanted.saturating_sub(owners.on(victim).len()) {
        let batch = made..made + missing * rig.hosts().len();
        made = batch.end;
        rig.recorder.say(format_args!("making machines, {made} in all"));
        each(rig, batch.map(|index| create(&format!("m{index}"), None, IDLE_TIMEOUT_MS))).await?;
        ensure!(replicas_agree(&rig.balancer, TIMEOUT).await, "the replicas do not agree");
        ensure!(made <= 3 * wanted * rig.hosts().len(), "{victim} is given too few machines");
        owners = rig.owners().await?;
    }
    let orphans = owners.on(victim);
    let elsewhere = owners.0.iter().filter(|(_, owner)| owner.0 != victim);
    let bystanders: Vec<_> = elsewhere.map(|(name, _)| name.clone()).take(BYSTANDERS).collect();
    let filled = || orphans.iter().chain(&bystanders);
    each(rig, filled().map(|name| wake(name, WORKING_SET.count))).await?;
    let suspend = |name| Request::api(Method::POST, format!("/v1/machines/{name}/suspend"));
    each(rig, filled().map(suspend)).await?;
    Ok([orphans, bystanders])
}

/// Asks for all of `names` in one instant, and tells how many were served.
async fn ask_at_once(rig: &Rig, names: &[String]) -> usize {
    let ask = |name: &String| {
        let (balancer, request) = (rig.balancer.clone(), wake(name, 16));
        tokio::spawn(async move { until_served(&balancer, &request, TIMEOUT).await })
    };
    let answers = join_all(names.iter().map(ask)).await;
    answers.into_iter().filter(|answer| matches!(answer, Ok(Some(_)))).count()
}

/// Wakes the bystanders in turn, open loop, for as long as `meanwhile` takes.
async fn with_bystanders<T>(rig: &Rig, names: &[String], meanwhile: impl Future<Output = T>) -> T {
    let mut wakes = JoinSet::new();
    let mut ticks = interval(BYSTANDER_WAKE_EVERY);
    ticks.set_missed_tick_behavior(MissedTickBehavior::Delay);
    let (mut meanwhile, mut names) = (std::pin::pin!(meanwhile), names.iter().cycle());
    let result = loop {
        tokio::select! {
            result = &mut meanwhile => break result,
            _ = ticks.tick() => if let Some(name) = names.next() {
                let (client, request) = (rig.balancer.any(Role::Load), wake(name, 16));
                wakes.spawn(async move { drop(client.send(&request).await) });
            }
        }
    };
    wakes.join_all().await;
    result
}

pub async fn whole(rig: &Rig, victim: usize, scale: f64) -> anyhow::Result<()> {
    let name = rig.fleet.name(victim);
    let [orphans, bystanders] = populate(rig, &name, scale).await?;
    let measure = |held, detail| rig.recorder.measure(Promise::Stampede, held, detail);
    let rush = async {
        sleep(BASELINE / 4).await;
        let calm_us = rig.recorder.now_us();
        sleep(BASELINE).await;
        let (before, calm_us) = (rig.owners().await?, calm_us..rig.recorder.now_us());
        rig.recorder.say(format_args!("killing {name}, and asking for {} machines", orphans.len()));
        rig.crash(&[victim], Duration::ZERO, async {
            let (start_us, began) = (rig.recorder.now_us(), Instant::now());
            let served = ask_at_once(rig, &orphans).await;
            let rush_us = start_us..rig.recorder.now_us();
            let detail = format!("{served} of {} served in {:.1?}", orphans.len(), began.elapsed());
            measure(served == orphans.len(), detail);
            let mut moved = before.changed(&rig.owners().await?);
            moved.retain(|machine| before.0[machine].0 != name);
            let detail =
                format!("survivors' machines with a new epoch: {}", count_and_first(&moved));
            measure(moved.is_empty(), detail);
            Ok((calm_us, rush_us))
        })
        .await
    };
    let (calm_us, rush_us) =
        rig.throttle_bucket(&LIMIT, with_bystanders(rig, &bystanders, rush)).await??;

    let requests = rig.requests(rush_us.clone());
    let bad: Vec<_> = requests.iter().filter(failed_badly).collect();
    measure(bad.is_empty(), format!("neither served nor retryable: {}", count_and_first(&bad)));
    let is_bystander = |it: &&_| bystanders.iter().any(|name| name == machine(it));
    let refused: Vec<_> = requests.iter().filter(is_bystander).filter(failed).collect();
    measure(refused.is_empty(), format!("other machines refused: {}", count_and_first(&refused)));
    let warm_p99_us = |window_us: Range<u64>| {
        let requests = rig.requests(window_us);
        let warm = requests
            .iter()
            .filter(is_bystander)
            .filter(|it| it.success().is_some_and(|answer| answer.wake.as_deref() == Some("warm")));
        percentile(warm.map(|it| it.wait_us()).collect(), 0.99).context("no warm wake was seen")
    };
    let (calm, rush) = (warm_p99_us(calm_us)?, warm_p99_us(rush_us)?);
    measure(
        rush <= 2 * calm,
        format!("others' warm wakes, p99: {calm} us before, {rush} us during"),
    );
    Ok(())
}

/// The bucket's counter is the only view of what was read. While the rest are rescued it must rise
/// by no more than their page maps, and when they are asked for later, by all that they hold.
pub async fn half(rig: &Rig, victim: usize, scale: f64) -> anyhow::Result<()> {
    let name = rig.fleet.name(victim);
    let [orphans, _] = populate(rig, &name, scale).await?;
    let (asked, unasked) = orphans.split_at(orphans.len() / 2);
    let bucket = rig.fleet.client(Member::Bucket);
    let bytes_out = async || anyhow::Ok(bucket.bucket_stats().await?.bytes_out);
    let waiting = async || anyhow::Ok(rig.owners().await?.on(&name));
    let measure = |held, detail| rig.recorder.measure(Promise::LazyRescue, held, detail);
    let rush = async {
        let began = Instant::now();
        let served = ask_at_once(rig, asked).await;
        let detail = format!("{served} of {} served in {:.1?}", asked.len(), began.elapsed());
        rig.recorder.measure(Promise::Stampede, served == asked.len(), detail);

        let (count, before) = (waiting().await?.len() as u64, bytes_out().await?);
        while !waiting().await?.is_empty() && began.elapsed() < TIMEOUT {
            sleep(Duration::from_millis(500)).await;
        }
        let (left, rescued) = (waiting().await?, bytes_out().await?);
        let detail = format!("not rescued in {:.0?}: {}", began.elapsed(), count_and_first(&left));
        measure(left.is_empty(), detail);
        if let Some(each) = (rescued - before).checked_div(count) {
            let detail = format!("{each} bytes were read for each of the last {count} rescued");
            measure(each <= MAX_MAP_BYTES, detail);
        }

        ask_at_once(rig, unasked).await;
        let each = (bytes_out().await? - rescued) / unasked.len() as u64;
        let detail = format!("waking them later read {each} bytes each, of {WORKING_SET_BYTES}");
        measure(each >= WORKING_SET_BYTES, detail);
        Ok(())
    };
    let killed = async {
        sleep(BASELINE / 4).await;
        rig.recorder.say(format_args!("killing {name}, and asking for {} machines", asked.len()));
        rig.crash(&[victim], Duration::ZERO, rush).await
    };
    rig.throttle_bucket(&LIMIT, killed).await?
}
