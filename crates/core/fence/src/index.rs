//! The index of births, and what became of each.
//!
//! An intent record is written before every birth and removed only when nothing but fence entries
//! is left of that life. So listing the index finds every machine and volume, whether or not a
//! replica has heard of it, and every tombstone that still has something to collect.
//!
//! An intent record is empty at first, and is given a body once its birth has landed. That tells a
//! creation which was cut short from a log which has been lost. That of an imported machine is given
//! another once the machine has had an owner, which tells a log that has lost all but its birth from
//! a second import.
//!
//! A record outlasts its life until that has been collected, and a row of that life would pass for right
//! meanwhile. So it is marked `deleted` beside a machine's tombstone, and whenever forks keep it in the
//! index. The mark only says that the log must be read: a delete can fail after its mark has landed.

use std::collections::BTreeSet;
use std::pin::pin;
use std::sync::atomic::AtomicUsize;

use futures::future::Either;
use futures::{Stream, StreamExt, TryStreamExt, future, stream};
use roost_store::{Class, Condition, Part, StoreError};
use roost_types::tuning::REQUEST_DEADLINE;
use roost_types::{Epoch, Kind, LogName, Name, Position};

use crate::log::{Fenced, Tail};
use crate::record::{Birth, Record, State, Tombstone};
use crate::tuning::{INDEX_PART_INTENTS, INDEX_PARTS_AT_ONCE, SWEEP_DELAYS};
use crate::{Fence, FenceError};

/// What an intent record says. A listing tells these apart by their lengths, and a record only ever
/// gets a longer one.
const BORN: &str = "born";
const OWNED: &str = "owned";
const DELETED: &str = "deleted";
const _: () = assert!(BORN.len() < OWNED.len() && OWNED.len() < DELETED.len());

/// Says that something was, or is about to be, born at a position of a log.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Intent {
    /// The log.
    pub log: LogName,
    /// Where the birth goes.
    pub position: Position,
}

/// A 256th of the index, so that hosts can divide the reading of it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Shard(pub u8);

impl Shard {
    /// How many shards there are.
    pub const COUNT: usize = 1 << u8::BITS;

    /// Every shard, in order.
    pub fn all() -> impl Iterator<Item = Self> {
        (0..=u8::MAX).map(Self)
    }

    /// The shard that has every intent record of `name`.
    pub fn of(name: &Name) -> Self {
        Self(blake3::hash(name.as_str().as_bytes()).as_bytes()[0])
    }

    /// What the keys of its intent records start with.
    pub fn prefix(self) -> String {
        format!("index/{:x}/{:x}/", self.0 >> 4, self.0 & 15)
    }
}

impl Intent {
    /// The shard that has every intent record of this name.
    pub fn shard(&self) -> Shard {
        Shard::of(&self.log.name)
    }

    /// Its key.
    pub fn key(&self) -> String {
        let LogName { kind, name } = &self.log;
        format!("{}{}.{name}.{}", self.shard().prefix(), kind.as_str(), self.position)
    }

    /// Reads what [`Intent::key`] wrote.
    pub fn parse(key: &str) -> Option<Self> {
        let mut parts = key.rsplit('/').next()?.split('.');
        let word = parts.next()?;
        let kind = Kind::ALL.into_iter().find(|kind| kind.as_str() == word)?;
        let log = LogName { kind, name: parts.next()?.parse().ok()? };
        Some(Self { log, position: Position::parse(parts.next()?)? })
    }
}

/// What a listing of some shards of the index shows.
#[derive(Default)]
pub struct IndexListing {
    /// The shards.
    pub shards: BTreeSet<Shard>,
    /// Their every intent record, sorted.
    pub intents: Vec<Intent>,
    /// Those of them that do not say that their birth has landed.
    pub unnoted: BTreeSet<Intent>,
    /// Those that say that their life has been deleted, or was about to be.
    pub deleted: BTreeSet<Intent>,
}

impl IndexListing {
    /// The last intent record of each log, unless that is marked as deleted.
    pub fn undeleted(&self) -> impl Iterator<Item = &Intent> {
        let lasts = self.intents.chunk_by(|a, b| a.log == b.log).filter_map(<[_]>::last);
        lasts.filter(|last| !self.deleted.contains(last))
    }
}

