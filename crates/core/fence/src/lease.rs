//! The lease: one object for each incarnation of a host, swapped with `If-Match` a few times a term.
//!
//! The fence stops a stale owner's writes; the lease stops its answers. The holder counts its term
//! from *before* a renewal was sent, and a watcher from *after* it saw that renewal, so the holder
//! always stops first. That assumes only that their clocks run at nearly the same rate.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::SeqCst};
use std::time::Duration;

use roost_store::{Class, Condition, ETag, Listed, Part, StoreError};
use roost_types::codec::DecodeError;
use roost_types::{Env, FleetFormat, HostName, Incarnation, IncarnationId, Instant, Safeguard};
use serde::{Deserialize, Serialize};
use tokio::sync::Notify;
use tokio_util::sync::CancellationToken;

use crate::takeover::LeaseEnd;
use crate::{Fence, FenceError};

/// How long a lease must be seen unchanged before it counts as having run out.
pub const TERM: Duration = roost_types::tuning::LEASE_TERM;
/// How long its holder relies on it: less, in case one clock is 2% fast and the other 2% slow.
const HELD_FOR: Duration = Duration::from_millis(2400);
/// How often it is renewed. Two renewals in a row can be lost with no harm done.
pub const RENEW_EVERY: Duration = Duration::from_millis(600);
const RETRY_AFTER: Duration = Duration::from_millis(60);

const PREFIX: &str = "leases/";
const VERSION: u8 = 2;

/// A lease as stored. It is JSON, for an operator who wants to see who is there.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LeaseRecord {
    version: u8,
    /// Its holder.
    pub incarnation: Incarnation,
    /// Differs in every write, so that no ETag ever comes back.
    renewals: u64,
    /// Where it stands.
    pub state: LeaseState,
    /// The newest format that its holder reads. The fleet's does not rise above it.
    pub max_format: FleetFormat,
}

/// Where a lease stands. It only ever moves down this list, and is then deleted.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum LeaseState {
    /// Its holder may renew it.
    Held,
    /// It can no longer be renewed, but its holder may be answering for up to a term.
    Revoked,
    /// It was revoked and has run out: its machines are free to take.
    Ended,
}

/// One version of a lease.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Sighting {
    /// What it says.
    pub record: LeaseRecord,
    pub(crate) etag: ETag,
}

/// A version of a lease that listings have shown.
#[derive(Clone, Debug)]
pub struct Glimpse {
    pub(crate) etag: Option<ETag>,
    /// When the first of them had come back.
    pub since: Instant,
}

/// The leases in one listing.
pub type Roll = BTreeMap<IncarnationId, Glimpse>;

impl Fence {
    /// The incarnations that a listing shows to have a lease, whatever its standing. That an incarnation is not
    /// among them proves nothing: only [`Fence::lease_end`] does.
    pub async fn leases(&self, class: Class) -> Result<Vec<IncarnationId>, FenceError> {
        Ok(self.roll(&Roll::new(), class).await?.into_keys().collect())
    }

    /// The same, with how long each has been unchanged, going by this listing and the one `before`.
    pub async fn roll(&self, before: &Roll, class: Class) -> Result<Roll, FenceError> {
        let listed = self.bucket.list_all(PREFIX, class).await?;
        let now = self.env.now();
        let glimpses = listed.into_iter().filter_map(|Listed { key, etag, .. }| {
            let incarnation = key.strip_prefix(PREFIX)?.parse().ok()?;
            let unchanged = before.get(&incarnation).filter(|before| before.etag == etag);
            Some((
                incarnation,
                Glimpse { etag, since: unchanged.map_or(now, |before| before.since) },
            ))
        });
        Ok(glimpses.collect())
    }

    /// The lease of `incarnation`. None means that it ended and was removed: no incarnation is heard of before its
    /// lease exists.
    pub async fn read_lease(
        &self,
        incarnation: IncarnationId,
        class: Class,
    ) -> Result<Option<Sighting>, FenceError> {
        let key = format!("{PREFIX}{incarnation}");
        let object = match self.bucket.get(&key, Part::Whole, class).await {
            Err(StoreError::NotFound) => {
                self.seen_ends.insert(incarnation);
                return Ok(None);
            }
            object => object?,
        };
        match parse(&object.bytes) {
            Ok(record) => Ok(Some(self.sighting(record, object.etag))),
            Err(cause) => Err(self.unreadable(key, cause)),
        }
    }

    /// Every version that this host reads or writes passes through here.
    fn sighting(&self, record: LeaseRecord, etag: ETag) -> Sighting {
        if record.state == LeaseState::Ended {
            self.seen_ends.insert(record.incarnation.id);
        }
        Sighting { record, etag }
    }

