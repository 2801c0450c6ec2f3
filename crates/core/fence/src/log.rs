//! The fence: a numbered log for each name, written with `If-None-Match`.
//!
//! After any entry there is exactly one position at which the log can go on. The owner's next
//! commit and a taker's claim both try to create that object, and the bucket lets one of them.
//!
//! Old entries get deleted, which frees their positions again. Two rules keep a writer that was
//! paused from creating one of those and believing that it won:
//!
//! 1. An entry that changes the writer is never deleted. It sits exactly where the old writer's
//!    next commit would go, and so refuses that commit for ever.
//! 2. A taker, who may have aimed at an ordinary entry's position, confirms afterwards that what it
//!    created is the end of the log. So does whoever reads such a claim. [`crate::listing`] says
//!    when a listing shows that. An owner whose tombstone races its own commit is such a taker.

mod packed;
mod resign;

use bytes::Bytes;
use roost_chunks::PackId;
use roost_store::{Class, Condition, Part, StoreError};
use roost_types::codec::DecodeError;
use roost_types::{Epoch, Kind, LogName, Position, Safeguard};

pub use self::packed::PackedWriter;
use crate::entry::{self, FILLER, IS_FILLER, Suffix};
use crate::listing::{fence_entries, last_entry};
use crate::record::{Base, Record, State};
use crate::tuning::{
    CONFIRMING_LISTINGS, FIRST_READ_BYTES, MAX_FENCE_ENTRIES_RECALLED, TAIL_ATTEMPTS,
};
use crate::{Fence, FenceError};

/// See [`Writer::set_failure_observer`].
type Observer = Box<dyn Fn() + Send + Sync>;

/// One name's log.
#[derive(Clone)]
pub struct Log {
    pub(crate) fence: Fence,
    name: LogName,
}

/// The last entry of a log.
#[derive(Clone, Debug)]
pub struct Tail {
    /// What it says.
    pub record: Record,
    /// Every object that the log had when it was read, from where the reader began.
    pub objects: Vec<PackId>,
}

/// Someone else has the log now.
///
/// The entry that got this answer did not land, or else it landed and was then superseded.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("another host has taken over")]
pub struct Fenced;

impl Fence {
    /// The log of `name`.
    pub fn log(&self, name: LogName) -> Log {
        Log { fence: self.clone(), name }
    }
}

#[roost_types::boxed]
impl Log {
    /// Whose log it is.
    pub fn name(&self) -> &LogName {
        &self.name
    }

    /// The entry at `position`, as the pack that it also is.
    pub fn entry(&self, position: Position) -> PackId {
        PackId { log: self.name.clone(), position, side: None }
    }

    /// The last entry as of some moment during the call, unless the log is empty.
    pub async fn tail(&self, class: Class) -> Result<Option<Tail>, FenceError> {
        self.tail_from(Position::default(), class).await
    }

    /// The same, and cheaper if the log has got as far as `hint`. A wrong hint costs only time.
    pub async fn tail_near(
        &self,
        hint: Position,
        class: Class,
    ) -> Result<Option<Tail>, FenceError> {
        match self.tail_from(hint, class).await? {
            None if hint != Position::default() => self.tail(class).await,
            tail => Ok(tail),
        }
    }

