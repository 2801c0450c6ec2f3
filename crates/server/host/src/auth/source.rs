//! What a credential was derived from. Nothing that is derived from a token lasts longer than that token.

use roost_node::{Node, TokenInfo};
use roost_types::{Instant, Name, Result};
use serde::{Deserialize, Serialize};

use super::{Claims, Tokens};

/// The tokens on record that a credential rests on. It ends at its time, or when any of them is revoked.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Source {
    /// The token itself, and then the project's token that made it, if one did.
    pub ids: Vec<Name>,
    pub expires_unix_ms: u64,
}

impl From<TokenInfo> for Source {
    fn from(TokenInfo { id, expires_unix_ms }: TokenInfo) -> Self {
        Self { ids: vec![id], expires_unix_ms }
    }
}

impl Source {
    /// Whether it still holds. `seems_ours` is as for [`Node::token_stands`].
    pub async fn stands(&self, node: &Node, seems_ours: bool, deadline: Instant) -> Result<bool> {
        let mut stands = node.unix_time_ms() < self.expires_unix_ms;
        for id in &self.ids {
            stands = stands && node.token_stands(id, seems_ours, deadline).await?;
        }
        Ok(stands)
    }
}

impl Claims {
    /// None for what rests only on the operator's token.
    pub(super) fn source(&self, token: &[u8]) -> Option<Source> {
        if let Self::Derived { source, .. } = self {
            return Some(source.clone());
        }
        let mut source = Source::from(self.info(token)?);
        if let Self::Project { machines, .. } = self {
            let maker = machines.last().filter(|(name, _)| name.project().is_some());
            source.ids.extend(maker.map(|(id, _)| id.clone()));
        }
        Some(source)
    }
}

impl Tokens {
    /// What `token` rests on, unless that is only the operator's token.
    pub fn source_of(&self, token: &[u8]) -> Option<Source> {
        self.read(token)?.claims.source(token)
    }

    /// The source that a credential is to name if it is derived from `token` now. It names none during an
    /// upgrade from a release whose hosts would refuse it.
    pub async fn source_to_name(&self, node: &Node, token: Option<&[u8]>) -> Option<Source> {
        let source = self.source_of(token?)?;
        node.all_hosts_check_sources().await.then_some(source)
    }
}
