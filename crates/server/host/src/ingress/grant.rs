//! Ends a request once whatever let it in has ended, since an open shell is the whole machine.

use futures::{StreamExt, TryStreamExt, stream};
use roost_node::{Node, REQUEST_DEADLINE};
use roost_peer::{Broken, Content, ContentStream, Piece};
use roost_types::tuning::ACCESS_RECHECK_INTERVAL;
use roost_types::{Code, Env, Error, Instant, Name, Result};

use super::cut_off::cut_off;
use crate::auth::Source;

/// A request's right to its machine, which may end while that machine lives.
#[derive(Clone)]
pub struct Grant {
    env: Env,
    node: Node,
    basis: Basis,
    /// When it was last found to hold.
    checked: Instant,
}

/// What let a request in.
#[derive(Clone)]
pub enum Basis {
    /// Only that this port of this machine was public.
    Public(Name, Option<u16>),
    /// A token or a link.
    Secret(Source),
}

/// The error for a request whose grant has ended while it waited for its answer.
pub fn ended() -> Error {
    Code::Interrupted.because("the request's access has ended while it waited for its answer")
}

/// Makes `content` break off when `grant` ends, if there is one. While this host cannot tell, nothing
/// passes.
pub fn limit(grant: Option<&Grant>, content: Content) -> Content {
    let (grant, pieces) = match (grant, content) {
        (Some(grant), Content::Stream(pieces)) => (grant, pieces),
        (_, content) => return content,
    };
    let pieces = cut_off(&grant.env, pieces, grant.clone().has_ended());
    let next = async |(mut grant, mut pieces): (Grant, ContentStream)| {
        Ok(grant.next(&mut pieces).await?.map(|piece| (piece, (grant, pieces))))
    };
    Content::Stream(stream::try_unfold((grant.clone(), pieces), next).boxed())
}

impl Grant {
    /// A grant whose `basis` has just been found to hold.
    pub fn new(env: &Env, node: &Node, basis: Basis) -> Box<Self> {
        Box::new(Self { env: env.clone(), node: node.clone(), basis, checked: env.now() })
    }

    /// Completes once the grant has ended, or this host cannot tell.
    pub async fn lapsed(&self) {
        self.env.sleep_until(self.checked + ACCESS_RECHECK_INTERVAL).await;
        while Box::pin(self.holds()).await.unwrap_or(false) {
            self.env.sleep_coarsely(ACCESS_RECHECK_INTERVAL).await;
        }
    }

    /// Completes once the grant is known to have ended.
    async fn has_ended(self) {
        loop {
            self.env.sleep_coarsely(ACCESS_RECHECK_INTERVAL).await;
            if Box::pin(self.holds()).await == Ok(false) {
                return;
            }
        }
    }

    async fn next(&mut self, pieces: &mut ContentStream) -> Result<Option<Piece>, Broken> {
        loop {
            let (now, due) = (self.env.now(), self.checked + ACCESS_RECHECK_INTERVAL);
            if now >= due {
                match self.holds().await {
                    Ok(true) => self.checked = self.env.now(),
                    Ok(false) => return Err(Broken),
                    Err(_) => self.env.sleep_coarsely(ACCESS_RECHECK_INTERVAL).await,
                }
            } else if let Ok(piece) = self.env.timeout_at(due, pieces.try_next()).await {
                return piece;
            }
        }
    }

    async fn holds(&self) -> Result<bool> {
        let Self { env, node, basis, .. } = self;
        // A public port does not stand in for a token that has ended. The replica may be wrong about
        // that, and the owner checks it only for requests that came without a token.
        match basis {
            Basis::Secret(source) => source.stands(node, true, env.now() + REQUEST_DEADLINE).await,
            Basis::Public(machine, port) => {
                Ok(node.is_public(machine, *port, &mut Some(env.now())) == Some(true))
            }
        }
    }
}
