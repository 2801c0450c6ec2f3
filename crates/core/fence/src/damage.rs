//! Noticing that the bucket has lost or spoilt something, and deleting a log that cannot be read.
//!
//! A log's last entry is all that a reader needs, so a log that has lost its last entries would
//! pass for an older one. That is what a copy of a live bucket holds: entries are collected between
//! the copier's listing and its reads. Three kinds of evidence give it away, and a reader finds the
//! first two in the listing that it makes anyway:
//!
//! - a *progress mark*, an empty object that a writer leaves now and then, past the log's end;
//! - a pack that the last entry refers to, and that is not there;
//! - an intent record in the index that says that its birth landed, with no such entry.
//!
//! A machine has three more: its volume's log in a later epoch, a row in a host's replica from past
//! its log's end, and an import's intent record that tells of an owner which its log lacks.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use bytes::Bytes;
use futures::{StreamExt, stream};
use parking_lot::Mutex;
use roost_chunks::PackId;
use roost_store::{Class, Condition, Part, StoreError};
use roost_types::codec::DecodeError;
use roost_types::{Epoch, Instant, Kind, LogName, Position, Row, Value};

use crate::entry::{FILLER, IS_FILLER};
use crate::index::Intent;
use crate::listing::{MAY_FENCE_TAG, PROGRESS_TAG, last_entry};
use crate::log::{Fenced, Log, Tail};
use crate::record::{Birth, Machine, Record, Share, State, Tombstone};
use crate::takeover::may_await_first_owner;
use crate::tuning::{
    CONTROL_READS, FIRST_READ_BYTES, LOGS_AT_ONCE, LONGEST_THROTTLING, MAX_WARNINGS,
    OBJECT_FAILURES, WARN_INTERVAL,
};
use crate::{Fence, FenceError};

/// A progress mark follows the entry with this index, and then each one with twice the index.
const FIRST_REGULAR_MARK: u64 = 16;

/// When each damaged object was last warned of.
#[derive(Default)]
pub(crate) struct Warnings(Mutex<BTreeMap<String, Instant>>);

/// The present spell of reads that were throttled, or were shed by a limiter which the throttling has slowed.
#[derive(Default)]
pub(crate) struct Throttled(Mutex<Option<Spell>>);

struct Spell {
    /// When it began, or when one of its objects last proved sound.
    stuck_since: Instant,
    last: Instant,
    /// Its objects, and whether each has been read since.
    objects: BTreeMap<String, bool>,
}

impl Throttled {
    /// Notes that a read of `what` was throttled from when it `began`. Says for how long no such object has been read.
    fn note(&self, what: String, began: Instant, now: Instant) -> Duration {
        let mut spell = self.0.lock();
        spell.take_if(|it| it.last + LONGEST_THROTTLING <= began);
        let new = || Spell { stuck_since: began, last: now, objects: BTreeMap::new() };
        let spell = spell.get_or_insert_with(new);
        spell.last = now;
        spell.objects.entry(what).or_default();
        now - spell.stuck_since
    }

    /// Notes that `what` has been read. Each object counts once, so that the spell has an end.
    fn note_read(&self, what: impl std::fmt::Display, now: Instant) {
        let mut spell = self.0.lock();
        spell.take_if(|it| it.last + LONGEST_THROTTLING <= now);
        if let Some(spell) = &mut *spell
            && let Some(is_read @ false) = spell.objects.get_mut(&what.to_string())
        {
            (*is_read, spell.stuck_since) = (true, now);
        }
    }
}

impl FenceError {
    /// Whether the bucket has lost or spoilt something, so that trying again will not help.
    pub fn is_damage(&self) -> bool {
        !matches!(self, Self::Store(_))
    }

    pub(crate) fn is_filler(&self) -> bool {
        matches!(self, Self::Unreadable { cause, .. } if *cause == IS_FILLER)
    }
}

#[roost_types::boxed]
impl Fence {
    /// Counts an unreadable object, and warns of it unless that was done lately.
    pub(crate) fn warn_of(&self, key: &str, why: impl std::fmt::Display) {
        metrics::counter!("roost_unreadable_objects_total").increment(1);
        let (now, mut warned) = (self.env.now(), self.warnings.0.lock());
        warned.retain(|_, at| now < *at + WARN_INTERVAL);
        if warned.len() < MAX_WARNINGS && !warned.contains_key(key) {
            warned.insert(key.to_owned(), now);
            tracing::warn!(key, %why, "the bucket is damaged; `roost fsck` says what to do");
        }
    }

