//! The calls that renew this incarnation's lease.
//!
//! A write that is late may be lost, or only slow. So the holder sends another on the same ETag,
//! and goes on waiting for the first. At most one of them lands, and the renewal is done as soon as
//! an answer or a read shows which. After a late write the bucket's client sends each through a peer
//! as well, which to this module is only a network path that may repeat a call.

use std::sync::atomic::Ordering::SeqCst;

use futures::future::{BoxFuture, FutureExt};
use futures::stream::{FuturesUnordered, StreamExt};
use roost_store::{Class, Condition, SLOW_CALL, StoreError};
use roost_types::Instant;

use super::Lease;
use crate::lease::{LeaseRecord, LeaseState, LeaseVersion};
use crate::tuning::{MAX_UNWITNESSED_RIDE_OUT, NEAR_STALL, PROBE_INTERVAL, WRITE_RETRY_DELAY};
use crate::{Fence, FenceError};

/// How one call of a renewal came out.
enum Outcome {
    /// Of the write that was sent at this time.
    Written(Instant, Result<LeaseVersion, StoreError>),
    /// What the bucket holds. None is a lease that has ended.
    Read(Option<LeaseVersion>),
}

/// The calls that try to replace one version.
struct Renewal<'a> {
    lease: &'a Lease,
    fence: &'a Fence,
    current: &'a LeaseVersion,
    calls: FuturesUnordered<BoxFuture<'a, Outcome>>,
    began: Instant,
    /// When the latest write was sent.
    sent: Instant,
    /// Whether that write has yet to fail or to be late.
    is_awaited: bool,
    /// Whether it has probably gone to a peer as well.
    was_relayed: bool,
    /// When the next is to be sent.
    retry_at: Instant,
    failures: u32,
}

impl Lease {
    pub(super) async fn write_until_over(self, fence: Fence, first: LeaseVersion, sent: Instant) {
        let mut next = Some((first, sent));
        while let Some((current, sent)) = next.filter(|it| it.0.record.state != LeaseState::Ended) {
            self.until_write_is_due(sent, false).await;
            next = Renewal::begin(&self, &fence, &current).finish().await;
            self.0.at_risk_nanos.store(u64::MAX, SeqCst);
        }
        self.update(|state| state.holder.stop());
        self.0.over.cancel();
    }

    /// `last_sent` is when the last write was sent, and `has_failed` says whether it did.
    async fn until_write_is_due(&self, last_sent: Instant, has_failed: bool) {
        let env = &self.0.env;
        loop {
            let (now, probe) = (env.now(), last_sent + PROBE_INTERVAL);
            // Only these writes can show which way to the bucket the other calls should take.
            let is_relayed = self.0.bucket.relayed_for().is_some();
            let due = match &*self.0.state.lock() {
                _ if self.is_stalled() => now + WRITE_RETRY_DELAY,
                state if has_failed || state.has_news => now,
                state if now < state.probe_until || is_relayed => {
                    state.holder.write_due().min(probe)
                }
                state => state.holder.write_due(),
            };
            tokio::select! {
                biased;
                () = self.0.resigning.cancelled() => return self.update(|state| state.holder.stop()),
                () = std::future::ready(()), if due <= now => return,
                _ = env.timeout_at(due, self.0.write_is_wanted.notified()) => {}
            }
        }
    }

    /// Finds out why a write was refused: the lease was ended or revoked, or another write has
    /// landed unseen. Returns the version to replace next, or None if the lease has ended.
    async fn read_back(&self, fence: &Fence, current: &LeaseVersion) -> Option<LeaseVersion> {
        match fence.read_lease(self.incarnation().id, Class::Lease).await {
            Ok(found) => {
                let found = found.filter(|found| found.record.state != LeaseState::Ended)?;
                // Resigning spares the others from waiting out the ride-out.
                if found.record.state == LeaseState::Revoked {
                    self.0.resigning.cancel();
                }
                Some(found)
            }
            // Others are slow to end a lease that they cannot read, and it may have been revoked
            // before it was spoilt. So its holder stops answering, and ends it.
            Err(FenceError::Unreadable { .. }) => {
                self.update(|state| state.holder.stop());
                self.0.resigning.cancel();
                let ended = LeaseRecord { state: LeaseState::Ended, ..current.record.clone() };
                let outcome =
                    fence.write_lease(ended, current.layout, Condition::None, Class::Lease).await;
                outcome.is_err().then(|| current.clone())
            }
            Err(_) => Some(current.clone()),
        }
    }
}

impl<'a> Renewal<'a> {
    fn begin(lease: &'a Lease, fence: &'a Fence, current: &'a LeaseVersion) -> Self {
        let (now, calls) = (fence.env.now(), FuturesUnordered::new());
        let (began, sent, retry_at) = (now, now, now);
        let mut renewal = Self {
            lease,
            fence,
            current,
            calls,
            began,
            sent,
            is_awaited: true,
            was_relayed: false,
            retry_at,
            failures: 0,
        };
        renewal.write(now);
        let at_risk = now + lease.0.state.lock().holder.ride_out() / 2;
        lease.0.at_risk_nanos.store(at_risk.as_nanos(), SeqCst);
        renewal
    }

