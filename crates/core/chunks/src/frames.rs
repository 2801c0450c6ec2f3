//! Compression. It changes where a pack's bytes lie and nothing else: indexes, hashes and the cache
//! all refer to uncompressed chunks.
//!
//! ```text
//! a frame, of up to 64 chunks:  the chunks as they are,
//!                           or  a length (u32, little-endian), an LZ4 block, zeros to a whole KiB
//! ```

use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use roost_types::PAGE_BYTES;
use serde::{Deserialize, Serialize};

use crate::Page;

/// Every manifest lists the frames, at a byte each: 4 KiB for each GiB that compresses.
pub(crate) const FRAME_CHUNKS: u32 = 64;
const KIB: usize = 1024;
const LENGTH_BYTES: usize = 4;
/// A sample of a page that is this long has 101 different bytes, give or take 4, if it is random.
const SAMPLE_BYTES: usize = 128;
const MOST_DIFFERENT_BYTES: u32 = 88;

/// Where a space's part of a pack lies. A part has none if nothing up to its end is compressed.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Frames {
    offset_kib: u32,
    /// Each is its frame's length less one. A frame as long as its chunks is not compressed.
    lengths_kib: Vec<u8>,
}

impl Frames {
    pub fn fit(&self, count: u32) -> bool {
        self.lengths_kib.len() == count.div_ceil(FRAME_CHUNKS) as usize
    }

    /// The bytes of the object that hold these chunks. Here and below, indexes count from the first
    /// chunk of the first frame.
    pub fn bytes_of(&self, indexes: &Range<u32>) -> Range<u64> {
        let offset = |frame| {
            let before: usize = (0..frame).map(|frame| self.length_bytes(frame)).sum();
            u64::from(self.offset_kib) * KIB as u64 + before as u64
        };
        let Range { start, end } = frames_of(indexes);
        offset(start)..offset(end)
    }

    /// The chunks of the frames that hold these ones, when there are `count` chunks in all.
    pub fn widen(indexes: &Range<u32>, count: u32) -> Range<u32> {
        let Range { start, end } = frames_of(indexes);
        count.min(start * FRAME_CHUNKS)..count.min(end * FRAME_CHUNKS)
    }

    /// These chunks out of `count`, from the bytes that were read at [`Frames::bytes_of`] them.
    pub fn decompress(&self, indexes: &Range<u32>, count: u32, stored: &[u8]) -> Bytes {
        let widened = Self::widen(indexes, count);
        let (mut plain, mut rest) = (vec![0; widened.len() * PAGE_BYTES], stored);
        let outputs = plain.chunks_mut(FRAME_CHUNKS as usize * PAGE_BYTES);
        for (frame, output) in frames_of(indexes).zip(outputs) {
            let Some(input) = rest.split_off(..self.length_bytes(frame)) else { break };
            if input.len() == output.len() {
                output.copy_from_slice(input);
            } else if let Some((length, block)) = input.split_first_chunk::<LENGTH_BYTES>()
                && let Some(block) = block.get(..u32::from_le_bytes(*length) as usize)
            {
                // If this fails, the chunks will not match their hashes.
                let _ = lz4_flex::block::decompress_into(block, output);
            }
        }
        let skipped = (indexes.start - widened.start) as usize * PAGE_BYTES;
        Bytes::from(plain).slice(skipped..skipped + indexes.len() * PAGE_BYTES)
    }

    fn length_bytes(&self, frame: u32) -> usize {
        self.lengths_kib.get(frame as usize).map_or(0, |less| (usize::from(*less) + 1) * KIB)
    }
}

fn frames_of(indexes: &Range<u32>) -> Range<u32> {
    indexes.start / FRAME_CHUNKS..indexes.end.div_ceil(FRAME_CHUNKS)
}

/// How much of an object has been put together.
#[derive(Clone, Copy, Default)]
pub(crate) struct Offset {
    pub chunks: u32,
    pub bytes: usize,
}

/// The bytes to store for chunks that begin `at` that place in their object.
pub(crate) fn pack(chunks: Vec<Page>, at: Offset) -> (Bytes, Option<Arc<Frames>>) {
    let plain = || chunks.chunks(FRAME_CHUNKS as usize);
    let compressed: Vec<_> = plain().map(compress).collect();
    if at.bytes == at.chunks as usize * PAGE_BYTES && compressed.iter().all(Option::is_none) {
        return (chunks.into_flattened().into(), None);
    }
    let frames: Vec<&[u8]> = (compressed.iter().zip(plain()))
        .map(|(compressed, plain)| compressed.as_deref().unwrap_or(plain.as_flattened()))
        .collect();
    let lengths_kib = frames.iter().map(|frame| (frame.len() / KIB - 1) as u8).collect();
    let offset_kib = (at.bytes / KIB) as u32;
    (frames.concat().into(), Some(Arc::new(Frames { offset_kib, lengths_kib })))
}

