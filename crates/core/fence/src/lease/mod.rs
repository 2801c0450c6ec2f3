//! The lease: one object for each incarnation of a host, rewritten with `If-Match`.
//!
//! The fence stops a stale owner's writes; the lease stops its answers. Its holder counts every
//! span from *before* it sent a write or a heartbeat, and a [watcher](crate::watch) from *after* it
//! saw one, so the holder always stops first. That assumes only that their clocks run at nearly the
//! same rate. `journal/decisions/witnesses.md` has the design on a page.
//!
//! | module | is |
//! | --- | --- |
//! | here | the stored record, and the calls to the bucket |
//! | `key` | where it is kept |
//! | `holder` | when the holder may answer, and when it must write, with no I/O |
//! | `ride_out` | for how long it is to answer without the bucket |
//! | `probes` | since when the bucket has taken the holder's writes, with no I/O |
//! | `own` | [`Lease`], which runs those two on the liveness thread, and makes the renewals |

mod holder;
mod key;
mod own;
mod probes;
mod ride_out;

use std::collections::BTreeMap;
use std::time::Duration;

use futures::stream::{FuturesUnordered, StreamExt};
use roost_store::{Class, Condition, ETag, Listed, Part, SLOW_CALL, StoreError};
use roost_types::codec::DecodeError;
use roost_types::{FleetFormat, HostName, Incarnation, IncarnationId, Instant};
use serde::{Deserialize, Serialize};

use crate::tuning::{CLAIM_ATTEMPTS, MAX_RECORDED_RIDE_OUT};
use crate::wakes::Wake;
use crate::{Fence, FenceError, json};

pub use self::holder::{Beat, Candidate, Grant, Heartbeat};
pub use self::key::{Layout, PREFIX, holder_at};
pub use self::own::{Lease, Renewals};
pub use self::ride_out::RideOut;
pub use roost_types::tuning::LEASE_TERM as TERM;

const VERSION: u8 = 3;

/// A lease as stored. It is JSON, for an operator who wants to see who is there.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LeaseRecord {
    version: u8,
    /// Its holder.
    pub incarnation: Incarnation,
    /// Rises with each of its holder's writes, so that no ETag ever comes back.
    pub number: u64,
    /// Where it stands.
    pub state: LeaseState,
    /// The newest format that its holder reads. The fleet's does not rise above it.
    pub max_format: FleetFormat,
    /// Any of these may end this version once it has heard no heartbeat for a term.
    pub witnesses: Vec<IncarnationId>,
    /// Anyone may end this version once it has stood for so long. A host that is alone records a term.
    ride_out_ms: u32,
    /// The hosts that its holder reaches, if it calls the roll and some do not answer.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub group: Option<Group>,
    /// The same, if they have no free slot. An earlier build would resign in favour of any `group`.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub full_group: Option<Group>,
    /// Whether its holder can be kept from a core, or may learn late that this version has landed.
    /// Its witnesses then wait longer for it, so long as its kernel answers.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub may_starve: bool,
    /// Whether peers have been renewing it. If they stop, its holder may need over two calls on its own
    /// slow way. Everyone then waits longer than the shortest ride-out, so long as its kernel answers.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub is_relayed: bool,
    /// Whether its holder ended it so that other hosts should take its machines, which are all saved.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub is_handed_over: bool,
    /// Whether its holder's process takes no further lease. Only that process says so, as it exits, or
    /// else its crash monitor. An earlier build does not say.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub is_last: bool,
    /// When it was ended, by the bucket's clock. An earlier build does not say.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub ended_unix_ms: Option<u64>,
    /// Whether its holder ended it with every event delivered to its webhooks, or else left in the bucket.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub(crate) owes_no_events: bool,
    /// Always true. Beside a holder that lacks it, hosts of format 6 hand out credentials that name no source.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub checks_sources: bool,
    /// Once it has ended, its holder's latest [wakes](crate::wakes) as far as whoever ended it knew them.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    wakes: Vec<Wake>,
    /// Only a build of format 4 or 5 fills this in, or acts on it.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    vouches_for: Vec<IncarnationId>,
}

/// The hosts that answered one roll call. A host that they cannot reach reads this, to learn
/// whether it is outnumbered.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Group {
    /// How many there are, with the caller.
    pub size: u32,
    /// Which of its calls that was.
    pub call: u32,
    /// What they have room for. An earlier build does not say.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub free: Option<Slots>,
}

/// A number of slots.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Slots {
    /// All of them.
    pub all: u32,
    /// Those for Linux machines.
    pub linux: u32,
}

impl Group {
    pub(crate) fn is_full(&self) -> bool {
        self.free.is_some_and(|free| free.all == 0)
    }

    /// Whether its hosts may have the slots that are `needed`.
    pub fn may_have(&self, needed: Slots) -> bool {
        self.free.is_none_or(|free| needed.all <= free.all && needed.linux <= free.linux)
    }
}

