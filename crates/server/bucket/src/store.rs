//! Objects on disk: append-only segments, and an index of them in memory.
//!
//! A write holds its key's lock from the check of its condition until its record is both on disk
//! and in the index. So conditions are atomic, and the index shows only what is durable. Every
//! record has a sequence number, and for each key the highest wins wherever it lies: segments can
//! be written side by side, and replayed in any order.

mod compactor;
mod index;
mod lane;
mod locks;
mod record;
mod room;
mod segment;
#[cfg(test)]
mod tests;

use std::io;
use std::ops::Range;
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::thread::JoinHandle;
use std::time::SystemTime;

use bytes::Bytes;
use parking_lot::RwLock;

use self::compactor::Compactor;
use self::index::Index;

pub(crate) use self::index::{Entry, Page, Query};
use self::lane::{Job, Lane};
use self::locks::{KeyGuard, KeyLocks};
use self::record::Record;
pub(crate) use self::record::{Attributes, Content, Meta};
use self::room::{Claim, Room};
use self::segment::{Directory, Segment};
use crate::tuning::{
    LARGE_LANES, MIN_SEGMENT_BYTES, MIN_SEGMENTS_PER_DISK, PAGELESS_BYTES, SEGMENT_BYTES,
    SMALL_BYTES, SMALL_SEGMENTS_PER_SEGMENT,
};

/// What must hold for a write to take effect.
pub(crate) enum Condition {
    None,
    Absent,
    Present,
    Matches(String),
}

#[derive(Clone, Debug, thiserror::Error)]
pub(crate) enum WriteError {
    #[error("the condition did not hold")]
    Refused,
    #[error("the condition needs an object, and there is none")]
    Missing,
    #[error("the disk failed: {0}")]
    Disk(Arc<io::Error>),
}

/// One version of an object. It stays readable after it has been replaced or moved.
#[derive(Clone)]
pub(crate) struct Object {
    pub meta: Arc<Meta>,
    segment: Arc<Segment>,
    body_offset: u64,
}

impl Object {
    /// Reads a range that lies within the object.
    pub async fn read(&self, range: Range<u64>) -> io::Result<Bytes> {
        self.segment.read(self.body_offset + range.start..self.body_offset + range.end).await
    }
}

/// What the lanes, which are the writing threads, and the compactor share with the store.
struct Shared {
    directory: Directory,
    index: RwLock<Index>,
    /// How large a segment may grow on this disk.
    segment_bytes: u64,
}

impl Shared {
    /// How large a segment of small objects may grow.
    fn small_segment_bytes(&self) -> u64 {
        self.segment_bytes / SMALL_SEGMENTS_PER_SEGMENT
    }
}

pub(crate) struct Store {
    shared: Arc<Shared>,
    locks: Arc<KeyLocks>,
    next_sequence: AtomicU64,
    room: Room,
    small: Lane,
    large: Lane,
    compactor: Compactor,
    /// This field is last, so that the threads have been told to stop by the time they are joined.
    _threads: Threads,
}

struct Threads(Vec<JoinHandle<()>>);

impl Drop for Threads {
    fn drop(&mut self) {
        self.0.drain(..).for_each(|thread| drop(thread.join()));
    }
}