/// What became of a birth.
#[derive(Debug)]
pub enum BirthOutcome {
    /// It has not landed, but still could.
    Pending,
    /// It landed, and this is the log's tail.
    Alive(Tail),
    /// It was deleted, or lost its position for good. This is the log's tail.
    Over(Tail),
}

#[roost_types::boxed]
impl Fence {
    /// Writes the intent record that must exist before a birth is attempted.
    ///
    /// This fails if an earlier birth landed there and its log has been lost. Otherwise a new
    /// machine would begin again at the lost one's epoch, and so be open to the lost one's tokens.
    pub async fn write_intent(&self, intent: &Intent, class: Class) -> Result<(), FenceError> {
        self.recent_intents.note(&intent.log);
        match self.bucket.put(&intent.key(), Vec::new(), Condition::Absent, class).await {
            Err(StoreError::Refused) => self.check_birth(intent, class).await,
            written => Ok(written.map(drop)?),
        }
    }

    /// Notes in an intent record, in the background, that its birth has landed.
    pub(crate) fn note_birth(&self, log: LogName, position: Position) {
        let intent = Intent { log, position };
        self.leave_evidence(move |fence| {
            let intent = intent.clone();
            async move { fence.write_birth_note(&intent, Class::Suspend).await }
        });
    }

    /// Notes in `intent` that its birth has landed, unless it says so already or has been collected.
    pub async fn write_birth_note(&self, intent: &Intent, class: Class) -> Result<(), StoreError> {
        self.write_note(intent, BORN, class).await
    }

    /// Notes in an intent record, in the background, that its machine has had an owner.
    pub(crate) fn note_owner(&self, intent: Intent) {
        self.leave_evidence(move |fence| {
            let intent = intent.clone();
            async move { fence.write_note(&intent, OWNED, Class::Suspend).await }
        });
    }

    /// Marks the intent record of a deleted life that has to stay in the index.
    pub(crate) async fn note_deleted(&self, intent: &Intent) -> Result<(), StoreError> {
        self.write_note(intent, DELETED, Class::Background).await
    }

    /// Gives `intent` a `note`, unless it has that or a later one, or has been collected.
    async fn write_note(
        &self,
        intent: &Intent,
        note: &'static str,
        class: Class,
    ) -> Result<(), StoreError> {
        let key = intent.key();
        loop {
            let found = match self.bucket.get(&key, Part::Whole, class).await {
                Ok(found) if found.size < note.len() as u64 => found,
                Ok(_) | Err(StoreError::NotFound) => return Ok(()),
                Err(error) => return Err(error),
            };
            // The condition keeps a late write from bringing back one that was collected.
            let only = Condition::Matches(found.etag);
            match self.bucket.put(&key, vec![note.into()], only, class).await {
                Err(StoreError::Refused | StoreError::NotFound) => {}
                written => return written.map(drop),
            }
        }
    }

    /// Marks `life` as deleted while `deleting` writes its tombstone, so that both take one round trip.
    ///
    /// The tombstone alone decides, so a mark that the store keeps failing is given up soon after it.
    pub(crate) async fn mark_while<T>(&self, life: Intent, deleting: impl Future<Output = T>) -> T {
        let marking = async {
            let (key, mut failures) = (life.key(), 0);
            // A condition would take a read first.
            let put =
                || self.bucket.put(&key, vec![DELETED.into()], Condition::None, Class::Waiting);
            while put().await.is_err() {
                self.back_off(failures).await;
                failures += 1;
            }
            failures
        };
        let (outcome, failures) = match future::select(pin!(deleting), pin!(marking)).await {
            Either::Left((outcome, marking)) => {
                (outcome, self.env.timeout(REQUEST_DEADLINE / 4, marking).await.ok())
            }
            Either::Right((failures, deleting)) => (deleting.await, Some(failures)),
        };
        if failures != Some(0) {
            self.env.spawn(self.clone().look_for_late_mark(life));
        }
        outcome
    }

