//! Watching another incarnation's lease. Suspicion starts a watch; only the bucket ends a lease.

use std::time::Duration;

use roost_store::{Class, StoreError};
use roost_types::{IncarnationId, Instant};

use crate::lease::{Glimpse, Lease, LeaseState, RENEW_EVERY, Sighting, TERM};
use crate::{Fence, FenceError};

/// A little longer than a healthy holder takes to renew.
const LOOK_EVERY: Duration = RENEW_EVERY.saturating_add(Duration::from_millis(200));
const LOOK_AGAIN_AFTER: Duration = Duration::from_millis(100);
/// A revocation races with renewals, and loses about one time in eight.
const DEMOTE_ATTEMPTS: usize = 4;

/// What a watch has seen so far.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Verdict {
    /// Nothing yet.
    Unknown,
    /// The lease changed between the last two looks.
    Renewing,
    /// It did not, or it has been revoked.
    Silent,
    /// It was revoked and has run out. This is final.
    Ended,
}

/// One host's watch on the lease of another incarnation.
pub struct Watch {
    fence: Fence,
    own: Lease,
    incarnation: IncarnationId,
    /// The latest version, and when this watch first had it in hand.
    seen: Option<(Sighting, Instant)>,
    glimpse: Option<Glimpse>,
    next_look: Instant,
    /// Set while the look that soon follows the first is still to come.
    is_second_look_due: bool,
}

impl Watch {
    /// A watch on `incarnation`, by the holder of `own`.
    pub fn new(fence: Fence, own: Lease, incarnation: IncarnationId) -> Self {
        Self {
            fence,
            own,
            incarnation,
            seen: None,
            glimpse: None,
            next_look: Instant::default(),
            is_second_look_due: false,
        }
    }

    /// If the first look finds the version that was glimpsed, the term counts from the glimpse.
    pub fn after(self, glimpse: Option<Glimpse>) -> Self {
        Self { glimpse, ..self }
    }

    /// Takes the next look when it is due, and ends the lease if it has been silent for a term.
    pub async fn step(&mut self) -> Verdict {
        self.fence.env.sleep_until(self.next_look).await;
        let is_first = self.seen.is_none();
        let is_second = std::mem::take(&mut self.is_second_look_due);
        let outcome = match (&self.seen, self.runs_out_at()) {
            (Some((seen, _)), Some(end)) if end <= self.fence.env.now() => self.end(seen).await,
            _ => self.look().await,
        };
        // Most likely another watcher has just ended it.
        let outcome = match outcome {
            Err(FenceError::Store(StoreError::Refused)) => self.look().await,
            outcome => outcome,
        };
        let now = self.fence.env.now();
        match outcome {
            // A renewal that was on its way when its holder died lands just after the first look. If
            // only the next regular look found it, the term would begin that much later.
            Ok(Verdict::Unknown) if is_first => {
                (self.is_second_look_due, self.next_look) = (true, now + LOOK_AGAIN_AFTER);
                Verdict::Unknown
            }
            // So short a wait shows neither that the holder lives nor that it is silent.
            // The holder gets the usual time to replace whichever version is in hand.
            Ok(Verdict::Silent | Verdict::Renewing)
                if is_second
                    && let Some((seen, since)) = &self.seen
                    && seen.record.state == LeaseState::Held =>
            {
                self.next_look = *since + LOOK_EVERY;
                Verdict::Unknown
            }
            Ok(verdict) => {
                let regular = now + LOOK_EVERY;
                // No look is begun so late that it could hold up the end of the term.
                let end = self.runs_out_at().filter(|&end| end < regular + LOOK_EVERY / 2);
                self.next_look = end.unwrap_or(regular);
                verdict
            }
            Err(error) => {
                // If the bucket failed us it may have failed the holder too: count again.
                if error != FenceError::Store(StoreError::Busy) {
                    (self.seen, self.glimpse) = (None, None);
                }
                tracing::debug!(incarnation = %self.incarnation, %error, "cannot look at a lease");
                let pause = if error.is_damage() { TERM } else { LOOK_AGAIN_AFTER };
                self.next_look = now + self.fence.env.jitter(pause);
                Verdict::Unknown
            }
        }
    }

    /// When the lease will have been unchanged for a term in which the bucket was there for us.
    fn runs_out_at(&self) -> Option<Instant> {
        let (_, first_seen) = self.seen.as_ref()?;
        Some((*first_seen).max(self.own.live_since()?) + TERM)
    }

    async fn end(&self, seen: &Sighting) -> Result<Verdict, FenceError> {
        self.fence.swap_lease(seen, LeaseState::Ended).await?;
        metrics::counter!("roost_leases_ended_total").increment(1);
        tracing::warn!(host = %seen.record.incarnation.host, incarnation = %self.incarnation, "ended a silent lease");
        Ok(Verdict::Ended)
    }

    async fn look(&mut self) -> Result<Verdict, FenceError> {
        let found = match self.fence.read_lease(self.incarnation, Class::Waiting).await? {
            Some(found) if found.record.state != LeaseState::Ended => found,
            _ => return Ok(Verdict::Ended),
        };
        let verdict = match &self.seen {
            Some((seen, _)) if *seen == found => return Ok(Verdict::Silent),
            _ if found.record.state == LeaseState::Revoked => Verdict::Silent,
            Some(_) => Verdict::Renewing,
            None => Verdict::Unknown,
        };
        let now = self.fence.env.now();
        // Between the two, only this host's own renewals can show that the bucket was there.
        let glimpse = self.glimpse.take().filter(|it| it.etag.as_ref() == Some(&found.etag));
        let since = glimpse.map_or(now, |glimpse| glimpse.since.max(self.own.failed_at()));
        self.seen = Some((found, since));
        Ok(if now - since >= LOOK_EVERY { Verdict::Silent } else { verdict })
    }
}

impl Fence {
    /// Revokes a lease that is still being renewed. Its machines can be taken a term later.
    ///
    /// Only a host that reaches a majority of the unrevoked leases may do this, or the two sides of
    /// a partition would rob each other. Returns whether it was this call that revoked it.
    pub async fn revoke(&self, incarnation: IncarnationId) -> Result<bool, FenceError> {
        self.demote(incarnation, LeaseState::Revoked).await
    }

    /// Ends a lease without waiting for its term. The caller must *know* that its holder has exited.
    pub async fn end_lease_of_dead(&self, incarnation: IncarnationId) -> Result<(), FenceError> {
        self.demote(incarnation, LeaseState::Ended).await.map(drop)
    }

    /// Moves a lease down to `to`, whatever its version. False if it was there or lower already.
    async fn demote(&self, incarnation: IncarnationId, to: LeaseState) -> Result<bool, FenceError> {
        for _ in 0..DEMOTE_ATTEMPTS {
            let seen = self.read_lease(incarnation, Class::Waiting).await?;
            let Some(seen) = seen.filter(|seen| seen.record.state < to) else {
                return Ok(false);
            };
            match self.swap_lease(&seen, to).await {
                Err(StoreError::Refused) => {}
                outcome => return Ok(outcome.map(|()| true)?),
            }
        }
        Err(StoreError::Busy.into())
    }
}
