//! The ways in which a fleet without a central service is known to break.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use anyhow::Context;
use futures::future::join_all;
use roost_client::{Method, Request};
use tokio::time::{Instant, sleep};

use super::observe::{Owners, count_and_first, failed, failed_badly, machine};
use crate::checker::Promise;
use crate::generator::closed_loop::replicas_agree;
use crate::history::{Exchange, Role, SECOND_US, seconds};
use crate::nemesis::{Harm, Rig, between};

const MINUTE: Duration = Duration::from_secs(60);
/// For every request that was held to have ended.
const SETTLE: Duration = Duration::from_secs(14);

/// The victim and two equal sides are cut apart, so nobody has a majority and each side comes to
/// think the other dead. Then the victim dies, and both sides are asked for its machines at once.
pub async fn two_rescuers(rig: &Rig, victim: usize) -> anyhow::Result<()> {
    let survivors: Vec<_> = rig.hosts().into_iter().filter(|host| *host != victim).collect();
    anyhow::ensure!(survivors.len() % 2 == 0, "two equal sides need an odd number of hosts");
    let (left, right) = survivors.split_at(survivors.len() / 2);
    let mut orphans = rig.owners_at_rest().await?.on(&rig.fleet.name(victim));
    // A sequential client must stay its machine's only client.
    orphans.retain(|name| name.starts_with("load"));
    let links = [between(left, right), between(&[victim], &survivors)].concat();

    let contest = async {
        let start_us = rig.recorder.now_us();
        let (began, sides) = (Instant::now(), [left[0], right[0]]);
        while began.elapsed() < MINUTE {
            let ask = async |host, name: &String| {
                let request = Request::machine(name, Method::POST, "/count");
                rig.balancer.client(host, Role::Other).send(&request).await
            };
            let asked = orphans.iter().flat_map(|name| sides.map(|host| ask(host, name)));
            tokio::join!(join_all(asked), sleep(Duration::from_secs(5)));
        }
        let views = join_all(sides.map(|host| alive_in_view_of(rig, host))).await;
        let detail = format!("the two sides saw these alive: {views:?}");
        rig.recorder.measure(Promise::TwoRescuers, views[0] != views[1], detail);
        Ok(start_us..rig.recorder.now_us())
    };
    let killed = async {
        sleep(Duration::from_secs(12)).await;
        rig.recorder.say(format_args!("killing {}", rig.fleet.name(victim)));
        rig.crash(&[victim], Duration::ZERO, contest).await
    };
    let window_us = rig.split("three sides", &links, killed).await??;

    let requests = rig.requests(window_us.clone());
    let mut rescuers: BTreeMap<&str, BTreeSet<_>> = BTreeMap::new();
    for exchange in requests.iter().filter(|it| it.done_us < window_us.end) {
        let answers = exchange.success().map(|answer| (answer.host.clone(), answer.epoch));
        rescuers.entry(machine(exchange)).or_default().extend(answers);
    }
    for name in &orphans {
        let rescuers = rescuers.remove(name.as_str()).unwrap_or_default();
        let detail = format!("{name} was answered by these hosts and epochs: {rescuers:?}");
        rig.recorder.find(Promise::TwoRescuers, rescuers.len() == 1, detail);
    }
    Ok(())
}

async fn alive_in_view_of(rig: &Rig, host: usize) -> BTreeSet<String> {
    let view = rig.balancer.client(host, Role::Other).hosts().await.map(|it| it.hosts);
    view.into_iter().flatten().filter(|it| it.status == "alive").map(|it| it.name).collect()
}

/// An even seed pauses the bucket, and an odd one kills it.
pub async fn bucket_outage(rig: &Rig, seed: u64) -> anyhow::Result<()> {
    let (before, start_us) = (rig.owners_at_rest().await?, rig.recorder.now_us());
    let harm = if seed.is_multiple_of(2) { Harm::BucketPause } else { Harm::BucketKill };
    rig.harm(harm, 0, MINUTE).await?;
    let back_us = rig.recorder.now_us();
    sleep(SETTLE).await;
    let measure = |held, detail| rig.recorder.measure(Promise::BucketOutage, held, detail);

    let requests = rig.requests(start_us..u64::MAX);
    let bad: Vec<_> = requests.iter().filter(failed_badly).collect();
    measure(bad.is_empty(), format!("neither served nor retryable: {}", count_and_first(&bad)));
    let moved = before.changed(&rig.owners().await?);
    measure(moved.is_empty(), format!("machines with a new epoch: {}", count_and_first(&moved)));

    // Service is back once no request fails any more, and none that was held is still waiting.
    let disturbed = requests.iter().filter(|it| failed(it) || it.sent_us < back_us);
    let last_us = disturbed.map(|it| it.done_us).max().unwrap_or(0).saturating_sub(back_us);
    let served = requests.iter().any(|it| it.sent_us > back_us && it.success().is_some());
    let detail = format!("service was back {:.2} s after the bucket", seconds(last_us));
    measure(served && last_us <= 3 * SECOND_US, detail);
    Ok(())
}