impl Store {
    /// Opens or makes a store, recovering from any crash.
    pub fn open(path: &Path) -> io::Result<Self> {
        let directory = Directory::open(path)?;
        let (mut index, mut last_sequence) = (Index::default(), 0);
        for id in directory.segment_ids()? {
            let (segment, records) = directory.recover(id)?;
            last_sequence = records.iter().fold(last_sequence, |m, r| m.max(r.record.sequence));
            index.add(&segment, records);
        }
        index.forget_idle_tombstones();

        let segment_bytes = (directory.disk_bytes() / MIN_SEGMENTS_PER_DISK)
            .clamp(MIN_SEGMENT_BYTES, SEGMENT_BYTES);
        let shared = Arc::new(Shared { directory, index: RwLock::new(index), segment_bytes });
        let (small, mut threads) =
            Lane::start(&shared, "write-small", 1, shared.small_segment_bytes())?;
        let (large, large_threads) =
            Lane::start(&shared, "write-large", LARGE_LANES, segment_bytes)?;
        let (compactor, compactor_thread) = Compactor::start(&shared)?;
        threads.extend(large_threads.into_iter().chain([compactor_thread]));
        Ok(Self {
            shared,
            locks: Arc::default(),
            next_sequence: AtomicU64::new(last_sequence + 1),
            room: Room::default(),
            small,
            large,
            compactor,
            _threads: Threads(threads),
        })
    }

    pub fn get(&self, key: &str) -> Option<Object> {
        self.shared.index.read().get(key)
    }

    pub fn list(&self, query: &Query) -> Page {
        self.shared.index.read().list(query)
    }

    /// How many objects there are, and the sum of their sizes.
    pub fn totals(&self) -> (u64, u64) {
        self.shared.index.read().totals()
    }

    /// Returns once the object is durable.
    pub async fn put(
        &self,
        key: &str,
        content: Content,
        etag: String,
        attributes: Attributes,
        condition: Condition,
    ) -> Result<(), WriteError> {
        let guard = self.locks.lock(key).await;
        let current = self.get(key).map(|object| object.meta);
        match (condition, &current) {
            (Condition::Absent, Some(_)) => return Err(WriteError::Refused),
            (Condition::Present | Condition::Matches(_), None) => return Err(WriteError::Missing),
            (Condition::Matches(expected), Some(current)) if expected != current.etag => {
                return Err(WriteError::Refused);
            }
            _ => {}
        }
        let modified_unix_ms =
            SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_millis() as u64;
        let (size, crc32) = (content.size(), content.crc32());
        let claim = match current {
            Some(_) if size <= SMALL_BYTES => Claim::Upkeep,
            _ if size < PAGELESS_BYTES || content.is_pageless_entry() => Claim::Record,
            _ => Claim::Pages,
        };
        let meta = Meta { size, crc32, etag, modified_unix_ms, attributes };
        let record = self.record(key, Some(Arc::new(meta)));
        let lane = if size <= SMALL_BYTES { &self.small } else { &self.large };
        let job = Job { writes: vec![(record, content.into_pieces())], guards: vec![guard] };
        self.write(lane, claim, job).await
    }

    /// Returns once the keys are durably gone.
    pub async fn delete(&self, mut keys: Vec<String>) -> Result<(), WriteError> {
        // Locks are taken in order, so two batches cannot deadlock.
        keys.sort_unstable();
        keys.dedup();
        let (mut writes, mut guards) = (Vec::new(), Vec::<KeyGuard>::new());
        for key in keys {
            let guard = self.locks.lock(&key).await;
            if self.get(&key).is_some() {
                writes.push((self.record(&key, None), Vec::new()));
                guards.push(guard);
            }
        }
        if writes.is_empty() {
            return Ok(());
        }
        self.write(&self.small, Claim::Upkeep, Job { writes, guards }).await
    }

    async fn write(&self, lane: &Lane, claim: Claim, job: Job) -> Result<(), WriteError> {
        let bytes = job.writes.iter().map(|(record, _)| record.disk_bytes()).sum();
        let admitted = self.room.admit(&self.shared, &self.compactor, claim, bytes).await;
        let _admitted = admitted.map_err(|error| WriteError::Disk(error.into()))?;
        lane.write(job).await
    }

    /// The caller holds the key's lock, so its records are numbered in the order that they land.
    fn record(&self, key: &str, meta: Option<Arc<Meta>>) -> Record {
        let sequence = self.next_sequence.fetch_add(1, Ordering::Relaxed);
        Record { key: key.to_owned(), sequence, meta }
    }
}
