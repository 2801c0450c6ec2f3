//! A program that writes files through its guest's cache, which the guest writes back by itself.

use std::time::Duration;

use super::{SimGuest, Work};

/// How often the program and the guest look whether they can go on.
const POLL: Duration = Duration::from_millis(10);
/// The files are spread over so much of the root disk.
const SPREAD_MIB: usize = 100;

/// How a program writes files of one mebibyte.
#[derive(Clone, Copy)]
pub struct FileWriter {
    /// How many it writes.
    pub count: usize,
    /// The pause after each.
    pub interval: Duration,
    /// How many the cache holds. The program waits while that is full.
    pub room: usize,
    /// For how long the guest leaves each in its cache.
    pub lag: Duration,
}

/// When each file was written, and when each reached the root disk.
#[derive(Default)]
pub(super) struct Files {
    written_at: Vec<Duration>,
    on_disk_at: Vec<Duration>,
    /// How many of them a sync has asked for.
    synced: usize,
}

impl SimGuest {
    /// Starts that program.
    pub fn write_files(&self, writer: FileWriter) {
        let (io, files) = (self.io.clone(), self.files.clone());
        self.scope.spawn(async move {
            for number in 0..writer.count {
                while number >= files.lock().on_disk_at.len() + writer.room {
                    io.env.sleep(POLL).await;
                }
                files.lock().written_at.push(io.world.now());
                io.env.sleep(writer.interval).await;
            }
        });
        let (id, io, files, state) =
            (self.id, self.io.clone(), self.files.clone(), self.state.clone());
        self.scope.spawn(async move {
            for number in 0..writer.count {
                let is_due = |at: &Duration| io.world.now() >= *at + writer.lag;
                let goes = |it: &Files| {
                    number < it.synced || it.written_at.get(number).is_some_and(is_due)
                };
                while !goes(&files.lock()) {
                    io.env.sleep(POLL).await;
                }
                let (mut state, file) = (state.lock().await, (number % SPREAD_MIB) as u32);
                let written = io.write_root(id, &mut state.moment, io.noise(file, 1)).await;
                written.expect("its disk is well");
                files.lock().on_disk_at.push(io.world.now());
                io.work(id, &mut state, Work::Count).await.expect("its memory is well");
            }
        });
    }

    /// The age of the oldest of those files that a crash would lose.
    pub fn oldest_unsaved_file(&self) -> Option<Duration> {
        let (world, files) = (&self.io.world, self.files.lock());
        let unflushed_since = world.oracle().unflushed_since(&self.io.launch.name);
        let is_saved = |at: &Duration| unflushed_since.is_none_or(|since| *at < since);
        let memory_saved_at = world.oracle().memory_saved_at(&self.io.launch.name);
        let in_memory = files.written_at.partition_point(|at| Some(*at) < memory_saved_at);
        let oldest =
            files.written_at.get(files.on_disk_at.partition_point(is_saved).max(in_memory))?;
        Some(world.now() - *oldest)
    }

    pub(super) fn is_writing_files(&self) -> bool {
        let files = self.files.lock();
        files.on_disk_at.len() < files.written_at.len()
    }

    /// Waits until the root disk has the files that have been written so far, or the guest is gone.
    pub(super) async fn sync_files(&self) {
        let count = self.files.lock().written_at.len();
        // A guest that is still at an earlier sync begins no other.
        if !self.cache.lock().is_syncing {
            self.files.lock().synced = count;
        }
        while self.files.lock().on_disk_at.len() < count && self.is_alive() {
            self.io.env.sleep(POLL).await;
        }
    }
}
