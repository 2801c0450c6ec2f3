//! A long answer, which is kept compressed until it is sent.
//!
//! A listing must be whole before it is answered, since its last entry may still make it fail.
//! Compressed, it seldom has to leave memory, and a full disk must still be listed.

use std::io::{self, Read, Write};

use bytes::Bytes;
use flate2::Compression;
use flate2::bufread::DeflateDecoder;
use flate2::write::DeflateEncoder;
use futures::{Stream, StreamExt, stream};

use crate::messages::cannot_keep;
use crate::protocol::RpcError;
use crate::spool::{Room, Spool};
use crate::tuning::LISTING_PIECE_BYTES;

pub struct Packed {
    compressed: Spool,
    /// The length of each piece in that.
    lengths: Vec<u32>,
    /// What follows those. A short answer has nothing else.
    plain: Vec<u8>,
    length: u64,
}

impl Packed {
    pub fn new(room: &Room) -> Self {
        Self { compressed: room.spool(), lengths: Vec::new(), plain: Vec::new(), length: 0 }
    }

    /// This may wait for the disk.
    pub fn push(&mut self, bytes: &[u8]) -> Result<(), RpcError> {
        if self.plain.len() + bytes.len() > LISTING_PIECE_BYTES {
            let mut encoder = DeflateEncoder::new(Vec::new(), Compression::fast());
            let piece = encoder.write_all(&self.plain).and_then(|()| encoder.finish());
            let piece = piece.expect("it is written to memory");
            self.lengths.push(piece.len() as u32);
            self.compressed.push(&piece);
            self.compressed.settle_here().map_err(cannot_keep)?;
            self.plain.clear();
        }
        self.plain.extend_from_slice(bytes);
        self.length += bytes.len() as u64;
        Ok(())
    }

    pub fn length(&self) -> u64 {
        self.length
    }

    pub fn into_pieces(self) -> impl Stream<Item = io::Result<Bytes>> {
        let (compressed, mut end) = (self.compressed, 0);
        let expand = move |length: u32| {
            let (compressed, offset) = (compressed.clone(), end);
            end += u64::from(length);
            async move {
                let bytes = compressed.read_exactly(offset, length as usize).await?;
                let mut piece = Vec::with_capacity(LISTING_PIECE_BYTES);
                DeflateDecoder::new(&bytes[..]).read_to_end(&mut piece)?;
                Ok(piece.into())
            }
        };
        let last = Bytes::from(self.plain.into_boxed_slice());
        stream::iter(self.lengths).then(expand).chain(stream::iter([Ok(last)]))
    }
}