    /// The last entry, unless the log has not got as far as `from`. Fence entries stay for ever, so
    /// only this costs the same however long a history the name has.
    pub async fn tail_from(
        &self,
        from: Position,
        class: Class,
    ) -> Result<Option<Tail>, FenceError> {
        let mut overtaken = None;
        for _ in 0..TAIL_ATTEMPTS {
            let mut objects = self.objects_to_end(from, 1, class).await?;
            let Some(last) = last_entry(&objects) else { return Ok(None) };
            let Some(record) = self.read(last, class).await? else { continue };
            // A record is redacted only after its tombstone, and a side object is written only
            // after the entry before it. One listing can have missed that later entry, but the next
            // cannot.
            let beyond = objects.last().filter(|object| object.position > record.next());
            if beyond.is_some() || matches!(record.state, State::Redacted(_)) {
                if overtaken.replace(last) == Some(last) {
                    let later = beyond.map_or("a tombstone".into(), ToString::to_string);
                    let evidence = format!("its log ends at {last}, but {later} was written later");
                    return Err(self.incomplete(evidence));
                }
                continue;
            }
            // Since the listing, that entry may have been collected and its position taken by a
            // paused taker's doomed claim. Nothing may be built on one of those.
            let is_doubtful = record.is_fence && last != Position::default();
            let is_end = match record.state {
                _ if !is_doubtful => true,
                // The first listing may lack fence entries that were made while it ran, and the
                // reader of a tombstone looks for earlier lives among them.
                State::Tombstone(_) => {
                    // Only a volume's or an image's is ever a claim from another writer. A machine's
                    // can only have come too late for a fence entry, which no listing misses.
                    let is_claim = matches!(self.name.kind, Kind::Volume | Kind::Image);
                    let listings = if is_claim { CONFIRMING_LISTINGS } else { 1 };
                    objects = self.objects_to_end(from, listings, class).await?;
                    last_entry(&objects) == Some(last)
                }
                _ => self.ends_at(last, class).await?,
            };
            if is_end {
                return Ok(Some(Tail { record, objects }));
            }
        }
        Err(StoreError::Busy.into())
    }

    /// The record at `position`, unless there is none or its base has been collected.
    pub async fn read(
        &self,
        position: Position,
        class: Class,
    ) -> Result<Option<Record>, FenceError> {
        let read_base = async |base: Option<Base>| match base {
            Some(base) => self.read_stored(base.position, base.bytes, class).await,
            None => Ok(None),
        };
        let (record, base) = match self.read_suffix(position, FIRST_READ_BYTES, class).await? {
            None => return Ok(None),
            Some(Suffix::Record(record, _)) => {
                let base = read_base(record.base).await?;
                (Some(record), base)
            }
            Some(Suffix::Needs(bytes, base)) => {
                let both =
                    futures::join!(self.read_stored(position, bytes, class), read_base(base));
                (both.0?, both.1?)
            }
        };
        let Some(mut record) = record else { return Ok(None) };
        let (Some(wanted), State::Machine(machine)) = (record.base, &mut record.state) else {
            return Ok(Some(record));
        };
        let base = base.filter(|base| base.nonce == wanted.nonce && base.base.is_none());
        if let Some(State::Machine(base)) = base.map(|base| base.state) {
            (machine.checkpoints, machine.shares) = (base.checkpoints, base.shares);
            machine.awaited = base.awaited;
            return Ok(Some(record));
        }
        // A base is collected or redacted only after a later entry has let go of it.
        match self.ends_at(position, class).await? {
            true => Err(self.malformed(wanted.position)),
            false => Ok(None),
        }
    }

    /// The record at `position` without what its base holds. It is probably in the last `bytes`.
    pub(crate) async fn read_stored(
        &self,
        position: Position,
        mut bytes: u64,
        class: Class,
    ) -> Result<Option<Record>, FenceError> {
        loop {
            match self.read_suffix(position, bytes, class).await? {
                None => return Ok(None),
                Some(Suffix::Record(record, _)) => return Ok(Some(record)),
                Some(Suffix::Needs(more, _)) => bytes = more,
            }
        }
    }

    #[roost_types::boxed]
    async fn read_suffix(
        &self,
        position: Position,
        bytes: u64,
        class: Class,
    ) -> Result<Option<Suffix>, FenceError> {
        let key = self.entry(position).key();
        let object = match self.fence.bucket.get(&key, Part::Suffix(bytes), class).await {
            Err(StoreError::NotFound) => return Ok(None),
            object => object?,
        };
        let suffix =
            entry::parse(&self.name, &object.bytes, self.fence.env.formats()).map_err(|cause| {
                self.fence.unreadable(key, if object.bytes == FILLER { IS_FILLER } else { cause })
            })?;
        let is_sound = match &suffix {
            Suffix::Record(record, _) => record.position == position,
            Suffix::Needs(more, _) => *more > bytes && *more <= object.size,
        };
        if is_sound { Ok(Some(suffix)) } else { Err(self.malformed(position)) }
    }

