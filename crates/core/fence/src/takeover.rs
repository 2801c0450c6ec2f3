//! What a takeover rests on: this host's own read or write of the end of the old owner's lease.
//!
//! Gossip and listings say which lease is worth reading, and nothing more. The proofs here can be
//! made only by this crate, and [`Log::take_over`] and [`Fence::remove_lease`] ask for them.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use parking_lot::Mutex;
use roost_store::Class;
use roost_types::{Epoch, FleetFormat, IncarnationId, Position, Row};

use crate::index::Intent;
use crate::lease::{Layout, Lease, LeaseRecord};
use crate::listing::{fence_entries, last_entry};
use crate::log::{Fenced, Log, Tail, Writer};
use crate::record::{Machine, Record, State};
use crate::tuning::MAX_ENDS_REMEMBERED;
use crate::{Fence, FenceError};

/// Proof that a lease has ended, so that its holder will never answer again.
#[derive(Clone, Copy, Debug)]
pub struct LeaseEnd {
    incarnation: IncarnationId,
    is_handed_over: bool,
    is_last: bool,
    gap_unix_ms: Option<u64>,
    /// The newest format that its holder read, unless the lease had been removed.
    max_format: Option<FleetFormat>,
}

impl LeaseEnd {
    /// Whose lease it was.
    pub fn incarnation(self) -> IncarnationId {
        self.incarnation
    }

    /// Whether its holder is known to have saved its machines, and to want others to take them.
    pub fn is_handed_over(self) -> bool {
        self.is_handed_over
    }

    /// Whether its holder's process is known to have exited, or to be about to.
    pub fn is_last(self) -> bool {
        self.is_last
    }

    /// When it ended, if its holder's events may have been lost then, and unless it had been removed.
    pub fn gap_unix_ms(self) -> Option<u64> {
        self.gap_unix_ms
    }

    /// Whether its holder may have crashed, as far as its format can say. One of format 5 did not
    /// hand over at a SIGTERM, so each of its clean exits would otherwise be taken for a crash.
    pub fn tells_of_a_crash(self) -> bool {
        !self.is_handed_over && self.max_format.is_none_or(|format| format > FleetFormat(5))
    }
}

/// Proof that no other host can answer for the machine in a record.
#[derive(Debug)]
pub struct Vacancy<'a>(&'a Record);

/// The leases that this host has itself read or written as ended. An end is final.
#[derive(Default)]
pub(crate) struct SeenEnds(Mutex<BTreeMap<IncarnationId, LeaseEnd>>);

impl SeenEnds {
    /// Notes an end, with the `last` version of its lease unless that has been removed.
    pub fn insert(&self, incarnation: IncarnationId, last: Option<&LeaseRecord>) {
        let mut ends = self.0.lock();
        if ends.len() >= MAX_ENDS_REMEMBERED {
            ends.pop_first();
        }
        let unread = LeaseEnd {
            incarnation,
            is_handed_over: false,
            is_last: false,
            gap_unix_ms: None,
            max_format: None,
        };
        let end = ends.entry(incarnation).or_insert(unread);
        if let Some(last) = last {
            end.is_handed_over |= last.is_handed_over;
            end.is_last |= last.is_last;
            end.gap_unix_ms = end.gap_unix_ms.max(last.gap_unix_ms());
            end.max_format = Some(last.max_format);
        }
    }

    fn proof(&self, incarnation: IncarnationId) -> Option<LeaseEnd> {
        self.0.lock().get(&incarnation).copied()
    }
}

#[roost_types::boxed]
impl Fence {
    /// Proof that the lease of `incarnation` has ended, if it has. The lease is read unless this
    /// host has seen its end before, so a dead host's thousand machines share one read.
    pub async fn lease_end(
        &self,
        incarnation: IncarnationId,
        class: Class,
    ) -> Result<Option<LeaseEnd>, FenceError> {
        if self.seen_ends.proof(incarnation).is_none() {
            self.read_lease(incarnation, class).await?;
        }
        Ok(self.seen_ends.proof(incarnation))
    }

    /// The same proof, if it takes no read.
    pub fn seen_end(&self, incarnation: IncarnationId) -> Option<LeaseEnd> {
        self.seen_ends.proof(incarnation)
    }

    /// Removes a lease. That takes proof of its end, because a missing lease counts as ended.
    pub async fn remove_lease(&self, end: LeaseEnd) -> Result<(), FenceError> {
        if let Some(unix_ms) = end.gap_unix_ms {
            self.record_gap(unix_ms).await?;
        }
        let layouts = Layout::possible(end.incarnation);
        let keys = Vec::from_iter(layouts.iter().map(|layout| layout.key(end.incarnation)));
        Ok(self.bucket.delete(&keys, Class::Background).await?)
    }

    /// Proof that the holder of `taker` may claim the machine in `last`: it has no owner, or that
    /// is the taker itself, or the owner's lease has ended.
    pub async fn vacancy<'a>(
        &self,
        last: &'a Record,
        taker: &Lease,
        class: Class,
    ) -> Result<Option<Vacancy<'a>>, FenceError> {
        let Some(machine) = last.machine() else { return Ok(None) };
        let is_vacant = match &machine.owner {
            Some(owner) if owner.id != taker.incarnation().id => {
                self.lease_end(owner.id, class).await?.is_some()
            }
            _ => true,
        };
        Ok(is_vacant.then_some(Vacancy(last)))
    }
}

