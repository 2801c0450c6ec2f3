//! A caller whose token has been checked. Limits and the audit log take nothing else, since anybody can write any
//! project's name into a token.

use roost_node::Node;
use roost_types::{Instant, Name, Result};

use super::{Caller, Source, Tokens};

/// It comes from [`Tokens::verify`], or from a signature.
#[derive(Clone)]
pub struct Verified {
    caller: Caller,
    source: Option<Source>,
}

impl Verified {
    pub const STRANGER: Self = Self { caller: Caller::Stranger, source: None };

    /// The holder of a URL that has been found to be signed by this fleet, for `project` or else for the operator.
    pub fn of_signed_url(project: Option<Name>) -> Self {
        Self { caller: project.map_or(Caller::Operator, Caller::Project), source: None }
    }

    pub fn caller(&self) -> &Caller {
        &self.caller
    }

    /// The tokens on record that it rests on, if it rests on any.
    pub fn source(&self) -> Option<&Source> {
        self.source.as_ref()
    }

    /// The project that has its token, whether that is for all of the project or for some machines.
    pub fn project(&self) -> Option<Name> {
        self.caller.project().or_else(|| self.source()?.project())
    }

    /// What the audit log calls it, unless it is a stranger.
    pub fn who(&self) -> Option<String> {
        Some(match (&self.caller, self.source().and_then(|it| it.ids.first())) {
            (Caller::Stranger, _) => return None,
            (Caller::Operator, _) => "operator".into(),
            (_, Some(id)) => id.to_string(),
            (_, None) => "access-token".into(),
        })
    }
}

impl Tokens {
    /// Like [`Tokens::identify`], with all else that a good token says of its holder.
    pub async fn verify(
        &self,
        token: Option<&[u8]>,
        node: Option<&Node>,
        deadline: Instant,
    ) -> Result<Verified> {
        let caller = self.identify(token, node, deadline).await?;
        let token = token.filter(|_| !matches!(caller, Caller::Operator | Caller::Stranger));
        Ok(Verified { caller, source: self.source_of(token) })
    }
}
