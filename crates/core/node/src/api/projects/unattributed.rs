//! Credentials that an earlier release has derived from a project's token, without saying which.
//!
//! Once no host makes any more, the project's record lists the tokens that it had by then. All such
//! credentials end with the first of those. The list never changes, so a host reads it once.

use std::collections::BTreeMap;
use std::sync::Arc;

use parking_lot::Mutex;
use roost_fence::project::{PossibleSources, Project};
use roost_fence::record::State;
use roost_store::Class;
use roost_types::{Code, Instant, Kind, LogName, Name, Result};
use tokio::sync::OnceCell;

use super::{Node, no_project};
use crate::api::tokens::info;

/// The lists that this host has read, by project.
pub(super) type KnownSources = Mutex<BTreeMap<Name, Arc<OnceCell<PossibleSources>>>>;

impl Node {
    /// Whether the credentials of `project` that name no source are still good.
    pub async fn unattributed_stand(&self, project: &Name, deadline: Instant) -> Result<bool> {
        let known = &self.state.projects.possible_sources;
        let cell = known.lock().entry(project.clone()).or_default().clone();
        if let Some(sources) = cell.get()
            && self.all_stand(sources, deadline).await?
        {
            return Ok(true);
        }
        if !self.all_hosts_check_sources().await {
            known.lock().clear();
            return Ok(true);
        }
        let node = self.for_call(deadline);
        match node.in_time(cell.get_or_try_init(|| Box::pin(node.possible_sources(project)))).await
        {
            // The machine has been imported, and its project has yet to be made again.
            Err(error) if error.code == Code::NotFound => Ok(true),
            sources => self.all_stand(sources?, deadline).await,
        }
    }

    async fn all_stand(&self, sources: &PossibleSources, deadline: Instant) -> Result<bool> {
        for (id, &expires_unix_ms) in sources {
            if self.unix_time_ms() >= expires_unix_ms
                || !self.token_stands(id, true, deadline).await?
            {
                return Ok(false);
            }
        }
        Ok(!sources.is_empty())
    }

    /// Makes the list before `project` gets a new token, which must neither end old credentials nor
    /// bring them back. Its first token finds none, and goes on the list, in case the fleet is rolled back.
    pub(in crate::api) async fn list_sources_before_a_token(
        &self,
        name: &Name,
        project: &Project,
    ) -> Result<()> {
        if project.possible_sources.is_none()
            && self.all_hosts_check_sources().await
            && self.in_time(self.host.fence.bytes_of(name, Kind::Token)).await? > 0
        {
            self.possible_sources(name).await?;
        }
        Ok(())
    }

    /// Whether `token` stands and is for a whole project, as far as the bucket can tell.
    pub(in crate::api) async fn is_stored_as_projects(&self, token: &LogName) -> Result<bool> {
        match self.in_time(self.host.fence.log(token.clone()).tail(Class::Waiting)).await {
            Err(error) if error.code == Code::Damaged => Ok(false),
            tail => Ok(
                matches!(tail?.map(|it| it.record.state), Some(State::Token(it)) if it.machines.is_empty()),
            ),
        }
    }

    /// Says whether they end with the project's token `id`. If there is no list yet, it makes an empty one,
    /// since a later one would lack that token.
    pub(in crate::api) async fn end_unattributed_with(
        &self,
        project: &Name,
        id: &Name,
    ) -> Result<bool> {
        match self.keep_sources(project, PossibleSources::new()).await {
            Err(error) if matches!(error.code, Code::NotFound | Code::Damaged) => Ok(false),
            sources => sources.map(|it| it.is_empty() || it.contains_key(id)),
        }
    }

    async fn possible_sources(&self, project: &Name) -> Result<PossibleSources> {
        if let Some(sources) = self.read_project(project).await?.possible_sources {
            return Ok(sources);
        }
        let ids = Vec::from_iter(self.in_time(self.host.fence.tokens_of(project)).await?);
        self.read_kinds_of_tokens(ids.clone(), self.deadline()).await?;
        let ids = ids.iter().filter(|id| self.is_projects_token(id) == Some(true));
        let tokens = ids.filter_map(|id| info(&self.host.gossip.get(&LogName::token(id))?));
        let tokens = tokens.filter(|it| self.unix_time_ms() < it.expires_unix_ms);
        self.keep_sources(project, tokens.map(|it| (it.id, it.expires_unix_ms)).collect()).await
    }

    /// The list that the record has, which is `found` unless it had one.
    async fn keep_sources(
        &self,
        project: &Name,
        found: PossibleSources,
    ) -> Result<PossibleSources> {
        let keep = |last: Option<Project>| {
            let mut next = last.ok_or_else(|| no_project(project))?;
            next.possible_sources.get_or_insert_with(|| found.clone());
            Ok(next)
        };
        // A write that may have landed changes nothing for the caller, who may simply try again.
        let kept = self.change_project(project, keep).await.map_err(|error| match error.code {
            Code::Interrupted => Code::Unavailable.because(error.message),
            _ => error,
        })?;
        Ok(kept.possible_sources.unwrap_or_default())
    }
}
