//! The counts of the events that one project's webhooks have not taken, or the operator's.
//!
//! They are not in the record of those webhooks, which every host reads and which must not wait for
//! these writes. This record too is never removed.
//!
//! A tally lacks the events that came after it. So a webhook also shows its latest *gap*, which is the end
//! of a lease whose holder had not seen to its events. The lease itself tells of that until it is removed,
//! and the operator's record does from then on.

use std::collections::{BTreeMap, BTreeSet};
use std::future::ready;

use futures::{StreamExt, TryStreamExt, stream};
use roost_store::Class;
use roost_types::{IncarnationId, Name};
use serde::{Deserialize, Serialize};

use crate::document::{Change, Contents, Document};
use crate::record::RequestId;
use crate::tuning::{CLAIM_ATTEMPTS, GAP_READS_AT_ONCE};
use crate::webhooks::{self, Webhook, key};
use crate::{Fence, FenceError};

/// What the keys of these records begin with.
pub const PREFIX: &str = "tallies/";

/// One project's tallies.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Tallies {
    /// Counts the writes, so that no version comes twice and a late write is always refused.
    pub revision: u64,
    /// Those of a deleted webhook stay until the next write.
    pub webhooks: Vec<WebhookTallies>,
    /// The latest gap among the leases that have been removed. Only the operator's record has it.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    gap_unix_ms: Option<u64>,
}

/// What has not reached one webhook.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct WebhookTallies {
    request: RequestId,
    created_unix_ms: u64,
    /// How many of its events are known never to have been taken.
    pub given_up: u64,
    /// What the processes that have lately had trouble with it say, by the first incarnation of each.
    pub tallies: BTreeMap<IncarnationId, Tally>,
}

/// How many events one process has not delivered to one webhook. This outlasts a crash of that process.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Tally {
    /// Its incarnation when it said so.
    pub holder: IncarnationId,
    /// When that was.
    pub unix_ms: u64,
    /// Those that only it has, and is still trying.
    pub waiting: u64,
    /// Those that it has added to [`WebhookTallies::given_up`], so that a repeated write adds none twice.
    pub given_up: u64,
}

impl WebhookTallies {
    /// Whether these are of `webhook`, and not of another that has had its name.
    pub fn are_of(&self, webhook: &Webhook) -> bool {
        (self.request, self.created_unix_ms) == (webhook.request, webhook.created_unix_ms)
    }
}

impl Tallies {
    /// Those of `webhook`, which begin empty.
    pub fn of(&mut self, webhook: &Webhook) -> &mut WebhookTallies {
        let Webhook { request, created_unix_ms, .. } = *webhook;
        let index = self.webhooks.iter().position(|it| it.are_of(webhook)).unwrap_or_else(|| {
            let (given_up, tallies) = Default::default();
            self.webhooks.push(WebhookTallies { request, created_unix_ms, given_up, tallies });
            self.webhooks.len() - 1
        });
        &mut self.webhooks[index]
    }
}

impl Contents for Tallies {
    const WHAT: &'static str = "a record of tallies";

    fn revision(&mut self) -> Option<&mut u64> {
        Some(&mut self.revision)
    }
}

#[roost_types::boxed]
impl Fence {
    /// The record of the tallies of `project`, or of the operator.
    pub fn tallies(&self, project: Option<&Name>, class: Class) -> Document<'_, Tallies> {
        self.document(key(PREFIX, project), class)
    }

    /// Records that no event of `project` waits on the process whose first incarnation was `source`.
    pub async fn clear_waiting(
        &self,
        project: Option<&Name>,
        source: IncarnationId,
    ) -> Result<(), FenceError> {
        let clear = |last: Option<Tallies>| {
            let mut next = last.unwrap_or_default();
            let own = next.webhooks.iter_mut().filter_map(|it| it.tallies.get_mut(&source));
            let cleared: u64 = own.map(|it| std::mem::take(&mut it.waiting)).sum();
            ready(Ok(if cleared > 0 { Change::Write(next, ()) } else { Change::Keep(()) }))
        };
        self.tallies(project, Class::Flush).with_attempts(CLAIM_ATTEMPTS).update(clear).await
    }

    /// Whether the lease of `holder` is still there, and says that it saw to its events before it exited.
    pub async fn has_handed_events_over(&self, holder: IncarnationId) -> Result<bool, FenceError> {
        match self.read_lease(holder, Class::Waiting).await {
            Err(error) if error.is_damage() => Ok(false),
            lease => Ok(lease?.is_some_and(|it| it.record.owes_no_events)),
        }
    }

    /// The date of the latest gap. The leases of the hosts that seem `alive` are not read.
    pub async fn latest_gap(
        &self,
        alive: &BTreeSet<IncarnationId>,
    ) -> Result<Option<u64>, FenceError> {
        let class = Class::Waiting;
        let gap_of = async |id| match self.lease_end(id, class).await {
            // A damaged lease has not ended.
            Err(error) if error.is_damage() => Ok(None),
            end => end.map(|end| end?.gap_unix_ms()),
        };
        let silent = self.leases(class).await?.into_iter().filter(|id| !alive.contains(id));
        let gaps =
            stream::iter(Vec::from_iter(silent.map(gap_of))).buffer_unordered(GAP_READS_AT_ONCE);
        let gaps: Vec<_> = gaps.try_collect().await?;
        // This is read last, since a gap is put there before its lease is removed.
        let recorded = self.tallies(None, class).read().await?.and_then(|it| it.0.gap_unix_ms);
        Ok(gaps.into_iter().fold(recorded, Option::max))
    }

    /// Keeps the date of a gap whose lease is about to be removed, unless there has never been a webhook.
    pub(crate) async fn record_gap(&self, unix_ms: u64) -> Result<(), FenceError> {
        let (class, gap_unix_ms) = (Class::Background, Some(unix_ms));
        if self.bucket.list(webhooks::PREFIX, None, class).await?.objects.is_empty() {
            return Ok(());
        }
        let raise = |last: Option<Tallies>| {
            let last = last.unwrap_or_default();
            ready(Ok::<_, FenceError>(match last.gap_unix_ms < gap_unix_ms {
                true => Change::Write(Tallies { gap_unix_ms, ..last }, ()),
                false => Change::Keep(()),
            }))
        };
        match self.tallies(None, Class::Waiting).with_attempts(1).update(raise).await {
            // Whoever asks is told of the damage, which must not keep every lease in the bucket.
            Err(error) if error.is_damage() => Ok(()),
            outcome => outcome,
        }
    }
}

#[cfg(test)]
mod tests {
    #[test]
    fn fixtures() {
        roost_fixtures::check_json::<super::Tallies>("tallies");
    }
}
