//! Which chunk is in which slot of the cache, and which slot to use next.
//!
//! Slots are reused in this order: those of overwritten chunks; fresh ones; those of chunks that
//! came in bulk and were never read; and then the least recently used. So neither a machine that
//! rewrites its pages all day nor one long scan pushes out the working sets of those that sleep.
//!
//! Only the last use counts. One missing chunk makes a wake cold, so a working set should go all
//! together, when its machine has slept the longest.

use std::collections::VecDeque;
use std::sync::atomic::{AtomicU32, Ordering::Relaxed};

use hashbrown::HashTable;

pub(super) type Slot = u32;

/// The first 64 bits of a hash. Two chunks with one key cost each other misses, and no more.
type Key = u64;

/// Each turn of the hand takes the oldest one in this many, going by this many samples.
const OLDEST_ONE_IN: usize = 16;
const AGE_SAMPLES: usize = 512;
/// Chunks on trial replace one another once they have one slot in this many.
const TRIAL_ONE_IN: usize = 10;
/// Overwritten chunks linger up to this many (16 MiB), in case a fork still reads them.
const MAX_RETIRED: usize = 4096;
/// After a failed write, this many chunks replace others before the file may try to grow again.
const CRAMPED_INSERTS: u32 = 1024;

/// How likely a new chunk is to be read.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Admission {
    /// A sleep wrote it, or a wake is waiting for it.
    Likely,
    /// It came in bulk, and must be read once to earn its place.
    OnTrial,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum State {
    Free,
    /// Its bytes are on their way to the file.
    Reserved,
    OnTrial,
    Retired,
    Kept,
    /// Kept, and held by several spaces. That one of them overwrites it says nothing of the others.
    Shared,
}

pub(super) struct Index {
    capacity: Slot,
    table: HashTable<Slot>,
    /// By slot. These grow as the file does.
    keys: Vec<Key>,
    states: Vec<State>,
    used_at: Vec<AtomicU32>,
    free: Vec<Slot>,
    /// Oldest first. A slot whose state has changed since is skipped when its turn comes.
    retired: VecDeque<Slot>,
    on_trial: VecDeque<Slot>,
    /// Time here is the count of chunks that came in. It wraps, and then an old chunk seems young.
    now: u32,
    /// In this turn of the hand, chunks that have not been used after this time go.
    old_at: u32,
    hand: usize,
    cramped: u32,
    era: u64,
}

impl Index {
    pub fn new(capacity: Slot) -> Self {
        Self {
            capacity,
            table: HashTable::new(),
            keys: Vec::new(),
            states: Vec::new(),
            used_at: Vec::new(),
            free: Vec::new(),
            retired: VecDeque::new(),
            on_trial: VecDeque::new(),
            now: 0,
            old_at: 0,
            hand: 0,
            cramped: 0,
            era: 0,
        }
    }

    pub fn len(&self) -> usize {
        self.table.len()
    }

    /// Rises with each [`Index::clear`], which voids all reservations.
    pub fn era(&self) -> u64 {
        self.era
    }

    pub fn clear(&mut self) {
        *self = Self { era: self.era + 1, ..Self::new(self.capacity) };
    }

    /// The slots not in use, and the share that chunks on trial have of a full cache.
    pub fn room(&self) -> (usize, usize) {
        (self.capacity as usize - self.len(), self.capacity as usize / TRIAL_ONE_IN)
    }

    pub fn find(&self, key: Key) -> Option<Slot> {
        self.table.find(key, |&slot| self.keys[slot as usize] == key).copied()
    }

    /// Finds a chunk, and counts that as a use of it.
    pub fn touch(&mut self, key: Key) -> Option<Slot> {
        let slot = self.find(key)?;
        let state = &mut self.states[slot as usize];
        *state = match *state {
            State::Free | State::Reserved => return None,
            State::OnTrial | State::Retired | State::Kept => State::Kept,
            State::Shared => State::Shared,
        };
        self.used_at[slot as usize].store(self.now, Relaxed);
        Some(slot)
    }

    /// [`Index::touch`] for a chunk whose state that would not change. Many threads may do it at once.
    pub fn touch_kept(&self, key: Key) -> Option<Slot> {
        let is_kept =
            |slot: &Slot| matches!(self.states[*slot as usize], State::Kept | State::Shared);
        let slot = self.find(key).filter(is_kept)?;
        self.used_at[slot as usize].store(self.now, Relaxed);
        Some(slot)
    }

    /// A slot to write a chunk to, and then publish or abandon. None if it is here, or no room is.
    pub fn reserve(&mut self, key: Key) -> Option<Slot> {
        if let Some(slot) = self.find(key) {
            if self.states[slot as usize] == State::Retired {
                self.touch(key);
            }
            return None;
        }
        let slot = self.vacate()?;
        (self.keys[slot as usize], self.states[slot as usize]) = (key, State::Reserved);
        self.table.insert_unique(key, slot, |&slot| self.keys[slot as usize]);
        Some(slot)
    }