    /// Does `reading`, of `what`. Gives None if the store keeps failing that while it serves other
    /// reads, so that one object need not hold up work that has to get through many.
    ///
    /// A busy store throttles sound objects too. So that is an error, for the caller to try again, until
    /// no such try has worked for [`LONGEST_THROTTLING`]. The listing that named the object then shows that the
    /// store serves other reads. More of them would only be shed, by a limiter that the throttling has slowed.
    pub async fn unless_store_fails_it<T, F: Future<Output = Result<T, FenceError>>>(
        &self,
        what: impl std::fmt::Display,
        class: Class,
        reading: impl Fn() -> F,
    ) -> Result<Option<T>, FenceError> {
        let (began, mut failures) = (self.env.now(), 0);
        loop {
            let error = match reading().await {
                Err(FenceError::Store(
                    error @ (StoreError::Unknown(_) | StoreError::Unreachable(_)),
                )) => error,
                Err(FenceError::Store(error @ StoreError::Busy))
                    if self.throttled.note(what.to_string(), began, self.env.now())
                        >= LONGEST_THROTTLING =>
                {
                    self.warn_of(&what.to_string(), error);
                    return Ok(None);
                }
                Err(error) => return Err(error),
                Ok(read) => {
                    self.throttled.note_read(&what, self.env.now());
                    return Ok(Some(read));
                }
            };
            for _ in 0..CONTROL_READS {
                self.bucket.get(crate::fleet::KEY, Part::Whole, class).await?;
            }
            failures += 1;
            if failures == OBJECT_FAILURES {
                self.warn_of(&what.to_string(), error);
                return Ok(None);
            }
        }
    }

    /// One of `packs` that is not in the bucket, if there is any. It lists each log that they are of.
    pub async fn first_missing(
        &self,
        mut packs: BTreeSet<PackId>,
        class: Class,
    ) -> Result<Option<PackId>, FenceError> {
        let firsts: BTreeMap<_, _> =
            packs.iter().rev().map(|pack| (pack.log.clone(), pack.position)).collect();
        let list = |(log, from)| async move { self.log(log).objects(from, class).await };
        let mut listings = stream::iter(firsts).map(list).buffer_unordered(LOGS_AT_ONCE);
        while let Some(listed) = listings.next().await {
            listed?.iter().for_each(|pack| _ = packs.remove(pack));
        }
        for pack in packs {
            match self.bucket.get(&pack.key(), Part::Suffix(1), class).await {
                Err(StoreError::NotFound) => return Ok(Some(pack)),
                found => drop(found?),
            }
        }
        Ok(None)
    }

    /// The error for an object that cannot be read, which is also counted and warned of.
    pub(crate) fn unreadable(&self, key: String, cause: DecodeError) -> FenceError {
        if cause != IS_FILLER {
            self.warn_of(&key, &cause);
        }
        FenceError::Unreadable { key, cause }
    }
}

/// What can be made of a log whose end is unreadable or missing.
#[derive(Debug)]
pub struct Remains {
    /// The last record that can be read. Whatever it says may have changed since.
    pub readable: Option<Record>,
    /// The entries after it, last first, and whether each is a filler.
    unreadable: Vec<(Position, bool)>,
    objects: Vec<PackId>,
    /// The replica's row, if that is from an entry which has been lost.
    lost: Option<Row>,
}

impl Remains {
    /// The birth of what lived here last, as far as can be told.
    pub fn birth(&self) -> Birth {
        let position = self.readable.as_ref().map(Record::next).unwrap_or_default();
        self.readable.as_ref().and_then(Record::birth).unwrap_or(Birth { position, nonce: 0 })
    }

