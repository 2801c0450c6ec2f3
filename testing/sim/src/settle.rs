//! What must come true once the faults have ended.

use std::time::Duration;

use futures::future::join_all;
use roost_chunks::PackId;
use roost_types::{Kind, LogName, Name};

use crate::client::Ask;
use crate::guest::Work;
use crate::oracle::demand;
use crate::world::World;

/// How long calls that were under way may still have effect, and faults still be felt.
const AFTERMATH: Duration = Duration::from_secs(12);
/// A machine that no replica has heard of is found by an index scan, which comes every 30 s at the
/// most.
const AGREE_WITHIN: Duration = Duration::from_secs(60);
const COLLECT_WITHIN: Duration = Duration::from_secs(300);
/// A guest that runs on goes on committing, so its log may never be free of garbage. What it drops
/// must be gone after this long.
const COLLECT_NEW_WITHIN: Duration = Duration::from_secs(90);

impl World {
    /// The machines or volumes that exist, going by the bucket.
    pub fn living(&self, kind: Kind) -> Vec<Name> {
        self.oracle().living(kind).map(|(name, _)| name.clone()).collect()
    }

    /// Waits for every host to be ready and to have heard from the others.
    pub async fn gather(&self) {
        let hosts = self.hosts();
        let has_met_all = |node: roost_node::Node| {
            let heard = node.hosts().into_iter().filter(|host| host.slots > 0);
            node.is_ready() && heard.count() >= hosts.len()
        };
        let is_ready = || hosts.iter().all(|host| host.node().is_some_and(has_met_all));
        let is_ready = self.until(Duration::from_secs(20), is_ready).await;
        demand!(self.oracle(), is_ready, "converge", "the hosts did not find each other");
    }

    /// How some replica differs from the bucket, or why a machine has no live owner.
    fn disagreement(&self) -> Option<String> {
        let hosts = self.hosts();
        let oracle = self.oracle();
        let truth: Vec<_> =
            oracle.living(Kind::Machine).map(|(name, it)| (name.clone(), it.epoch)).collect();
        let mut digests = Vec::new();
        for host in &hosts {
            let Some(node) = host.node().filter(|node| node.is_ready()) else {
                return Some(format!("{} is not ready", host.name));
            };
            let listed = node.machines(None, usize::MAX).into_iter().map(|it| (it.name, it.epoch));
            let listed: Vec<_> = listed.collect();
            if listed != truth {
                return Some(format!("{} lists {listed:?}, the bucket has {truth:?}", host.name));
            }
            digests.push(node.replica());
        }
        if digests.windows(2).any(|pair| pair[0] != pair[1]) {
            return Some(format!("the digests are {digests:?}"));
        }
        let is_owned = |record: &roost_fence::record::Record| {
            let holder = record.machine().and_then(|it| oracle.holder(it.owner.as_ref()?.id));
            hosts.iter().any(|host| Some(host.process.id()) == holder)
        };
        let orphan = oracle.living(Kind::Machine).find(|(_, record)| !is_owned(record));
        orphan.map(|(name, _)| format!("{name} has no live owner"))
    }

    /// Demands that within `limit` all replicas agree with each other and with the bucket.
    pub async fn demand_agreement(&self, limit: Duration) {
        self.until(limit, || self.disagreement().is_none()).await;
        if let Some(difference) = self.disagreement() {
            self.oracle().report("converge", difference);
        }
    }

    /// Demands that every host soon lists the volumes that the bucket has, and no others.
    async fn demand_volumes_listed(&self) {
        let give_up = self.now() + 2 * AGREE_WITHIN;
        for host in self.hosts().iter().filter(|host| host.node().is_some()) {
            loop {
                let node = host.node().expect("it has started");
                let list = host.process.run(async move { node.volumes(None, usize::MAX).await });
                let Some(listed) = list.await else { break };
                let listed = listed.map(|it| Vec::from_iter(it.into_iter().map(|it| it.name)));
                let truth = self.living(Kind::Volume);
                if listed.as_ref().is_ok_and(|listed| *listed == truth) {
                    break;
                }
                let is_early = self.now() < give_up;
                demand!(
                    self.oracle(),
                    is_early,
                    "converge",
                    "{listed:?} are listed, not {truth:?}"
                );
                self.pass_ms(500).await;
            }
        }
    }

