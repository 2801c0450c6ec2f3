//! Compression, for comparison. With `ROOST_TRY_LZ4`, a pack is written as LZ4 frames of 16 chunks,
//! and the manifest lists their lengths so that a range of chunks is still one ranged read.

use std::ops::Range;
use std::sync::LazyLock;

use bytes::Bytes;
use roost_model::PAGE_BYTES;

use crate::Page;
use crate::manifest::Pack;

const FRAME_CHUNKS: usize = 16;
const FRAME_BYTES: usize = FRAME_CHUNKS * PAGE_BYTES;

static IS_ON: LazyLock<bool> = LazyLock::new(|| std::env::var_os("ROOST_TRY_LZ4").is_some());

/// The bytes to store, padded to whole chunks, and the frames' lengths. None if it is not compressed.
pub(crate) fn pack(pages: Vec<Page>) -> (Bytes, Vec<u32>) {
    if *IS_ON {
        let (mut bytes, mut lengths) = (Vec::with_capacity(pages.len() * PAGE_BYTES), Vec::new());
        for frame in pages.chunks(FRAME_CHUNKS) {
            let frame = lz4_flex::block::compress(frame.as_flattened());
            lengths.push(frame.len() as u32);
            bytes.extend_from_slice(&frame);
        }
        bytes.resize(bytes.len().next_multiple_of(PAGE_BYTES), 0);
        if bytes.len() < pages.len() * PAGE_BYTES {
            return (bytes.into(), lengths);
        }
    }
    (pages.into_flattened().into(), Vec::new())
}

/// Where some slots of a pack lie in its object.
#[derive(Clone)]
pub(crate) struct Span {
    pub bytes: Range<u64>,
    frames: Vec<u32>,
    /// Chunks in the first frame that were not asked for.
    skip: usize,
}

impl Span {
    pub fn of(pack: &Pack, slots: &Range<u32>) -> Self {
        let offset = |slot: u32| u64::from(slot) * PAGE_BYTES as u64;
        if pack.frames.is_empty() {
            return Self {
                bytes: offset(slots.start)..offset(slots.end),
                frames: Vec::new(),
                skip: 0,
            };
        }
        let [start, end] = [slots.start, slots.end].map(|slot| (slot - pack.start) as usize);
        let (first, last) = (start / FRAME_CHUNKS, end.div_ceil(FRAME_CHUNKS));
        let at = |frame| {
            offset(pack.start)
                + pack.frames.iter().take(frame).map(|&it| u64::from(it)).sum::<u64>()
        };
        let frames = pack.frames.iter().take(last).skip(first).copied().collect();
        Self { bytes: at(first)..at(last), frames, skip: start % FRAME_CHUNKS }
    }

    /// The chunks from the first slot on. A damaged frame gives chunks that fail their hashes.
    pub fn unpack(&self, stored: Bytes) -> Bytes {
        if self.frames.is_empty() {
            return stored;
        }
        let (mut pages, mut rest) = (vec![0; self.frames.len() * FRAME_BYTES], &stored[..]);
        let mut filled = 0;
        for (&length, out) in self.frames.iter().zip(pages.chunks_mut(FRAME_BYTES)) {
            let Some((frame, after)) = rest.split_at_checked(length as usize) else { break };
            filled += lz4_flex::block::decompress_into(frame, out).unwrap_or(FRAME_BYTES);
            rest = after;
        }
        Bytes::from(pages).slice((self.skip * PAGE_BYTES).min(filled)..filled)
    }
}
