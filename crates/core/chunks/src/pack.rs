//! Packs: bucket objects that begin with a row of chunks, and the ways to point into them.

use std::fmt;
use std::ops::Range;

use roost_types::{Kind, LogName, Name, Position};
use serde::{Deserialize, Serialize};

use crate::hash::Hash;

/// A commit's chunks beyond this many (4 MiB) go ahead of it, in side packs of this size.
pub(crate) const SIDE_PACK_CHUNKS: u32 = 1024;

/// Names a pack: a log's entry, or a side pack written ahead of that entry.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct PackId {
    /// The log that wrote it.
    pub log: LogName,
    /// The entry that it is, or that it was written for.
    pub position: Position,
    /// A side pack's tag. It is random, so that two tries at one position never share a key.
    pub side: Option<u64>,
}

impl PackId {
    /// Its key in the bucket.
    pub fn key(&self) -> String {
        self.to_string()
    }

    /// Reads what [`PackId::key`] wrote, and nothing else.
    pub fn parse(key: &str) -> Option<Self> {
        let (directory, file) = key.rsplit_once('/')?;
        let (kind, name) = directory.split_once('/')?;
        let name: Name = name.parse().ok()?;
        let kind = Kind::ALL.into_iter().find(|it| kind.strip_suffix('s') == Some(it.as_str()))?;
        let log = LogName { kind, name };
        let (position, side) = match file.split_once('.') {
            Some((position, tag)) => (position, Some(u64::from_str_radix(tag, 16).ok()?)),
            None => (file, None),
        };
        let id = Self { log, position: Position::parse(position)?, side };
        (id.key() == key).then_some(id)
    }
}

impl fmt::Display for PackId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}{}", self.log.prefix(), self.position)?;
        self.side.map_or(Ok(()), |tag| write!(f, ".{tag:016x}"))
    }
}

/// A pack's number in a manifest's table. The numbers of dropped packs are used again.
pub(crate) type PackNumber = u32;

/// Where a chunk is.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct Place {
    pub pack: PackNumber,
    /// Counts chunks from the start of the space's part of the pack.
    pub slot: u32,
}

/// What a chunk is, and where.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct Chunk {
    pub place: Place,
    pub hash: Hash,
}

/// Neighbouring slots of one pack.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Extent {
    pub pack: PackNumber,
    pub first: u32,
    pub count: u32,
}

impl Extent {
    pub fn slots(&self) -> Range<u32> {
        self.first..self.first.saturating_add(self.count)
    }

    pub fn contains(&self, place: Place) -> bool {
        self.pack == place.pack && self.slots().contains(&place.slot)
    }

    pub fn places(&self) -> impl DoubleEndedIterator<Item = Place> + use<> {
        let pack = self.pack;
        self.slots().map(move |slot| Place { pack, slot })
    }

    /// Covers sorted places with extents of at most `longest` slots, which bridge up to
    /// `gap(pack)` unwanted slots at a time. Each comes with the number of places in it.
    pub fn cover(
        places: impl IntoIterator<Item = Place>,
        longest: u32,
        gap: impl Fn(PackNumber) -> u32,
    ) -> Vec<(Self, usize)> {
        let mut extents: Vec<(Self, usize)> = Vec::new();
        for Place { pack, slot } in places {
            match extents.last_mut() {
                Some((last, places))
                    if last.pack == pack
                        && slot.saturating_sub(last.slots().end) <= gap(pack)
                        && slot - last.first < longest =>
                {
                    last.count = slot - last.first + 1;
                    *places += 1;
                }
                _ => extents.push((Self { pack, first: slot, count: 1 }, 1)),
            }
        }
        extents
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    proptest! {
        #[test]
        fn keys_round_trip(generation: u32, index: u64, side: Option<u64>, kind in 0..Kind::ALL.len()) {
            let name = "brisk-vole".parse().unwrap();
            let log = LogName { kind: Kind::ALL[kind], name };
            let id = PackId { log, position: Position { generation, index }, side };
            prop_assert_eq!(PackId::parse(&id.key()), Some(id));
        }

        #[test]
        fn only_exact_keys_parse(
            key in "\\PC*|(machines|leases)/[a-cA./]{0,3}/0{7}[0-9+]-0{11}[a-fA]{1,2}(\\.[0-9a-fA]{15,17})?"
        ) {
            prop_assert!(PackId::parse(&key).is_none_or(|id| id.key() == key));
        }
    }
}