    /// An epoch that no lost entry can have passed. Each entry adds at most one, and a generation
    /// has at most twice as many entries as its last progress mark shows.
    fn highest_epoch(&self) -> Epoch {
        let (known, epoch) = (self.readable.as_ref())
            .map_or_else(Default::default, |record| (record.position.generation, record.epoch));
        let since = self.objects.iter().map(|object| object.position);
        let lengths: BTreeMap<_, _> =
            since.filter(|it| it.generation >= known).map(|it| (it.generation, it.index)).collect();
        let entries = lengths.values().map(|index| 2 * index.max(&FIRST_REGULAR_MARK) + 1);
        // The generations up to a lost row's have left no marks, and count as short ones.
        let lost = self.lost.as_ref();
        let unmarked = lost.map_or(0, |row| row.stamp.generation.saturating_sub(known) + 1);
        let epoch = lost.and_then(Row::machine).map_or(epoch, |row| row.epoch.max(epoch));
        Epoch(epoch.0 + entries.sum::<u64>() + u64::from(unmarked) * (2 * FIRST_REGULAR_MARK + 1))
    }
}

#[roost_types::boxed]
impl Log {
    /// The error for a log that lacks entries, which is also counted and warned of.
    pub fn incomplete(&self, evidence: String) -> FenceError {
        let error = FenceError::Incomplete { log: self.name().clone(), evidence };
        self.fence.warn_of(&self.name().prefix(), &error);
        error
    }

    /// Whether to leave a lasting progress mark after `record`.
    ///
    /// One is due when the generation's first entry is `dropped`, since the log could then pass for
    /// one that this writer never wrote to. That is not so if the entry `is_marked_early`. The
    /// others are so far apart that they cost next to nothing.
    pub(crate) fn is_mark_due(
        &self,
        record: &Record,
        dropped: &[PackId],
        is_marked_early: bool,
    ) -> bool {
        let Position { generation, index } = record.position;
        let first = self.entry(Position { generation, index: 0 });
        let drops_first = dropped.contains(&first) && !is_marked_early;
        drops_first || index >= FIRST_REGULAR_MARK && index.is_power_of_two()
    }

    /// Begins to leave a progress mark after `record`, which has been committed, and returns it.
    pub(crate) fn mark_progress(&self, record: &Record) -> PackId {
        let mark = PackId { side: Some(PROGRESS_TAG), ..self.entry(record.next()) };
        let key = mark.key();
        self.fence.leave_evidence(move |fence| {
            let key = key.clone();
            async move {
                fence.bucket.put(&key, vec![], Condition::None, Class::Suspend).await.map(drop)
            }
        });
        mark
    }

    /// Makes one attempt to leave a progress mark after `record`, which has been committed.
    pub(crate) async fn write_progress_mark(&self, record: &Record) -> Result<(), StoreError> {
        let key = PackId { side: Some(PROGRESS_TAG), ..self.entry(record.next()) }.key();
        self.fence.bucket.put(&key, vec![], Condition::None, Class::Suspend).await.map(drop)
    }

    /// Fails if one of `packs`, which `tail` refers to, is this log's and is gone. Either it was
    /// lost, or a later entry dropped it and that entry was lost, and then the other pages are out
    /// of date.
    ///
    /// This calls the bucket only if the tail's listing, which must be of the whole log, lacks a
    /// pack.
    pub async fn check_packs(
        &self,
        tail: &Tail,
        packs: impl Iterator<Item = PackId>,
        class: Class,
    ) -> Result<(), FenceError> {
        let listed: BTreeSet<_> = tail.objects.iter().collect();
        let unlisted: BTreeSet<_> =
            packs.filter(|pack| pack.log == *self.name() && !listed.contains(pack)).collect();
        for pack in unlisted {
            match self.fence.bucket.get(&pack.key(), Part::Suffix(1), class).await {
                Ok(_) => {}
                // If the log has gone on, the pack was rightly collected, and a claim will be
                // refused.
                Err(StoreError::NotFound) if !self.ends_at(tail.record.position, class).await? => {
                    break;
                }
                Err(StoreError::NotFound) => {
                    return Err(self.incomplete(format!("its last entry needs {pack}")));
                }
                Err(error) => return Err(error.into()),
            }
        }
        Ok(())
    }

    /// The last entry that one listing shows, unless it is damaged or has been collected since. That
    /// is enough for evidence, and quicker than a tail.
    pub async fn recent_entry(&self, class: Class) -> Result<Option<Record>, FenceError> {
        let Some(last) = last_entry(&self.objects(Position::default(), class).await?) else {
            return Ok(None);
        };
        match self.read(last, class).await {
            Err(error) if error.is_damage() => Ok(None),
            read => read,
        }
    }

