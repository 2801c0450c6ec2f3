//! Benchmarks under the reference load alone. Their verdicts depend on the computer's speed.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use futures::future::join_all;
use roost_client::{Method, Request};
use tokio::time::sleep;

use super::observe::{count_and_first, failed, machine, percentile};
use crate::checker::Promise;
use crate::generator::closed_loop::until_served;
use crate::history::{SECOND_US, seconds};
use crate::nemesis::Rig;

const KILLS: usize = 3;
/// The load asks for few of one host's machines in a second: too few for a 99th percentile.
const EXTRA_ASKED: usize = 40;
const DOWN: Duration = Duration::from_secs(15);

/// Times the machines that are asked for within a second of the kill, from the kill.
pub async fn failover(rig: &Rig, first: usize) -> anyhow::Result<()> {
    let (mut waits_us, mut refused) = (Vec::new(), Vec::new());
    for victim in (first..first + KILLS).map(|host| host % rig.hosts().len()) {
        let orphans = rig.owners().await?.on(&rig.fleet.name(victim));
        rig.recorder.say(format_args!(
            "killing {}: {} machines",
            rig.fleet.name(victim),
            orphans.len()
        ));
        let watch = async {
            let ask = async |name: &String| {
                until_served(&rig.balancer, &Request::machine(name, Method::GET, "/"), DOWN).await
            };
            tokio::join!(join_all(orphans.iter().take(EXTRA_ASKED).map(ask)), sleep(DOWN));
            let kill = rig.recorder.read(|history| history.faults.last().cloned());
            Ok(kill.map_or((0, 0), |kill| (kill.start_us, kill.end_us)))
        };
        let (killed_us, dead_us) = rig.crash(&[victim], DOWN, watch).await?;
        let requests = rig.requests(dead_us..dead_us + 10 * SECOND_US);
        let mut first_answers: BTreeMap<&str, u64> = BTreeMap::new();
        let early = requests.iter().filter(|it| it.sent_us < dead_us + SECOND_US).map(machine);
        first_answers
            .extend(early.filter(|it| orphans.iter().any(|o| o == it)).map(|it| (it, u64::MAX)));
        for exchange in requests.iter().filter(|it| it.success().is_some()) {
            let wait_us = exchange.done_us - killed_us;
            first_answers.entry(machine(exchange)).and_modify(|first| *first = wait_us.min(*first));
        }
        waits_us.extend(first_answers.into_values());
        refused.extend(requests.iter().filter(failed).cloned());
        sleep(DOWN).await;
    }
    let [p50, p99] =
        [0.5, 0.99].map(|share| percentile(waits_us.clone(), share).unwrap_or(u64::MAX));
    let (count, p50_s, p99_s) = (waits_us.len(), seconds(p50), seconds(p99));
    let detail = format!("kill -9 to answer, {count} machines: p50 {p50_s:.2} s, p99 {p99_s:.2} s");
    rig.recorder.measure(Promise::QuickFailover, p99 <= 5 * SECOND_US, detail);
    let detail = format!("requests sent after a kill that failed: {}", count_and_first(&refused));
    rig.recorder.measure(Promise::QuickFailover, refused.is_empty(), detail);
    Ok(())
}

/// Runs two spinning threads for each CPU that the trial may use, beside the fleet and the load.
pub async fn busy_cpus(rig: &Rig, lasts: Duration) -> anyhow::Result<()> {
    let before = rig.owners_at_rest().await?;
    let spinners = 2 * std::thread::available_parallelism()?.get();
    let done = Arc::new(AtomicBool::new(false));
    for _ in 0..spinners {
        let done = done.clone();
        std::thread::spawn(move || {
            while !done.load(Ordering::Relaxed) {
                std::hint::spin_loop();
            }
        });
    }
    rig.recorder.say(format_args!("{spinners} threads spin for {lasts:?}"));
    sleep(lasts).await;
    done.store(true, Ordering::Relaxed);
    let moved = before.changed(&rig.owners().await?);
    let detail = format!("machines with a new epoch after {lasts:?}: {}", count_and_first(&moved));
    rig.recorder.measure(Promise::NoFalseTakeover, moved.is_empty(), detail);
    Ok(())
}
