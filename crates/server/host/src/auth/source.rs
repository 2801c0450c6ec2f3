//! What a credential was derived from. Nothing that is derived from a token lasts longer than that token.

use roost_node::{Node, TokenInfo};
use roost_types::{Instant, Name, Result};
use serde::{Deserialize, Serialize};

use super::{Claims, Tokens};

/// Takes the place of the id of a project's token, if an early build has not said which made a machine token.
const UNKNOWN: &str = "unknown";

fn unknown_token_of(project: &Name) -> Name {
    UNKNOWN.parse::<Name>().expect("it is a DNS label").within(Some(project))
}

fn is_unknown(id: &Name) -> bool {
    id.project().is_some() && id.as_str().ends_with(UNKNOWN)
}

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
    /// That of whatever rests only on the operator's token.
    pub const OPERATOR: Self = Self { ids: Vec::new(), expires_unix_ms: u64::MAX };

    /// The project whose tokens these are.
    pub fn project(&self) -> Option<Name> {
        self.ids.first()?.project()
    }

    /// Whether it still holds. `seems_ours` is as for [`Node::token_stands`].
    pub async fn stands(&self, node: &Node, seems_ours: bool, deadline: Instant) -> Result<bool> {
        let mut stands = node.unix_time_ms() < self.expires_unix_ms;
        let (on_record, of_unknown_maker) = match &self.ids[..] {
            [token, maker] if is_unknown(maker) => (&self.ids[..1], Some(token)),
            all => (all, None),
        };
        for id in on_record {
            stands = stands && node.token_stands(id, seems_ours, deadline).await?;
        }
        if stands && let Some((project, token)) = self.project().zip(of_unknown_maker) {
            return Box::pin(node.possible_makers_stand(&project, token, deadline)).await;
        }
        Ok(stands)
    }
}

impl Claims {
    /// None for what is on no record and names no source.
    pub(super) fn source(&self, token: &[u8]) -> Option<Source> {
        if let Self::Derived { source, .. } = self {
            return Some(source.clone());
        }
        let mut source = Source::from(self.info(token)?);
        if let Self::Project { machines, project, .. } = self
            && let Some((last, _)) = machines.last()
        {
            let names_maker = last.project().is_some();
            source.ids.push(if names_maker { last.clone() } else { unknown_token_of(project) });
        }
        Some(source)
    }
}

impl Tokens {
    /// What `token` rests on, unless that is only the operator's token.
    pub fn source_of(&self, token: Option<&[u8]>) -> Option<Source> {
        self.read(token?)?.claims.source(token?)
    }
}
