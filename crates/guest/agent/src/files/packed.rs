//! A long answer, which is kept compressed until it is sent.
//!
//! A listing must be whole before it is answered, since its last entry may still make it fail. It is not
//! put in a file, because a full disk must still be listed.

use std::io::{self, Read, Write};

use bytes::Bytes;
use flate2::Compression;
use flate2::bufread::DeflateDecoder;
use flate2::write::DeflateEncoder;
use futures::{Stream, stream};

use crate::tuning::LISTING_PIECE_BYTES;

#[derive(Default)]
pub struct Packed {
    compressed: Vec<Box<[u8]>>,
    /// What follows those. A short answer has nothing else.
    plain: Vec<u8>,
    length: u64,
}

impl Packed {
    pub fn push(&mut self, bytes: &[u8]) {
        if self.plain.len() + bytes.len() > LISTING_PIECE_BYTES {
            let mut encoder = DeflateEncoder::new(Vec::new(), Compression::fast());
            let piece = encoder.write_all(&self.plain).and_then(|()| encoder.finish());
            self.compressed.push(piece.expect("it is written to memory")[..].into());
            self.plain.clear();
        }
        self.plain.extend_from_slice(bytes);
        self.length += bytes.len() as u64;
    }

    pub fn length(&self) -> u64 {
        self.length
    }

    #[cfg(test)]
    pub fn kept_bytes(&self) -> usize {
        self.compressed.iter().map(|it| it.len()).sum::<usize>() + self.plain.capacity()
    }

    pub fn into_pieces(self) -> impl Stream<Item = io::Result<Bytes>> {
        let expand = |compressed: Box<[u8]>| {
            let mut piece = Vec::with_capacity(LISTING_PIECE_BYTES);
            DeflateDecoder::new(&compressed[..]).read_to_end(&mut piece)?;
            Ok(piece.into())
        };
        stream::iter(self.compressed.into_iter().map(expand).chain([Ok(self.plain.into())]))
    }
}
