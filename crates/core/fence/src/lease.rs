//! The lease: one object for each incarnation of a host, swapped with `If-Match` a few times a
//! term.
//!
//! The fence stops a stale owner's writes; the lease stops its answers. The holder counts its term
//! from *before* a renewal was sent, and a watcher from *after* it saw that renewal, so the holder
//! always stops first. That assumes only that their clocks run at nearly the same rate.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::SeqCst};

use parking_lot::Mutex;
use roost_store::{Class, Condition, ETag, Listed, Part, StoreError};
use roost_types::codec::DecodeError;
use roost_types::{Env, FleetFormat, HostName, Incarnation, IncarnationId, Instant, Safeguard};
use serde::{Deserialize, Serialize};
use tokio::sync::Notify;
use tokio_util::sync::CancellationToken;

use crate::tuning::{LEASE_HELD_FOR, RENEW_INTERVAL, RENEW_RETRY_DELAY};
use crate::{Fence, FenceError};

pub use roost_types::tuning::LEASE_TERM as TERM;

pub(crate) const PREFIX: &str = "leases/";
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
    /// The hosts that its holder reaches, if it calls the roll and some do not answer.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub group: Option<Group>,
}

/// The hosts that answered one roll call. A host that they cannot reach reads this, to learn
/// whether it is outnumbered.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Group {
    /// How many there are, with the caller.
    pub size: u32,
    /// Which of its calls that was.
    pub call: u32,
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
pub struct LeaseVersion {
    /// What it says.
    pub record: LeaseRecord,
    pub(crate) etag: ETag,
}

/// A version of a lease that listings have shown.
#[derive(Clone, Debug)]
pub struct ListedVersion {
    pub(crate) etag: Option<ETag>,
    /// When the first of them had come back.
    pub since: Instant,
}

/// The leases in one listing.
pub type LeaseListing = BTreeMap<IncarnationId, ListedVersion>;

impl Fence {
    /// The incarnations that a listing shows to have a lease, whatever its state. That an
    /// incarnation is not among them proves nothing: only [`Fence::lease_end`] does.
    pub async fn leases(&self, class: Class) -> Result<Vec<IncarnationId>, FenceError> {
        Ok(self.list_leases(&LeaseListing::new(), class).await?.into_keys().collect())
    }

    /// The same, with how long each has been unchanged, going by this listing and the one `before`.
    pub async fn list_leases(
        &self,
        before: &LeaseListing,
        class: Class,
    ) -> Result<LeaseListing, FenceError> {
        let listed = self.bucket.list_all(PREFIX, class).await?;
        let now = self.env.now();
        let versions = listed.into_iter().filter_map(|Listed { key, etag, .. }| {
            let incarnation = key.strip_prefix(PREFIX)?.parse().ok()?;
            let unchanged = before.get(&incarnation).filter(|before| before.etag == etag);
            Some((
                incarnation,
                ListedVersion { etag, since: unchanged.map_or(now, |before| before.since) },
            ))
        });
        Ok(versions.collect())
    }

    /// The lease of `incarnation`. None means that it ended and was removed: no incarnation is
    /// heard of before its lease exists.
    pub async fn read_lease(
        &self,
        incarnation: IncarnationId,
        class: Class,
    ) -> Result<Option<LeaseVersion>, FenceError> {
        let key = format!("{PREFIX}{incarnation}");
        let object = match self.bucket.get(&key, Part::Whole, class).await {
            Err(StoreError::NotFound) => {
                self.seen_ends.insert(incarnation);
                return Ok(None);
            }
            object => object?,
        };
        match parse(&object.bytes) {
            Ok(record) => Ok(Some(self.note_version(record, object.etag))),
            Err(cause) => Err(self.unreadable(key, cause)),
        }
    }

    /// Every version that this host reads or writes passes through here.
    fn note_version(&self, record: LeaseRecord, etag: ETag) -> LeaseVersion {
        if record.state == LeaseState::Ended {
            self.seen_ends.insert(record.incarnation.id);
        }
        LeaseVersion { record, etag }
    }

    /// Changes a lease's state, if it is still as it was `seen`.
    pub(crate) async fn swap_lease(
        &self,
        seen: &LeaseVersion,
        to: LeaseState,
    ) -> Result<(), StoreError> {
        let record = LeaseRecord { state: to, ..seen.record.clone() };
        self.write_lease(record, Condition::Matches(seen.etag.clone())).await.map(drop)
    }

    async fn write_lease(
        &self,
        record: LeaseRecord,
        condition: Condition,
    ) -> Result<LeaseVersion, StoreError> {
        let key = format!("{PREFIX}{}", record.incarnation.id);
        let body = serde_json::to_vec(&record).expect("a lease is plain data");
        let etag = self.bucket.put(&key, vec![body.into()], condition, Class::Lease).await?;
        Ok(self.note_version(record, etag))
    }

    /// Begins a new incarnation of `host`, trying until the bucket answers.
    ///
    /// `before_renewal` is called before each renewal. If it touches what the host needs in order
    /// to work, a host that has hung stops renewing.
    pub async fn acquire_lease(
        &self,
        host: HostName,
        address: std::net::SocketAddr,
        before_renewal: impl Fn() + Send + 'static,
    ) -> Lease {
        let mut failures = 0;
        loop {
            // Each attempt is a new incarnation. Were one creation sent twice, the slower copy
            // could bring the lease back after it had ended and been removed.
            let incarnation =
                Incarnation { id: IncarnationId(self.env.random()), host: host.clone(), address };
            let sent = self.env.now();
            match self.create_lease(incarnation).await {
                Ok(current) => return Lease::hold(self.clone(), current, sent, before_renewal),
                Err(error) => tracing::debug!(%error, "cannot take a lease yet"),
            }
            self.back_off(failures).await;
            failures += 1;
        }
    }