    /// Removes a lease. That takes proof of its end, because a missing lease counts as ended.
    pub async fn remove_lease(&self, end: LeaseEnd) -> Result<(), FenceError> {
        Ok(self
            .bucket
            .delete(&[format!("{PREFIX}{}", end.incarnation())], Class::Background)
            .await?)
    }

    /// Changes a lease's standing, if it is still as it was `seen`.
    pub(crate) async fn swap_lease(
        &self,
        seen: &Sighting,
        to: LeaseState,
    ) -> Result<(), StoreError> {
        let record = LeaseRecord { state: to, ..seen.record.clone() };
        self.write_lease(record, Condition::Matches(seen.etag.clone())).await.map(drop)
    }

    async fn write_lease(
        &self,
        record: LeaseRecord,
        condition: Condition,
    ) -> Result<Sighting, StoreError> {
        let key = format!("{PREFIX}{}", record.incarnation.id);
        let body = serde_json::to_vec(&record).expect("a lease is plain data");
        let etag = self.bucket.put(&key, vec![body.into()], condition, Class::Lease).await?;
        Ok(self.sighting(record, etag))
    }

    /// Begins a new incarnation of `host`, trying until the bucket answers.
    ///
    /// `pulse` is called before each renewal. If it touches what the host needs in order to work,
    /// a host that has hung stops renewing.
    pub async fn acquire_lease(
        &self,
        host: HostName,
        address: std::net::SocketAddr,
        pulse: impl Fn() + Send + 'static,
    ) -> Lease {
        let mut failures = 0;
        loop {
            // Each attempt is a new incarnation. Were one creation sent twice, the slower copy could bring
            // the lease back after it had ended and been removed.
            let incarnation =
                Incarnation { id: IncarnationId(self.env.random()), host: host.clone(), address };
            let sent = self.env.now();
            match self.create_lease(incarnation).await {
                Ok(current) => return Lease::hold(self.clone(), current, sent, pulse),
                Err(error) => tracing::debug!(%error, "cannot take a lease yet"),
            }
            self.back_off(failures).await;
            failures += 1;
        }
    }

    /// A write with no clear answer is read back, however long that takes. Otherwise a bucket that
    /// loses its answers would be left with a lease for every attempt.
    async fn create_lease(&self, incarnation: Incarnation) -> Result<Sighting, StoreError> {
        let id = incarnation.id;
        let (state, max_format) = (LeaseState::Held, self.env.formats().max());
        let record = LeaseRecord { version: VERSION, incarnation, renewals: 0, state, max_format };
        let doubt = match self.write_lease(record, Condition::Absent).await {
            Err(doubt @ StoreError::Unknown(_)) => doubt,
            outcome => return outcome,
        };
        let mut failures = 0;
        loop {
            match self.read_lease(id, Class::Lease).await {
                Ok(Some(found)) if found.record.state == LeaseState::Held => return Ok(found),
                Err(FenceError::Store(_)) => self.back_off(failures).await,
                _ => return Err(doubt),
            }
            failures += 1;
        }
    }
}

fn parse(bytes: &[u8]) -> Result<LeaseRecord, DecodeError> {
    #[derive(Deserialize)]
    struct Versioned {
        version: u8,
    }
    let what = "a lease";
    match serde_json::from_slice(bytes) {
        Ok(Versioned { version: found }) if found != VERSION => {
            Err(DecodeError::Version { what, found, known: VERSION })
        }
        _ => serde_json::from_slice(bytes).map_err(|_| DecodeError::Malformed(what)),
    }
}

/// This incarnation's own lease.
#[derive(Clone)]
pub struct Lease(Arc<Held>);

struct Held {
    env: Env,
    incarnation: Incarnation,
    live_until_nanos: AtomicU64,
    live_since_nanos: AtomicU64,
    failed_at_nanos: AtomicU64,
    renewed: Notify,
    resigning: CancellationToken,
    over: CancellationToken,
}

impl Lease {
    fn hold(
        fence: Fence,
        first: Sighting,
        sent: Instant,
        pulse: impl Fn() + Send + 'static,
    ) -> Self {
        let lease = Self(Arc::new(Held {
            env: fence.env.clone(),
            incarnation: first.record.incarnation.clone(),
            live_until_nanos: (sent + HELD_FOR).as_nanos().into(),
            live_since_nanos: sent.as_nanos().into(),
            failed_at_nanos: 0.into(),
            renewed: Notify::new(),
            resigning: CancellationToken::new(),
            over: CancellationToken::new(),
        }));
        fence.env.clone().spawn(lease.clone().keep(fence, first, pulse));
        lease
    }

