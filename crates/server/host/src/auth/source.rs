//! What a credential was derived from. Nothing that is derived from a token lasts longer than that token.

use roost_node::{MachineInfo, Node, TokenInfo, Unattributed};
use roost_types::{Instant, Name, Result};
use serde::{Deserialize, Serialize};

use super::{Claims, Tokens};

/// Takes the place of the id of a project's token, if an earlier release has not said which that was.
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
    /// The token itself, and then the project's token that made it, if one did. An access token that names
    /// no source has the unknown token, and then its machine.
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
        let (on_record, unattributed) = match &self.ids[..] {
            [maker, machine] if is_unknown(maker) => {
                (&[][..], Some(node.unattributed_for(machine)))
            }
            [token, maker] if is_unknown(maker) => {
                (&self.ids[..1], Some(Unattributed::Token(token)))
            }
            all => (all, None),
        };
        for id in on_record {
            stands = stands && node.token_stands(id, seems_ours, deadline).await?;
        }
        if stands && let Some((project, credential)) = self.project().zip(unattributed) {
            return Box::pin(node.unattributed_stands(&project, credential, deadline)).await;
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

    /// The same, but any token of its machine's project may have fetched an access token that names none.
    pub(super) fn source_in(&self, node: Option<&Node>, token: &[u8]) -> Option<Source> {
        let (Self::Sandbox(machine, _) | Self::Traffic(machine, _)) = self else {
            return self.source(token);
        };
        let project = node?.shown_project_of(machine)??;
        Some(Source { ids: vec![unknown_token_of(&project), machine.clone()], ..Source::OPERATOR })
    }
}

impl Tokens {
    /// What `token` rests on, unless that is only the operator's token.
    pub fn source_of(&self, node: &Node, token: &[u8]) -> Option<Source> {
        self.read(token)?.claims.source_in(Some(node), token)
    }

    /// The source that a credential is to name if it is derived from `token` now. It names none during an
    /// upgrade from a release whose hosts would refuse it.
    pub async fn source_to_name(&self, node: &Node, token: Option<&[u8]>) -> Option<Source> {
        let source = self.source_of(node, token?)?;
        node.all_hosts_check_sources().await.then_some(source)
    }

    /// As [`Tokens::source_for_sandboxes`], for a `machine` that is not new. If its access token that names no
    /// source has ended, the next names one even beside an old host.
    pub async fn source_for_connecting(
        &self,
        node: &Node,
        token: Option<&[u8]>,
        machine: &MachineInfo,
    ) -> Option<Source> {
        if let named @ Some(_) = self.source_for_sandboxes(node, token).await {
            return named;
        }
        let (project, unnamed) = (machine.project.as_ref()?, node.unattributed_for(&machine.name));
        let stands = Box::pin(node.unattributed_stands(project, unnamed, node.deadline())).await;
        (stands == Ok(false)).then_some(self.source_of(node, token?).unwrap_or(Source::OPERATOR))
    }

    /// As [`Tokens::source_to_name`], for an access token. That names even the operator, so that it is not
    /// taken for a project's.
    pub async fn source_for_sandboxes(&self, node: &Node, token: Option<&[u8]>) -> Option<Source> {
        let source = self.source_of(node, token?).unwrap_or(Source::OPERATOR);
        node.all_hosts_check_sources().await.then_some(source)
    }
}
