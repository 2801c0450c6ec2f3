//! Keeping count, in the bucket, of the events that a webhook has not taken. So neither a restart nor a
//! crash hides a loss from its owner. Nothing is written for a webhook that keeps up.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::atomic::Ordering::SeqCst;

use futures::future::join_all;
use roost_fence::FenceError;
use roost_fence::record::RequestId;
use roost_fence::tallies::{Tally, WebhookTallies};
use roost_fence::undelivered::StaleTallies;
use roost_store::Class;
use roost_types::tuning::SHORT_PAUSE;
use roost_types::{IncarnationId, Instant, Name};

use super::Deliveries;
use crate::tuning::events::{
    LAST_TALLY_FOR, TALLIES_AT_ONCE, TALLY_INTERVAL, TALLY_INTERVAL_PER_HOST,
};

/// What this process has counted for one project's webhooks.
#[derive(Default)]
pub(super) struct Counts {
    by_webhook: BTreeMap<Name, Count>,
    write_at: Instant,
}

struct Count {
    /// Tells the webhook from others that have had its name.
    request: RequestId,
    waiting: u64,
    given_up: u64,
    /// The last tally that is known to have landed.
    recorded: Option<Tally>,
    /// Whether a later one may have.
    is_in_doubt: bool,
}

impl Count {
    fn is_recorded(&self, me: IncarnationId, oldest_unix_ms: u64) -> bool {
        let is_current =
            |it: Tally| it.waiting == 0 || it.holder == me && it.unix_ms >= oldest_unix_ms;
        let recorded = self.recorded.map_or((0, 0), |it| (it.waiting, it.given_up));
        !self.is_in_doubt
            && recorded == (self.waiting, self.given_up)
            && self.recorded.is_none_or(is_current)
    }

    fn tally(&self, holder: IncarnationId, unix_ms: u64) -> Tally {
        Tally { holder, unix_ms, waiting: self.waiting, given_up: self.given_up }
    }
}

/// Replaces the tally of `source`, whose `last` one may have been [closed](close_old) since.
fn enter(webhook: &mut WebhookTallies, source: IncarnationId, new: Tally, last: Option<Tally>) {
    let closed = last.map_or(0, |it| it.given_up + it.waiting);
    let added = webhook.tallies.get(&source).map_or(closed, |it| it.given_up);
    webhook.given_up += new.given_up.saturating_sub(added);
    webhook.tallies.insert(source, Tally { given_up: new.given_up.max(added), ..new });
}

/// Removes the tallies whose events are too old to be tried any more.
fn close_old(webhook: &mut WebhookTallies, oldest_unix_ms: u64) {
    let old = webhook.tallies.extract_if(.., |_, it| it.unix_ms < oldest_unix_ms);
    webhook.given_up += old.map(|(_, it)| it.waiting).sum::<u64>();
}

impl Deliveries {
    /// Keeps this host's tallies until it exits. `fleet` gives this host, and how many there are.
    pub async fn keep_tallies(&self, fleet: impl Fn() -> (IncarnationId, usize)) {
        loop {
            self.env.sleep(self.env.jitter(TALLY_INTERVAL)).await;
            if self.has_handed_over.load(SeqCst) {
                return;
            }
            let (me, hosts) = fleet();
            self.count_undelivered();
            let mut due = self.unrecorded(me);
            due.retain(|(at, _)| *at <= self.env.now());
            due.truncate(TALLIES_AT_ONCE);
            let next = || self.env.now() + self.env.jitter(TALLY_INTERVAL_PER_HOST * hosts as u32);
            let _alone = self.writing_tallies.lock().await;
            join_all(due.into_iter().map(|(_, it)| self.write_tallies(it, me, next()))).await;
        }
    }

    /// Records the last counts of a host that exits. What was waiting is given up, unless it `has_left` that
    /// for another host, which then also corrects the counts of those. So if this fails, it matters only to
    /// events that were given up. Returns whether all of those are recorded.
    pub(super) async fn write_last_tallies(
        &self,
        me: IncarnationId,
        has_left: bool,
        by: Option<Instant>,
    ) -> bool {
        for count in self.counts.lock().values_mut().flat_map(|it| it.by_webhook.values_mut()) {
            let waiting = std::mem::take(&mut count.waiting);
            count.given_up += if has_left { 0 } else { waiting };
        }
        let write = async |(at, project): (_, Option<Name>)| {
            while self.write_tallies(project.clone(), me, at).await.is_err() {
                self.env.sleep(self.env.jitter(SHORT_PAUSE)).await;
            }
        };
        let writing = async {
            let _alone = self.writing_tallies.lock().await;
            join_all(self.unrecorded(me).into_iter().map(write)).await;
        };
        let usual = self.env.now() + LAST_TALLY_FOR;
        let _ = self.env.timeout_at(by.map_or(usual, |it| it.min(usual)), writing).await;
        let is_recorded = |it: &Count| it.given_up == it.recorded.map_or(0, |it| it.given_up);
        self.counts.lock().values().flat_map(|it| it.by_webhook.values()).all(is_recorded)
    }