    /// Fails if the machine in `last` has lost an epoch in which it wrote `volume`, an entry of its
    /// volume's log. A takeover would use that epoch again, and so hide the loss. Returns `Fenced`
    /// if the log has only gone on since it was listed.
    pub async fn check_reaches_volume(
        &self,
        last: &Record,
        volume: &Record,
        class: Class,
    ) -> Result<Result<(), Fenced>, FenceError> {
        let holder = volume.volume().and_then(|volume| volume.holder.as_ref());
        if volume.epoch <= last.epoch || holder.is_none_or(|it| Some(it.birth) != last.birth()) {
            return Ok(Ok(()));
        }
        if !self.ends_at(last.position, class).await? {
            return Ok(Err(Fenced));
        }
        let epoch = volume.epoch;
        Err(self
            .incomplete(format!("its log ends before epoch {epoch}, in which it had its volume")))
    }

    /// Fails if the machine in `last` has lost the entry behind `row`, which the replica had before
    /// the tail was read. Returns `Fenced` if the log has only gone on since it was listed.
    ///
    /// This calls the bucket only if the row is from past `last`.
    pub async fn check_reaches(
        &self,
        last: &Record,
        row: &Row,
        class: Class,
    ) -> Result<Result<(), Fenced>, FenceError> {
        let Some(machine) = last.machine().filter(|_| row.stamp > last.position) else {
            return Ok(Ok(()));
        };
        // A row that was withdrawn, and perhaps listed again, has a stamp just past its entry's.
        // That may be past a fence entry, where no other row can be.
        let is_withdrawal = row.value == Value::Gone && row.stamp.index == last.stamp.index + 1;
        if row.stamp.generation == last.stamp.generation
            && (is_withdrawal || last.is_fence || row.value == last.row(self.name()).value)
        {
            return Ok(Ok(()));
        }
        if self.is_fresh_import(last, machine, class).await? {
            return Ok(Ok(()));
        }
        if !self.ends_at(last.position, class).await? {
            return Ok(Err(Fenced));
        }
        let (end, stamp) = (last.position, row.stamp);
        Err(self.incomplete(format!("its log ends at {end}, but the hosts have seen {stamp}")))
    }

    /// Whether the `machine` in `last` has never had an owner, as far as its log, its intent record
    /// and its volume's log show. Only an import is born so, and a row from past it is then a lost life's.
    async fn is_fresh_import(
        &self,
        last: &Record,
        machine: &Machine,
        class: Class,
    ) -> Result<bool, FenceError> {
        if !self.shows_no_owner(last, machine, class).await? {
            return Ok(false);
        }
        let intent = Intent { log: self.name().clone(), position: machine.birth.position };
        if self.fence.has_had_owner(&intent, class).await? {
            return Ok(false);
        }
        let Some(volume) = &machine.settings.volume else { return Ok(true) };
        let tail = self.fence.log(LogName::volume(volume)).tail(class).await?;
        Ok(tail.is_none_or(|tail| tail.record.epoch <= machine.receipt.epoch))
    }

    /// Whether the log has every entry of the `machine` in `last`, and none of them names an owner.
    async fn shows_no_owner(
        &self,
        last: &Record,
        machine: &Machine,
        class: Class,
    ) -> Result<bool, FenceError> {
        // A taker may have begun to pad the log, with one entry in each generation.
        let mut entry = Some(last.clone());
        loop {
            let is_unowned = |it: &Record| it.machine().is_some_and(|it| it.owner.is_none());
            let Some(position) = entry.filter(is_unowned).map(|it| it.position) else {
                return Ok(false);
            };
            if position == machine.birth.position {
                return Ok(true);
            }
            let generation = position.generation.checked_sub(1).filter(|_| position.index == 0);
            let Some(generation) = generation else { return Ok(false) };
            entry = self.read(Position { generation, index: 0 }, class).await?;
        }
    }