    /// Its holder.
    pub fn incarnation(&self) -> &Incarnation {
        &self.0.incarnation
    }

    /// Whether this incarnation may answer at this moment.
    pub fn is_live(&self) -> bool {
        self.0.env.now().as_nanos() < self.0.live_until_nanos.load(SeqCst)
            || !self.0.env.upholds(Safeguard::LeaseCheck)
    }

    /// Since when it has been live without a break, if it is live.
    pub fn live_since(&self) -> Option<Instant> {
        self.is_live().then(|| Instant::from_nanos(self.0.live_since_nanos.load(SeqCst)))
    }

    /// When a renewal last failed.
    pub(crate) fn failed_at(&self) -> Instant {
        Instant::from_nanos(self.0.failed_at_nanos.load(SeqCst))
    }

    /// Waits out a lapse. False if the lease is over instead.
    pub async fn until_live(&self) -> bool {
        loop {
            let renewed = self.0.renewed.notified();
            if self.is_live() {
                return true;
            }
            tokio::select! {
                biased;
                () = self.over() => return false,
                () = renewed => {}
            }
        }
    }

    /// Completes once the bucket has shown the lease to be ended, by its holder or by another host.
    pub async fn over(&self) {
        self.0.over.cancelled().await;
    }

    /// Stops answering, and then marks the lease as ended so that nobody has to wait out its term.
    ///
    /// Once this returns the incarnation's machines are free to take, even if someone else had revoked it.
    pub async fn resign(&self) {
        self.0.resigning.cancel();
        self.over().await;
    }

    /// Renews the lease until it is over. Only this task moves `live_until_nanos`.
    async fn keep(self, fence: Fence, mut current: Sighting, pulse: impl Fn()) {
        let held = &self.0;
        let mut due = held.env.now() + held.env.jitter(RENEW_EVERY / 2);
        for renewals in 1.. {
            let resigning = held.env.timeout_at(due, held.resigning.cancelled()).await.is_ok();
            if resigning {
                held.live_until_nanos.store(0, SeqCst);
                held.env.sleep_until(due.min(held.env.now() + RETRY_AFTER)).await;
            }
            pulse();
            let state = if resigning { LeaseState::Ended } else { LeaseState::Held };
            let record = LeaseRecord { renewals, state, ..current.record.clone() };
            let sent = held.env.now();
            let outcome = fence.write_lease(record, Condition::Matches(current.etag.clone())).await;
            due = held.env.now() + held.env.jitter(RETRY_AFTER);
            match outcome {
                Ok(_) if resigning => break,
                Ok(renewed) => {
                    current = renewed;
                    self.extend(sent);
                    due = sent + RENEW_EVERY;
                }
                // Either it was revoked, or an earlier renewal landed without our knowing.
                Err(StoreError::Refused) => match fence
                    .read_lease(held.incarnation.id, Class::Lease)
                    .await
                {
                    Ok(Some(found)) if found.record.state == LeaseState::Held => current = found,
                    // Resigning spares the others from waiting out the term.
                    Ok(Some(found)) if found.record.state == LeaseState::Revoked => {
                        current = found;
                        held.resigning.cancel();
                    }
                    Ok(_) => break,
                    // Nobody else may end a lease that they cannot read, and it may have been revoked
                    // before it was spoilt. So its holder stops answering, and ends it.
                    Err(FenceError::Unreadable { .. }) => {
                        held.live_until_nanos.store(0, SeqCst);
                        let ended =
                            LeaseRecord { state: LeaseState::Ended, ..current.record.clone() };
                        if fence.write_lease(ended, Condition::None).await.is_ok() {
                            break;
                        }
                    }
                    Err(error) => tracing::debug!(%error, "cannot read the lease back"),
                },
                Err(error) => {
                    held.failed_at_nanos.store(held.env.now().as_nanos(), SeqCst);
                    metrics::counter!("roost_lease_renewal_failures_total").increment(1);
                    tracing::debug!(%error, "cannot renew the lease");
                }
            }
        }
        held.live_until_nanos.store(0, SeqCst);
        held.over.cancel();
    }

    fn extend(&self, sent: Instant) {
        let held = &self.0;
        let now = held.env.now();
        let lapsed_at = Instant::from_nanos(held.live_until_nanos.load(SeqCst));
        if lapsed_at <= now {
            held.live_since_nanos.store(now.as_nanos(), SeqCst);
            metrics::counter!("roost_lease_lapses_total").increment(1);
            tracing::warn!(lapse = ?(now - lapsed_at), "the lease had lapsed, and is renewed");
        }
        held.live_until_nanos.store((sent + HELD_FOR).as_nanos(), SeqCst);
        held.renewed.notify_waiters();
    }
}
