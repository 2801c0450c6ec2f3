//! The soak's clients: machines that come and go. Each family is a sequential client.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::{Duration, Instant};

use anyhow::{Context, ensure};
use rand::random_range;
use roost_client::probe::{FIRST_FREE_PAGE, PAGE_BYTES, Read, Space, Work, Write};
use roost_client::{Method, Request};
use serde_json::{Value, json};
use tokio::time::sleep;

use super::{Caller, fresh_seed, keyed};
use crate::generator::Balancer;
use crate::history::Role;

const MEMBERS: usize = 12;
const CHECKPOINTS: usize = 2;
/// A member's memory is this many runs, each written whole.
const RUNS: usize = 32;
const RUN_PAGES: u64 = 16;
const RUNS_REWRITTEN: usize = 2;
const STEP_GAP: Duration = Duration::from_millis(250);
const CALL_TIMEOUT: Duration = Duration::from_secs(60);

/// The seed that each run was last written with.
type Contents = [u64; RUNS];

/// How often each kind of step was taken.
pub type Steps = BTreeMap<&'static str, u64>;

struct Member {
    name: String,
    contents: Contents,
    checkpoints: Vec<(String, Contents)>,
}

/// A dozen machines that are forked from one another, one step at a time.
pub struct Family<'a> {
    caller: Caller,
    members: Vec<Member>,
    /// The fleet's live data, of which `counted_bytes` is this family's.
    live_bytes: &'a AtomicU64,
    counted_bytes: u64,
}

impl<'a> Family<'a> {
    pub fn new(index: usize, balancer: &Balancer, live_bytes: &'a AtomicU64) -> Self {
        let caller =
            Caller::new(balancer, Role::Sequential, format!("churn-{index}"), Default::default());
        Self { caller, members: Vec::new(), live_bytes, counted_bytes: 0 }
    }

    pub async fn churn_until(mut self, end: Instant) -> anyhow::Result<Steps> {
        let mut steps = Steps::new();
        while Instant::now() < end {
            *steps.entry(self.step().await?).or_default() += 1;
            self.count_live_bytes();
            sleep(STEP_GAP).await;
        }
        Ok(steps)
    }