    /// A copy of a mark may land after its record has been collected. A large index is listed only for a
    /// reason, and this gives one.
    async fn look_for_late_mark(self, life: Intent) {
        for delay in SWEEP_DELAYS {
            self.env.sleep(delay).await;
            let found = self.bucket.get(&life.key(), Part::Whole, Class::Background).await;
            if !matches!(found, Err(StoreError::NotFound)) {
                self.recent_intents.note(&life.log);
            }
        }
    }

    /// Whether `intent` says that its imported machine has had an owner. One that has been deleted has.
    pub(crate) async fn has_had_owner(
        &self,
        intent: &Intent,
        class: Class,
    ) -> Result<bool, StoreError> {
        match self.bucket.get(&intent.key(), Part::Whole, class).await {
            Err(StoreError::NotFound) => Ok(false),
            found => found.map(|it| it.bytes == OWNED || it.bytes == DELETED),
        }
    }

    /// Fails if `intent` says that its birth landed, and the log has no such entry.
    pub async fn check_birth(&self, intent: &Intent, class: Class) -> Result<(), FenceError> {
        let has_landed = match self.bucket.get(&intent.key(), Part::Whole, class).await {
            Err(StoreError::NotFound) => false,
            object => object?.size > 0,
        };
        let log = self.log(intent.log.clone());
        if has_landed && matches!(self.birth_outcome(intent, class).await?, BirthOutcome::Pending) {
            return Err(log.incomplete(format!(
                "its log is missing, though {} shows that it was made",
                intent.key()
            )));
        }
        Ok(())
    }

    /// Fails if any intent record of `log` says that a birth landed which the log lacks.
    pub async fn check_births(&self, log: &LogName, class: Class) -> Result<(), FenceError> {
        let prefix =
            format!("{}{}.{}.", Shard::of(&log.name).prefix(), log.kind.as_str(), log.name);
        let page = self.bucket.list(&prefix, None, class).await?;
        for intent in page.objects.iter().filter_map(|object| Intent::parse(&object.key)) {
            self.check_birth(&intent, class).await?;
        }
        Ok(())
    }

    /// How many intent records the index is taken to have at least. Only simulations set it.
    pub fn least_index_size(&self) -> &AtomicUsize {
        &self.least_index_size
    }

    /// The intent records of `shards`, sorted.
    pub async fn intents(
        &self,
        shards: &BTreeSet<Shard>,
        class: Class,
    ) -> Result<Vec<Intent>, FenceError> {
        Ok(self.list_shards(shards.clone(), usize::MAX, class).await?.intents)
    }

    /// Lists `shards` of the index in parts, each of whole shards, and of a few thousand intent records
    /// if a shard has no more. The first part shows how many shards that is.
    pub fn list_index(
        &self,
        shards: BTreeSet<Shard>,
        class: Class,
    ) -> impl Stream<Item = Result<IndexListing, FenceError>> + Send + Unpin {
        let parts = async move {
            let first = self.list_shards(shards.clone(), INDEX_PART_INTENTS, class).await?;
            let rest = Vec::from_iter(&shards - &first.shards);
            let rest =
                rest.chunks(first.shards.len().max(1)).map(|it| it.iter().copied().collect());
            // Each is a task, or its calls would time out while the caller works on another part.
            let list = |shards| {
                let fence = self.clone();
                self.env.run(async move { fence.list_shards(shards, usize::MAX, class).await })
            };
            let rest = Vec::from_iter(rest.map(list));
            let rest = stream::iter(rest).buffer_unordered(INDEX_PARTS_AT_ONCE);
            Ok::<_, FenceError>(stream::once(future::ok(first)).chain(rest))
        };
        stream::once(parts).try_flatten().boxed()
    }