impl LeaseRecord {
    /// The first version of a lease, which has no witnesses.
    pub(crate) fn first(incarnation: Incarnation, max_format: FleetFormat) -> Self {
        let (state, witnesses, group) = (LeaseState::Held, Vec::new(), None);
        let (version, ride_out_ms) = (VERSION, TERM.as_millis() as u32);
        Self {
            version,
            incarnation,
            number: 0,
            state,
            max_format,
            witnesses,
            ride_out_ms,
            group,
            full_group: None,
            may_starve: false,
            is_relayed: false,
            is_handed_over: false,
            is_last: false,
            ended_unix_ms: None,
            owes_no_events: false,
            checks_sources: true,
            wakes: Vec::new(),
            vouches_for: Vec::new(),
        }
    }

    /// The most that a damaged lease can have allowed: it has the longest ride-out, and no witness may
    /// end it sooner. Its holder answers for no longer than that after its last write.
    fn in_place_of_damaged(id: IncarnationId, format: FleetFormat) -> Self {
        let host = "unknown".parse().expect("it is a host's name");
        let first = Self::first(Incarnation { id, host, address: ([0; 4], 0).into() }, format);
        Self {
            state: LeaseState::Revoked,
            ..first.with_witnesses(Vec::new(), MAX_RECORDED_RIDE_OUT)
        }
    }

    pub(crate) fn with_witnesses(self, witnesses: Vec<IncarnationId>, ride_out: Duration) -> Self {
        Self { witnesses, ride_out_ms: ride_out.as_millis() as u32, ..self }
    }

    /// When it ended, if its holder's events may have been lost then.
    pub(crate) fn gap_unix_ms(&self) -> Option<u64> {
        self.ended_unix_ms.filter(|_| !self.owes_no_events)
    }

    /// How soon a holder that is well writes the next version.
    pub fn renewal_interval(&self) -> Duration {
        crate::tuning::renewal_interval(self.ride_out())
    }

    /// For how long this version must stand before a host that is no witness may end it.
    pub fn ride_out(&self) -> Duration {
        Duration::from_millis(self.ride_out_ms.into())
    }
}

/// Where a lease stands. It only ever moves down this list, and is then deleted.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum LeaseState {
    /// Its holder may renew it.
    Held,
    /// It can no longer be renewed, but its holder may be answering for up to its ride-out.
    Revoked,
    /// Its holder will never answer again: its machines are free to take.
    Ended,
}

/// One version of a lease.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct LeaseVersion {
    /// What it says.
    pub record: LeaseRecord,
    pub(crate) etag: ETag,
    pub(crate) layout: Layout,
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