    /// Demands that every machine answers, and has it check every page that it ever wrote.
    pub async fn demand_answers(&self) {
        let ask = async |name: Name| {
            let outcome = self.call(Ask::Request(Work::ReadAll).of(&name)).await;
            demand!(self.oracle(), outcome.is_ok(), "all-answer", "{name} got {outcome:?}");
        };
        join_all(self.living(Kind::Machine).into_iter().map(ask)).await;
    }

    /// Demands that each guest whose machine was taken from a living host is soon in a checkpoint.
    pub async fn demand_guests_kept(&self) {
        self.until(COLLECT_WITHIN, || self.oracle().unkept_guests().is_empty()).await;
        let lost = self.oracle().unkept_guests();
        demand!(
            self.oracle(),
            lost.is_empty(),
            "set-aside",
            "the guests of {lost:?} were not kept"
        );
    }

    /// What is in the bucket that should have gone by now, if only the garbage that `is_due` counts.
    fn leftovers(&self, is_due: impl Fn(&PackId) -> bool) -> Vec<String> {
        let oracle = self.oracle();
        let garbage = oracle.garbage().into_iter().filter(is_due);
        let mut left: Vec<_> = garbage.map(|pack| pack.to_string()).collect();
        if left.is_empty() {
            left = oracle.secrets_kept(&self.store.contents());
        }
        if oracle.lease_count() > self.hosts().len() {
            left.push("the lease of an incarnation that is over".into());
        }
        if Kind::ALL.iter().all(|kind| oracle.living(*kind).next().is_none()) {
            let keys = self.store.contents().into_iter().map(|(key, _)| key);
            left.extend(keys.filter(|key| key.starts_with("index/")));
        }
        left
    }

    /// Once the faults are over: agreement, answers, a sound bucket, and then no garbage. With
    /// `clear_out` everything is deleted first, so that nothing but fence entries may be left.
    pub async fn settle(&self, clear_out: bool) {
        self.until(COLLECT_WITHIN, || self.oracle().troubles.is_over()).await;
        let extra_wait = self.oracle().extra_wait_for_the_dead();
        self.executor.sleep(AFTERMATH + extra_wait).await;
        // A client may have repeated a call only just now.
        self.until(AFTERMATH, || !self.oracle().has_open_calls()).await;
        while self.living(Kind::Machine).len() > self.hosts().len() * self.setup.slots as usize {
            self.add_host();
        }
        tracing::info!("the faults are over");
        self.demand_agreement(AGREE_WITHIN).await;
        self.demand_volumes_listed().await;
        self.demand_answers().await;
        self.demand_guests_kept().await;
        self.oracle().check_bucket();
        for host in self.hosts() {
            self.oracle().check_frozen_guests(host.process.id());
        }
        for (kind, ask) in [(Kind::Machine, Ask::Delete), (Kind::Volume, Ask::DeleteVolume)] {
            for name in self.living(kind).into_iter().filter(|_| clear_out) {
                let outcome = self.call(ask.clone().of(&name)).await;
                demand!(
                    self.oracle(),
                    outcome.is_ok(),
                    "all-answer",
                    "deleting {name}: {outcome:?}"
                );
            }
        }
        self.demand_collection().await;
        self.demand_agreement(AGREE_WITHIN).await;
    }

    /// Demands that there is soon no garbage, but for what living machines have only just dropped.
    async fn demand_collection(&self) {
        let (last_stretch, mut old) = (self.now() + COLLECT_WITHIN - COLLECT_NEW_WITHIN, None);
        let is_clean = || {
            if self.now() >= last_stretch {
                old.get_or_insert_with(|| self.oracle().garbage());
            }
            self.leftovers(|_| true).is_empty()
        };
        self.until(COLLECT_WITHIN, is_clean).await;
        let living = Vec::from_iter(self.living(Kind::Machine).iter().map(LogName::machine));
        let is_old = |pack: &PackId| old.as_ref().is_none_or(|old| old.contains(pack));
        let left = self.leftovers(|pack| is_old(pack) || !living.contains(&pack.log));
        demand!(self.oracle(), left.is_empty(), "collected", "still in the bucket: {left:?}");
    }
}
