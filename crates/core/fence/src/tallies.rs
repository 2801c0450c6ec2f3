//! The counts of the events that one project's webhooks have not taken, or the operator's.
//!
//! They are not in the record of those webhooks, because an earlier release drops the fields that it does
//! not know whenever it writes that. This record too is never removed.

use std::collections::BTreeMap;

use roost_store::{Class, ETag, StoreError};
use roost_types::{IncarnationId, Name};
use serde::{Deserialize, Serialize};

use crate::record::RequestId;
use crate::webhooks::{Webhook, key};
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
}

#[cfg(test)]
mod tests {
    #[test]
    fn fixtures() {
        roost_fixtures::check_json::<super::Tallies>("tallies");
    }
}