    /// A write with no clear answer is read back, however long that takes. Otherwise a bucket that
    /// loses its answers would be left with a lease for every attempt.
    async fn create_lease(&self, incarnation: Incarnation) -> Result<LeaseVersion, StoreError> {
        let id = incarnation.id;
        let (state, max_format) = (LeaseState::Held, self.env.formats().max());
        let record = LeaseRecord {
            version: VERSION,
            incarnation,
            renewals: 0,
            state,
            max_format,
            group: None,
        };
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
pub struct Lease(Arc<Shared>);

struct Shared {
    env: Env,
    incarnation: Incarnation,
    live_until_nanos: AtomicU64,
    live_since_nanos: AtomicU64,
    failed_at_nanos: AtomicU64,
    renewed: Notify,
    group: Mutex<Option<Group>>,
    has_new_group: Notify,
    resigning: CancellationToken,
    over: CancellationToken,
}

impl Lease {
    fn hold(
        fence: Fence,
        first: LeaseVersion,
        sent: Instant,
        before_renewal: impl Fn() + Send + 'static,
    ) -> Self {
        let lease = Self(Arc::new(Shared {
            env: fence.env.clone(),
            incarnation: first.record.incarnation.clone(),
            live_until_nanos: (sent + LEASE_HELD_FOR).as_nanos().into(),
            live_since_nanos: sent.as_nanos().into(),
            failed_at_nanos: 0.into(),
            renewed: Notify::new(),
            group: Mutex::default(),
            has_new_group: Notify::new(),
            resigning: CancellationToken::new(),
            over: CancellationToken::new(),
        }));
        fence.env.clone().spawn(lease.clone().renew_until_ended(fence, first, before_renewal));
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

    /// Shows `group` in the lease. A group is written at once, and its absence with the next
    /// renewal.
    pub fn publish(&self, group: Option<Group>) {
        *self.0.group.lock() = group;
        if group.is_some() {
            self.0.has_new_group.notify_one();
        }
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
    /// Once this returns the incarnation's machines are free to take, even if someone else had
    /// revoked it.
    pub async fn resign(&self) {
        self.0.resigning.cancel();
        self.over().await;
    }

    /// Renews the lease until it is over. Only this task moves `live_until_nanos`.
    async fn renew_until_ended(
        self,
        fence: Fence,
        mut current: LeaseVersion,
        before_renewal: impl Fn(),
    ) {
        let shared = &self.0;
        let mut due = shared.env.now() + shared.env.jitter(RENEW_INTERVAL / 2);
        for renewals in 1.. {
            let resigning = tokio::select! {
                biased;
                () = shared.resigning.cancelled() => true,
                () = shared.has_new_group.notified() => false,
                () = shared.env.sleep_until(due) => false,
            };
            if resigning {
                shared.live_until_nanos.store(0, SeqCst);
                shared.env.sleep_until(due.min(shared.env.now() + RENEW_RETRY_DELAY)).await;
            }
            before_renewal();
            let state = if resigning { LeaseState::Ended } else { LeaseState::Held };
            let group = *shared.group.lock();
            let record = LeaseRecord { renewals, state, group, ..current.record.clone() };
            let sent = shared.env.now();
            let outcome = fence.write_lease(record, Condition::Matches(current.etag.clone())).await;
            due = shared.env.now() + shared.env.jitter(RENEW_RETRY_DELAY);
            match outcome {
                Ok(_) if resigning => break,
                Ok(renewed) => {
                    current = renewed;
                    self.extend(sent);
                    due = sent + RENEW_INTERVAL;
                }
                // Either it was revoked, or an earlier renewal landed without our knowing.
                Err(StoreError::Refused) => match fence
                    .read_lease(shared.incarnation.id, Class::Lease)
                    .await
                {
                    Ok(Some(found)) if found.record.state == LeaseState::Held => current = found,
                    // Resigning spares the others from waiting out the term.
                    Ok(Some(found)) if found.record.state == LeaseState::Revoked => {
                        current = found;
                        shared.resigning.cancel();
                    }
                    Ok(_) => break,
                    // Nobody else may end a lease that they cannot read, and it may have been
                    // revoked before it was spoilt. So its holder stops answering, and ends it.
                    Err(FenceError::Unreadable { .. }) => {
                        shared.live_until_nanos.store(0, SeqCst);
                        let ended =
                            LeaseRecord { state: LeaseState::Ended, ..current.record.clone() };
                        if fence.write_lease(ended, Condition::None).await.is_ok() {
                            break;
                        }
                    }
                    Err(error) => tracing::debug!(%error, "cannot read the lease back"),
                },
                Err(error) => {
                    shared.failed_at_nanos.store(shared.env.now().as_nanos(), SeqCst);
                    metrics::counter!("roost_lease_renewal_failures_total").increment(1);
                    tracing::debug!(%error, "cannot renew the lease");
                }
            }
        }
        shared.live_until_nanos.store(0, SeqCst);
        shared.over.cancel();
    }

    fn extend(&self, sent: Instant) {
        let shared = &self.0;
        let now = shared.env.now();
        let lapsed_at = Instant::from_nanos(shared.live_until_nanos.load(SeqCst));
        if lapsed_at <= now {
            shared.live_since_nanos.store(now.as_nanos(), SeqCst);
            metrics::counter!("roost_lease_lapses_total").increment(1);
            tracing::warn!(lapse = ?(now - lapsed_at), "the lease had lapsed, and is renewed");
        }
        shared.live_until_nanos.store((sent + LEASE_HELD_FOR).as_nanos(), SeqCst);
        shared.renewed.notify_waiters();
    }
}
