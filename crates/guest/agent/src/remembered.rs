//! The latest of some facts that keep a call from taking effect twice.
//!
//! They are in the guest's memory, so they are forgotten exactly when the calls' effects may be. A
//! copy in `/run` outlives an agent that is killed.

use std::collections::HashMap;
use std::fs::{self, OpenOptions};
use std::io::Write;
use std::os::unix::fs::OpenOptionsExt;
use std::path::{Path, PathBuf};

use roost_init::AGENT_AWAKE_LOCK;

use crate::protocol::process::REMEMBERED_KEYS;

/// `N` numbers for each key, in two generations. The older is dropped when the newer is full.
#[derive(Default)]
pub struct Remembered<const N: usize> {
    generations: [HashMap<u64, [u64; N]>; 2],
    files: [PathBuf; 2],
}

impl<const N: usize> Remembered<N> {
    /// What earlier agents have left under `name`. A test leaves nothing on its computer.
    pub fn in_run(name: &str) -> Self {
        match cfg!(test) {
            true => Self::default(),
            false => Self::load(Path::new(AGENT_AWAKE_LOCK).with_file_name(name)),
        }
    }

    fn load(file: PathBuf) -> Self {
        let files = [file.with_extension("old"), file];
        let generations = files.each_ref().map(|file| {
            let bytes = fs::read(file).unwrap_or_default();
            let records = bytes.as_chunks().0.chunks_exact(1 + N);
            let value = |it: &[[u8; 8]]| std::array::from_fn(|at| u64::from_le_bytes(it[1 + at]));
            records.map(|it| (u64::from_le_bytes(it[0]), value(it))).collect()
        });
        Self { generations, files }
    }

    pub fn get(&self, key: u64) -> Option<[u64; N]> {
        self.generations.iter().rev().find_map(|it| it.get(&key)).copied()
    }

    /// If `/run` is full, only this agent remembers it.
    pub fn insert(&mut self, key: u64, value: [u64; N]) {
        let ([older, newer], [older_file, newer_file]) = (&mut self.generations, &self.files);
        if newer.len() >= REMEMBERED_KEYS {
            *older = std::mem::take(newer);
            drop(fs::rename(newer_file, older_file));
        }
        newer.insert(key, value);
        let record = Vec::from_iter([key].into_iter().chain(value).flat_map(u64::to_le_bytes));
        let file = OpenOptions::new().create(true).append(true).mode(0o600).open(newer_file);
        drop(file.and_then(|mut file| file.write_all(&record)));
    }

    pub fn clear(&mut self) {
        self.generations = Default::default();
        self.files.iter().for_each(|file| drop(fs::remove_file(file)));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_latest_keys_outlive_their_agent_and_older_ones_take_no_room() {
        let directory = tempfile::tempdir().unwrap();
        let load = || Remembered::load(directory.path().join("keys"));
        let (mut keys, count) = (load(), 2 * REMEMBERED_KEYS as u64 + 1);
        for number in 0..count {
            keys.insert(!number, [number, !number]);
        }
        for keys in [&keys, &load()] {
            for number in 0..count {
                let is_kept = number >= REMEMBERED_KEYS as u64;
                assert_eq!(keys.get(!number), is_kept.then_some([number, !number]));
            }
        }
        let older = !(count - 2);
        keys.insert(older, [0, 0]);
        assert_eq!([keys.get(older), load().get(older)], [Some([0, 0]); 2]);
        keys.clear();
        assert_eq!([keys.get(older), load().get(older)], [None; 2]);
    }
}
