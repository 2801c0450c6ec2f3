//! BLAKE3 of many pages at once.
//!
//! BLAKE3 hashes the 1 KiB leaves of one input side by side in vector lanes. A page has only four
//! leaves, and a processor has up to sixteen lanes, so here each lane takes a page of its own. The
//! result is plain BLAKE3. The `platform` module that allows this is public but carries no promise
//! of stability; the test below holds it to `blake3::hash`.

use std::cmp::Ordering;

use blake3::IncrementCounter;
use blake3::platform::Platform;
use serde::{Deserialize, Serialize};

use crate::Page;

/// A chunk's name.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Hash(pub(crate) [u8; 32]);

impl Hash {
    pub(crate) fn of(page: &Page) -> Self {
        Self(blake3::hash(page).into())
    }

    /// The first 64 bits.
    pub(crate) fn prefix(&self) -> u64 {
        u64::from_le_bytes(self.0.as_chunks().0[0])
    }
}

/// Any order will do, and this one seldom needs more than one comparison of integers.
impl Ord for Hash {
    fn cmp(&self, other: &Self) -> Ordering {
        self.prefix().cmp(&other.prefix()).then_with(|| self.0.cmp(&other.0))
    }
}

impl PartialOrd for Hash {
    fn partial_cmp(&self, other: &Self) -> Option<Ordering> {
        Some(self.cmp(other))
    }
}

const LANES: usize = 16;
const LEAF_BYTES: usize = 1024;

// From the BLAKE3 specification, sections 2.2 and 2.4 to 2.6.
const IV: [u32; 8] = [
    0x6A09E667, 0xBB67AE85, 0x3C6EF372, 0xA54FF53A, 0x510E527F, 0x9B05688C, 0x1F83D9AB, 0x5BE0CD19,
];
const CHUNK_START: u8 = 1;
const CHUNK_END: u8 = 2;
const PARENT: u8 = 4;
const ROOT: u8 = 8;

/// One node of the hash tree, for each lane.
type Row = [[u8; 32]; LANES];

/// The hash of each page.
pub fn hash_pages<'a>(pages: impl IntoIterator<Item = &'a Page>) -> Vec<Hash> {
    let pages: Vec<&Page> = pages.into_iter().collect();
    let platform = Platform::detect();
    let mut hashes = Vec::with_capacity(pages.len());
    for batch in pages.chunks(LANES) {
        if batch.len() < 4 {
            hashes.extend(batch.iter().map(|page| Hash::of(page)));
            continue;
        }
        let [a, b, c, d] = std::array::from_fn(|leaf| leaves(platform, batch, leaf));
        let (left, right) = (parents(platform, &a, &b, 0), parents(platform, &c, &d, 0));
        hashes.extend(parents(platform, &left, &right, ROOT).map(Hash).iter().take(batch.len()));
    }
    hashes
}

/// Spare lanes repeat the last page, up to a half row or a whole one: any other count takes several
/// passes of narrower code.
fn leaves(platform: Platform, pages: &[&Page], leaf: usize) -> Row {
    let inputs: [&[u8; LEAF_BYTES]; LANES] =
        std::array::from_fn(|lane| &pages[lane.min(pages.len() - 1)].as_chunks().0[leaf]);
    let mut row = Row::default();
    let (counter, out) = (leaf as u64, row.as_flattened_mut());
    let inputs = &inputs[..pages.len().next_multiple_of(LANES / 2)];
    platform.hash_many(inputs, &IV, counter, IncrementCounter::No, 0, CHUNK_START, CHUNK_END, out);
    row
}

fn parents(platform: Platform, left: &Row, right: &Row, flags: u8) -> Row {
    let mut blocks = [[0; 64]; LANES];
    for (lane, block) in blocks.iter_mut().enumerate() {
        block[..32].copy_from_slice(&left[lane]);
        block[32..].copy_from_slice(&right[lane]);
    }
    let mut row = Row::default();
    let out = row.as_flattened_mut();
    platform.hash_many(&blocks.each_ref(), &IV, 0, IncrementCounter::No, PARENT | flags, 0, 0, out);
    row
}

#[cfg(test)]
mod tests {
    use rand::{RngCore, SeedableRng};

    use super::*;

    #[test]
    fn any_number_of_pages_hash_as_plain_blake3() {
        let mut pages = vec![crate::ZERO_PAGE; 3 * LANES];
        rand::rngs::StdRng::seed_from_u64(1).fill_bytes(pages.as_flattened_mut());
        for count in 0..=pages.len() {
            let plain: Vec<_> = pages[..count].iter().map(Hash::of).collect();
            assert_eq!(hash_pages(&pages[..count]), plain);
        }
    }
}
