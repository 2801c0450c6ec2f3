//! The bytes of a log entry: `pack ++ record ++ footer`.
//!
//! The record comes last, so that the pack's offsets are known before the record that names them
//! is, and so that one short read from the end gets the record without the chunks.

use bytes::Bytes;
use roost_model::codec::{DecodeError, Format};

use crate::record::Record;

/// The record's hash, its length, and a mark.
const FOOTER_BYTES: usize = blake3::OUT_LEN + size_of::<u32>() + MARK.len();
const MARK: &[u8; 4] = b"ROO1";

/// What a suffix of an entry turned out to hold.
#[derive(Debug, PartialEq)]
pub enum Suffix {
    /// The whole record.
    Record(Record),
    /// Only its end; a suffix of this length has all of it.
    Needs(u64),
}

/// The bytes that follow the pack.
pub fn trailer(record: &Record) -> Bytes {
    let mut bytes = record.encode();
    let length = u32::try_from(bytes.len()).expect("everything in a record is bounded");
    let hash = blake3::hash(&bytes);
    bytes.extend_from_slice(hash.as_bytes());
    bytes.extend_from_slice(&length.to_le_bytes());
    bytes.extend_from_slice(MARK);
    bytes.into()
}

/// Reads the record from the last bytes of an entry.
pub fn parse(suffix: &[u8]) -> Result<Suffix, DecodeError> {
    let malformed = || DecodeError::Malformed(Record::NAME);
    let rest = suffix.strip_suffix(MARK).ok_or_else(malformed)?;
    let (rest, length) = rest.split_last_chunk().ok_or_else(malformed)?;
    let (rest, hash) = rest.split_last_chunk::<{ blake3::OUT_LEN }>().ok_or_else(malformed)?;
    let length = u32::from_le_bytes(*length) as usize;
    let Some(start) = rest.len().checked_sub(length) else {
        return Ok(Suffix::Needs((length + FOOTER_BYTES) as u64));
    };
    if blake3::hash(&rest[start..]) != *hash {
        return Err(malformed());
    }
    Record::decode(&rest[start..]).map(Suffix::Record)
}
