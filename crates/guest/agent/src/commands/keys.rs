//! The idempotency keys of the commands that have been started.
//!
//! A fork has its parent's keys in its memory, and may come to have its name. So a key counts only in
//! the life of the machine that it was used on. A host of format 7 names no life: any may then be
//! meant, so that a repeat across an upgrade does not run twice.

use std::num::NonZeroU64;

use crate::protocol::process::Once;
use crate::remembered::Remembered;

/// What a key has started.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Started {
    pub fingerprint: u32,
    pub pid: u32,
}

#[derive(Default)]
pub struct Keys(Remembered<2>);

impl Keys {
    pub fn load() -> Self {
        Self(Remembered::in_run("keys"))
    }

    pub fn get(&self, once: Once) -> Option<Started> {
        let [life, started] = self.0.get(once.key)?;
        let is_own = NonZeroU64::new(life).zip(once.life).is_none_or(|(then, now)| then == now);
        is_own.then_some(Started { fingerprint: (started >> 32) as u32, pid: started as u32 })
    }

    pub fn insert(&mut self, Once { key, fingerprint, life }: Once, pid: u32) {
        let started = u64::from(fingerprint) << 32 | u64::from(pid);
        self.0.insert(key, [life.map_or(0, NonZeroU64::get), started]);
    }

    pub fn clear(&mut self) {
        self.0.clear();
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_key_counts_only_in_its_own_life_unless_a_host_names_none() {
        let once = |life| Once { key: 7, fingerprint: 8, life: NonZeroU64::new(life) };
        for (used, repeated, counts) in [(1, 1, true), (1, 2, false), (0, 2, true), (1, 0, true)] {
            let mut keys = Keys::default();
            keys.insert(once(used), 9);
            let first = counts.then_some(Started { fingerprint: 8, pid: 9 });
            assert_eq!(keys.get(once(repeated)), first, "used in {used}, repeated in {repeated}");
        }
    }
}
