//! The events that a host had yet to deliver when it exited. They are here until another has delivered them.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use roost_store::{Class, StoreError};
use roost_types::{Event, IncarnationId, Name};
use serde::{Deserialize, Serialize};

use crate::document::{Contents, Version};
use crate::{Fence, FenceError};

/// What the keys of these records begin with.
pub const PREFIX: &str = "undelivered/";

/// What one host has left.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Undelivered {
    /// Each event once, however many webhooks it is for.
    pub events: Vec<Arc<Event>>,
    /// Whom they are for.
    pub owed: Vec<Owed>,
    /// The host that is delivering them. Others leave them alone while it lives.
    pub heir: Option<IncarnationId>,
    /// The tallies which may still say that events wait on the host that left this.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub stale_tallies: Option<StaleTallies>,
}

/// The [tallies](crate::tallies) of a process that has exited. No event waits there, so its heir corrects them.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct StaleTallies {
    /// Its first incarnation.
    pub source: IncarnationId,
    /// The projects whose records have them. The operator is None.
    pub projects: BTreeSet<Option<Name>>,
}

/// What one project's webhooks have yet to get.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Owed {
    /// The operator is None.
    pub project: Option<Name>,
    /// Positions in [`Undelivered::events`], in the order in which those are to be sent.
    pub by_webhook: BTreeMap<Name, Vec<u32>>,
}

impl Contents for Undelivered {
    const WHAT: &'static str = "undelivered events";
    const IS_LASTING: bool = false;
}

#[roost_types::boxed]
impl Fence {
    /// Leaves events under a new `id`. After any error they may have landed.
    pub async fn leave_undelivered(&self, id: u64, left: &Undelivered) -> Result<(), StoreError> {
        let key = format!("{PREFIX}{id:016x}");
        self.document(key, Class::Waiting).write(left.clone(), None).await.map(drop)
    }

    /// The keys of all that has been left.
    pub async fn list_undelivered(&self) -> Result<Vec<String>, StoreError> {
        Ok(self.bucket.list_all(PREFIX, Class::Flush).await?.into_iter().map(|it| it.key).collect())
    }

    /// What is at one of those, unless it has been delivered.
    pub async fn read_undelivered(
        &self,
        key: &str,
    ) -> Result<Option<(Undelivered, Version)>, FenceError> {
        self.document(key.into(), Class::Flush).read().await
    }

    /// Replaces the version that was `read`, to name another heir.
    pub async fn claim_undelivered(
        &self,
        key: &str,
        left: &Undelivered,
        read: Version,
    ) -> Result<(), StoreError> {
        self.document(key.into(), Class::Flush).write(left.clone(), Some(read)).await.map(drop)
    }

    /// Removes it, once it has been delivered.
    pub async fn delete_undelivered(&self, key: String) -> Result<(), StoreError> {
        self.bucket.delete(&[key], Class::Flush).await
    }
}

#[cfg(test)]
mod tests {
    #[test]
    fn fixtures() {
        roost_fixtures::check_json::<super::Undelivered>("undelivered");
    }
}
