//! After the healing: every machine is listed, answers and is read back, and the replicas agree.
//! These reads only ask, until they get the expected answer or time out. The checker judges the
//! answers.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use futures::future::join_all;
use futures::{StreamExt, stream};
use roost_client::Request;
use roost_client::probe::{Space, Work};
use serde_json::Value;
use tokio::time::{Instant, sleep};

use super::{read_pages, sequential, until_served};
use crate::generator::Balancer;
use crate::history::{Entry, Healed, History, Role};

/// The documents give no bound for finding a machine whose host died before telling anyone.
const LISTING_TIMEOUT: Duration = Duration::from_secs(60);
const ANSWER_TIMEOUT: Duration = Duration::from_secs(10);
const REPLICA_TIMEOUT: Duration = Duration::from_secs(30);
const READERS: usize = 32;

/// What the history says of a machine.
#[derive(Default)]
struct Known {
    /// None if a delete of unknown fate came last.
    exists: Option<bool>,
    /// Its longest read.
    work: Work,
    volume_pages: BTreeSet<u64>,
}

pub async fn final_reads(balancer: &Balancer) {
    let recorder = &balancer.recorder;
    let hosts = (0..balancer.count()).map(|host| balancer.name(host)).collect();
    recorder.add(Entry::Healed(Healed { at_us: recorder.now_us(), hosts }));
    let known = recorder.read(survey);
    recorder.say("healed; reading everything back");

    let began = Instant::now();
    while !listed_rightly(balancer, &known).await && began.elapsed() < LISTING_TIMEOUT {
        sleep(Duration::from_secs(2)).await;
    }
    let existing = known.iter().filter(|(_, known)| known.exists != Some(false));
    stream::iter(existing)
        .for_each_concurrent(READERS, |(name, known)| read_back(balancer, name, known))
        .await;
    replicas_agree(balancer, REPLICA_TIMEOUT).await;
}

fn survey(history: &History) -> BTreeMap<String, Known> {
    let mut machines: BTreeMap<String, Known> = BTreeMap::new();
    for exchange in &history.exchanges {
        let (request, done) = (&exchange.request, exchange.success().is_some());
        if let Some(known) = request.machine.as_ref().and_then(|name| machines.get_mut(name)) {
            let Ok(Work { read, write }) = serde_json::from_str(&request.body) else { continue };
            let written = write.iter().filter(|run| run.space == Space::Volume);
            known.volume_pages.extend(written.flat_map(|run| run.page..run.page + run.count));
            if read.len() > known.work.read.len() {
                known.work.read = read;
            }
        } else if done && (request.path == "/v1/machines" || request.path.ends_with("/fork")) {
            let body: Value = serde_json::from_str(&request.body).unwrap_or_default();
            let Some(name) = body["name"].as_str() else { continue };
            let mut known = Known { exists: Some(true), ..Known::default() };
            if exchange.role == Role::Sequential {
                known.work = sequential::read_everything();
                known
                    .volume_pages
                    .extend((0..sequential::VOLUME_PAGES).filter(|_| body["volume"].is_string()));
            }
            machines.insert(name.to_owned(), known);
        } else if request.method == "DELETE"
            && let Some(name) = request.path.strip_prefix("/v1/machines/")
            && let Some(known) = machines.get_mut(name)
            && exchange.status() != Some(503)
        {
            known.exists = done.then_some(false);
        }
    }
    machines
}

async fn listed_rightly(balancer: &Balancer, known: &BTreeMap<String, Known>) -> bool {
    let Ok(listed) = balancer.any(Role::Other).machines().await else { return false };
    let listed: BTreeSet<_> = listed.into_iter().map(|machine| machine.name).collect();
    known.iter().all(|(name, known)| known.exists.is_none_or(|it| it == listed.contains(name)))
}

async fn read_back(balancer: &Balancer, name: &str, known: &Known) {
    if until_served(balancer, &Request::work(name, &known.work), ANSWER_TIMEOUT).await.is_none() {
        return;
    }
    let pages = Vec::from_iter(known.volume_pages.iter().copied());
    for run in pages.chunk_by(|page, next| page + 1 == *next) {
        let request = read_pages(name, "volume", run[0], run.len() as u64);
        until_served(balancer, &request, ANSWER_TIMEOUT).await;
    }
}

/// Asks every host for its replica's digest until all are equal, and tells whether they were.
pub async fn replicas_agree(balancer: &Balancer, timeout: Duration) -> bool {
    let began = Instant::now();
    while began.elapsed() < timeout {
        let ask = |host| async move {
            balancer
                .client(host, Role::Other)
                .replica()
                .await
                .ok()
                .map(|it| (it.machines, it.digest))
        };
        let replicas = join_all((0..balancer.count()).map(ask)).await;
        if replicas.iter().all(|replica| replica.is_some() && *replica == replicas[0]) {
            return true;
        }
        sleep(Duration::from_millis(100)).await;
    }
    false
}
