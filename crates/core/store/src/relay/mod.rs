//! The way to the bucket through a peer, and when a host takes it.
//!
//! The writes of a host's own lease never cease, so they show how its direct way is.
//!
//! ```text
//!         a write is late,       a peer has answered       it has done so
//!         or fails               in its stead              for a while
//! Direct ─────────────────► Late ───────────────► Relaying ─────────────► Diverted
//!    ▲                        │                       │                      │
//!    └────────────────────────┴───────────────────────┴──────────────────────┘
//!                       a direct renewal is answered in time
//! ```
//!
//! From `Late` on, each renewal goes both ways at once, and the host relays nothing for others, unless
//! its own way is only slow and theirs is lost.
//! From `Relaying` on, the other calls on leases go through that peer, and once `Diverted` all calls
//! do. A host whose peers stop answering falls back to `Late`.
//!
//! To the protocol a peer is only another network path, which may lose, delay or repeat a call.

mod request;
mod routed;

use std::sync::atomic::{AtomicU64, Ordering::SeqCst};
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use async_trait::async_trait;
use futures::FutureExt;
use futures::future::{Either, select};
use roost_types::tuning::LEASE_TERM;
use roost_types::{Env, Instant};

pub use self::request::{Reply, Request, Response};
pub(crate) use self::routed::{Routed, Traffic};
use crate::health::Outage;
use crate::tuning::{DIRECT_WRITE_IS_LATE, DIRECT_WRITE_IS_USELESS, DIVERT_AFTER};
use crate::{Backend, Condition, StoreError};

/// Has peers make calls for this host.
#[async_trait]
pub trait Relay: Send + Sync + 'static {
    /// Finds a peer to make a call on this host's lease. It runs on the liveness thread at both
    /// ends. The call may be made more than once, even if the result is None. A peer that is slow
    /// will do only if this host `has_lost_its_way`.
    async fn call_for_lease(&self, request: Request, has_lost_its_way: bool) -> Option<Reply>;

    /// Has the peer that last answered [`Relay::call_for_lease`] make a call, at most once.
    async fn call(&self, request: Request) -> Reply;
}

type Outcome = Result<Response, StoreError>;

/// Whose lease a call is on.
#[derive(Clone, Copy, PartialEq)]
enum Whose {
    Own,
    Peers,
}

/// Which way a host's calls take. The liveness thread writes this, so it has no lock.
pub(crate) struct Routes {
    env: Env,
    outage: Arc<Outage>,
    relay: OnceLock<Arc<dyn Relay>>,
    /// When the latest direct write of a lease was sent that was answered in time.
    timely_nanos: AtomicU64,
    /// When the latest was sent that was not.
    late_nanos: AtomicU64,
    /// When one was last answered soon enough to be of any use.
    answered_nanos: AtomicU64,
    /// When the latest was sent that was answered late, but soon enough for that.
    slow_nanos: AtomicU64,
    /// When the latest was sent that failed, or was of no use.
    lost_nanos: AtomicU64,
    /// When the present run of peers' answers began.
    relayed_since_nanos: AtomicU64,
    /// When the last of them came, or zero if the run is over.
    relayed_at_nanos: AtomicU64,
    /// The bucket's date on that answer.
    relayed_date_unix_ms: AtomicU64,
}

impl Routes {
    pub fn new(env: Env, outage: Arc<Outage>) -> Self {
        Self {
            env,
            outage,
            relay: OnceLock::new(),
            timely_nanos: 0.into(),
            late_nanos: 0.into(),
            answered_nanos: 0.into(),
            slow_nanos: 0.into(),
            lost_nanos: 0.into(),
            relayed_since_nanos: 0.into(),
            relayed_at_nanos: 0.into(),
            relayed_date_unix_ms: 0.into(),
        }
    }

    pub fn set_relay(&self, relay: Arc<dyn Relay>) {
        self.relay.get_or_init(|| relay);
    }

    pub fn is_late(&self) -> bool {
        self.late_nanos.load(SeqCst) > self.timely_nanos.load(SeqCst)
    }

    /// Whether the direct way has shown that it works, though not in time.
    fn is_slow(&self) -> bool {
        let others = self.timely_nanos.load(SeqCst).max(self.lost_nanos.load(SeqCst));
        self.slow_nanos.load(SeqCst) > others
    }

    /// Whether it has shown that it does not.
    fn is_lost(&self) -> bool {
        let others = self.timely_nanos.load(SeqCst).max(self.slow_nanos.load(SeqCst));
        self.lost_nanos.load(SeqCst) > others
    }

    /// For how long only peers have got this host's renewals through in time, if that is so now.
    pub fn relayed_for(&self) -> Option<Duration> {
        let at = self.relayed_at_nanos.load(SeqCst);
        let since = Instant::from_nanos(self.relayed_since_nanos.load(SeqCst));
        (at > 0 && self.env.now() < Instant::from_nanos(at) + LEASE_TERM)
            .then(|| Instant::from_nanos(at) - since)
    }

    /// For how much of that time the direct way has been of no use at all, rather than slow.
    pub fn dependent_for(&self) -> Duration {
        let answered_at = Instant::from_nanos(self.answered_nanos.load(SeqCst));
        self.relayed_for().unwrap_or_default().min(self.env.now() - answered_at)
    }

