//! The bucket, and `roost_fence::log` as steps of one bucket call each.

use crate::record::{Birth, HostId, Key, Name, Record, Snapshot, State};
use crate::{Safeguard, World};

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct Bucket {
    /// In order of key.
    pub entries: Vec<Record>,
    pub pins: Vec<Pin>,
    /// The index's intent records for the volume's tombstone.
    pub intents: Vec<Key>,
    /// Writes that timed out. Each may land at any later moment, or never.
    pub late: Vec<Record>,
    /// Keys that someone has decided to delete. A delete may land at any time, and more than once.
    pub delete_queue: Vec<Key>,
    /// Entries that someone has read in order to redact them. Each write may land at any time.
    pub redactions: Vec<Record>,
    pub timeouts: u8,
    /// The leases whose end some host has acted on. Only slow listings make that matter.
    pub ended: Vec<HostId>,
    /// The closing mark of the one parent that a world with slow listings has.
    pub closed_at: Option<Key>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Pin {
    pub share: Key,
    pub child: Birth,
    /// What the forks of a deleted child inherit through it.
    pub inherited: Option<Snapshot>,
}

/// Keeps a set in order, so that equal sets hash alike.
pub fn insert<T: Ord>(set: &mut Vec<T>, item: T) {
    if let Err(at) = set.binary_search(&item) {
        set.insert(at, item);
    }
}

impl Bucket {
    pub fn get(&self, key: Key) -> Option<Record> {
        self.entries.iter().find(|entry| entry.key == key).copied()
    }

    /// The true end of a log. A host learns only its key, by listing.
    pub fn last(&self, log: Name) -> Option<Record> {
        self.entries.iter().rfind(|entry| entry.key.log == log).copied()
    }

    /// Whether `entry` leaves its machine with no owner, and is no doomed claim. Only such an entry
    /// gets a row that names no owner.
    fn is_release(&self, entry: &Record) -> bool {
        entry.is_fence
            && entry.machine().is_some_and(|it| it.owner.is_none())
            && !self.is_passed(entry)
    }

    /// Whether a fence entry is a doomed claim, which its generation has gone past.
    fn is_passed(&self, entry: &Record) -> bool {
        self.entries.iter().any(|it| entry.key < it.key && it.key < entry.next())
    }

    /// `listing::fence_entries`: the machines' tombstones that are the last of their generations.
    pub fn tombstones(&self) -> impl DoubleEndedIterator<Item = &Record> {
        let all = self.entries.iter().filter(|it| matches!(it.state, State::Tombstone(Some(_))));
        all.filter(|it| !self.is_passed(it))
    }

    /// The last key in a listing. One that `began` at an earlier step misses what has been made
    /// since, as well as what has been deleted.
    fn list(&self, log: Name, began: Option<Record>) -> Option<Key> {
        let keys = self.entries.iter().map(|entry| entry.key);
        keys.rev().find(|&key| key.log == log && began.is_none_or(|last| key <= last.key))
    }

    /// A write with `If-None-Match`. False if it is refused.
    pub fn create(&mut self, world: &World, record: Record) -> bool {
        if world.upholds(Safeguard::ConditionalWrite) && self.get(record.key).is_some() {
            return false;
        }
        self.delete(record.key);
        insert(&mut self.entries, record);
        true
    }

    pub fn delete(&mut self, key: Key) {
        self.entries.retain(|entry| entry.key != key);
    }

    /// `collect::unneeded`: bins what `last`'s life has left before it, but for fence entries and
    /// `kept`.
    pub fn sweep(&mut self, world: &World, last: &Record, kept: &[Key]) {
        for pair in self.entries.windows(2) {
            let (key, next) = (pair[0].key, pair[1].key);
            let ends_generation = key.position.generation != next.position.generation;
            let stays = ends_generation && world.upholds(Safeguard::FenceEntriesStay);
            if last.owns(key) && key < last.key && !stays && !kept.contains(&key) {
                insert(&mut self.delete_queue, key);
            }
        }
    }

    /// `Fence::end_life`: begins to redact the entries that stay of the life that `tombstone` ends.
    pub fn redact_life(&mut self, tombstone: &Record, birth: Birth) {
        for entry in &self.entries {
            let is_of_it =
                entry.machine().is_some() && (birth.key..tombstone.key).contains(&entry.key);
            if is_of_it && (entry.is_fence || !self.delete_queue.contains(&entry.key)) {
                insert(&mut self.redactions, *entry);
            }
        }
    }

    /// The write of `Fence::redact`, with `If-Match`. None if it is refused.
    pub fn redact(&mut self, read: Record) -> Option<()> {
        let redacted = read.redacted()?;
        (self.get(read.key) == Some(read)).then(|| {
            self.delete(read.key);
            insert(&mut self.entries, redacted);
        })
    }

    pub fn note_end(&mut self, world: &World, lease: HostId) {
        if world.has_slow_listings {
            insert(&mut self.ended, lease);
        }
    }

    /// `DeleteQueue::discard_dropped`: bins the packs that `before` needed and `after` does not.
    pub fn discard_dropped(
        &mut self,
        world: &World,
        before: &Record,
        after: &Record,
        has_tenure: bool,
    ) {
        let entry =
            (!before.is_fence || !world.upholds(Safeguard::FenceEntriesStay)).then_some(before.key);
        for pack in before.packs().chain(entry) {
            let is_own = before.owns(pack) || !world.upholds(Safeguard::DeleteOnlyOwnPacks);
            let must_stay =
                !has_tenure && pack.position.generation == after.next().position.generation;
            if is_own && !must_stay && after.packs().all(|kept| kept != pack) {
                insert(&mut self.delete_queue, pack);
            }
        }
    }
}

/// How many listings follow the first in `Log::ends_at`. Where each is of one instant, the last
/// alone shows as much, and saves states.
fn further_listings(world: &World) -> u8 {
    u8::from(world.has_slow_listings && world.upholds(Safeguard::ListsTwice))
}

/// `Log::tail`, by the call that it makes next.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Read {
    List(Name),
    Get(Key),
    /// With how many listings are still to come after this one.
    ListAgain(Record, u8),
}

