//! What an export of a whole fleet has besides its items: projects, tokens, secrets, webhooks and usage.
//!
//! Secrets' values and webhooks' keys stay encrypted, and a token is only the record that it stands.

mod export;
mod import;

use std::collections::{BTreeMap, BTreeSet};

use roost_fence::data_keys;
use roost_fence::project::Project;
use roost_fence::secret::Secret;
use roost_fence::sources::Sources;
use roost_fence::usage::Spent;
use roost_fence::webhooks::Webhook;
use roost_types::{HostName, Kind, Life, Name};
use serde::{Deserialize, Serialize};

pub use self::import::Restorer;
use crate::item::{Item, counted};
use crate::keys::Users;

#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
pub struct Documents {
    operator: Space,
    projects: BTreeMap<Name, ProjectCopy>,
    /// What projects have used on each host.
    usage: BTreeMap<HostName, BTreeMap<Name, Spent>>,
    /// What the fleet had and the export could not read, each with the reason.
    pub left_out: Vec<String>,
    /// A line for each token that has been dropped, though one of its machines has not.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub stray_tokens: Vec<String>,
}

#[derive(Clone, PartialEq, Serialize, Deserialize)]
struct ProjectCopy {
    record: Project,
    sources: Sources,
    space: Space,
}

/// What one project has, or the operator.
#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
struct Space {
    /// Only those that stood. A token that is on no record opens nothing.
    tokens: BTreeMap<Name, TokenCopy>,
    secrets: Vec<Secret>,
    webhooks: BTreeMap<Name, Webhook>,
}

#[derive(Clone, PartialEq, Serialize, Deserialize)]
struct TokenCopy {
    machines: Vec<Name>,
    lives: Vec<Life>,
    expires_unix_ms: u64,
    maker: Option<Name>,
}

/// Says whose a secret or a webhook is, as in "secret acme/key".
fn title(what: &str, project: Option<&Name>, name: &impl std::fmt::Display) -> String {
    project.map_or(format!("{what} {name}"), |project| format!("{what} {project}/{name}"))
}

impl Documents {
    fn spaces(&self) -> impl Iterator<Item = (Option<&Name>, &Space)> {
        let projects = self.projects.iter().map(|(name, it)| (Some(name), &it.space));
        [(None, &self.operator)].into_iter().chain(projects)
    }

    pub fn is_empty(&self) -> bool {
        *self == Self::default()
    }

    /// Drops the machine tokens that name any machine but those among `items`. A restored fleet would
    /// not know that such a machine's life has ended.
    pub fn keep_tokens_of(&mut self, items: &[&Item]) {
        let machines = items.iter().filter(|it| it.log.kind == Kind::Machine);
        let machines = BTreeSet::from_iter(machines.map(|it| &it.log.name));
        let projects = self.projects.values_mut().map(|it| &mut it.space);
        for Space { tokens, .. } in projects.chain([&mut self.operator]) {
            tokens.retain(|id, token| {
                let (present, absent): (Vec<_>, Vec<_>) =
                    token.machines.iter().partition(|it| machines.contains(it));
                if let Some((present, absent)) = present.first().zip(absent.first()) {
                    self.stray_tokens.push(format!(
                        "token {id} is left out, as is its machine {absent}. After a restore, make \
                         a new one for machine {present}"
                    ));
                }
                absent.is_empty()
            });
        }
    }

    /// The secrets and the webhooks, each with the data keys that it needs.
    pub fn users_of_keys(&self) -> Users {
        let mut users = Users::new();
        for (project, space) in self.spaces() {
            for secret in &space.secrets {
                let values = secret.request.iter().chain([&secret.value]);
                let ids = values.filter_map(|it| data_keys::id_in(it)).collect();
                users.push((title("secret", project, &secret.name), ids));
            }
            for (name, webhook) in &space.webhooks {
                let ids = data_keys::id_in(&webhook.settings.secret).into_iter().collect();
                users.push((title("webhook", project, name), ids));
            }
        }
        users
    }

    /// Says how many of each kind there are.
    pub fn count(&self) -> String {
        let sum = |of: fn(&Space) -> usize| self.spaces().map(|(_, space)| of(space)).sum();
        let users = BTreeSet::from_iter(self.usage.values().flat_map(BTreeMap::keys));
        format!(
            "{}, {}, {}, {}, and the usage of {}",
            counted(self.projects.len(), "project"),
            counted(sum(|it| it.tokens.len()), "token"),
            counted(sum(|it| it.secrets.len()), "secret"),
            counted(sum(|it| it.webhooks.len()), "webhook"),
            counted(users.len(), "project"),
        )
    }
}

#[cfg(test)]
mod tests {
    #[test]
    fn fixtures() {
        roost_fixtures::check_json::<super::Documents>("backup-documents");
    }
}
