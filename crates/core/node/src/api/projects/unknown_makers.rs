//! Machine tokens that an early build made for a project's key, without saying which key.
//!
//! [`roost_fence::sources`] has the rule. This makes that list, and keeps a copy of it on each host.

use std::collections::BTreeMap;
use std::sync::Arc;

use parking_lot::Mutex;
use roost_fence::record::State;
use roost_fence::sources::{Census, Sources};
use roost_fence::{Fence, FenceError};
use roost_store::Class;
use roost_types::{Code, Instant, LogName, Name, Result};

use super::Node;
use crate::api::tokens::info;

/// The complete lists that this host has read, by project. They never change.
pub(super) type KnownSources = Mutex<BTreeMap<Name, Arc<Sources>>>;

/// The project of `token`, if that stands and is for all of it, as far as the bucket can tell.
pub(crate) async fn project_of_key(
    fence: &Fence,
    token: &LogName,
    class: Class,
) -> Result<Option<Name>, FenceError> {
    let Some(project) = token.name.project() else { return Ok(None) };
    let state = match fence.log(token.clone()).tail(class).await {
        Err(error) if error.is_damage() => None,
        tail => tail?.map(|it| it.record.state),
    };
    Ok(matches!(state, Some(State::Token(it)) if it.machines.is_empty()).then_some(project))
}

#[roost_types::boxed]
impl Node {
    /// Whether every key that may have made this `token` of `project` still stands.
    pub async fn possible_makers_stand(
        &self,
        project: &Name,
        token: &Name,
        deadline: Instant,
    ) -> Result<bool> {
        self.until_caught_up(deadline).await?;
        let known = self.state.projects.sources.lock().get(project).cloned();
        let sources = match known {
            Some(sources) => sources,
            None => Arc::new(self.for_call(deadline).complete_sources(project).await?),
        };
        self.state.projects.sources.lock().insert(project.clone(), sources.clone());
        let Some(keys) = sources.makers_of(token) else { return Ok(false) };
        for (id, &end_unix_ms) in keys {
            if self.unix_time_ms() >= end_unix_ms || !self.token_stands(id, true, deadline).await? {
                return Ok(false);
            }
        }
        Ok(true)
    }

    /// Makes the list before `project` gets a new key, which must neither end old tokens nor bring them back.
    pub(in crate::api) async fn list_sources_before_a_key(&self, project: &Name) -> Result<()> {
        match self.complete_sources(project).await {
            Err(error) if error.code != Code::Damaged => Err(error),
            _ => Ok(()),
        }
    }

    async fn complete_sources(&self, project: &Name) -> Result<Sources> {
        self.in_time(self.host.fence.complete_sources(project, || self.census(project))).await
    }

    async fn census(&self, project: &Name) -> Result<Census> {
        let unix_ms = self.unix_time_ms();
        let ids = Vec::from_iter(self.host.fence.tokens_of(project).await?);
        self.read_kinds_of_tokens(ids.clone(), self.deadline()).await?;
        let (keys, machine_tokens): (Vec<_>, _) =
            ids.into_iter().partition(|id| self.is_projects_token(id) == Some(true));
        let keys = keys.iter().filter_map(|id| info(&self.host.gossip.get(&LogName::token(id))?));
        let keys = keys.map(|it| (it.id, it.expires_unix_ms)).collect();
        Ok(Census { keys, machine_tokens, unix_ms })
    }
}