    fn malformed(&self, position: Position) -> FenceError {
        let cause = DecodeError::Malformed(Record::NAME);
        self.fence.unreadable(self.entry(position).key(), cause)
    }

    /// Whether something that `call` gave birth to has been deleted, after `since` and up to
    /// `tail`.
    ///
    /// A copy of the call that is still about must not create it again. The name may have had
    /// other lives meanwhile, so the last tombstone alone does not tell.
    pub async fn has_tombstone_of(
        &self,
        call: u32,
        tail: &Tail,
        since: Position,
    ) -> Result<bool, FenceError> {
        let is_it = |record: &Record| matches!(&record.state, State::Tombstone(tombstone) if tombstone.birth.is_some_and(|b| b.call() == call));
        let earlier = fence_entries(&tail.objects).into_iter().rev();
        let earlier = earlier
            .filter(|&fence_entry| since < fence_entry && fence_entry < tail.record.position);
        let reads = earlier
            .take(MAX_FENCE_ENTRIES_RECALLED)
            .map(|fence_entry| self.read_if_sound(fence_entry, Class::Waiting));
        let earlier = futures::future::try_join_all(reads).await?;
        Ok(is_it(&tail.record) || earlier.iter().flatten().any(is_it))
    }

    /// Whether a commit landed that was sent to `position`, and is no fence entry. This waits until the log
    /// has got so far. Only a fence entry can have taken its place, and none is ever deleted.
    pub async fn has_had_commit_at(&self, position: Position) -> bool {
        let settle = || async {
            if self.tail_from(position, Class::Background).await?.is_none() {
                return Ok(None);
            }
            let found = self.read_stored(position, FIRST_READ_BYTES, Class::Background).await?;
            Ok::<_, FenceError>(Some(found.is_none_or(|it| !it.is_fence)))
        };
        let mut failures = 0;
        loop {
            match settle().await {
                Ok(Some(has_landed)) => return has_landed,
                Err(error) if error.is_damage() => return false,
                Ok(None) | Err(_) => self.fence.back_off(failures).await,
            }
            failures += 1;
        }
    }

    /// Becomes the log's writer by writing a fence entry after `last`, the record that was read as
    /// its tail.
    ///
    /// Like every write here, this returns only once the outcome is certain, however long the
    /// bucket is away.
    ///
    /// # Panics
    /// If a machine lives in `last`. Its owner may still be answering, so it takes
    /// [`Log::take_over`].
    pub async fn claim(
        &self,
        last: Option<&Record>,
        epoch: Epoch,
        state: State,
        class: Class,
    ) -> Result<Writer, Fenced> {
        assert!(last.and_then(Record::machine).is_none(), "a machine is claimed with a vacancy");
        self.write_claim(last, epoch, state, class).await
    }

    pub(crate) async fn write_claim(
        &self,
        last: Option<&Record>,
        epoch: Epoch,
        mut state: State,
        class: Class,
    ) -> Result<Writer, Fenced> {
        last.inspect(|last| state.take_reserved_mark(last));
        let position = last.map(Record::next).unwrap_or_default();
        let nonce = self.fence.env.random();
        let record =
            Record { position, nonce, is_fence: true, stamp: position, epoch, state, base: None };
        self.create(Vec::new(), &record, class, false, None).await?;
        // Where the log had no writer, only a fence entry can have come next, and none is ever
        // deleted.
        if last.is_some_and(Record::has_writer) {
            let confirmed = self.confirm_is_last(position, class).await;
            confirmed.inspect_err(|Fenced| self.sweep_after(&record))?;
        }
        if record.birth().is_some_and(|birth| birth.position == position) {
            self.fence.note_birth(self.name.clone(), position);
        }
        let (log, share_mark) = (self.clone(), None);
        Ok(Writer {
            log,
            last: record,
            in_doubt: None,
            is_hedged: false,
            observer: None,
            is_marked_early: false,
            share_mark,
        })
    }