    /// Returns the version that has replaced the current one, and when the last write was sent.
    /// None is a lease that was found to have ended.
    async fn finish(mut self) -> Option<(LeaseVersion, Instant)> {
        let (lease, env) = (self.lease, &self.fence.env);
        loop {
            let (sent, retry_at, is_awaited) = (self.sent, self.retry_at, self.is_awaited);
            let is_due = async {
                env.sleep_until(retry_at).await;
                if !is_awaited {
                    lease.until_write_is_due(sent, true).await;
                }
            };
            let outcome = tokio::select! {
                biased;
                Some(outcome) = self.calls.next() => Some(outcome),
                () = is_due => None,
            };
            match outcome {
                None if is_awaited => self.on_failed(sent, true),
                None => self.write(env.now()),
                Some(Outcome::Written(sent, Ok(written))) => {
                    self.on_landed(&written, Some(sent));
                    return Some((written, sent));
                }
                Some(Outcome::Written(sent, Err(StoreError::Refused))) => {
                    self.on_failed(sent, false);
                    self.read();
                    // Another write is of use only if that read is lost.
                    self.retry_at = self.retry_at.max(self.sent + PROBE_INTERVAL);
                }
                Some(Outcome::Written(sent, Err(_))) => self.on_failed(sent, true),
                Some(Outcome::Read(found)) => {
                    let found = found?;
                    if found != *self.current {
                        self.on_landed(&found, None);
                        return Some((found, self.sent));
                    }
                }
            }
        }
    }

    fn read(&mut self) {
        let read = self.lease.read_back(self.fence, self.current);
        self.calls.push(read.map(Outcome::Read).boxed());
    }

    fn write(&mut self, now: Instant) {
        // A peer's copy of the last may have landed unheard. On a slow way the refusal that would show
        // that comes too late for a read and another write to follow it.
        if std::mem::replace(&mut self.was_relayed, self.lease.0.bucket.relayed_for().is_some()) {
            self.read();
        }
        let is_resigning = self.lease.0.resigning.is_cancelled();
        let (write, group, may_starve) = self.lease.update(|state| {
            if is_resigning {
                state.holder.stop();
            }
            state.has_news = false;
            (state.holder.begin_write(now), state.group, state.may_starve)
        });
        // A peer's copy may land unheard. The holder then needs a refusal, a read and another write
        // on its own slow way, so that version asks the watchers for as long as a starved holder does.
        let may_land_unheard = self.lease.0.bucket.doubles_renewals()
            && !write.witnesses.is_empty()
            && self.lease.stuck_for() < NEAR_STALL;
        let ride_out = match may_land_unheard {
            true => write.ride_out.max(MAX_UNWITNESSED_RIDE_OUT),
            false => write.ride_out,
        };
        let record = LeaseRecord {
            number: write.number,
            state: if is_resigning { LeaseState::Ended } else { LeaseState::Held },
            group: group.filter(|it| !it.is_full()),
            full_group: group.filter(|it| it.is_full()),
            may_starve: may_starve || may_land_unheard,
            is_relayed: may_land_unheard && self.was_relayed,
            is_handed_over: is_resigning && self.lease.0.is_handing_over.load(SeqCst),
            is_last: is_resigning && self.lease.0.is_last.load(SeqCst),
            owes_no_events: is_resigning && self.lease.0.owes_no_events.load(SeqCst),
            ..self.current.record.clone().with_witnesses(write.witnesses, ride_out)
        };
        let condition = Condition::Matches(self.current.etag.clone());
        let call = self.fence.write_lease(record, self.current.layout, condition, Class::Lease);
        self.calls.push(call.map(move |outcome| Outcome::Written(now, outcome)).boxed());
        (self.sent, self.is_awaited, self.retry_at) = (now, true, now + SLOW_CALL);
    }

    /// The write that was `sent` then is late or has failed. `is_away` says that the bucket has
    /// said nothing of the lease. Only the latest write is news.
    fn on_failed(&mut self, sent: Instant, is_away: bool) {
        if sent != self.sent || !std::mem::take(&mut self.is_awaited) {
            return;
        }
        self.lease.0.is_bucket_away.store(is_away, SeqCst);
        self.lease.0.state.lock().probes.on_failed(sent);
        metrics::counter!("roost_lease_renewal_failures_total").increment(is_away.into());
        self.failures += 1;
        // Hosts that start together, or that an outage has held up, spread their writes out.
        let pause = PROBE_INTERVAL.min(WRITE_RETRY_DELAY * (1 << self.failures.min(4)));
        self.retry_at = sent + self.fence.env.jitter(pause);
    }

    /// The bucket holds `version`. If it said so in answer to a write, that was `sent` then.
    fn on_landed(&self, version: &LeaseVersion, sent: Option<Instant>) {
        let (lease, now) = (self.lease, self.fence.env.now());
        let has_lapsed = lease.live_until() <= now && now - self.began > SLOW_CALL;
        lease.0.is_bucket_away.store(false, SeqCst);
        lease.0.renewed_at_nanos.store(now.as_nanos(), SeqCst);
        lease.0.stood_at_nanos.store(self.began.as_nanos(), SeqCst);
        lease.update(|state| {
            if version.record.state == LeaseState::Held {
                state.holder.on_landed(version.record.number);
            }
            sent.inspect(|&sent| state.probes.on_acknowledged(sent, now));
            if !lease.0.bucket.can_relay() {
                state.probes.on_indirect(now);
            }
            if sent == Some(self.began) {
                state.probes.on_first_try(self.began, now);
            }
            state.lapsed_renewals = if has_lapsed { state.lapsed_renewals + 1 } else { 0 };
        });
        lease.0.was_written.notify_one();
        metrics::gauge!("roost_lease_witnesses").set(version.record.witnesses.len() as f64);
    }
}