/// How many bytes [`pack`] makes of chunks that begin a frame.
pub(crate) fn packed_bytes(chunks: &[Page]) -> usize {
    let bytes = |plain| compress(plain).map_or(size_of_val(plain), |frame| frame.len());
    chunks.chunks(FRAME_CHUNKS as usize).map(bytes).sum()
}

/// Returns None unless compression saves an eighth. It is not tried on data that looks random.
fn compress(chunks: &[Page]) -> Option<Vec<u8>> {
    if 3 * chunks.iter().filter(|chunk| looks_ordered(chunk)).count() < chunks.len() {
        return None;
    }
    let block = lz4_flex::block::compress(chunks.as_flattened());
    let mut frame = [&(block.len() as u32).to_le_bytes(), &block[..]].concat();
    frame.resize(frame.len().next_multiple_of(KIB), 0);
    (frame.len() <= chunks.len() * PAGE_BYTES / 8 * 7).then_some(frame)
}

fn looks_ordered(chunk: &Page) -> bool {
    let mut seen = [false; 256];
    chunk[PAGE_BYTES / 2..][..SAMPLE_BYTES].iter().for_each(|&byte| seen[usize::from(byte)] = true);
    seen.into_iter().map(u32::from).sum::<u32>() <= MOST_DIFFERENT_BYTES
}

#[cfg(test)]
mod tests {
    use proptest::collection::vec;
    use proptest::prelude::*;
    use proptest::sample::Index;
    use rand::{RngCore, SeedableRng};

    use super::*;
    use crate::pack::Pack;
    use crate::{PackId, ZERO_PAGE};

    /// Pages that begin with so many random bytes each.
    fn pages(runs: &[(usize, usize)]) -> Vec<Page> {
        let mut random = rand::rngs::StdRng::seed_from_u64(1);
        let page = |random_bytes: usize| {
            let mut page = ZERO_PAGE;
            random.fill_bytes(&mut page[..random_bytes]);
            page
        };
        runs.iter()
            .flat_map(|&(count, bytes)| std::iter::repeat_n(bytes, count))
            .map(page)
            .collect()
    }

    #[test]
    fn what_is_random_is_stored_as_it_is_and_the_rest_is_smaller() {
        let (stored, frames) = pack(pages(&[(100, PAGE_BYTES), (3, 10)]), Offset::default());
        assert_eq!((stored.len(), frames), (103 * PAGE_BYTES, None));
        let (stored, _) = pack(pages(&[(100, 1000)]), Offset::default());
        assert!(stored.len() < 30 * PAGE_BYTES);
    }

    proptest! {
        #[test]
        fn any_chunks_come_back_and_mutations_do_no_harm(
            runs in vec((1..70usize, prop_oneof![Just(PAGE_BYTES), 0..PAGE_BYTES]), 1..4),
            (start, kib_each) in (0..3u32, 1..=4usize),
            ends: [Index; 2],
            damage in vec((any::<Index>(), any::<u8>()), 1..5),
        ) {
            let (plain, before) = (pages(&runs), start as usize * kib_each * KIB);
            let (stored, frames) = pack(plain.clone(), Offset { chunks: start, bytes: before });
            let object = [&vec![7; before], &stored[..]].concat();
            let id = PackId::parse("machines/vole/00000001-000000000001").unwrap();
            let (count, references) = (plain.len() as u32, Default::default());
            let mut pack = Pack { id, start, count, references, frames };
            let [a, b] = ends.map(|end| end.index(plain.len()));
            let indexes = start + a.min(b) as u32..start + a.max(b) as u32 + 1;
            let Range { start: from, end: to } = pack.bytes_of(&indexes);
            let mut read = object[from as usize..to as usize].to_vec();
            let expected = plain[a.min(b)..=a.max(b)].as_flattened();
            prop_assert!(pack.unpack(&indexes, read.clone().into()) == expected);
            for (at, byte) in damage {
                *at.get_mut(&mut read) = byte;
                pack.unpack(&indexes, read.clone().into());
                if let Some(frames) = &mut pack.frames {
                    *at.get_mut(&mut Arc::make_mut(frames).lengths_kib) = byte;
                }
                pack.unpack(&indexes, read[..at.index(read.len())].to_vec().into());
            }
        }
    }
}
