//! A pool of things that are prepared in the background ahead of need, at most one for each key.

use parking_lot::Mutex;
use tokio_util::task::AbortOnDropHandle;

/// Keeps an entry for each of the keys that were most recently filled.
pub struct WarmPool<Key, Item> {
    capacity: usize,
    /// Oldest first. A task that fails gives `None`.
    entries: Mutex<Vec<(Key, AbortOnDropHandle<Option<Item>>)>>,
}

impl<Key: PartialEq, Item: Send + 'static> WarmPool<Key, Item> {
    pub fn new(capacity: usize) -> Self {
        Self { capacity, entries: Mutex::default() }
    }

    /// Takes the key's item, and waits for it if it is still being prepared.
    pub async fn take(&self, key: Key) -> Option<Item> {
        let (_, task) = self.entries.lock().extract_if(.., |(its, _)| *its == key).next()?;
        task.await.ok()?
    }

    /// Takes the key's item only if it is ready.
    pub async fn take_ready(&self, key: Key) -> Option<Item> {
        let is_ready =
            |(its, task): &mut (Key, AbortOnDropHandle<_>)| *its == key && task.is_finished();
        let (_, task) = self.entries.lock().extract_if(.., is_ready).next()?;
        task.await.ok()?
    }

    /// Spawns `prepare`, unless the key has an entry already.
    pub fn fill(&self, key: Key, prepare: impl Future<Output = Option<Item>> + Send + 'static) {
        let mut entries = self.entries.lock();
        if entries.iter().all(|(its, _)| *its != key) {
            entries.push((key, AbortOnDropHandle::new(tokio::spawn(prepare))));
            let excess = entries.len().saturating_sub(self.capacity);
            entries.drain(..excess);
        }
    }
}
