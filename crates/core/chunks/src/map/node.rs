//! One node of a layer of the page map. It is a chunk like any other.
//!
//! ```text
//! header, 16 bytes:  version, height, count of entries, zeros
//! entry,  48 bytes:  page (u64), pack (u32), index (u32), hash        little-endian, by page
//! ```
//!
//! A layer of patches has the same nodes above its leaves. Those end in zeros:
//!
//! ```text
//! header, 16 bytes:  another version, count of patches (u16), zeros
//! patch, postcard:   its page less the one before, whether it is first, its check, its difference
//! ```

use bytes::Bytes;
use roost_types::PAGE_BYTES;

use super::patch::{MAX_CHAIN_BYTES, Patch};
use crate::hash::Hash;
use crate::pack::{Chunk, Place};
use crate::{Page, ReadError, ZERO_PAGE};

const VERSION: u8 = 1;
const PATCHES_VERSION: u8 = 2;
const HEADER_BYTES: usize = 16;
const ENTRY_BYTES: usize = 48;
/// In place of a pack's number: the page is all zeros.
const NO_PACK: u32 = u32::MAX;

/// The most that a patch takes besides its difference.
const PATCH_HEADER_BYTES: usize = 21;

const _: () = assert!(HEADER_BYTES + PATCH_HEADER_BYTES + MAX_CHAIN_BYTES <= PAGE_BYTES);

type StoredPatch<'a> = (u64, bool, [u8; 8], &'a [u8]);

/// How many entries a node can hold: 85.
pub(crate) const FANOUT: usize = (PAGE_BYTES - HEADER_BYTES) / ENTRY_BYTES;

/// In a leaf, a page and its chunk, or none if it is zero. Above, a child and its first page.
pub(crate) type Entry = (u64, Option<Chunk>);

#[derive(Debug, PartialEq, Eq)]
pub(crate) struct Node {
    /// Zero for a leaf.
    pub height: u8,
    pub entries: Vec<Entry>,
    /// A leaf of a layer of patches has these in place of entries, by page.
    pub patches: Vec<Patch>,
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

    /// The bytes of a leaf with as many of the sorted `patches` as fit, which it takes from them.
    pub fn encode_patches(patches: &mut &[Patch]) -> Page {
        let (mut bytes, mut end, mut last_page) = (ZERO_PAGE, HEADER_BYTES, 0);
        let mut count = 0_u16;
        while let Some((Patch { page, is_first, check, difference }, rest)) = patches.split_first()
            && end + PATCH_HEADER_BYTES + difference.len() <= PAGE_BYTES
        {
            let stored = (page - last_page, is_first, check.to_le_bytes(), difference);
            end += postcard::to_slice(&stored, &mut bytes[end..]).expect("it has room").len();
            (*patches, last_page, count) = (rest, *page, count + 1);
        }
        assert!(count > 0, "any one patch fits in a leaf");
        let [low, high] = count.to_le_bytes();
        bytes[..3].copy_from_slice(&[PATCHES_VERSION, low, high]);
        bytes
    }

    fn decode_patches(bytes: &Page) -> Option<Self> {
        let count = u16::from_le_bytes([bytes[1], bytes[2]]);
        let (body, mut patches) = (Bytes::copy_from_slice(&bytes[HEADER_BYTES..]), Vec::new());
        patches.reserve_exact(usize::from(count).min(PAGE_BYTES / size_of::<u64>()));
        let (mut rest, mut page) = (&body[..], 0_u64);
        for _ in 0..count {
            let ((step, is_first, check, difference), after): (StoredPatch, _) =
                postcard::take_from_bytes(rest).ok()?;
            (rest, page) =
                (after, page.checked_add(step).filter(|_| step > 0 || patches.is_empty())?);
            let (check, difference) = (u64::from_le_bytes(check), body.slice_ref(difference));
            patches.push(Patch { page, is_first, check, difference });
        }
        Some(Self { height: 0, entries: Vec::new(), patches })
    }

    /// About how much memory it takes. Its patches share one copy of the chunk.
    pub fn bytes(&self) -> usize {
        let differences = if self.patches.is_empty() { 0 } else { PAGE_BYTES };
        size_of_val(&self.entries[..]) + size_of_val(&self.patches[..]) + differences
    }

    /// The nodes below it.
    pub fn children(&self) -> impl Iterator<Item = Chunk> {
        self.entries.iter().filter(|_| self.height > 0).filter_map(|entry| entry.1)
    }

    pub fn decode(bytes: &Page) -> Result<Self, ReadError> {
        let [version, height, count, ..] = *bytes;
        if version == PATCHES_VERSION {
            return Self::decode_patches(bytes).ok_or(ReadError::Malformed);
        }
        let rows = bytes[HEADER_BYTES..].as_chunks().0.get(..count.into());
        let entries: Vec<Entry> = rows.ok_or(ReadError::Malformed)?.iter().map(entry).collect();
        let sound = version == VERSION
            && entries.is_sorted_by(|a, b| a.0 < b.0)
            && (height == 0 || entries.iter().all(|(_, child)| child.is_some()));
        sound.then_some(Self { height, entries, patches: Vec::new() }).ok_or(ReadError::Malformed)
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
            let node = Node { height: 0, entries, patches: Vec::new() };
            prop_assert_eq!(Node::decode(&bytes).unwrap(), node);
            for (at, byte) in damage {
                bytes[at] = byte;
                let is_known = [VERSION, PATCHES_VERSION].contains(&bytes[0]);
                prop_assert!(Node::decode(&bytes).is_err() || is_known);
            }
        }

        #[test]
        fn patches_round_trip_and_survive_mutation(
            patches in btree_map(
                any::<u64>(),
                (any::<(bool, u64)>(), prop_oneof![0..40usize, Just(MAX_CHAIN_BYTES)]),
                1..300,
            ),
            (at, byte) in (0..PAGE_BYTES, any::<u8>()),
        ) {
            let patch = |(page, ((is_first, check), length))| {
                Patch { page, is_first, check, difference: vec![byte; length].into() }
            };
            let patches = Vec::from_iter(patches.into_iter().map(patch));
            let (mut rest, mut decoded) = (&patches[..], Vec::new());
            while !rest.is_empty() {
                let mut bytes = Node::encode_patches(&mut rest);
                decoded.extend(Node::decode(&bytes).unwrap().patches);
                bytes[at] = byte;
                let is_sorted = |node: Node| node.patches.is_sorted_by(|a, b| a.page < b.page);
                prop_assert!(Node::decode(&bytes).ok().is_none_or(is_sorted));
            }
            prop_assert_eq!(decoded, patches);
        }
    }

    #[test]
    fn fixtures() {
        let chunk = Chunk { place: Place { pack: 1, index: 2 }, hash: Hash([3; 32]) };
        let node = Node::encode(0, &[(4, Some(chunk)), (5, None)]);
        roost_fixtures::check_bytes("map-node", |_| node[..HEADER_BYTES + 2 * ENTRY_BYTES].into());
    }
}
