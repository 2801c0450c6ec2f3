//! The counts of the events that one project's webhooks have not taken, or the operator's.
//!
//! They are not in the record of those webhooks, because an earlier release drops the fields that it does
//! not know whenever it writes that. This record too is never removed.
//!
//! A tally lacks the events that came after it. So a webhook also shows its latest *gap*, which is the end
//! of a lease whose holder had not seen to its events. The lease itself tells of that until it is removed,
//! and the operator's record does from then on.

use std::collections::{BTreeMap, BTreeSet};

use futures::{StreamExt, TryStreamExt, stream};
use roost_store::{Class, ETag, StoreError};
use roost_types::{IncarnationId, Name};
use serde::{Deserialize, Serialize};

use crate::record::RequestId;
use crate::tuning::GAP_READS_AT_ONCE;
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

#[roost_types::boxed]
impl Fence {
    /// The tallies of `project`, or of the operator, if there have ever been any.
    pub async fn read_tallies(
        &self,
        project: Option<&Name>,
        class: Class,
    ) -> Result<Option<(Tallies, ETag)>, FenceError> {
        self.read_document(key(PREFIX, project), "a record of tallies", class).await
    }

    /// Writes the revision after `tallies`, in place of the one that was `read`. After any error it may
    /// have landed.
    pub async fn write_tallies(
        &self,
        project: Option<&Name>,
        tallies: Tallies,
        read: Option<ETag>,
    ) -> Result<ETag, StoreError> {
        let tallies = Tallies { revision: tallies.revision + 1, ..tallies };
        self.write_document(key(PREFIX, project), &tallies, read, Class::Waiting).await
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
        let recorded = self.read_tallies(None, class).await?.and_then(|it| it.0.gap_unix_ms);
        Ok(gaps.into_iter().fold(recorded, Option::max))
    }

    /// Keeps the date of a gap whose lease is about to be removed, unless there has never been a webhook.
    pub(crate) async fn record_gap(&self, unix_ms: u64) -> Result<(), FenceError> {
        let (class, gap_unix_ms) = (Class::Background, Some(unix_ms));
        if self.bucket.list(webhooks::PREFIX, None, class).await?.objects.is_empty() {
            return Ok(());
        }
        let (last, etag) = match self.read_tallies(None, class).await {
            // Whoever asks is told of the damage, which must not keep every lease in the bucket.
            Err(error) if error.is_damage() => return Ok(()),
            read => read?.unzip(),
        };
        let last = last.unwrap_or_default();
        if last.gap_unix_ms < gap_unix_ms {
            self.write_tallies(None, Tallies { gap_unix_ms, ..last }, etag).await?;
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    #[test]
    fn fixtures() {
        roost_fixtures::check_json::<super::Tallies>("tallies");
    }
}