    /// Fails if `last` is of an import that has lost every entry of its owners. Returns `Fenced` if
    /// the log has only gone on since it was listed.
    ///
    /// This seldom calls the bucket for a machine whose log shows that it has had an owner.
    pub async fn check_reaches_first_owner(
        &self,
        last: &Record,
        class: Class,
    ) -> Result<Result<(), Fenced>, FenceError> {
        let Some(machine) = last.machine().filter(|it| may_await_first_owner(last, it)) else {
            return Ok(Ok(()));
        };
        let intent = Intent { log: self.name().clone(), position: machine.birth.position };
        if !self.fence.has_had_owner(&intent, class).await?
            || !self.shows_no_owner(last, machine, class).await?
        {
            return Ok(Ok(()));
        }
        // The note follows the claim, so this listing has that claim unless it was lost.
        if !self.ends_at(last.position, class).await? {
            return Ok(Err(Fenced));
        }
        Err(self
            .incomplete("its log ends as it was imported, but it has had an owner since".into()))
    }

    /// What is left of a machine's log that can be read, or None unless [`Log::check_reaches`] finds
    /// that it has lost the entry behind `row`.
    pub async fn remains_before(
        &self,
        row: &Row,
        class: Class,
    ) -> Result<Option<Remains>, FenceError> {
        let Some(Tail { record, objects }) = self.tail(class).await? else { return Ok(None) };
        match self.check_reaches(&record, row, class).await {
            Err(FenceError::Incomplete { .. }) => {
                let (readable, lost) = (Some(record), Some(row.clone()));
                Ok(Some(Remains { readable, unreadable: Vec::new(), objects, lost }))
            }
            checked => checked.map(|_| None),
        }
    }

    /// The record at `position`, or None if there is none or it is damaged.
    pub async fn read_if_sound(
        &self,
        position: Position,
        class: Class,
    ) -> Result<Option<Record>, FenceError> {
        match self.read(position, class).await {
            Err(FenceError::Unreadable { cause: DecodeError::Malformed(_), .. }) => Ok(None),
            read => read,
        }
    }

    /// What is left of this log, or None if its tail can be read. An entry that another version of
    /// Roost wrote is not damaged, and stays an error.
    pub async fn remains(&self, class: Class) -> Result<Option<Remains>, FenceError> {
        let objects = self.objects(Position::default(), class).await?;
        let mut remains = Remains { readable: None, unreadable: Vec::new(), objects, lost: None };
        for entry in remains.objects.iter().rev().filter(|object| object.side.is_none()) {
            // An entry that is kept only for its pages may have outlived its base. Its checkpoints
            // are of no use now, and the pins say which shares are.
            let read = match self.read(entry.position, class).await {
                Ok(None) => self.read_stored(entry.position, FIRST_READ_BYTES, class).await,
                read => read,
            };
            match read {
                Ok(None) => return Err(StoreError::Busy.into()),
                Ok(record) => {
                    remains.readable = record;
                    break;
                }
                Err(error @ FenceError::Unreadable { cause: DecodeError::Malformed(_), .. }) => {
                    remains.unreadable.push((entry.position, error.is_filler()));
                }
                Err(error) => return Err(error),
            }
        }
        // After the listing, so that what was listed is not newer than the damage that is found.
        match self.tail(class).await {
            Ok(_) => Ok(None),
            Err(error) if error.is_damage() => Ok(Some(remains)),
            Err(error) => Err(error),
        }
    }