    pub fn publish(&mut self, slot: Slot, admission: Admission) {
        self.now = self.now.wrapping_add(1);
        self.used_at[slot as usize].store(self.now, Relaxed);
        match admission {
            Admission::Likely => self.states[slot as usize] = State::Kept,
            Admission::OnTrial => {
                self.states[slot as usize] = State::OnTrial;
                enqueue(&mut self.on_trial, slot, self.keys.len());
            }
        }
    }

    /// The write failed, most likely for want of disk space.
    pub fn abandon(&mut self, slot: Slot) {
        self.unlink(slot);
        self.free.push(slot);
        self.cramped = CRAMPED_INSERTS;
    }

    /// The slot did not hold this chunk.
    pub fn discard(&mut self, key: Key, slot: Slot) {
        if self.find(key) == Some(slot) && self.states[slot as usize] != State::Reserved {
            self.unlink(slot);
            self.free.push(slot);
        }
    }

    pub fn share(&mut self, key: Key) {
        if let Some(slot) = self.touch(key) {
            self.states[slot as usize] = State::Shared;
        }
    }

    pub fn retire(&mut self, key: Key) {
        let Some(slot) = self.find(key) else { return };
        if matches!(self.states[slot as usize], State::OnTrial | State::Kept) {
            self.states[slot as usize] = State::Retired;
            enqueue(&mut self.retired, slot, self.keys.len());
        }
    }

    fn unlink(&mut self, slot: Slot) {
        if let Ok(entry) = self.table.find_entry(self.keys[slot as usize], |&it| it == slot) {
            entry.remove();
        }
        self.states[slot as usize] = State::Free;
    }

    fn vacate(&mut self) -> Option<Slot> {
        self.cramped = self.cramped.saturating_sub(1);
        let victim = dequeue(&mut self.retired, MAX_RETIRED, &self.states, State::Retired);
        let victim = match victim {
            None if self.cramped > 0 => self.victim().or_else(|| self.unused()),
            None => self.unused().or_else(|| self.victim()),
            victim => victim,
        }?;
        self.unlink(victim);
        Some(victim)
    }

    fn unused(&mut self) -> Option<Slot> {
        if self.free.is_empty() && self.keys.len() < self.capacity as usize {
            self.free.push(self.keys.len() as Slot);
            self.keys.push(0);
            self.used_at.push(AtomicU32::new(0));
            self.states.push(State::Free);
        }
        self.free.pop()
    }

    fn victim(&mut self) -> Option<Slot> {
        let trial_share = self.keys.len() / TRIAL_ONE_IN;
        dequeue(&mut self.retired, 0, &self.states, State::Retired)
            .or_else(|| dequeue(&mut self.on_trial, trial_share, &self.states, State::OnTrial))
            .or_else(|| self.oldest())
    }

    /// The next slot under the hand that is among the least recently used.
    fn oldest(&mut self) -> Option<Slot> {
        for _ in 0..2 * self.states.len() {
            if self.hand == 0 {
                self.old_at = self.sample_old_at();
            }
            let slot = self.hand;
            self.hand = (slot + 1) % self.states.len();
            if self.age(slot).is_some_and(|age| age >= self.now.wrapping_sub(self.old_at)) {
                return Some(slot as Slot);
            }
        }
        None
    }

    fn age(&self, slot: usize) -> Option<u32> {
        let holds = !matches!(self.states[slot], State::Free | State::Reserved);
        holds.then(|| self.now.wrapping_sub(self.used_at[slot].load(Relaxed)))
    }

    fn sample_old_at(&self) -> u32 {
        let slots = (0..self.states.len()).step_by(self.states.len().div_ceil(AGE_SAMPLES));
        let mut ages: Vec<u32> = slots.filter_map(|slot| self.age(slot)).collect();
        ages.sort_unstable();
        let age = ages.iter().rev().nth(ages.len() / OLDEST_ONE_IN);
        self.now.wrapping_sub(age.copied().unwrap_or(0))
    }
}

fn enqueue(queue: &mut VecDeque<Slot>, slot: Slot, longest: usize) {
    if queue.len() >= longest {
        queue.pop_front();
    }
    queue.push_back(slot);
}

/// The oldest slot that is still in the `wanted` state, leaving at least `keep` in the queue.
fn dequeue(
    queue: &mut VecDeque<Slot>,
    keep: usize,
    states: &[State],
    wanted: State,
) -> Option<Slot> {
    while queue.len() > keep {
        if let Some(slot) = queue.pop_front().filter(|&slot| states[slot as usize] == wanted) {
            return Some(slot);
        }
    }
    None
}