pub async fn partition(rig: &Rig, first: usize) -> anyhow::Result<()> {
    let mut hosts = rig.hosts();
    hosts.rotate_left(first);
    // The even split goes first: after the other, machines move back to the hosts that lost them.
    for (note, cut) in [("even split", hosts.len() / 2), ("uneven split", hosts.len() / 3)] {
        let (left, right) = hosts.split_at(cut);
        let even = left.len() == right.len();
        let few = rig.names(left);
        let before = if even { rig.owners_at_rest().await? } else { rig.owners().await? };
        rig.recorder.say(format_args!("{note}: {left:?} and {right:?}"));
        let lasts = async {
            let start_us = rig.recorder.now_us();
            sleep(MINUTE / 2).await;
            start_us..rig.recorder.now_us()
        };
        let window_us = rig.split(note, &between(left, right), lasts).await?;
        let healed = Instant::now();
        let agree = replicas_agree(&rig.balancer, Duration::from_secs(10)).await;
        let detail = format!("{note}: replicas agree: {agree}, after {:.2?}", healed.elapsed());
        rig.recorder.measure(Promise::Converge, agree, detail);

        let mut requests = rig.requests(window_us.clone());
        requests.retain(|it| it.done_us < window_us.end);
        let taken = taken_by(&few, even, before.clone(), &requests);
        let detail = format!("{note}: answers for machines taken: {}", count_and_first(&taken));
        rig.recorder.measure(Promise::Minority, taken.is_empty(), detail);
        sleep(SETTLE).await;
        if even {
            // Links come back one by one, and for a moment a side may seem to have a majority.
            let after = rig.owners().await?;
            let mut moved = before.changed(&after);
            // An owner may give a machine to a host that it can reach. That loses it no lease.
            moved.retain(|name| {
                let (was, is) = (&before.0[name].0, after.0.get(name).map(|owner| &owner.0));
                !is.is_some_and(|is| is != was && few.contains(is) == few.contains(was))
            });
            let detail =
                format!("{note}: new epochs, with the healing: {}", count_and_first(&moved));
            rig.recorder.measure(Promise::Minority, moved.is_empty(), detail);
            let lost = leases_lost(rig).await?;
            let detail = format!("{note}: leases lost or resigned, with the healing: {lost}");
            rig.recorder.measure(Promise::Minority, lost == 0.0, detail);
        }
    }
    Ok(())
}

async fn leases_lost(rig: &Rig) -> anyhow::Result<f64> {
    let mut lost = 0.0;
    for host in rig.hosts() {
        let metrics = rig.fleet.client(host).metrics().await?;
        lost += metrics.sum("roost_leases_lost_total", "").context("no count of lost leases")?;
        lost += metrics.sum("roost_resignations_total", "").context("no count of resignations")?;
    }
    Ok(lost)
}

/// The answers that show one of the `few` taking a machine from the other side. The few resign
/// and then claim nothing, while in an `even` split neither side may take from
/// the other.
fn taken_by<'r>(
    few: &[String],
    even: bool,
    mut owners: Owners,
    requests: &'r [Exchange],
) -> Vec<&'r Exchange> {
    let answered = |it: &'r Exchange| Some((it.success()?.epoch?, it.success()?.host.clone()?, it));
    let mut answers: Vec<_> = requests.iter().filter_map(answered).collect();
    answers.sort_by_key(|answer| answer.0);
    let mut taken = Vec::new();
    for (epoch, host, exchange) in answers {
        let Some(owner) = owners.0.get_mut(machine(exchange)).filter(|it| it.1 < epoch) else {
            continue;
        };
        if few.contains(&host) != few.contains(&owner.0) && (even || few.contains(&host)) {
            taken.push(exchange);
        }
        *owner = (host, epoch);
    }
    taken
}

pub async fn rolling_restart(rig: &Rig, drained: usize) -> anyhow::Result<()> {
    let (start_us, name) = (rig.recorder.now_us(), rig.fleet.name(drained));
    let emptied = async {
        let began = Instant::now();
        while !rig.owners().await?.on(&name).is_empty() && began.elapsed() < MINUTE {
            sleep(Duration::from_secs(1)).await;
        }
        let took = began.elapsed();
        // The racing clients go on making machines, and it must take none of them.
        sleep(Duration::from_secs(3)).await;
        let left = rig.owners().await?.on(&name);
        let detail = format!("{name} drained in {took:.0?}; left: {}", count_and_first(&left));
        rig.recorder.measure(Promise::Drain, left.is_empty(), detail);
        anyhow::Ok(())
    };
    rig.drain(drained, emptied).await??;
    for host in rig.hosts() {
        rig.harm(Harm::Terminate, host, Duration::ZERO).await?;
        sleep(Duration::from_secs(2)).await;
    }
    sleep(SETTLE).await;
    let requests = rig.requests(start_us..u64::MAX);
    let refused: Vec<_> = requests.iter().filter(failed).collect();
    let detail = format!("of {} requests, failed: {}", requests.len(), count_and_first(&refused));
    rig.recorder.measure(Promise::Drain, refused.is_empty(), detail);
    Ok(())
}
