//! Watching other incarnations' leases, and ending those that have fallen silent.
//!
//! A host is a *witness* of the peers that send it heartbeats, and an *observer* of those that it is
//! told are missing. `state` decides what either may do. This module makes the calls to the bucket,
//! on the liveness thread.

mod state;
#[cfg(test)]
mod tests;

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::sync::Arc;

use futures::future::BoxFuture;
use parking_lot::Mutex;
use roost_store::{Class, StoreError};
use roost_types::{Env, Incarnation, IncarnationId};
use tokio::sync::Notify;

pub use self::state::Verdict;
use self::state::{Step, Watch};
use crate::Fence;
use crate::lease::{Grant, Heartbeat, Lease, LeaseState, LeaseVersion, ListedVersion, TERM};
use crate::tuning::{KNOCK_TIMEOUT, MAX_WATCHES, WRITE_RETRY_DELAY};

/// One incarnation's watches on the leases of others. Use it only from the liveness thread.
#[derive(Clone)]
pub struct Watches(Arc<Shared>);

struct Shared {
    fence: Fence,
    liveness: Env,
    own: Lease,
    watches: Mutex<BTreeMap<IncarnationId, (Watch, Arc<Notify>)>>,
    knock: Box<dyn Fn(Incarnation) -> BoxFuture<'static, bool> + Send + Sync>,
    offer: Box<dyn Fn(SocketAddr) + Send + Sync>,
    on_end: Box<dyn Fn(IncarnationId) + Send + Sync>,
}

impl Watches {
    /// The watches of the holder of `own`, which last until `env` is cancelled. `on_end` is told of
    /// each lease that they end or find ended, and is not called on the liveness thread. `knock` finds
    /// out whether an incarnation's process may still be there, though it gets no CPU. `offer` tells the
    /// holder at an address of this host's way to the bucket.
    pub fn new(
        env: &Env,
        fence: Fence,
        own: Lease,
        knock: impl Fn(Incarnation) -> BoxFuture<'static, bool> + Send + Sync + 'static,
        offer: impl Fn(SocketAddr) + Send + Sync + 'static,
        on_end: impl Fn(IncarnationId) + Send + Sync + 'static,
    ) -> Self {
        let (liveness, knock, on_end) = (env.liveness(), Box::new(knock), Box::new(on_end));
        let (watches, offer) = (Mutex::default(), Box::new(offer));
        Self(Arc::new(Shared { fence, liveness, own, watches, knock, offer, on_end }))
    }

    /// Answers a heartbeat, whatever the state of this host's own lease. Otherwise one lapse during
    /// an outage would spread to the whole fleet.
    pub fn on_heartbeat(&self, heartbeat: Heartbeat) -> Option<Grant> {
        // This process may have restarted (`GrantsNameTheIncarnation` in the model).
        if heartbeat.witness != self.0.own.incarnation().id {
            return None;
        }
        let now = self.0.liveness.now();
        self.with_watch(heartbeat.holder, |watch, _| watch.on_heartbeat(heartbeat, now))?
    }

    /// Observes the lease of `peer`, which some host has missed, and says what is known so far. It
    /// declines, with None, if `most` other leases are being observed.
    pub fn observe(
        &self,
        peer: IncarnationId,
        listed: Option<ListedVersion>,
        most: usize,
    ) -> Option<Verdict> {
        let has_room = {
            let watches = self.0.watches.lock();
            watches.contains_key(&peer)
                || watches.values().filter(|(watch, _)| watch.is_observing()).count() < most
        };
        let (now, is_bucket_away) = (self.0.liveness.now(), self.0.own.bucket_well_for().is_none());
        let observe = |watch: &mut Watch, changed: &Notify| {
            if !watch.is_observing() && !watch.has_ended() {
                changed.notify_one();
            }
            if !watch.has_ended() {
                watch.on_missed(listed, now);
            }
            watch.verdict(is_bucket_away, now)
        };
        has_room.then(|| self.with_watch(peer, observe))?
    }

