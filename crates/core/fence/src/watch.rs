//! Watching another incarnation's lease. Suspicion starts a watch; only the bucket ends a lease.

use roost_store::{Class, StoreError};
use roost_types::{IncarnationId, Instant};

use crate::lease::{Lease, LeaseState, LeaseVersion, ListedVersion, TERM};
use crate::tuning::{CLAIM_ATTEMPTS, WATCH_INTERVAL, WATCH_RETRY_DELAY};
use crate::{Fence, FenceError};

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
    seen: Option<(LeaseVersion, Instant)>,
    listed_version: Option<ListedVersion>,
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
            listed_version: None,
            next_look: Instant::default(),
            is_second_look_due: false,
        }
    }

    /// If the first look finds the version that a listing showed, the term counts from that
    /// listing.
    pub fn after(self, listed_version: Option<ListedVersion>) -> Self {
        Self { listed_version, ..self }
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
            // A renewal that was on its way when its holder died lands just after the first look.
            // If only the next regular look found it, the term would begin that much later.
            Ok(Verdict::Unknown) if is_first => {
                (self.is_second_look_due, self.next_look) = (true, now + WATCH_RETRY_DELAY);
                Verdict::Unknown
            }
            // So short a wait shows neither that the holder lives nor that it is silent.
            // The holder gets the usual time to replace whichever version is in hand.
            Ok(Verdict::Silent | Verdict::Renewing)
                if is_second
                    && let Some((seen, since)) = &self.seen
                    && seen.record.state == LeaseState::Held =>
            {
                self.next_look = *since + WATCH_INTERVAL;
                Verdict::Unknown
            }
            Ok(verdict) => {
                let regular = now + WATCH_INTERVAL;
                // No look is begun so late that it could hold up the end of the term.
                let end = self.runs_out_at().filter(|&end| end < regular + WATCH_INTERVAL / 2);
                self.next_look = end.unwrap_or(regular);
                verdict
            }
            Err(error) => {
                // If the bucket failed us it may have failed the holder too: count again.
                if error != FenceError::Store(StoreError::Busy) {
                    (self.seen, self.listed_version) = (None, None);
                }
                tracing::debug!(incarnation = %self.incarnation, %error, "cannot look at a lease");
                let pause = if error.is_damage() { TERM } else { WATCH_RETRY_DELAY };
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

    async fn end(&self, seen: &LeaseVersion) -> Result<Verdict, FenceError> {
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
        let listed_version =
            self.listed_version.take().filter(|it| it.etag.as_ref() == Some(&found.etag));
        let since = listed_version
            .map_or(now, |listed_version| listed_version.since.max(self.own.failed_at()));
        self.seen = Some((found, since));
        Ok(if now - since >= WATCH_INTERVAL { Verdict::Silent } else { verdict })
    }
}

impl Fence {
    /// Revokes a lease that is still being renewed. Its machines can be taken a term later.
    ///
    /// Only the replacing of a fleet's key does this. Returns whether it was this call that revoked
    /// it.
    pub async fn revoke(&self, incarnation: IncarnationId) -> Result<bool, FenceError> {
        self.demote(incarnation, LeaseState::Revoked).await
    }

    /// Ends a lease without waiting for its term. The caller must *know* that its holder has
    /// exited.
    pub async fn end_lease_of_dead(&self, incarnation: IncarnationId) -> Result<(), FenceError> {
        self.demote(incarnation, LeaseState::Ended).await.map(drop)
    }

    /// Moves a lease down to `to`, whatever its version. False if it was there or lower already.
    async fn demote(&self, incarnation: IncarnationId, to: LeaseState) -> Result<bool, FenceError> {
        for _ in 0..CLAIM_ATTEMPTS {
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