    fn is_diverted(&self) -> bool {
        self.relayed_for() >= Some(DIVERT_AFTER)
    }

    /// Makes a call on a lease directly, and learns from it if it is a write. A peer's write that gets
    /// through does not make up for one of this host's that is lost, whose repeat must go both ways.
    async fn call_directly(&self, direct: &dyn Backend, request: Request, whose: Whose) -> Outcome {
        let (sent, is_write) = (self.env.now(), matches!(request, Request::Put { .. }));
        let mut call = std::pin::pin!(request.send_to(direct));
        let in_time = self.env.timeout(DIRECT_WRITE_IS_LATE, &mut call).await;
        let is_timely = in_time.as_ref().is_ok_and(is_answer);
        if is_write && is_timely && whose == Whose::Own {
            self.timely_nanos.fetch_max(sent.as_nanos(), SeqCst);
            self.relayed_at_nanos.store(0, SeqCst);
            self.relayed_date_unix_ms.store(0, SeqCst);
        } else if is_write && !is_timely {
            self.late_nanos.fetch_max(sent.as_nanos(), SeqCst);
        }
        let of_use = match in_time {
            Err(_) => self.env.timeout_at(sent + DIRECT_WRITE_IS_USELESS, &mut call).await,
            outcome => outcome,
        };
        let now = self.env.now();
        if is_write && of_use.as_ref().is_ok_and(is_answer) && now - sent <= DIRECT_WRITE_IS_USELESS
        {
            self.answered_nanos.store(now.as_nanos(), SeqCst);
            if !is_timely {
                self.slow_nanos.fetch_max(sent.as_nanos(), SeqCst);
            }
        } else if is_write {
            self.lost_nanos.fetch_max(sent.as_nanos(), SeqCst);
        }
        match of_use {
            Ok(outcome) => outcome,
            Err(_) => call.await,
        }
    }

    /// Makes a call on this host's own lease. A write goes both ways if the direct one is late, and
    /// a read always does, since it follows some mishap. The first answer counts. So a refusal may
    /// be caused by the other copy, and an error proves nothing.
    async fn call_both_ways(self: &Arc<Self>, way: Arc<dyn Backend>, request: Request) -> Outcome {
        let is_doubled = match &request {
            Request::Get { .. } => true,
            // No lease's ETag ever comes back, so a second copy of this has no effect.
            Request::Put { condition: Condition::Matches(_), .. } => self.is_late(),
            _ => false,
        };
        let Some(relay) = self.relay.get().filter(|_| is_doubled) else {
            return self.call_directly(&*way, request, Whose::Own).await;
        };
        let (routes, copy) = (self.clone(), request.clone());
        let direct = async move { routes.call_directly(&*way, copy, Whose::Own).await }.boxed();
        match select(direct, self.call_through(&**relay, request).boxed()).await {
            Either::Left((outcome, _)) if is_answer(&outcome) => outcome,
            Either::Left((failure, relayed)) => relayed.await.unwrap_or(failure),
            Either::Right((None, direct)) => direct.await,
            Either::Right((Some(outcome), direct)) => {
                // Only the direct copy can show that its way is well again.
                let env = self.env.clone();
                let judged =
                    async move { drop(env.timeout(DIRECT_WRITE_IS_USELESS, direct).await) };
                self.env.liveness().spawn(judged);
                outcome
            }
        }
    }

    async fn call_through(&self, relay: &dyn Relay, request: Request) -> Option<Outcome> {
        let sent = self.env.now();
        let read = matches!(request, Request::Get { .. }).then(|| request.clone());
        let relayed = relay.call_for_lease(request, self.is_lost()).await;
        let Some(Reply { outcome, date_unix_ms }) = relayed else {
            // An ended lease may be too large for a datagram.
            let read = read.filter(|_| self.relayed_for().is_some())?;
            return Some(relay.call(read).await.outcome).filter(is_answer);
        };
        self.relayed_date_unix_ms.store(date_unix_ms.unwrap_or(0), SeqCst);
        let (now, was_diverted) = (self.env.now(), self.is_diverted());
        // A peer that is as slow as the direct way is no reason to leave that.
        let to_beat = if self.is_lost() { DIRECT_WRITE_IS_USELESS } else { DIRECT_WRITE_IS_LATE };
        if now - sent <= to_beat && self.is_late() {
            if self.relayed_for().is_none() {
                self.relayed_since_nanos.store(now.as_nanos(), SeqCst);
            }
            self.relayed_at_nanos.store(now.as_nanos(), SeqCst);
        }
        if !was_diverted && self.is_diverted() {
            let outage = self.outage.clone();
            self.env.spawn(async move {
                tracing::warn!("only this host's peers reach the bucket, so its calls go by them");
                outage.end();
            });
        }
        Some(outcome)
    }
}

/// Whether the bucket has said anything of the object.
pub(crate) fn is_answer(outcome: &Outcome) -> bool {
    matches!(outcome, Ok(_) | Err(StoreError::NotFound | StoreError::Refused))
}