    /// Creates an entry. A write with no clear answer is sent again, unchanged, until there is one.
    pub(crate) async fn create(
        &self,
        pack: Vec<Bytes>,
        record: &Record,
        class: Class,
        is_hedged: bool,
        observer: Option<&Observer>,
    ) -> Result<(), Fenced> {
        let created = self.create_or_find(pack, record, class, is_hedged, observer).await;
        created.map_err(|_| {
            metrics::counter!("roost_fence_refused_total").increment(1);
            Fenced
        })
    }

    /// The same, but a refusal gives the nonce of the entry that is in the way, if that can be read.
    async fn create_or_find(
        &self,
        pack: Vec<Bytes>,
        record: &Record,
        class: Class,
        is_hedged: bool,
        observer: Option<&Observer>,
    ) -> Result<(), Option<u64>> {
        let key = self.entry(record.position).key();
        let mut body = pack;
        body.push(entry::trailer(&self.name, record, self.fence.env.formats().current()));
        let fenced = self.fence.env.upholds(Safeguard::Fence);
        let condition = if fenced { Condition::Absent } else { Condition::None };
        let mut failures = 0;
        loop {
            let (bucket, body, condition) = (&self.fence.bucket, body.clone(), condition.clone());
            let written = match is_hedged && failures == 0 {
                true => bucket.put_hedged(&key, body, condition, class).await,
                false => bucket.put(&key, body, condition, class).await,
            };
            let error = match written {
                Ok(_) => return Ok(()),
                Err(StoreError::Refused) => {
                    match self.read_stored(record.position, FIRST_READ_BYTES, class).await {
                        Ok(Some(found)) if found.nonce == record.nonce => return Ok(()),
                        Err(FenceError::Store(error)) => error,
                        found => return Err(found.ok().flatten().map(|it| it.nonce)),
                    }
                }
                Err(error) => error,
            };
            if matches!(error, StoreError::Unknown(_)) {
                // That copy may land after the next has, and has been collected.
                self.sweep_after(record);
            }
            tracing::debug!(key, %error, failures, "writing a log entry again");
            if let Some(observer) = observer.filter(|_| failures > 0) {
                observer();
            }
            self.fence.back_off(failures).await;
            failures += 1;
        }
    }

    pub(crate) async fn confirm_is_last(
        &self,
        position: Position,
        class: Class,
    ) -> Result<(), Fenced> {
        let mut failures = 0;
        while self.fence.env.upholds(Safeguard::Fence) {
            match self.ends_at(position, class).await {
                Ok(true) => break,
                Ok(false) => return Err(Fenced),
                Err(_) => self.fence.back_off(failures).await,
            }
            failures += 1;
        }
        Ok(())
    }
}

/// The right to append to a log, until someone claims it.
pub struct Writer {
    log: Log,
    last: Record,
    /// The commit that is on its way, or that was when its [`Writer::append`] was dropped.
    in_doubt: Option<Box<Record>>,
    is_hedged: bool,
    observer: Option<Observer>,
    /// Whether [`Writer::mark_progress_early`] has left a mark in the last entry's generation.
    is_marked_early: bool,
    /// The progress mark that was left only for the latest share, and goes with the next.
    share_mark: Option<PackId>,
}

#[roost_types::boxed]
impl Writer {
    /// The log.
    pub fn log(&self) -> &Log {
        &self.log
    }

    /// The last entry that this writer committed.
    pub fn last(&self) -> &Record {
        &self.last
    }