#[roost_types::boxed]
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
            let incarnation = holder_at(&key)?;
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
        self.read_lease_or(incarnation, || None, class).await
    }

    /// The same, but a damaged lease is read as [`LeaseRecord::in_place_of_damaged`].
    pub(crate) async fn read_lease_to_end_it(
        &self,
        incarnation: IncarnationId,
        class: Class,
    ) -> Result<Option<LeaseVersion>, FenceError> {
        let format = self.env.formats().current();
        let if_damaged = || Some(LeaseRecord::in_place_of_damaged(incarnation, format));
        self.read_lease_or(incarnation, if_damaged, class).await
    }

    async fn read_lease_or(
        &self,
        incarnation: IncarnationId,
        if_damaged: impl FnOnce() -> Option<LeaseRecord>,
        class: Class,
    ) -> Result<Option<LeaseVersion>, FenceError> {
        for &layout in Layout::possible(incarnation) {
            let key = layout.key(incarnation);
            let object = match self.bucket.get(&key, Part::Whole, class).await {
                Err(StoreError::NotFound) => continue,
                object => object?,
            };
            let record = parse(&object.bytes).or_else(|cause| {
                // A later build's lease may follow other rules.
                let is_later = matches!(cause, DecodeError::Version { .. })
                    && json::matches_checksum(&object.bytes) == Some(true);
                let error = self.unreadable(key, cause);
                if_damaged().filter(|_| !is_later).ok_or(error)
            })?;
            return Ok(Some(self.note_version(record, object.etag, layout)));
        }
        self.seen_ends.insert(incarnation, None);
        Ok(None)
    }

    /// Every version that this host reads or writes passes through here.
    fn note_version(&self, record: LeaseRecord, etag: ETag, layout: Layout) -> LeaseVersion {
        if record.state == LeaseState::Ended {
            record.wakes.iter().for_each(|it| self.wakes.note(record.incarnation.id, it.clone()));
            self.seen_ends.insert(record.incarnation.id, Some(&record));
        }
        LeaseVersion { record, etag, layout }
    }

    /// Changes a lease's state, if it is still as it was `seen`.
    pub(crate) async fn swap_lease(
        &self,
        seen: &LeaseVersion,
        to: LeaseState,
        class: Class,
    ) -> Result<(), StoreError> {
        let record = LeaseRecord { state: to, ..seen.record.clone() };
        let condition = Condition::Matches(seen.etag.clone());
        self.write_lease(record, seen.layout, condition, class).await.map(drop)
    }

    async fn write_lease(
        &self,
        mut record: LeaseRecord,
        layout: Layout,
        condition: Condition,
        class: Class,
    ) -> Result<LeaseVersion, StoreError> {
        if record.state == LeaseState::Ended && !record.is_handed_over {
            record.wakes = self.wakes.of(record.incarnation.id);
        }
        if record.state == LeaseState::Ended {
            record.ended_unix_ms = Some(self.bucket.unix_time_ms());
        }
        let key = layout.key(record.incarnation.id);
        let body = json::encode(&record);
        let etag = self.bucket.put(&key, vec![body.into()], condition, class).await?;
        Ok(self.note_version(record, etag, layout))
    }

    /// Begins a new incarnation of `host`, trying until the bucket answers.
    ///
    /// While it has witnesses, the lease stays live through an outage of up to `ride_out`, less one
    /// renewal interval. `check_progress` is called regularly where requests are served. It should
    /// touch what they need, because the lease is kept only for as long as it keeps returning.
    pub async fn acquire_lease(
        &self,
        host: HostName,
        address: std::net::SocketAddr,
        ride_out: RideOut,
        check_progress: impl Fn() + Send + 'static,
    ) -> Lease {
        let mut failures = 0;
        loop {
            // Each attempt is a new incarnation. Were one creation sent twice, the slower copy
            // could bring the lease back after it had ended and been removed.
            let id = key::draw_id(&self.env);
            let incarnation = Incarnation { id, host: host.clone(), address };
            let sent = self.env.now();
            let fence = self.clone();
            // A connection to the bucket is driven by the thread that opened it.
            let timeout = SLOW_CALL * (1 << failures.min(3));
            let create = async move { fence.create_lease(incarnation, timeout).await };
            match self.env.liveness().run(create).await {
                Ok(first) => {
                    return Lease::hold(self.clone(), first, sent, ride_out, check_progress);
                }
                Err(error) => tracing::debug!(%error, "cannot take a lease yet"),
            }
            self.back_off(failures).await;
            failures += 1;
        }
    }

    /// A write with no clear answer within `timeout` is read back, however long that takes.
    /// Otherwise a bucket that loses its answers would be left with a lease for every attempt.
    async fn create_lease(
        &self,
        incarnation: Incarnation,
        timeout: Duration,
    ) -> Result<LeaseVersion, StoreError> {
        let id = incarnation.id;
        let first = LeaseRecord::first(incarnation, self.env.formats().max());
        let record = LeaseRecord { may_starve: self.env.may_starve(), ..first };
        let write = self.write_lease(record, Layout::Spread, Condition::Absent, Class::Lease);
        let doubt = match self.env.timeout(timeout, write).await {
            Ok(Err(doubt @ StoreError::Unknown(_))) => doubt,
            Ok(outcome) => return outcome,
            Err(late) => StoreError::Unknown(late.to_string()),
        };
        let (mut reads, mut failures) = (FuturesUnordered::new(), 0);
        loop {
            // A read that is late may be lost or only slow, so it is joined by another.
            reads.push(self.read_lease(id, Class::Lease));
            let Ok(Some(found)) = self.env.timeout(SLOW_CALL, reads.next()).await else { continue };
            match found {
                Ok(Some(found)) if found.record.state == LeaseState::Held => return Ok(found),
                Err(FenceError::Store(_)) => self.back_off(failures).await,
                _ => return Err(doubt),
            }
            failures += 1;
        }
    }

    /// Forbids the renewal of a lease, when the fleet's key has been replaced. Its holder resigns
    /// when it finds out, and otherwise it can be ended once it has stood for its ride-out.
    pub async fn revoke(&self, incarnation: IncarnationId) -> Result<(), FenceError> {
        self.demote(incarnation, LeaseState::Revoked, false).await
    }

    /// Ends a lease without waiting for its term, and marks it as its holder's last.
    /// The caller must *know* that its holder has exited.
    pub async fn end_lease_of_dead(&self, incarnation: IncarnationId) -> Result<(), FenceError> {
        self.demote(incarnation, LeaseState::Ended, true).await
    }

    /// Moves a lease down to `to`, whatever its version, unless it is there or lower already.
    async fn demote(
        &self,
        incarnation: IncarnationId,
        to: LeaseState,
        is_last: bool,
    ) -> Result<(), FenceError> {
        for _ in 0..CLAIM_ATTEMPTS {
            let sent = self.env.now();
            let seen = self.read_lease_to_end_it(incarnation, Class::Waiting).await?;
            let seen = seen.filter(|seen| seen.record.state < to);
            let Some(LeaseVersion { record, etag, layout }) = seen else { return Ok(()) };
            // The end is dated, and the caller may have no lease to keep its clock right.
            self.bucket.note_date(sent);
            let next = LeaseRecord { state: to, is_last, ..record };
            match self.write_lease(next, layout, Condition::Matches(etag), Class::Waiting).await {
                Err(StoreError::Refused) => {}
                outcome => return Ok(outcome.map(drop)?),
            }
        }
        Err(StoreError::Busy.into())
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
        _ => json::decode(bytes).ok_or(DecodeError::Malformed(what)),
    }
}
