//! The idempotency keys of the commands that have been started.
//!
//! They are in the guest's memory, so they are forgotten exactly when the commands' effects may be. A
//! copy in `/run` outlives an agent that is killed.

use std::collections::HashMap;
use std::fs::{self, OpenOptions};
use std::io::Write;
use std::os::unix::fs::OpenOptionsExt;
use std::path::PathBuf;

use crate::protocol::process::{Once, REMEMBERED_KEYS};

/// What a key has started.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Started {
    pub fingerprint: u32,
    pub pid: u32,
}

/// Two generations, of which the older is dropped when the newer is full.
#[derive(Default)]
pub struct Keys {
    generations: [HashMap<u64, Started>; 2],
    files: [PathBuf; 2],
}

impl Keys {
    /// Those that earlier agents have left in `file`.
    pub fn load(file: PathBuf) -> Self {
        let files = [file.with_extension("old"), file];
        let generations = files.each_ref().map(|file| {
            let bytes = fs::read(file).unwrap_or_default();
            let records = bytes.as_chunks().0.iter().map(|it| u128::from_le_bytes(*it));
            let started = |it: u128| Started { fingerprint: (it >> 32) as u32, pid: it as u32 };
            records.map(|it| ((it >> 64) as u64, started(it))).collect()
        });
        Self { generations, files }
    }

    pub fn get(&self, key: u64) -> Option<Started> {
        self.generations.iter().find_map(|it| it.get(&key)).copied()
    }

    /// If `/run` is full, only this agent remembers it.
    pub fn insert(&mut self, Once { key, fingerprint }: Once, pid: u32) {
        let ([older, newer], [older_file, newer_file]) = (&mut self.generations, &self.files);
        if newer.len() >= REMEMBERED_KEYS {
            *older = std::mem::take(newer);
            drop(fs::rename(newer_file, older_file));
        }
        newer.insert(key, Started { fingerprint, pid });
        let record = u128::from(key) << 64 | u128::from(fingerprint) << 32 | u128::from(pid);
        let file = OpenOptions::new().create(true).append(true).mode(0o600).open(newer_file);
        drop(file.and_then(|mut file| file.write_all(&record.to_le_bytes())));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_latest_keys_outlive_their_agent_and_older_ones_take_no_room() {
        let directory = tempfile::tempdir().unwrap();
        let load = || Keys::load(directory.path().join("keys"));
        let (mut keys, count) = (load(), 2 * REMEMBERED_KEYS as u32 + 1);
        for pid in 0..count {
            keys.insert(Once { key: !u64::from(pid), fingerprint: !pid }, pid);
        }
        for keys in [keys, load()] {
            for pid in 0..count {
                let is_kept = pid >= REMEMBERED_KEYS as u32;
                let expected = is_kept.then_some(Started { fingerprint: !pid, pid });
                assert_eq!(keys.get(!u64::from(pid)), expected);
            }
        }
    }
}
