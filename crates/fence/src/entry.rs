//! The bytes of a log entry: `pack ++ record ++ footer`.
//!
//! The record comes last, so that the pack's offsets are known before the record that names them
//! is, and so that one short read from the end gets the record without the chunks.
//!
//! A record that has a [`Base`] is stored without its machine's checkpoints and shares, and ends
//! with the base in a fixed number of bytes. The first short read therefore always shows the base,
//! and a reader fetches it at the same time as the rest of a long record.

use bytes::Bytes;
use roost_model::Position;
use roost_model::codec::{DecodeError, Format};

use crate::record::{Base, Machine, Record, State};

/// Holds a usual record whole, and stops short of the pages before it.
pub const FIRST_READ_BYTES: u64 = 2048;

/// The record's hash, its length, and a mark.
const FOOTER_BYTES: usize = blake3::OUT_LEN + size_of::<u32>() + MARK.len();
const MARK: &[u8; 4] = b"ROO1";
const MARK_WITH_BASE: &[u8; 4] = b"ROOB";
/// The base's generation, index, nonce and length, as little-endian 64-bit numbers.
const BASE_BYTES: usize = 4 * size_of::<u64>();

/// What a suffix of an entry turned out to hold.
#[derive(Debug, PartialEq)]
pub enum Suffix {
    /// The record as it is stored, and the length of the trailer that it came from.
    Record(Record, usize),
    /// Only its end; a suffix of this length has all of it. The base has not been verified yet.
    Needs(u64, Option<Base>),
}

/// The base of an ordinary entry that has `state` and follows `last`, if it should have one.
///
/// A record that one read gets is written whole, so that a base never costs a round trip.
pub fn base_after(last: &Record, state: &State) -> Option<Base> {
    let (Some(old), State::Machine(new)) = (last.machine(), state) else { return None };
    let has_lists = !new.checkpoints.is_empty() || !new.shares.is_empty();
    if !has_lists || old.checkpoints != new.checkpoints || old.shares != new.shares {
        return None;
    }
    last.base.or_else(|| {
        let bytes = trailer(last).len() as u64;
        let base = Base { position: last.position, nonce: last.nonce, bytes };
        (bytes > FIRST_READ_BYTES).then_some(base)
    })
}

/// The bytes that follow the pack.
pub fn trailer(record: &Record) -> Bytes {
    let (mut bytes, mark) = match record.base {
        None => (record.encode(), MARK),
        Some(Base { position, nonce, bytes }) => {
            assert!(!record.seals && position < record.position, "a base is an earlier entry");
            let machine = record.machine().expect("only a machine's record has a base").clone();
            let machine = Machine { checkpoints: Vec::new(), shares: Vec::new(), ..machine };
            let mut stored = Record { state: State::Machine(machine.into()), ..*record }.encode();
            let base = [position.generation.into(), position.index, nonce, bytes];
            stored.extend_from_slice(base.map(u64::to_le_bytes).as_flattened());
            (stored, MARK_WITH_BASE)
        }
    };
    let length = u32::try_from(bytes.len()).expect("everything in a record is bounded");
    let hash = blake3::hash(&bytes);
    bytes.extend_from_slice(hash.as_bytes());
    bytes.extend_from_slice(&length.to_le_bytes());
    bytes.extend_from_slice(mark);
    bytes.into()
}

/// Reads the record from the last bytes of an entry.
pub fn parse(suffix: &[u8]) -> Result<Suffix, DecodeError> {
    let malformed = || DecodeError::Malformed(Record::NAME);
    let (rest, mark) = suffix.split_last_chunk().ok_or_else(malformed)?;
    let (rest, length) = rest.split_last_chunk().ok_or_else(malformed)?;
    let (rest, hash) = rest.split_last_chunk::<{ blake3::OUT_LEN }>().ok_or_else(malformed)?;
    let (end, base) = match mark {
        MARK => (rest.len(), None),
        MARK_WITH_BASE => {
            let (before, base) = rest.split_last_chunk().ok_or_else(malformed)?;
            (before.len(), Some(parse_base(base).ok_or_else(malformed)?))
        }
        _ => return Err(malformed()),
    };
    let length = u32::from_le_bytes(*length) as usize;
    let Some(start) = rest.len().checked_sub(length) else {
        return Ok(Suffix::Needs((length + FOOTER_BYTES) as u64, base));
    };
    if blake3::hash(&rest[start..]) != *hash {
        return Err(malformed());
    }
    let record = Record::decode(rest.get(start..end).ok_or_else(malformed)?)?;
    if base.is_some() && (record.seals || record.machine().is_none()) {
        return Err(malformed());
    }
    Ok(Suffix::Record(Record { base, ..record }, length + FOOTER_BYTES))
}

fn parse_base(bytes: &[u8; BASE_BYTES]) -> Option<Base> {
    let word = |index: usize| u64::from_le_bytes(bytes.as_chunks().0[index]);
    let position = Position { generation: word(0).try_into().ok()?, index: word(1) };
    Some(Base { position, nonce: word(2), bytes: word(3) })
}