    /// Says whether others are queueing for its commits. If so each is sent twice at once, which
    /// makes it quicker. The copies are the same bytes under the same condition, as any repeat is.
    pub fn set_hedged(&mut self, is_hedged: bool) {
        self.is_hedged = is_hedged;
    }

    /// Tells `observer` whenever the write of a commit has failed again. One failure is not told,
    /// since it may be chance, or a timeout that was too short for a narrow link.
    pub fn set_failure_observer(&mut self, observer: impl Fn() + Send + Sync + 'static) {
        self.observer = Some(Box::new(observer));
    }

    /// Commits `state`, and the `pack` that it refers to, in one write at `self.last().next()`.
    ///
    /// Returns the objects that were needed before and never will be again. If this is dropped, the
    /// commit may still land, and only [`Writer::delete`] may follow.
    pub async fn append(
        &mut self,
        pack: Vec<Bytes>,
        epoch: Epoch,
        state: State,
        class: Class,
    ) -> Result<Vec<PackId>, Fenced> {
        let position = self.last.next();
        let is_updated = matches!((&self.last.state, &state),
            (State::Machine(old), State::Machine(new)) if old.is_shown_unlike(new));
        let stamp =
            if epoch == self.last.epoch && !is_updated { self.last.stamp } else { position };
        let nonce = self.log.fence.env.random();
        let format = self.log.fence.env.formats().current();
        // No listing may hide a second claim from a taker that has seen the end of the first lease.
        let is_fence = matches!((&self.last.state, &state),
            (State::Machine(old), State::Machine(new)) if old.owner != new.owner);
        assert!(!is_fence || pack.is_empty(), "a fence entry carries no chunks");
        let base = entry::base_after(&self.log.name, &self.last, &state, format);
        let base = base.filter(|_| !is_fence);
        let record = Record { position, nonce, is_fence, stamp, epoch, state, base };

        let name = &self.log.name;
        let (mut dropped, kept) = (self.last.packs(name), record.packs(name));
        dropped.extend((!self.last.is_fence).then(|| self.log.entry(self.last.position)));
        // Collection rests on this: any other pack may have been deleted, or be about to be.
        let is_new = |pack: &PackId| pack.log == *name && pack.position == position;
        let revived = kept.iter().find(|pack| !is_new(pack) && !dropped.contains(pack));
        assert_eq!(revived, None, "{name} refers at {position} to a pack that it had let go of");

        assert!(self.in_doubt.is_none(), "{name} has a commit in doubt at {position}");
        let sent = self.in_doubt.insert(record.into());
        let created =
            self.log.create(pack, sent, class, self.is_hedged, self.observer.as_ref()).await;
        let record = *self.in_doubt.take().expect("it was put there above");
        // The side packs cannot simply be deleted, since the entry may have landed all the same.
        created.inspect_err(|Fenced| self.log.sweep_after(&record))?;
        self.log.note_acknowledged(&record);
        let before = std::mem::replace(&mut self.last, record);
        let owns = |pack: &PackId| before.birth().is_some_and(|birth| birth.owns(name, pack));
        dropped.retain(|pack| owns(pack) && !kept.contains(pack));
        let mut dropped = Vec::from_iter(dropped);
        self.is_marked_early &= position.index > 0;
        // If this entry were lost unnoticed, the packs that its forks read would be collected.
        let opens_share = self.last.shares().iter().any(|it| it.id == position);
        if self.log.is_mark_due(&self.last, &dropped, self.is_marked_early) {
            self.log.mark_progress(&self.last);
        } else if opens_share {
            dropped.extend(self.share_mark.replace(self.log.mark_progress(&self.last)));
        }
        Ok(dropped)
    }

    /// If the last entry is its generation's first, leaves now the progress mark that would
    /// otherwise follow the commit which drops it. This may be given up at any point.
    pub async fn mark_progress_early(&mut self) {
        if self.last.position.index == 0 && self.log.write_progress_mark(&self.last).await.is_ok() {
            self.is_marked_early = true;
        }
    }
}
