//! The record of one project's webhooks, or of the operator's. Like a project's, it is never removed.

use std::collections::BTreeMap;

use roost_store::Class;
use roost_types::{EventKind, Name};
use serde::{Deserialize, Serialize};

use crate::Fence;
use crate::document::{Contents, Document};
use crate::record::RequestId;

/// What the keys of these records begin with.
pub const PREFIX: &str = "webhooks/";
/// What follows that for the operator. It is no project's name.
const OPERATOR: &str = "_operator";

/// One project's webhooks.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Webhooks {
    /// Counts the writes, so that no version comes twice and a late write is always refused.
    pub revision: u64,
    /// Each by its name.
    pub by_name: BTreeMap<Name, Webhook>,
}

/// Where events are to be sent.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Webhook {
    /// The request that made it.
    pub request: RequestId,
    /// When that was.
    pub created_unix_ms: u64,
    /// About when it was last enabled. It is sent no earlier event.
    pub since_unix_ms: u64,
    /// What its maker has chosen.
    pub settings: WebhookSettings,
    /// Whether it was made enabled, which `request` leaves out. Builds of format 7 did not store this.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub was_made_enabled: Option<bool>,
}

/// What can be chosen for a webhook.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct WebhookSettings {
    /// What each event is posted to.
    pub url: String,
    /// The kinds that it is sent. If there are none, it is sent all.
    pub kinds: Vec<EventKind>,
    /// Whether it is sent any.
    pub is_enabled: bool,
    /// What they are signed with.
    pub secret: String,
    /// What it is called in E2B's API, if it came through that. It is then sent what E2B would send.
    pub e2b_name: Option<String>,
}

pub(crate) fn key(prefix: &str, project: Option<&Name>) -> String {
    format!("{prefix}{}", project.map_or(OPERATOR, Name::as_str))
}

/// Whose record has this `key`, if it is one under `prefix`: a project's, or else the operator's.
pub fn project_of(prefix: &str, key: &str) -> Option<Option<Name>> {
    let name = key.strip_prefix(prefix)?;
    (name != OPERATOR).then(|| name.parse()).transpose().ok()
}

impl Contents for Webhooks {
    const WHAT: &'static str = "a record of webhooks";

    fn revision(&mut self) -> Option<&mut u64> {
        Some(&mut self.revision)
    }
}

impl Fence {
    /// The record of the webhooks of `project`, or of the operator.
    pub fn webhooks(&self, project: Option<&Name>, class: Class) -> Document<'_, Webhooks> {
        self.document(key(PREFIX, project), class)
    }
}

#[cfg(test)]
mod tests {
    #[test]
    fn fixtures() {
        roost_fixtures::check_json::<super::Webhooks>("webhooks");
    }
}