    /// The tallies that may say that events wait here, if there are any.
    pub(super) fn stale_tallies(&self) -> Option<StaleTallies> {
        // A write that is under way may be about to say so.
        let may_say_so = |it: &Count| {
            it.is_in_doubt || it.waiting > 0 || it.recorded.is_some_and(|it| it.waiting > 0)
        };
        let all = self.counts.lock();
        let stale = all.iter().filter(|(_, it)| it.by_webhook.values().any(may_say_so));
        let projects = BTreeSet::from_iter(stale.map(|(project, _)| project.clone()));
        (!projects.is_empty()).then(|| StaleTallies { source: self.log.source(), projects })
    }

    /// Takes in what the senders have counted.
    pub(super) fn count_undelivered(&self) {
        let subscribers = self.subscribers.lock();
        let senders = Vec::from_iter(
            subscribers.values().flat_map(|it| it.senders.values()).map(|it| it.0.clone()),
        );
        drop(subscribers);
        for sender in senders {
            let (mut all, request) = (self.counts.lock(), sender.request());
            let (waiting, given_up) = sender.take_counts();
            let counts = &mut all.entry(sender.project.clone()).or_default().by_webhook;
            let old = counts.remove(&sender.name).filter(|it| it.request == request);
            let old = old.unwrap_or(Count {
                request,
                waiting,
                given_up: 0,
                recorded: None,
                is_in_doubt: false,
            });
            counts.insert(
                sender.name.clone(),
                Count { waiting, given_up: old.given_up + given_up, ..old },
            );
        }
        let subscribers = self.subscribers.lock();
        self.counts.lock().retain(|project, counts| {
            counts.by_webhook.retain(|name, it| {
                // A webhook that is disabled or deleted is owed nothing.
                if subscribers.get(project).is_none_or(|it| !it.senders.contains_key(name)) {
                    it.waiting = 0;
                }
                it.is_in_doubt
                    || it.waiting + it.given_up + it.recorded.map_or(0, |it| it.waiting) > 0
            });
            !counts.by_webhook.is_empty() || self.env.now() < counts.write_at
        });
    }

    /// The projects whose records are behind, each with the time of its turn, the earliest first.
    fn unrecorded(&self, me: IncarnationId) -> Vec<(Instant, Option<Name>)> {
        let (all, oldest) = (self.counts.lock(), self.log.oldest_unix_ms());
        let behind = all
            .iter()
            .filter(|(_, it)| !it.by_webhook.values().all(|it| it.is_recorded(me, oldest)));
        let mut behind = Vec::from_iter(behind.map(|(project, it)| (it.write_at, project.clone())));
        behind.sort();
        behind
    }

    async fn write_tallies(
        &self,
        project: Option<Name>,
        me: IncarnationId,
        next_at: Instant,
    ) -> Result<(), FenceError> {
        self.counts.lock().entry(project.clone()).or_default().write_at = next_at;
        let (read, etag) = self.fence.tallies(project.as_ref(), Class::Flush).read().await?.unzip();
        let (mut record, mut written) = (read.unwrap_or_default(), BTreeMap::new());
        // These are read second, so a webhook that has tallies and is not among them has been deleted.
        let webhooks = self.fence.webhooks(project.as_ref(), Class::Flush).read().await?;
        let webhooks = webhooks.map(|it| it.0.by_name).unwrap_or_default();
        record.webhooks.retain(|tallies| webhooks.values().any(|it| tallies.are_of(it)));
        self.counts.lock().entry(project.clone()).or_default().by_webhook.retain(|name, count| {
            let webhook = webhooks.get(name).filter(|it| it.request == count.request);
            let Some(webhook) = webhook.map(|it| record.of(it)) else { return false };
            let tally = count.tally(me, self.log.now_unix_ms());
            enter(webhook, self.log.source(), tally, count.recorded);
            close_old(webhook, self.log.oldest_unix_ms());
            written.insert(name.clone(), (count.request, tally));
            count.is_in_doubt = true;
            true
        });
        if !written.is_empty() {
            self.fence.tallies(project.as_ref(), Class::Waiting).write(record, etag).await?;
        }
        for (name, count) in &mut self.counts.lock().entry(project).or_default().by_webhook {
            if let Some((_, tally)) = written.remove(name).filter(|it| it.0 == count.request) {
                (count.recorded, count.is_in_doubt) = (Some(tally), false);
            }
        }
        Ok(())
    }
}
