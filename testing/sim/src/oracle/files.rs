//! `disk-minute` for a guest that has a cache. Every request that changes something writes a file too,
//! which reaches the root disk only by a sync.
//!
//! No crash may lose a file that is a minute older than the last answer. That is checked at each answer,
//! and again at each commit, since one that drops saved memory drops the files in it.

use std::collections::VecDeque;
use std::time::Duration;

use roost_types::{Epoch, LogName, Name};

use super::epoch_state::{FLUSHED_WITHIN, Saved};
use super::{GuestId, Moment, Oracle, demand};
use crate::versions::Version;

/// The files of one epoch that its saved root disk may lack, oldest first.
#[derive(Clone, Default)]
pub(super) struct Files {
    files: VecDeque<File>,
    has_volume: bool,
    answered_at: Duration,
    awaits_first_sync: bool,
}

#[derive(Clone, Copy)]
struct File {
    written_at: Duration,
    /// The first version of memory that has it.
    memory: Version,
    /// The first version of the root disk that is known to have it.
    root: Option<Version>,
}

impl Files {
    /// The oldest file that a crash could lose. A volume may be written, and so void the memory, at any time.
    fn oldest_unsaved(&self, saved: Saved) -> Option<Duration> {
        let is_saved = |file: &&File| {
            file.root.is_some_and(|it| it <= saved.root)
                || !self.has_volume && saved.memory >= Some(file.memory)
        };
        self.files.iter().find(|file| !is_saved(file)).map(|file| file.written_at)
    }

    /// The oldest file that is only in the cache.
    pub fn oldest_cached(&self) -> Option<Duration> {
        self.files.iter().find(|file| file.root.is_none()).map(|file| file.written_at)
    }
}

impl Oracle {
    /// A guest is woken. If it is its epoch's first, it has the cache that its memory was saved with.
    pub(super) fn cache_was_woken(&mut self, guest: GuestId, memory: Version, has_volume: bool) {
        let name = self.name_of(guest).clone();
        let saved =
            self.tail(&LogName::machine(&name)).and_then(|it| it.machine()?.saved.resume.as_ref());
        let is_owing = saved.is_some_and(|it| it.is_unsynced);
        let inherited = self.captures.get(&(name, memory)).and_then(|it| it.oldest_cached_file);
        let Some(state) = self.epoch_state_of(guest) else { return };
        let (is_first, files) = (state.live.is_none(), &mut state.files);
        files.has_volume = has_volume;
        if let Some(written_at) = inherited.filter(|_| is_first) {
            files.files.push_back(File { written_at, memory, root: None });
            files.answered_at = written_at;
        }
        files.awaits_first_sync = files.oldest_cached().is_some() || is_owing;
    }

    /// Whether the guest has files that no sync has put on its root disk.
    pub(crate) fn has_cached_files(&mut self, guest: GuestId) -> bool {
        self.epoch_state_of(guest).is_none_or(|it| it.files.oldest_cached().is_some())
    }

    pub(crate) fn guest_cached_a_file(&mut self, guest: GuestId, memory: Version) {
        let written_at = self.now();
        if let Some(state) = self.epoch_state_of(guest) {
            state.files.files.push_back(File { written_at, memory, root: None });
        }
    }

    /// The guest has finished a sync that `began` then.
    pub(crate) fn guest_synced(&mut self, guest: GuestId, began: Duration) {
        let Some(state) = self.epoch_state_of(guest) else { return };
        let (Some(Moment { disks, .. }), saved) = (state.live, state.durable()) else { return };
        let Files { files, awaits_first_sync, .. } = &mut state.files;
        for file in files.iter_mut().take_while(|file| file.written_at <= began) {
            file.root.get_or_insert(disks.root);
        }
        files.retain(|file| file.root.is_none_or(|it| it > saved.root));
        *awaits_first_sync = false;
    }

    pub(super) fn files_were_shown(&mut self, guest: GuestId, epoch: Epoch) {
        let (now, name) = (self.now(), self.name_of(guest).clone());
        let Some(state) = self.epoch_state_of(guest) else { return };
        (state.files.answered_at, state.files.awaits_first_sync) = (now, false);
        let saved = state.durable();
        self.demand_old_files_in(saved, &name, epoch);
    }

    /// Demands that a crash which leaves `saved` loses no file of that epoch that it must not.
    pub(super) fn demand_old_files_in(&self, saved: Saved, name: &Name, epoch: Epoch) {
        let files = &self.epoch_states[&(name.clone(), epoch)].files;
        let age = files.oldest_unsaved(saved).map(|it| files.answered_at.saturating_sub(it));
        let is_kept = age.is_none_or(|age| age <= FLUSHED_WITHIN);
        demand!(
            self,
            is_kept,
            "disk-minute",
            "{name} answered, and {saved:?} lacks a file of {age:?}"
        );
    }

    /// Whether the epoch's guest was resumed with files in its cache, and has neither synced nor answered
    /// since. It has then yet to start.
    pub(super) fn awaits_first_sync(&self, name: &Name, epoch: Epoch) -> bool {
        self.epoch_states[&(name.clone(), epoch)].files.awaits_first_sync
    }
}