impl Read {
    /// The log that its next call lists, if that is a listing.
    pub fn lists(&self) -> Option<Name> {
        match self {
            Self::List(log) => Some(*log),
            Self::Get(_) => None,
            Self::ListAgain(fence_entry, _) => Some(fence_entry.key.log),
        }
    }

    /// Makes one call. Gives the tail, or that there is none, once that is known.
    pub fn step(
        &mut self,
        world: &World,
        bucket: &Bucket,
        began: Option<Record>,
    ) -> Option<Option<Record>> {
        *self = match *self {
            Self::List(log) => match bucket.list(log, began) {
                Some(key) => Self::Get(key),
                None => return Some(None),
            },
            Self::Get(key) => match bucket.get(key) {
                None => Self::List(key.log),
                Some(Record { state: State::Redacted(_), .. })
                    if world.upholds(Safeguard::RedactedIsNoTail) =>
                {
                    Self::List(key.log)
                }
                // `Log::tail_as_in`, for a reader that has the row of every release.
                Some(found) if bucket.is_release(&found) => return Some(Some(found)),
                Some(found)
                    if found.is_fence
                        && key != Key::first(key.log)
                        && world.upholds(Safeguard::ReaderListsAgain) =>
                {
                    Self::ListAgain(found, further_listings(world))
                }
                found => return Some(found),
            },
            Self::ListAgain(Record { key, .. }, _) if bucket.list(key.log, began) != Some(key) => {
                Self::List(key.log)
            }
            Self::ListAgain(fence_entry, 0) => return Some(Some(fence_entry)),
            Self::ListAgain(fence_entry, more) => Self::ListAgain(fence_entry, more - 1),
        };
        None
    }
}

/// `Log::create`, and for a claim `Log::confirm_is_last`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Write {
    pub record: Record,
    confirms: bool,
    next: Call,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
enum Call {
    Put,
    ReadBack,
    /// With how many listings are still to come after this one.
    Confirm(u8),
}

impl Write {
    /// By the log's writer, or where it has none.
    pub fn append(record: Record) -> Self {
        Self { record, confirms: false, next: Call::Put }
    }

    /// By someone who read `last` as the tail.
    pub fn claim(world: &World, last: &Record, record: Record) -> Self {
        let confirms = last.has_writer() && world.upholds(Safeguard::TakerConfirms);
        Self { record, confirms, next: Call::Put }
    }

    /// Sends the entry and hears nothing, so that it will be sent again. None if it cannot.
    pub fn time_out(&self, world: &World, bucket: &mut Bucket) -> Option<()> {
        (self.next == Call::Put && bucket.timeouts < world.timeouts).then(|| {
            bucket.timeouts += 1;
            insert(&mut bucket.late, self.record);
        })
    }

    /// Nobody waits for it any more, but it may be on its way.
    pub fn abandon(self, bucket: &mut Bucket) {
        if self.next == Call::Put {
            insert(&mut bucket.late, self.record);
        }
    }

    /// The log that its next call lists, if that is a listing.
    pub fn lists(&self) -> Option<Name> {
        matches!(self.next, Call::Confirm(_)).then_some(self.record.key.log)
    }

    /// Makes one call. Gives whether the entry counts as written, once that is known.
    pub fn step(
        &mut self,
        world: &World,
        bucket: &mut Bucket,
        began: Option<Record>,
    ) -> Option<bool> {
        let key = self.record.key;
        let is_ours = |found: Record| {
            found == self.record
                || Some(found) == self.record.redacted()
                || !world.upholds(Safeguard::Nonce)
        };
        let confirm = Call::Confirm(further_listings(world));
        self.next = match self.next {
            Call::Put if bucket.create(world, self.record) => confirm,
            Call::Put if world.upholds(Safeguard::ReadBack) => Call::ReadBack,
            Call::ReadBack if bucket.get(key).is_some_and(is_ours) => confirm,
            Call::Put | Call::ReadBack => return Some(false),
            Call::Confirm(_) if bucket.list(key.log, began) != Some(key) => return Some(false),
            Call::Confirm(0) => return Some(true),
            Call::Confirm(more) => Call::Confirm(more - 1),
        };
        (self.next == confirm && !self.confirms).then_some(true)
    }
}
