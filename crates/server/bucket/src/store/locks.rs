//! A lock for each key that is being written. Different keys never wait for each other.

use std::collections::HashMap;
use std::sync::Arc;

use parking_lot::Mutex;
use tokio::sync::{Mutex as AsyncMutex, OwnedMutexGuard};

/// A lock, and the number of its holders and waiters.
type Counted = (Arc<AsyncMutex<()>>, usize);

#[derive(Default)]
pub(super) struct KeyLocks(Mutex<HashMap<String, Counted>>);

pub(super) struct KeyGuard {
    locks: Arc<KeyLocks>,
    key: String,
    held: Option<OwnedMutexGuard<()>>,
}

impl KeyLocks {
    pub async fn lock(self: &Arc<Self>, key: &str) -> KeyGuard {
        let lock = {
            let mut locks = self.0.lock();
            let (lock, users) = locks.entry(key.to_owned()).or_default();
            *users += 1;
            lock.clone()
        };
        // The guard is made before the wait, so that a waiter that is dropped stops being counted.
        let mut guard = KeyGuard { locks: self.clone(), key: key.to_owned(), held: None };
        guard.held = Some(lock.lock_owned().await);
        guard
    }
}

impl Drop for KeyGuard {
    fn drop(&mut self) {
        let mut locks = self.locks.0.lock();
        match locks.get_mut(&self.key) {
            Some((_, users)) if *users > 1 => *users -= 1,
            _ => drop(locks.remove(&self.key)),
        }
    }
}
