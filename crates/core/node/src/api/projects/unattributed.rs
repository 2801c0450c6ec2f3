//! Credentials that an earlier release has derived from a project's token, without saying which.
//!
//! [`roost_fence::sources`] has the rule. This keeps that record up to date, and a copy of it on each host.

use std::collections::BTreeMap;
use std::sync::Arc;

use parking_lot::Mutex;
use roost_fence::record::State;
use roost_fence::sources::{Census, Sources, Unattributed};
use roost_fence::{Fence, FenceError};
use roost_store::Class;
use roost_types::tuning::SHORT_PAUSE;
use roost_types::{Code, Error, Instant, Kind, LogName, Name, Result};

use super::Node;
use crate::api::tokens::info;
use crate::tuning::api::TOKEN_TRUST;

/// The records that this host has read, by project. One request at a time reads each.
pub(super) type KnownSources = Mutex<BTreeMap<Name, Arc<tokio::sync::Mutex<Option<Known>>>>>;

pub(super) struct Known {
    sources: Sources,
    had_old_host: bool,
    /// When to look whether another host has added to it.
    due: Instant,
}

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
    /// An access token for `machine` that names no source. It is no older than the machine.
    pub fn unattributed_for(&self, machine: &Name) -> Unattributed<'static> {
        let row = self.host.gossip.get(&LogName::machine(machine));
        Unattributed::Since(row.and_then(|it| Some(it.machine()?.created_unix_ms)).unwrap_or(0))
    }

    /// Whether this `credential` of `project` is still good.
    pub async fn unattributed_stands(
        &self,
        project: &Name,
        credential: Unattributed<'_>,
        deadline: Instant,
    ) -> Result<bool> {
        self.until_caught_up(deadline).await?;
        let node = self.for_call(deadline);
        let has_old_host = !node.all_hosts_check_sources().await;
        let slot = self.state.projects.sources.lock().entry(project.clone()).or_default().clone();
        let mut slot = node.in_time(async { Ok::<_, Error>(slot.lock().await) }).await?;
        let mut can_judge = false;
        if let Some(Known { sources, had_old_host, due }) = &mut *slot {
            if sources.refuses(credential) {
                return Ok(false);
            }
            can_judge = has_old_host && *had_old_host
                || sources.covers(credential) && self.all_stand(sources, deadline).await?;
            if can_judge && self.env().now() < *due {
                return Ok(true);
            }
            *due = self.env().now() + TOKEN_TRUST;
        }
        let node = if can_judge { self.for_call(node.soon()) } else { node };
        let read = if has_old_host {
            node.in_time(self.host.fence.read_sources(project, Class::Waiting)).await.map(|it| it.0)
        } else {
            Box::pin(node.update_sources(project, Some(credential), None)).await
        };
        let sources = match read {
            Err(error) if can_judge && error.code.is_retryable() => return Ok(true),
            read => read?,
        };
        let (stands, due) = (!sources.refuses(credential), self.env().now() + TOKEN_TRUST);
        *slot = Some(Known { sources, had_old_host: has_old_host, due });
        Ok(stands)
    }

    async fn all_stand(&self, sources: &Sources, deadline: Instant) -> Result<bool> {
        for (id, &end_unix_ms) in &sources.keys {
            if self.unix_time_ms() >= end_unix_ms || !self.token_stands(id, true, deadline).await? {
                return Ok(false);
            }
        }
        Ok(true)
    }

    /// Makes the list before `project` gets a new token, which must neither end old credentials nor
    /// bring them back. Its first token finds none.
    pub(in crate::api) async fn list_sources_before_a_token(&self, project: &Name) -> Result<()> {
        let fence = &self.host.fence;
        let is_complete = match self.in_time(fence.read_sources(project, Class::Waiting)).await {
            Err(error) if error.code == Code::Damaged => return Ok(()),
            read => read?.0.is_complete && self.all_hosts_check_sources().await,
        };
        if !is_complete && self.in_time(fence.bytes_of(project, Kind::Token)).await? > 0 {
            self.update_sources(project, None, None).await?;
        }
        Ok(())
    }

    /// Says whether the credentials that name no source end with `key`, which has just been revoked.
    pub(in crate::api) async fn end_unattributed_with(
        &self,
        project: &Name,
        key: &Name,
    ) -> Result<bool> {
        let unix_ms = self.unix_time_ms();
        match self.update_sources(project, None, Some((key, unix_ms))).await {
            Err(error) if error.code == Code::Damaged => Ok(false),
            sources => Ok(sources?.end_unix_ms >= unix_ms),
        }
    }

    async fn update_sources(
        &self,
        project: &Name,
        shown: Option<Unattributed<'_>>,
        revoked: Option<(&Name, u64)>,
    ) -> Result<Sources> {
        let (fence, class) = (&self.host.fence, Class::Waiting);
        let updating = async {
            loop {
                let (last, etag) = fence.read_sources(project, class).await?;
                let mut next = last.clone();
                if let Some((key, unix_ms)) = revoked {
                    next.note_end(key, unix_ms);
                }
                next.update(&self.census(project).await?, shown);
                if next == last || fence.write_sources(project, &next, etag, class).await.is_ok() {
                    return Ok::<_, Error>(next);
                }
                self.env().sleep(SHORT_PAUSE).await;
            }
        };
        self.in_time(updating).await
    }

    async fn census(&self, project: &Name) -> Result<Census> {
        let (has_old_host, unix_ms) = (!self.all_hosts_check_sources().await, self.unix_time_ms());
        let ids = Vec::from_iter(self.host.fence.tokens_of(project).await?);
        self.read_kinds_of_tokens(ids.clone(), self.deadline()).await?;
        let (keys, machine_tokens): (Vec<_>, _) =
            ids.into_iter().partition(|id| self.is_projects_token(id) == Some(true));
        let keys = keys.iter().filter_map(|id| info(&self.host.gossip.get(&LogName::token(id))?));
        let keys = keys.map(|it| (it.id, it.expires_unix_ms)).collect();
        Ok(Census { keys, machine_tokens, unix_ms, has_old_host })
    }
}
