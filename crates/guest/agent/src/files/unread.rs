//! The changes that watchers keep for their clients, and the limit on all of them together.
//!
//! Past that limit the watcher that was read longest ago loses its changes, so that those which
//! clients have left behind take nothing from one that is in use.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

use parking_lot::Mutex;

use crate::protocol::filesystem::{Change, Entry};
use crate::protocol::{Code, RpcError};
use crate::tuning::{ALLOCATION_OVERHEAD_BYTES, CHANGES_SHARE, MAX_UNREAD_CHANGES};

/// What all watchers share.
pub struct Room(Arc<Mutex<State>>);

#[derive(Default)]
struct State {
    max_bytes: usize,
    kept_bytes: usize,
    queues: BTreeMap<u64, Queue>,
    /// Counts the openings and the readings of queues.
    clock: u64,
}

#[derive(Default)]
struct Queue {
    changes: VecDeque<Change>,
    has_gap: bool,
    read_at: u64,
}

impl State {
    fn queue(&mut self, number: u64) -> &mut Queue {
        self.queues.get_mut(&number).expect("it is removed only with its handle")
    }
}

impl Default for Room {
    fn default() -> Self {
        Self::new(crate::memory_bytes() / CHANGES_SHARE)
    }
}

impl Room {
    pub fn new(max_bytes: usize) -> Self {
        Self(Arc::new(Mutex::new(State { max_bytes, ..State::default() })))
    }

    pub fn open_queue(&self) -> Unread {
        let mut state = self.0.lock();
        state.clock += 1;
        let number = state.clock;
        state.queues.insert(number, Queue { read_at: number, ..Queue::default() });
        Unread { state: self.0.clone(), number }
    }
}

/// One watcher's changes.
pub struct Unread {
    state: Arc<Mutex<State>>,
    number: u64,
}

impl Unread {
    pub fn has_gap(&self) -> bool {
        self.state.lock().queue(self.number).has_gap
    }

    pub fn note_gap(&self) {
        self.state.lock().queue(self.number).has_gap = true;
    }

    /// Counts it as read just now.
    pub fn renew(&self) {
        let state = &mut *self.state.lock();
        state.clock += 1;
        state.queue(self.number).read_at = state.clock;
    }

    pub fn push(&self, change: Change) {
        let state = &mut *self.state.lock();
        let own = state.queue(self.number);
        own.has_gap |= own.changes.len() >= MAX_UNREAD_CHANGES;
        // A gap lasts until it has been told, or else later changes would put that off for ever.
        if own.has_gap {
            return;
        }
        let (bytes, read_at) = (memory_bytes(&change), own.read_at);
        while state.kept_bytes + bytes > state.max_bytes {
            let staler = state.queues.values_mut().filter(|it| it.read_at < read_at);
            let Some(stalest) =
                staler.filter(|it| !it.changes.is_empty()).min_by_key(|it| it.read_at)
            else {
                state.queue(self.number).has_gap = true;
                return;
            };
            stalest.has_gap = true;
            let lost = std::mem::take(&mut stalest.changes);
            state.kept_bytes -= lost.iter().map(memory_bytes).sum::<usize>();
        }
        state.kept_bytes += bytes;
        state.queue(self.number).changes.push_back(change);
    }

    /// Up to `most` changes. A gap is told once, after the changes before it.
    pub fn take(&self, most: usize) -> Result<Vec<Change>, RpcError> {
        let state = &mut *self.state.lock();
        state.clock += 1;
        let (now, own) = (state.clock, state.queue(self.number));
        own.read_at = now;
        if own.changes.is_empty() && std::mem::take(&mut own.has_gap) {
            return Err(Code::DataLoss.because("more has changed than could be kept"));
        }
        let taken: Vec<_> = own.changes.drain(..most.min(own.changes.len())).collect();
        if own.changes.len() <= own.changes.capacity() / 4 {
            own.changes.shrink_to_fit();
        }
        state.kept_bytes -= taken.iter().map(memory_bytes).sum::<usize>();
        Ok(taken)
    }
}

impl Drop for Unread {
    fn drop(&mut self) {
        let mut state = self.state.lock();
        let changes = state.queues.remove(&self.number).unwrap_or_default().changes;
        state.kept_bytes -= changes.iter().map(memory_bytes).sum::<usize>();
    }
}

/// About how much memory it takes in a queue.
fn memory_bytes(change: &Change) -> usize {
    let text = |text: &String| text.capacity() + ALLOCATION_OVERHEAD_BYTES;
    let entry = change.entry.as_deref().map_or(0, |it| {
        let own = [&it.name, &it.path, &it.permissions, &it.owner, &it.group, &it.modified_time];
        let metadata = it.metadata.iter().flat_map(|(key, value)| [key, value]);
        let texts = own.into_iter().chain(&it.symlink_target).chain(metadata);
        size_of::<Entry>() + texts.map(text).sum::<usize>()
    });
    size_of::<Change>() + text(&change.name) + entry
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn all_watchers_together_keep_to_the_limit_and_those_that_are_not_read_give_way() {
        let change = || Change { name: "file".into(), kind: "", entry: None };
        let room = Room::new(100 * memory_bytes(&change()));
        let queues = [(); 5].map(|()| room.open_queue());
        let count = |queue: &Unread| queue.take(usize::MAX).ok().map(|changes| changes.len());
        assert_eq!(count(&queues[0]), Some(0));
        for _ in 0..50 {
            queues.iter().for_each(|queue| queue.push(change()));
        }
        assert_eq!(queues.each_ref().map(count), [Some(50), None, None, None, Some(50)]);

        (0..100).for_each(|_| queues[0].push(change()));
        let [first, second, ..] = queues;
        drop(first);
        (0..101).for_each(|_| second.push(change()));
        assert_eq!([(); 3].map(|()| count(&second)), [Some(100), None, Some(0)]);
    }
}
