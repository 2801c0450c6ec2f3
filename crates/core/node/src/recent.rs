//! Notes that are forgotten after a time.

use std::collections::BTreeMap;
use std::time::Duration;

use parking_lot::Mutex;
use roost_types::Instant;

const PRUNE_EVERY: usize = 256;

/// A map whose entries last `LASTS_S` seconds from when each was last noted.
pub(crate) struct Recent<K, V, const LASTS_S: u64>(Mutex<BTreeMap<K, (V, Instant)>>);

impl<K, V, const LASTS_S: u64> Default for Recent<K, V, LASTS_S> {
    fn default() -> Self {
        Self(Mutex::default())
    }
}

impl<K: Ord, V: Copy, const LASTS_S: u64> Recent<K, V, LASTS_S> {
    const LASTS: Duration = Duration::from_secs(LASTS_S);

    pub fn note(&self, key: K, value: V, now: Instant) {
        let mut notes = self.0.lock();
        if notes.insert(key, (value, now)).is_none() && notes.len().is_multiple_of(PRUNE_EVERY) {
            notes.retain(|_, (_, noted)| now - *noted < Self::LASTS);
        }
    }

    pub fn get(&self, key: &K, now: Instant) -> Option<V> {
        self.0.lock().get(key).filter(|(_, noted)| now - *noted < Self::LASTS).map(|note| note.0)
    }
}