    /// Ends a damaged log with a tombstone. The caller must know that no writer is answering.
    ///
    /// An unreadable entry may or may not be a fence entry, so there are two positions at which a
    /// paused writer could go on. A filler takes the first and the tombstone takes the second, and
    /// the entry itself is kept. Until the tombstone has landed the log is still damaged, so this
    /// may be cut short anywhere.
    pub async fn delete_damaged(
        &self,
        remains: &Remains,
        class: Class,
    ) -> Result<Result<Record, Fenced>, FenceError> {
        let bucket = &self.fence.bucket;
        for &(position, _) in remains.unreadable.iter().filter(|(_, is_filler)| !is_filler) {
            let key = PackId { side: Some(MAY_FENCE_TAG), ..self.entry(position) }.key();
            bucket.put(&key, Vec::new(), Condition::None, class).await?;
        }
        let (last, is_closed) = match (remains.unreadable.first(), &remains.readable) {
            (Some(&last), _) => last,
            (None, Some(record)) => (record.position, record.is_fence),
            (None, None) => return Ok(Err(Fenced)),
        };
        let end = Position { index: last.index + u64::from(!is_closed), ..last };
        if !is_closed {
            let filler = vec![Bytes::from_static(FILLER)];
            match bucket.put(&self.entry(end).key(), filler, Condition::Absent, class).await {
                Err(StoreError::Refused) => return Ok(Err(Fenced)),
                written => drop(written?),
            }
        }
        // Like a claim, the filler may have landed on a position that had been collected.
        if !self.ends_at(end, class).await? {
            return Ok(Err(Fenced));
        }

        let mut position = Position { generation: end.generation + 1, index: 0 };
        if let Some(beyond) = remains.objects.last().filter(|object| object.position > position) {
            position.generation = beyond.position.generation + 1;
        }
        let state = State::Tombstone(self.tombstone_of(remains, class).await?);
        let (nonce, epoch) = (self.fence.env.random(), remains.highest_epoch());
        assert!(remains.readable.as_ref().is_none_or(|record| record.epoch < epoch));
        let tombstone =
            Record { position, nonce, is_fence: true, stamp: position, epoch, state, base: None };
        // If this host dies before telling anyone, the reconciler finds the tombstone by this
        // intent record.
        self.fence.write_intent(&Intent { log: self.name().clone(), position }, class).await?;
        let landed = async {
            self.create(Vec::new(), &tombstone, class, false, None).await?;
            self.confirm_is_last(position, class).await
        };
        Ok(landed.await.map(|()| tombstone))
    }

    /// Revokes a token whose log has been lost, and returns its tombstone's position. That is where
    /// it would have been anyway, so the token stays revoked if its birth is put back.
    pub async fn delete_lost_token(&self, class: Class) -> Result<Position, FenceError> {
        assert_eq!(self.name().kind, Kind::Token, "any other log may have gone further");
        let position = Position { generation: 1, index: 0 };
        let birth = Some(Birth { position: Position::default(), nonce: 0 });
        let state = State::Tombstone(Tombstone { birth, ..Tombstone::default() });
        let (nonce, epoch) = (self.fence.env.random(), Epoch::default());
        let tombstone =
            Record { position, nonce, is_fence: true, stamp: position, epoch, state, base: None };
        self.fence.write_intent(&Intent { log: self.name().clone(), position }, class).await?;
        // Whoever wins, it is a tombstone.
        let (Ok(()) | Err(Fenced)) = self.create(Vec::new(), &tombstone, class, false, None).await;
        Ok(position)
    }

    /// The shares were in the entry that was lost, so they are made again from the pins. Each keeps
    /// all that the log held when it was made. No fork is born later, since each reads the log
    /// first.
    async fn tombstone_of(&self, remains: &Remains, class: Class) -> Result<Tombstone, FenceError> {
        let birth = remains.birth();
        let readable = remains.readable.as_ref();
        let parent = || readable?.image()?.parent.clone();
        let origin = readable.and_then(Record::origin).cloned().or_else(parent);
        let mut ids = self.fence.pinned_shares(self.name(), class).await?;
        ids.extend(readable.into_iter().flat_map(Record::shares).map(|share| share.id));
        let is_image = self.name().kind == Kind::Image;
        // A machine of an image reads only one entry of its log, and so can still be born.
        ids.extend(is_image.then_some(birth.position));
        let shares = ids.range(birth.position..).map(|&id| {
            let kept = (remains.objects.iter())
                .filter(|pack| birth.owns(self.name(), pack) && (is_image || pack.position <= id));
            let packs = kept.map(|pack| (pack.position, pack.side)).collect();
            Share { id, open: false, packs, inherits: origin.is_some() }
        });
        Ok(Tombstone::new(Some(birth), shares.collect(), origin))
    }

    /// Replaces with fillers the damaged entries among `objects`, once no fork reads their chunks.
    pub(crate) async fn erase_damaged(
        &self,
        objects: impl Iterator<Item = &PackId>,
    ) -> Result<(), FenceError> {
        let damaged: Vec<_> = objects.filter(|object| object.side == Some(MAY_FENCE_TAG)).collect();
        for tag in damaged {
            let (key, filler) = (self.entry(tag.position).key(), vec![Bytes::from_static(FILLER)]);
            self.fence.bucket.put(&key, filler, Condition::None, Class::Background).await?;
        }
        Ok(())
    }
}
