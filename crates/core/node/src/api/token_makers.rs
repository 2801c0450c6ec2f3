//! What a project's token makes: how many tokens that may be, and what becomes of them when it is revoked.

use std::collections::BTreeMap;

use futures::{StreamExt, TryStreamExt, stream};
use roost_fence::record::{State, Token};
use roost_types::{Code, Instant, LogName, Name, Result, Value};

use super::{Node, TokenInfo};
use crate::tuning::api::{MAX_PROJECT_TOKENS, STATUS_TIMEOUT, TOKEN_LOOKUPS_AT_ONCE};

/// Which tokens are for whole projects. A row does not say, so this is read from the bucket, once for each.
#[derive(Default)]
pub(crate) struct TokenKinds {
    is_projects: parking_lot::Mutex<BTreeMap<Name, bool>>,
    /// Anyone can cause the reads, so only one call makes them at a time.
    reading: tokio::sync::Mutex<()>,
}

#[roost_types::boxed]
impl Node {
    /// Whether the token `id` is for a whole project, if [`Node::read_kinds_of_tokens`] has found that out.
    pub fn is_projects_token(&self, id: &Name) -> Option<bool> {
        self.state.token_kinds.is_projects.lock().get(id).copied()
    }

    /// Finds out which of these tokens are for whole projects. What it has read is kept even if it fails.
    pub async fn read_kinds_of_tokens(&self, mut ids: Vec<Name>, deadline: Instant) -> Result<()> {
        let TokenKinds { is_projects, reading } = &self.state.token_kinds;
        let late = |_| Code::Unavailable.because("this host is still reading projects' tokens");
        let _turn = self.env().timeout_at(deadline, reading.lock()).await.map_err(late)?;
        let row = |id: &Name| self.host.gossip.get(&LogName::token(id));
        is_projects.lock().retain(|id, _| row(id).is_some_and(|it| it.value != Value::Gone));
        ids.retain(|id| self.is_projects_token(id).is_none());
        let read = |id: Name| async move {
            let read = self.host.replica.read(&LogName::token(&id), deadline).await;
            let may_be_projects = match read.map(|record| record.state) {
                Ok(state) => matches!(state, State::Token(token) if token.machines.is_empty()),
                Err(error) if error.code.is_retryable() => return Err(error),
                Err(error) => error.code != Code::NotFound,
            };
            is_projects.lock().insert(id, may_be_projects);
            Ok(())
        };
        stream::iter(ids).map(read).buffer_unordered(TOKEN_LOOKUPS_AT_ONCE).try_collect().await
    }

    /// Refuses a project that has all the tokens that it may make, since each is a row on every host.
    pub(super) fn check_room_for_token(&self) -> Result<()> {
        if self.project.is_none()
            || self.tokens(None, MAX_PROJECT_TOKENS).len() < MAX_PROJECT_TOKENS
        {
            return Ok(());
        }
        let why = format!("a project may have {MAX_PROJECT_TOKENS} tokens; revoke some first");
        Err(Code::QuotaExceeded.because(why))
    }

    /// Takes the tokens that `maker` made off the record. They have ended with it already, so this only
    /// keeps them out of lists and counts, and its caller does not wait long for it. If it `ends_unnamed`, those
    /// that name no maker go too.
    pub(super) async fn sweep_tokens_made_by(&self, maker: Name, ends_unnamed: bool) {
        let node = Self { call: None, token: None, ..self.clone() }.for_project(maker.project());
        let (swept, is_swept) = tokio::sync::oneshot::channel();
        self.env().spawn(async move {
            let (node, maker) = (&node, &maker);
            let has_ended = |token: &Token| match &token.maker {
                Some(its) => its == maker,
                None => ends_unnamed && !token.machines.is_empty(),
            };
            let sweep = |TokenInfo { id, .. }| async move {
                let read = node.host.replica.read(&LogName::token(&id), node.deadline()).await;
                match read.map(|record| record.state) {
                    Ok(State::Token(token)) if has_ended(&token) => {
                        node.revoke_if_standing(id).await
                    }
                    Err(error) if error.code == Code::Unavailable => Err(error),
                    _ => Ok(()),
                }
            };
            let all = stream::iter(node.tokens(None, 2 * MAX_PROJECT_TOKENS)).map(sweep);
            drop(swept.send(all.buffer_unordered(TOKEN_LOOKUPS_AT_ONCE).try_collect::<()>().await));
        });
        let _ = self.env().timeout_at(self.soon(), is_swept).await;
    }

    /// When to stop waiting for something that the call can do without.
    pub(super) fn soon(&self) -> roost_types::Instant {
        self.deadline().min(self.env().now() + STATUS_TIMEOUT)
    }
}