    /// Changes the watch on `peer`, which is begun if there is none and there is room.
    fn with_watch<T>(
        &self,
        peer: IncarnationId,
        change: impl FnOnce(&mut Watch, &Notify) -> T,
    ) -> Option<T> {
        let mut watches = self.0.watches.lock();
        if !watches.contains_key(&peer) && watches.len() < MAX_WATCHES {
            let changed = Arc::new(Notify::new());
            watches.insert(peer, (Watch::new(self.0.own.incarnation().id), changed.clone()));
            self.0.liveness.spawn(self.clone().run(peer, changed));
        }
        watches.get_mut(&peer).map(|(watch, changed)| change(watch, changed))
    }

    /// Takes the steps of the watch on `peer`. Only this removes it.
    async fn run(self, peer: IncarnationId, changed: Arc<Notify>) {
        let Shared { fence, liveness: env, .. } = &*self.0;
        loop {
            match self.next_step(peer) {
                Step::Read => {
                    let found = self.call(fence.read_lease_to_end_it(peer, Class::Lease)).await;
                    self.record(peer, |watch| match found {
                        Ok(found) => watch.on_read(found, env.now()),
                        Err(error) => watch.on_read_failed(error.is_damage(), env.now()),
                    });
                }
                Step::Knock(holder) => {
                    let is_there = env.timeout(KNOCK_TIMEOUT, (self.0.knock)(holder)).await;
                    // Silence proves nothing, since the knock may have been lost.
                    self.record(peer, |watch| watch.on_knocked(is_there != Ok(false), env.now()));
                }
                Step::End(version) => self.end(version).await,
                Step::Wait(until) => drop(env.timeout_at(until, changed.notified()).await),
                Step::Forget => return,
            }
        }
    }

    fn next_step(&self, peer: IncarnationId) -> Step {
        let (own, now) = (&self.0.own, self.0.liveness.now());
        let mut watches = self.0.watches.lock();
        let (watch, _) = watches.get_mut(&peer).expect("a watch lasts as long as its task");
        // Late probes vouch for no term. Yet a bucket that stays slow must not keep a dead host's
        // lease for ever.
        let has_waited = watch.has_outwaited(own.bucket_steady_for(), own.bucket_latency(), now);
        let well_for = match watch.hears_holder(now) {
            true => Some(own.willing_to_relay_for()),
            false if has_waited => Some(TERM),
            false => own.bucket_well_for(),
        };
        let step = watch.step(well_for, now);
        if watch.needs_probes(now) {
            own.probe_bucket();
            watch.offer_is_due(now).inspect(|&holder| (self.0.offer)(holder));
        }
        if step == Step::Forget {
            watches.remove(&peer);
        }
        step
    }

    /// A watch makes one call at a time, so it soon gives up one that may be lost.
    async fn call<T, E: From<StoreError>>(
        &self,
        call: impl Future<Output = Result<T, E>>,
    ) -> Result<T, E> {
        let outcome = self.0.liveness.timeout(self.0.own.call_timeout(), call).await;
        outcome.unwrap_or_else(|late| Err(StoreError::Unknown(late.to_string()).into()))
    }

    async fn end(&self, version: LeaseVersion) {
        let Shared { fence, liveness: env, .. } = &*self.0;
        let outcome = self.call(fence.swap_lease(&version, LeaseState::Ended, Class::Lease)).await;
        let holder = version.record.incarnation;
        self.record(holder.id, |watch| match &outcome {
            Ok(()) => watch.on_ended(env.now()),
            // Most likely another witness has just ended it.
            Err(StoreError::Refused) => watch.on_ending_failed(env.now()),
            Err(_) => watch.on_ending_failed(env.now() + env.jitter(2 * WRITE_RETRY_DELAY)),
        });
        if outcome.is_ok() {
            fence.env.spawn(async move {
                metrics::counter!("roost_leases_ended_total").increment(1);
                tracing::warn!(host = %holder.host, incarnation = %holder.id, "ended a silent lease");
            });
        }
    }

    /// Tells the watch on `peer` how a call came out, and the host if that shows the lease's end.
    fn record(&self, peer: IncarnationId, outcome: impl FnOnce(&mut Watch)) {
        let has_ended = self.with_watch(peer, |watch, _| {
            outcome(watch);
            watch.has_ended()
        });
        if has_ended == Some(true) {
            let shared = self.0.clone();
            self.0.fence.env.spawn(async move { (shared.on_end)(peer) });
        }
    }
}