    async fn step(&mut self) -> anyhow::Result<&'static str> {
        let chosen = random_range(0..self.members.len().max(1));
        Ok(match random_range(0..10) {
            _ if self.members.is_empty() => self.create().await.map(|()| "creates")?,
            _ if self.members.len() > MEMBERS => self.delete(chosen).await.map(|()| "deletes")?,
            0 => self.create().await.map(|()| "creates")?,
            1 | 2 => self.fork(chosen).await.map(|()| "forks")?,
            3 => self.checkpoint(chosen).await.map(|()| "checkpoints")?,
            4 if !self.members[chosen].checkpoints.is_empty() => {
                self.restore(chosen).await.map(|()| "restores")?
            }
            _ => {
                self.read(chosen).await?;
                let runs = [(); RUNS_REWRITTEN].map(|()| random_range(0..RUNS));
                self.write(chosen, runs).await.map(|()| "rewrites")?
            }
        })
    }

    async fn create(&mut self) -> anyhow::Result<()> {
        let name = self.caller.fresh_name();
        self.post("/v1/machines", json!({ "name": name, "idle_timeout_ms": 1000 })).await?;
        self.members.push(Member { name, contents: [0; RUNS], checkpoints: Vec::new() });
        self.write(self.members.len() - 1, 0..RUNS).await
    }

    /// From the parent's oldest checkpoint if it has one, and else from now.
    async fn fork(&mut self, parent: usize) -> anyhow::Result<()> {
        let (name, parent) = (self.caller.fresh_name(), &self.members[parent]);
        let (body, contents) = match parent.checkpoints.first() {
            Some((id, contents)) => (json!({ "name": name, "checkpoint": id }), *contents),
            None => (json!({ "name": name }), parent.contents),
        };
        let path = format!("/v1/machines/{}/fork", parent.name);
        self.post(&path, body).await?;
        self.members.push(Member { name, contents, checkpoints: Vec::new() });
        Ok(())
    }

    async fn checkpoint(&mut self, member: usize) -> anyhow::Result<()> {
        let path = format!("/v1/machines/{}/checkpoints", self.members[member].name);
        let made = self.post(&path, json!({})).await?;
        let Member { contents, checkpoints, .. } = &mut self.members[member];
        checkpoints.push((made["id"].as_str().context("no checkpoint id")?.to_owned(), *contents));
        if checkpoints.len() > CHECKPOINTS {
            let (oldest, _) = checkpoints.remove(0);
            self.call(Request::api(Method::DELETE, format!("{path}/{oldest}"))).await?;
        }
        Ok(())
    }

    async fn restore(&mut self, member: usize) -> anyhow::Result<()> {
        let Member { name, checkpoints, .. } = &self.members[member];
        let (id, contents) = &checkpoints[random_range(0..checkpoints.len())];
        let (path, body) = (format!("/v1/machines/{name}/restore"), json!({ "checkpoint": id }));
        self.members[member].contents = *contents;
        self.post(&path, body).await?;
        Ok(())
    }

    async fn delete(&mut self, member: usize) -> anyhow::Result<()> {
        self.read(member).await?;
        let path = format!("/v1/machines/{}", self.members.swap_remove(member).name);
        self.call(Request::api(Method::DELETE, path)).await.map(drop)
    }

    async fn write(
        &mut self,
        member: usize,
        runs: impl IntoIterator<Item = usize>,
    ) -> anyhow::Result<()> {
        let mut work = Work::default();
        for run in runs {
            let (page, seed) = (first_page(run), fresh_seed());
            self.members[member].contents[run] = seed;
            work.write.push(Write { space: Space::Memory, page, count: RUN_PAGES, seed });
        }
        self.call(Request::work(&self.members[member].name, &work)).await.map(drop)
    }

    /// Reads all of a member's memory, so that a pack collected too soon is found out.
    async fn read(&mut self, member: usize) -> anyhow::Result<()> {
        let count = RUNS as u64 * RUN_PAGES;
        // The checker counts a fork or a restore as tested only once the root disk has been read
        // too.
        let read = vec![
            Read { space: Space::Memory, page: FIRST_FREE_PAGE, count },
            Read { space: Space::Disk, page: 0, count: 1 },
        ];
        let request = Request::work(&self.members[member].name, &Work { read, write: Vec::new() });
        self.call(request).await.map(drop)
    }

    /// Data that several members or checkpoints share counts once.
    fn count_live_bytes(&mut self) {
        let held = self.members.iter().flat_map(|member| {
            member.checkpoints.iter().flat_map(|(_, contents)| contents).chain(&member.contents)
        });
        let bytes = held.collect::<BTreeSet<_>>().len() as u64 * RUN_PAGES * PAGE_BYTES as u64;
        self.live_bytes.fetch_add(bytes, Relaxed);
        self.live_bytes.fetch_sub(std::mem::replace(&mut self.counted_bytes, bytes), Relaxed);
    }

    async fn post(&mut self, path: &str, body: Value) -> anyhow::Result<Value> {
        self.call(keyed(Request::api(Method::POST, path).json(&body))).await
    }

    /// Every request here may be repeated, and a repeated delete may find nothing left to do.
    async fn call(&mut self, request: Request) -> anyhow::Result<Value> {
        let before = self.caller.last_doubt;
        let answer = tokio::time::timeout(CALL_TIMEOUT, self.caller.insist(&request)).await;
        let answer =
            answer.ok().flatten().with_context(|| format!("{} timed out", request.path))?;
        let was_gone = request.method == Method::DELETE
            && self.caller.last_doubt > before
            && answer.status.as_u16() == 404;
        ensure!(answer.status.is_success() || was_gone, "{}: {answer}", request.path);
        Ok(answer.json().unwrap_or_default())
    }
}

fn first_page(run: usize) -> u64 {
    FIRST_FREE_PAGE + run as u64 * RUN_PAGES
}

/// What all the families did, in a line.
pub fn summary(families: Vec<Steps>) -> String {
    let mut total = Steps::new();
    for (step, count) in families.into_iter().flatten() {
        *total.entry(step).or_default() += count;
    }
    total.iter().map(|(step, count)| format!("{count} {step}")).collect::<Vec<_>>().join(", ")
}
