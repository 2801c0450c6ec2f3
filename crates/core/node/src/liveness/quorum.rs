//! Checks whether this host can reach a majority of the hosts that hold a lease.
//!
//! Gossip's view will not do. It lags, so just after a partition both sides would believe that they
//! had the majority.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use futures::{StreamExt, stream};
use roost_fence::FenceError;
use roost_types::{Env, IncarnationId, Instant};

use super::membership::Membership;
use crate::calls::{Peers, Route};
use crate::tuning::liveness::{HEALING_TAKES, MINORITY_LASTS_PER_HOST};
use crate::tuning::routing::{FAN_OUT, PING_TIMEOUT};

pub(super) struct Quorum {
    me: IncarnationId,
    env: Env,
    membership: Arc<Membership>,
    peers: Peers,
    /// The last check and when it ended. Callers that wait together share one.
    last: tokio::sync::Mutex<Option<(Instant, Arc<QuorumCheck>)>>,
}

/// Who answered a ping, out of the hosts that hold an unrevoked lease.
#[derive(Default)]
pub(super) struct QuorumCheck {
    reached: BTreeSet<IncarnationId>,
    unrevoked: usize,
    /// When this host last found a majority after having lacked one.
    regained: Option<Instant>,
}

impl QuorumCheck {
    pub fn is_majority(&self) -> bool {
        self.reached.len() * 2 > self.unrevoked
    }

    /// Whether over a quarter of the hosts that `before` missed have answered since. Then hosts are
    /// slow or a partition is healing, and the rest may yet answer too.
    pub fn has_grown_since(&self, before: &Self) -> bool {
        let missed = before.unrevoked - before.reached.len();
        self.reached.difference(&before.reached).count() * 4 > missed
    }

    /// How long the check is reused, which is at least as long as another could take.
    fn lifetime(&self) -> Duration {
        let hosts = if self.is_majority() { 0 } else { self.unrevoked as u32 };
        PING_TIMEOUT.max(MINORITY_LASTS_PER_HOST * hosts)
    }
}

impl Quorum {
    pub fn new(me: IncarnationId, env: Env, membership: Arc<Membership>, peers: Peers) -> Self {
        Self { me, env, membership, peers, last: Default::default() }
    }

    /// Pings every host that has a lease in the bucket, unless that was done a moment ago.
    pub async fn check(&self) -> Result<Arc<QuorumCheck>, FenceError> {
        let mut last = self.last.lock().await;
        if let Some((ended, check)) = &*last
            && self.env.now() - *ended < check.lifetime()
        {
            return Ok(check.clone());
        }
        let mut answers = stream::iter(self.membership.lease_holders().await?)
            .map(|peer| async move { (peer, self.reaches(peer).await) })
            .buffered(FAN_OUT);
        let mut check = QuorumCheck::default();
        while let Some((peer, answer)) = answers.next().await {
            let answer = answer?;
            check.unrevoked += usize::from(answer.is_some());
            check.reached.extend((answer == Some(true)).then_some(peer));
        }
        if let Some((_, before)) = &*last {
            check.regained =
                if before.is_majority() { before.regained } else { Some(self.env.now()) };
        }
        Ok(last.insert((self.env.now(), Arc::new(check))).1.clone())
    }

    /// A check, if it shows a majority that lacks `peer` and was not regained just now.
    pub async fn majority_without(
        &self,
        peer: IncarnationId,
    ) -> Result<Option<Arc<QuorumCheck>>, FenceError> {
        let check = self.check().await?;
        let is_healing = check.regained.is_some_and(|at| self.env.now() - at < HEALING_TAKES);
        Ok((check.is_majority() && !is_healing && !check.reached.contains(&peer)).then_some(check))
    }

    /// Whether `peer` answers a ping, or None if its lease is known to be revoked.
    ///
    /// A member that is revoked counts as unreached until its lease has ended too. That can only
    /// delay a majority, never make one.
    pub async fn reaches(&self, peer: IncarnationId) -> Result<Option<bool>, FenceError> {
        if peer == self.me {
            return Ok(Some(true));
        }
        let Some(holder) = self.membership.holder_of(peer).await? else { return Ok(None) };
        Ok(Some(self.peers.ping(Route::to(&holder), self.env.now() + PING_TIMEOUT).await))
    }
}