    /// Lists `shards` of the index, or as many of them as have `enough` intent records.
    ///
    /// Each page is asked for at the next of `shards` that has not been read to its end. So a small
    /// index takes one call however many shards are wanted, and a large one about a call for each.
    async fn list_shards(
        &self,
        mut shards: BTreeSet<Shard>,
        enough: usize,
        class: Class,
    ) -> Result<IndexListing, FenceError> {
        let (mut listing, mut after) = (IndexListing::default(), String::new());
        // Once a shard has filled a page, a page is unlikely to reach the next one that is wanted.
        let mut is_large = false;
        'listing: for shard in shards.clone() {
            let prefix = shard.prefix();
            if listing.intents.len() >= enough {
                shards.retain(|it| *it < shard);
                listing.intents.retain(|it| it.shard() < shard);
                listing.unnoted.retain(|it| it.shard() < shard);
                listing.deleted.retain(|it| it.shard() < shard);
                break;
            }
            if after < prefix {
                after.clone_from(&prefix);
            }
            while after.starts_with(&prefix) {
                let within = if is_large { &prefix } else { "index/" };
                let page = self.bucket.list(within, Some(&after), class).await?;
                for object in &page.objects {
                    match Intent::parse(&object.key) {
                        Some(intent) if shards.contains(&intent.shard()) => {
                            listing.unnoted.extend((object.size == 0).then(|| intent.clone()));
                            let is_deleted = object.size == DELETED.len() as u64;
                            listing.deleted.extend(is_deleted.then(|| intent.clone()));
                            listing.intents.push(intent);
                        }
                        Some(_) => {}
                        None => {
                            self.warn_of(&object.key, "it is not an intent record, and is skipped")
                        }
                    }
                }
                match page.objects.last() {
                    Some(last) if page.more => after.clone_from(&last.key),
                    _ if is_large => break,
                    _ => break 'listing,
                }
                is_large |= after.starts_with(&prefix);
            }
        }
        listing.intents.sort();
        Ok(IndexListing { shards, ..listing })
    }

    /// What became of whichever birth was attempted at `intent`.
    pub async fn birth_outcome(
        &self,
        intent: &Intent,
        class: Class,
    ) -> Result<BirthOutcome, FenceError> {
        Ok(match self.log(intent.log.clone()).tail_from(intent.position, class).await? {
            Some(tail) if tail.record.birth().is_some_and(|b| b.position == intent.position) => {
                BirthOutcome::Alive(tail)
            }
            Some(tail) => BirthOutcome::Over(tail),
            None => BirthOutcome::Pending,
        })
    }

    /// What became of one particular `birth` in `log`.
    pub async fn outcome_of(
        &self,
        log: LogName,
        birth: Birth,
        class: Class,
    ) -> Result<BirthOutcome, FenceError> {
        Ok(match self.birth_outcome(&Intent { log, position: birth.position }, class).await? {
            BirthOutcome::Alive(tail) if tail.record.birth() != Some(birth) => {
                BirthOutcome::Over(tail)
            }
            birth_outcome => birth_outcome,
        })
    }

    /// Whether a birth was aimed at `intent` from a log that has since been lost, and given up.
    ///
    /// A birth is aimed only at the place after a log's end where nothing lives. So a log that has
    /// no such place there, and does not reach it, is not the one that was read.
    pub async fn is_given_up(&self, intent: &Intent, class: Class) -> Result<bool, FenceError> {
        self.check_birth(intent, class).await?;
        let log = self.log(intent.log.clone());
        let Some(Tail { record: last, .. }) = log.tail(class).await? else {
            return Ok(intent.position != Position::default());
        };
        let is_next = last.birth().is_none() && last.next() == intent.position;
        Ok(!is_next && last.position < intent.position && log.ends_at(last.position, class).await?)
    }

    /// Makes sure that a birth at `intent` is no longer pending, by putting a tombstone in its
    /// place unless it has landed meanwhile. A creator that was only slow tries the next position.
    ///
    /// It fails for a birth that landed in a log since lost, as the tombstone would hide that loss.
    pub async fn abort_birth(&self, intent: &Intent, class: Class) -> Result<(), FenceError> {
        self.check_birth(intent, class).await?;
        let log = self.log(intent.log.clone());
        let last = log.tail(class).await?.map(|tail| tail.record);
        let vacant = last.as_ref().is_none_or(|record| record.birth().is_none());
        if vacant && last.as_ref().map(Record::next).unwrap_or_default() == intent.position {
            let epoch = last.as_ref().map_or(Epoch::default(), |record| record.epoch);
            let tombstone = State::Tombstone(Tombstone::default());
            // Whoever wins, the position is settled.
            let (Ok(_) | Err(Fenced)) = log.claim(last.as_ref(), epoch, tombstone, class).await;
        }
        Ok(())
    }
}
