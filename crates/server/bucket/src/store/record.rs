//! A segment's format: records end to end, each `magic, head's length, head's CRC, head, body`.

use std::sync::Arc;

use bytes::Bytes;
use roost_types::codec::{DecodeError, Format};
use serde::{Deserialize, Serialize};

pub(super) const MAGIC: &[u8; 4] = b"\xB7Rst";
pub(super) const FRAME_BYTES: usize = 12;
/// This is well above the size of a key and its attributes.
pub(super) const MAX_HEAD_BYTES: usize = 64 << 10;

/// A log's entry ends in its record's hash and length, a mark and a version. See `fence/src/entry.rs`.
const ENTRY_FOOTER_BYTES: u64 = 32 + 4 + 3 + 1;
const ENTRY_MARKS: [&[u8; 3]; 2] = [b"ROO", b"ROB"];

/// The headers that a client stored with an object, which are returned with it.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Attributes {
    pub content_type: Option<String>,
    pub user: Vec<(String, String)>,
}

#[derive(Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Meta {
    pub size: u64,
    pub crc32: u32,
    /// The ETag, without its quotes.
    pub etag: String,
    pub modified_unix_ms: u64,
    pub attributes: Attributes,
}

/// A put, or without `meta` a delete: a tombstone.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(super) struct Record {
    pub key: String,
    pub sequence: u64,
    pub meta: Option<Arc<Meta>>,
}

impl Record {
    /// A record that is there only for its head. To an earlier build it is
    /// the tombstone of a key that no object can have.
    pub fn mark() -> Self {
        Self { key: String::new(), sequence: 0, meta: None }
    }

    pub fn is_mark(&self) -> bool {
        self.sequence == 0
    }
}

#[derive(Debug, PartialEq, Serialize, Deserialize)]
pub(super) struct Head {
    /// The segment was durable up to here before this record was written. Recovery checks bodies
    /// only past this mark, and takes damage before it for rot rather than for a crash.
    pub durable_before: u64,
    pub record: Record,
}

impl Format for Head {
    const NAME: &'static str = "a record of the bucket";
    const VERSION: u8 = 1;
}

/// Where a record lies. It is part of the checksum, so that no object's body, even a copy of a
/// segment, passes for a record.
#[derive(Clone, Copy)]
pub(super) struct Place {
    pub segment: u64,
    pub offset: u64,
}

impl Place {
    fn checksum(self, head: &[u8]) -> u32 {
        let mut crc = crc32fast::Hasher::new();
        crc.update(&self.segment.to_le_bytes());
        crc.update(&self.offset.to_le_bytes());
        crc.update(head);
        crc.finalize()
    }
}

impl Record {
    /// The most that it takes in a segment.
    pub fn disk_bytes(&self) -> u64 {
        let head = Head { durable_before: u64::MAX, record: self.clone() };
        (FRAME_BYTES + head.encode().len()) as u64 + self.body_bytes()
    }

    pub fn body_bytes(&self) -> u64 {
        self.meta.as_ref().map_or(0, |meta| meta.size)
    }
}

impl Head {
    /// Everything that comes before the body.
    pub fn frame(&self, place: Place) -> Vec<u8> {
        let head = self.encode();
        let (length, crc) = (head.len() as u32, place.checksum(&head));
        [&MAGIC[..], &length.to_le_bytes(), &crc.to_le_bytes(), &head].concat()
    }

    /// The length of the frame that `bytes` seem to begin.
    pub fn frame_bytes(bytes: &[u8]) -> Option<usize> {
        let length = u32::from_le_bytes(*bytes.strip_prefix(MAGIC)?.first_chunk()?) as usize;
        (length <= MAX_HEAD_BYTES).then_some(FRAME_BYTES + length)
    }

    /// The head that `bytes` begin with. `None` if it is torn or damaged; an error if it is whole
    /// but not one that this build can read.
    pub fn unframe(bytes: &[u8], place: Place) -> Option<Result<Self, DecodeError>> {
        let head = bytes.get(FRAME_BYTES..Self::frame_bytes(bytes)?)?;
        let crc = u32::from_le_bytes(*bytes.get(8..)?.first_chunk()?);
        (crc == place.checksum(head)).then(|| Self::decode(head))
    }
}

/// A body in memory, in the pieces that it arrived in.
#[derive(Default)]
pub(crate) struct Content {
    pieces: Vec<Bytes>,
    size: u64,
    crc: crc32fast::Hasher,
}

impl Content {
    pub fn push(&mut self, piece: Bytes) {
        self.size += piece.len() as u64;
        self.crc.update(&piece);
        self.pieces.push(piece);
    }

    pub fn size(&self) -> u64 {
        self.size
    }

    pub fn crc32(&self) -> u32 {
        self.crc.clone().finalize()
    }

    pub fn pieces(&self) -> &[Bytes] {
        &self.pieces
    }

    /// Whether it is an entry of one of Roost's logs, with a record and nothing else.
    pub(super) fn is_pageless_entry(&self) -> bool {
        let (mut end, backwards) = ([0; 8], self.pieces.iter().flatten().rev());
        end.iter_mut().rev().zip(backwards).for_each(|(to, from)| *to = *from);
        let [length @ .., a, b, c, _version] = end;
        ENTRY_MARKS.contains(&&[a, b, c])
            && u64::from(u32::from_le_bytes(length)) + ENTRY_FOOTER_BYTES == self.size
    }

    pub(super) fn into_pieces(self) -> Vec<Bytes> {
        self.pieces
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    const PLACE: Place = Place { segment: 7, offset: 4096 };

    proptest! {
        #[test]
        fn a_frame_is_read_only_whole_and_in_its_place(
            key: String,
            sequence: u64,
            at: prop::sample::Index,
            flip in 1u8..,
        ) {
            let head = Head { durable_before: 9, record: Record { key, sequence, meta: None } };
            let mut frame = head.frame(PLACE);
            prop_assert_eq!(Head::unframe(&frame, PLACE), Some(Ok(head)));
            prop_assert_eq!(Head::unframe(&frame, Place { segment: 8, ..PLACE }), None);
            prop_assert_eq!(Head::unframe(&frame, Place { offset: 0, ..PLACE }), None);
            let at = at.index(frame.len());
            prop_assert_eq!(Head::unframe(&frame[..at], PLACE), None);
            frame[at] ^= flip;
            prop_assert_eq!(Head::unframe(&frame, PLACE), None);
        }

        #[test]
        fn junk_is_not_a_frame(length in 0u32..64, junk: Vec<u8>) {
            let frame = [&MAGIC[..], &length.to_le_bytes(), &junk].concat();
            prop_assert_eq!(Head::unframe(&frame, PLACE), None);
        }
    }
}
