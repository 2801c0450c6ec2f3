//! Where each key's newest record lies, and how much of each segment still matters.
//!
//! A deleted key must never come back, so its tombstone is kept for exactly as long as any put of
//! that key is on the disk. To know that, the index counts each key's puts.

use std::collections::{BTreeMap, HashMap};
use std::ops::{Bound, Range};
use std::sync::Arc;

use super::Object;
use super::record::{Meta, Record};
use super::segment::{Placed, Segment};

#[derive(Default)]
pub(super) struct Index {
    objects: BTreeMap<Box<str>, Newest>,
    /// Tombstones are kept apart from the objects, so that a listing never has to skip them.
    tombstones: BTreeMap<Box<str>, Newest>,
    segments: HashMap<u64, Usage>,
    stored_bytes: u64,
}

struct Newest {
    sequence: u64,
    meta: Option<Arc<Meta>>,
    segment: u64,
    extent: Range<u64>,
    /// The key's put records in all segments, superseded ones and copies included.
    puts_on_disk: u32,
}

#[derive(Clone)]
pub(super) struct Usage {
    pub segment: Arc<Segment>,
    /// Marks do not count, since a compaction writes new ones.
    pub total_bytes: u64,
    pub live_bytes: u64,
}

impl Usage {
    pub fn garbage_bytes(&self) -> u64 {
        self.total_bytes - self.live_bytes
    }
}

/// An empty string stands for no prefix, no delimiter, or the beginning.
pub(crate) struct Query<'a> {
    pub prefix: &'a str,
    pub delimiter: &'a str,
    pub after: &'a str,
    pub limit: usize,
}

pub(crate) enum Entry {
    Object(String, Arc<Meta>),
    /// A common prefix, which stands for all the keys that begin with it.
    Prefix(String),
}

pub(crate) struct Page {
    pub entries: Vec<Entry>,
    pub more: bool,
}

impl Entry {
    pub fn name(&self) -> &str {
        match self {
            Self::Object(name, _) | Self::Prefix(name) => name,
        }
    }
}

impl Index {
    pub fn get(&self, key: &str) -> Option<Object> {
        let newest = self.objects.get(key)?;
        let (meta, usage) = (newest.meta.clone()?, self.segments.get(&newest.segment)?);
        let body_offset = newest.extent.end - meta.size;
        Some(Object { meta, segment: usage.segment.clone(), body_offset })
    }

    pub fn totals(&self) -> (u64, u64) {
        (self.objects.len() as u64, self.stored_bytes)
    }

    pub fn usage(&self) -> impl Iterator<Item = &Usage> {
        self.segments.values()
    }

    /// Whether this very copy of a record is still needed.
    pub fn is_live(&self, segment: &Segment, placed: &Placed) -> bool {
        let key = placed.record.key.as_str();
        let newest = self.objects.get(key).or_else(|| self.tombstones.get(key));
        newest.is_some_and(|newest| newest.segment == segment.id && newest.extent == placed.extent)
    }

    /// Takes in durable records: new ones, the compactor's copies, or those found at the start.
    pub fn add(&mut self, segment: &Arc<Segment>, records: Vec<Placed>) {
        let empty = || Usage { segment: segment.clone(), total_bytes: 0, live_bytes: 0 };
        let usage = self.segments.entry(segment.id).or_insert_with(empty);
        usage.total_bytes += records.iter().map(|it| it.extent.end - it.extent.start).sum::<u64>();
        for Placed { record: Record { key, sequence, meta }, extent } in records {
            let puts_on_disk = u32::from(meta.is_some());
            let new = Newest { sequence, meta, segment: segment.id, extent, puts_on_disk };
            let newest = match self.take(&key) {
                None => new,
                Some(old) => {
                    let puts_on_disk = old.puts_on_disk + new.puts_on_disk;
                    Newest { puts_on_disk, ..if new.sequence >= old.sequence { new } else { old } }
                }
            };
            self.insert(key.into(), newest);
        }
    }

    /// Forgets records whose segment has been durably removed.
    pub fn forget(&mut self, records: &[Placed]) {
        for Placed { record, .. } in records.iter().filter(|placed| placed.record.meta.is_some()) {
            let Some(mut newest) = self.take(&record.key) else { continue };
            newest.puts_on_disk -= 1;
            if newest.puts_on_disk > 0 {
                self.insert(record.key.as_str().into(), newest);
            }
        }
    }

    pub fn forget_segment(&mut self, segment: &Segment) {
        self.segments.remove(&segment.id);
    }

    /// Once every segment has been read: drops the tombstones that have no put to hide.
    pub fn forget_idle_tombstones(&mut self) {
        let idle = self.tombstones.iter().filter(|(_, newest)| newest.puts_on_disk == 0);
        for key in idle.map(|(key, _)| key.clone()).collect::<Vec<_>>() {
            self.take(&key);
        }
    }

    fn take(&mut self, key: &str) -> Option<Newest> {
        let newest = self.objects.remove(key).or_else(|| self.tombstones.remove(key))?;
        self.stored_bytes -= newest.meta.as_ref().map_or(0, |meta| meta.size);
        if let Some(usage) = self.segments.get_mut(&newest.segment) {
            usage.live_bytes -= newest.extent.end - newest.extent.start;
        }
        Some(newest)
    }

    fn insert(&mut self, key: Box<str>, newest: Newest) {
        self.stored_bytes += newest.meta.as_ref().map_or(0, |meta| meta.size);
        if let Some(usage) = self.segments.get_mut(&newest.segment) {
            usage.live_bytes += newest.extent.end - newest.extent.start;
        }
        let map = if newest.meta.is_some() { &mut self.objects } else { &mut self.tombstones };
        map.insert(key, newest);
    }

    pub fn list(&self, query: &Query) -> Page {
        let from =
            |key: &str| self.objects.range::<str, _>((Bound::Included(key), Bound::Unbounded));
        let mut keys = from(query.prefix.max(query.after));
        let mut entries: Vec<Entry> = Vec::new();
        while let Some((key, Newest { meta: Some(meta), .. })) = keys.next() {
            let Some(rest) = key.strip_prefix(query.prefix) else { break };
            let entry = match rest.find(query.delimiter).filter(|_| !query.delimiter.is_empty()) {
                None => Entry::Object(key.to_string(), meta.clone()),
                Some(at) => {
                    let shared = &key[..query.prefix.len() + at + query.delimiter.len()];
                    let leap = format!("{shared}{}", char::MAX);
                    if leap.as_str() > &**key {
                        keys = from(&leap);
                    }
                    Entry::Prefix(shared.to_owned())
                }
            };
            if entry.name() <= entries.last().map_or(query.after, Entry::name) {
                continue;
            }
            if entries.len() == query.limit {
                return Page { entries, more: true };
            }
            entries.push(entry);
        }
        Page { entries, more: false }
    }
}