#[roost_types::boxed]
impl Log {
    /// Like [`Log::tail`], but in one round trip and not four if the log ends with the release that
    /// `row` tells of. No row is made of a doomed claim, so that entry needs no confirming.
    pub async fn tail_as_in(
        &self,
        row: Option<&Row>,
        class: Class,
    ) -> Result<Option<Tail>, FenceError> {
        if let Some(row) = row.filter(|row| row.machine().is_some_and(|it| it.owner.is_none())) {
            let listing = self.objects_to_end(Position::default(), 1, class);
            let (objects, record) = futures::join!(listing, self.read(row.stamp, class));
            let objects = objects?;
            if let Ok(Some(record)) = record
                && record.is_fence
                && record.row(self.name()) == *row
                && last_entry(&objects) == Some(row.stamp)
                && objects.iter().all(|object| object.position <= record.next())
            {
                return Ok(Some(Tail { record, objects }));
            }
        }
        self.tail(class).await
    }

    /// Whether the machine's owner released it in each of `epochs`, so that it has only moved and
    /// has lost nothing. The entry at `since` is from no later than the first of them.
    pub async fn was_released_in(
        &self,
        epochs: Range<Epoch>,
        since: Position,
        class: Class,
    ) -> Result<bool, FenceError> {
        let Some(tail) = self.tail_from(since, class).await? else { return Ok(false) };
        let mut entries = fence_entries(&tail.objects);
        entries.insert(since);
        let mut next = epochs.start;
        for position in entries.into_iter().filter(|&position| position >= since) {
            let Some(record) = self.read(position, class).await? else { continue };
            if record.epoch == next && record.machine().is_some_and(|it| it.owner.is_none()) {
                next = next.next();
            }
            if next >= epochs.end || record.epoch > next {
                break;
            }
        }
        Ok(next >= epochs.end)
    }

    /// The latest epoch that the machine has reached from `from` by moves alone, with nothing lost.
    pub async fn moved_to(&self, from: Epoch, class: Class) -> Result<Epoch, FenceError> {
        let Some(tail) = self.tail_from(Position::default(), class).await? else { return Ok(from) };
        let Some(birth) = tail.record.machine().map(|it| it.birth.position) else {
            return Ok(from);
        };
        let mut released = BTreeSet::new();
        for &position in fence_entries(&tail.objects).range(birth..).rev() {
            let Some(record) = self.read(position, class).await? else { continue };
            if record.epoch < from {
                break;
            }
            if record.machine().is_some_and(|it| it.owner.is_none()) {
                released.insert(record.epoch);
            }
        }
        let mut reached = from;
        while reached < tail.record.epoch && released.contains(&reached) {
            reached = reached.next();
        }
        Ok(reached)
    }

    /// Makes sure that a takeover would land in a later generation than `stamp`, which the replica
    /// had before the tail was read. If not, it adds claims that leave the machine without an owner
    /// and returns `Fenced`, so that the caller reads the tail again.
    ///
    /// This is [`Log::pad_past`] for a machine that was imported in place of a lost log, or whose row
    /// was withdrawn before its log was put back. Each claim raises the epoch, as the lost ones may
    /// have. That would hide any other loss, so [`Log::check_reaches`] must have passed.
    pub async fn pad_machine_past(
        &self,
        Vacancy(last): &Vacancy<'_>,
        stamp: Position,
        class: Class,
    ) -> Result<Result<(), Fenced>, FenceError> {
        let is_behind = |last: &Record| last.next().generation <= stamp.generation;
        let Some(machine) = last.machine().filter(|_| last.stamp < stamp && is_behind(last)) else {
            return Ok(Ok(()));
        };
        self.fence.check_births(self.name(), class).await?;
        tracing::warn!(log = %self.name(), %stamp, "moving a log past entries that it has lost");
        let unowned = State::Machine(Box::new(Machine { owner: None, ..machine.clone() }));
        let mut last = (*last).clone();
        while is_behind(&last) {
            match self.write_claim(Some(&last), last.epoch.next(), unowned.clone(), class).await {
                Ok(writer) => last = writer.last().clone(),
                Err(Fenced) => break,
            }
        }
        Ok(Err(Fenced))
    }

    /// Claims a vacant machine in its next epoch. Otherwise this is like [`Log::claim`].
    pub async fn take_over(
        &self,
        Vacancy(last): Vacancy<'_>,
        state: State,
        class: Class,
    ) -> Result<Writer, Fenced> {
        let writer = self.write_claim(Some(last), last.epoch.next(), state, class).await?;
        if let Some(machine) = last.machine().filter(|machine| may_await_first_owner(last, machine))
        {
            let position = machine.birth.position;
            self.fence.note_owner(Intent { log: self.name().clone(), position });
        }
        Ok(writer)
    }
}

/// True for an import that has yet to have an owner, and seldom for any other machine. Each entry
/// that pads its log takes one generation and one epoch, while a release takes no epoch.
pub(crate) fn may_await_first_owner(last: &Record, machine: &Machine) -> bool {
    let generations = last.position.generation.saturating_sub(machine.birth.position.generation);
    machine.owner.is_none()
        && last.position.index == 0
        && last.epoch.0 == machine.receipt.epoch.0 + u64::from(generations)
}
