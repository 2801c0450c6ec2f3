//! One node of a layer of the page map. It is a chunk like any other.
//!
//! ```text
//! header, 16 bytes:  version, height, count of entries, zeros
//! entry,  48 bytes:  page (u64), pack (u32), index (u32), hash        little-endian, by page
//! ```

use roost_types::PAGE_BYTES;

use crate::hash::Hash;
use crate::pack::{Chunk, Place};
use crate::{Page, ReadError, ZERO_PAGE};

const VERSION: u8 = 1;
const HEADER_BYTES: usize = 16;
const ENTRY_BYTES: usize = 48;
/// In place of a pack's number: the page is all zeros.
const NO_PACK: u32 = u32::MAX;

/// How many entries a node can hold: 85.
pub(crate) const FANOUT: usize = (PAGE_BYTES - HEADER_BYTES) / ENTRY_BYTES;

/// In a leaf, a page and its chunk, or none if it is zero. Above, a child and its first page.
pub(crate) type Entry = (u64, Option<Chunk>);

#[derive(Debug, PartialEq, Eq)]
pub(crate) struct Node {
    /// Zero for a leaf.
    pub height: u8,
    pub entries: Vec<Entry>,
}

impl Node {
    /// The bytes of a node with up to [`FANOUT`] sorted entries.
    pub fn encode(height: u8, entries: &[Entry]) -> Page {
        assert!(entries.len() <= FANOUT);
        let mut bytes = ZERO_PAGE;
        bytes[..3].copy_from_slice(&[VERSION, height, entries.len() as u8]);
        let rows = bytes[HEADER_BYTES..].as_chunks_mut::<ENTRY_BYTES>().0;
        for (row, (page, chunk)) in rows.iter_mut().zip(entries) {
            let zero = Chunk { place: Place { pack: NO_PACK, index: 0 }, hash: Hash::default() };
            let Chunk { place, hash } = chunk.unwrap_or(zero);
            row[..8].copy_from_slice(&page.to_le_bytes());
            row[8..12].copy_from_slice(&place.pack.to_le_bytes());
            row[12..16].copy_from_slice(&place.index.to_le_bytes());
            row[16..].copy_from_slice(&hash.0);
        }
        bytes
    }

    pub fn decode(bytes: &Page) -> Result<Self, ReadError> {
        let [version, height, count, ..] = *bytes;
        let rows = bytes[HEADER_BYTES..].as_chunks().0.get(..count.into());
        let entries: Vec<Entry> = rows.ok_or(ReadError::Malformed)?.iter().map(entry).collect();
        let sound = version == VERSION
            && entries.is_sorted_by(|a, b| a.0 < b.0)
            && (height == 0 || entries.iter().all(|(_, child)| child.is_some()));
        if sound { Ok(Self { height, entries }) } else { Err(ReadError::Malformed) }
    }
}

fn entry(row: &[u8; ENTRY_BYTES]) -> Entry {
    let word = |index: usize| u32::from_le_bytes(row.as_chunks().0[index]);
    let place = Place { pack: word(2), index: word(3) };
    let hash = Hash(row[16..].as_chunks().0[0]);
    let page = u64::from_le_bytes(row.as_chunks().0[0]);
    (page, (place.pack != NO_PACK).then_some(Chunk { place, hash }))
}

#[cfg(test)]
mod tests {
    use proptest::collection::{btree_map, vec};
    use proptest::prelude::*;

    use super::*;

    proptest! {
        #[test]
        fn nodes_round_trip_and_survive_mutation(
            entries in btree_map(any::<u64>(), any::<Option<(u16, u32, [u8; 32])>>(), 0..=FANOUT),
            damage in vec((prop_oneof![0..4usize, 0..PAGE_BYTES], any::<u8>()), 1..40),
        ) {
            let chunk = |(pack, index, hash): (u16, _, _)| {
                Chunk { place: Place { pack: pack.into(), index }, hash: Hash(hash) }
            };
            let entries: Vec<_> = entries.into_iter().map(|(k, v)| (k, v.map(chunk))).collect();
            let mut bytes = Node::encode(0, &entries);
            prop_assert_eq!(Node::decode(&bytes).unwrap(), Node { height: 0, entries });
            for (at, byte) in damage {
                bytes[at] = byte;
                prop_assert!(Node::decode(&bytes).is_err() || bytes[0] == VERSION);
            }
        }
    }

    #[test]
    fn fixtures() {
        let chunk = Chunk { place: Place { pack: 1, index: 2 }, hash: Hash([3; 32]) };
        let node = Node::encode(0, &[(4, Some(chunk)), (5, None)]);
        roost_fixtures::check_bytes("map-node", |_| node[..HEADER_BYTES + 2 * ENTRY_BYTES].into());
    }
}
