//! The bytes of a log entry: `pack ++ record ++ footer`.
//!
//! The record comes last, so that the pack's offsets are known before the record that names them
//! is, and so that one short read from the end gets the record without the chunks.
//!
//! A record that has a [`Base`] is stored without its machine's checkpoints, shares and awaited guests, and ends
//! with the base in a fixed number of bytes. The first short read therefore always shows the base,
//! and a reader fetches it at the same time as the rest of a long record.

use bytes::Bytes;
use roost_types::codec::DecodeError;
use roost_types::{FleetFormat, Formats, LogName, Position};

use crate::record::{Base, Machine, Record, State};
use crate::tuning::FIRST_READ_BYTES;

/// The body of a *filler*: an entry that says nothing, and only keeps writers from its position.
pub(crate) const FILLER: &[u8] = b"This object fences a damaged log. Do not delete it.\n";
pub(crate) const IS_FILLER: DecodeError = DecodeError::Malformed("a log that is being deleted");

/// The record's hash, its length, a mark, and the footer's version as a digit.
const FOOTER_BYTES: usize = blake3::OUT_LEN + size_of::<u32>() + MARK.len() + 1;
const MARK: &[u8; 3] = b"ROO";
const MARK_WITH_BASE: &[u8; 3] = b"ROB";
/// The base's generation, index, nonce and length, as little-endian 64-bit numbers.
const BASE_BYTES: usize = 4 * size_of::<u64>();

/// The versions of the footer.
#[derive(Clone, Copy, PartialEq)]
enum Footer {
    /// Its hash covers the record. Only format 1 wrote it.
    Plain = 1,
    /// Its hash also covers the log's name, which the record does not hold. So an entry that was
    /// copied or restored under another name is not taken for that name's state.
    Named = 2,
    /// Like [`Footer::Named`], and says that [`Machine::keeps_running`] is set. Only formats 3
    /// to 5 wrote it.
    KeepsRunning = 3,
}

impl Footer {
    fn parse(digit: u8) -> Result<Self, DecodeError> {
        match digit.wrapping_sub(b'0') {
            1 => Ok(Self::Plain),
            2 => Ok(Self::Named),
            3 => Ok(Self::KeepsRunning),
            found => Err(DecodeError::Version { what: "an entry's footer", found, known: 3 }),
        }
    }

    fn hash(self, log: &LogName, record: &[u8]) -> blake3::Hash {
        let mut hasher = blake3::Hasher::new();
        if self == Self::KeepsRunning {
            hasher.update(&[self as u8]);
        }
        if self != Self::Plain {
            hasher.update(log.prefix().as_bytes());
        }
        hasher.update(record).finalize()
    }
}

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
pub fn base_after(
    log: &LogName,
    last: &Record,
    state: &State,
    format: FleetFormat,
) -> Option<Base> {
    let (Some(old), State::Machine(new)) = (last.machine(), state) else { return None };
    let lists = (&new.checkpoints, &new.shares, &new.awaited);
    let has_lists = !(lists.0.is_empty() && lists.1.is_empty() && lists.2.is_empty());
    if !has_lists || (&old.checkpoints, &old.shares, &old.awaited) != lists {
        return None;
    }
    last.base.or_else(|| {
        let bytes = trailer(log, last, format).len() as u64;
        let base = Base { position: last.position, nonce: last.nonce, bytes };
        (bytes > FIRST_READ_BYTES).then_some(base)
    })
}

/// The bytes that follow the pack.
///
/// # Panics
/// If the record has a required field that `format` has no place for. Whoever sets such a field
/// must first ask [`Formats::has_v8`].
pub fn trailer(log: &LogName, record: &Record, format: FleetFormat) -> Bytes {
    let footer = Footer::Named;
    let encode =
        |record: &Record| record.encode(format).unwrap_or_else(|why| panic!("{log}: {why}"));
    let (mut bytes, mark) = match record.base {
        None => (encode(record), MARK),
        Some(Base { position, nonce, bytes }) => {
            assert!(!record.is_fence && position < record.position, "a base is an earlier entry");
            let machine = record.machine().expect("only a machine's record has a base").clone();
            let (checkpoints, shares, awaited) = Default::default();
            let machine = Machine { checkpoints, shares, awaited, ..machine };
            let mut stored = encode(&Record { state: State::Machine(machine.into()), ..*record });
            let base = [position.generation.into(), position.index, nonce, bytes];
            stored.extend_from_slice(base.map(u64::to_le_bytes).as_flattened());
            (stored, MARK_WITH_BASE)
        }
    };
    let length = u32::try_from(bytes.len()).expect("everything in a record is bounded");
    let hash = footer.hash(log, &bytes);
    bytes.extend_from_slice(hash.as_bytes());
    bytes.extend_from_slice(&length.to_le_bytes());
    bytes.extend_from_slice(mark);
    bytes.push(b'0' + footer as u8);
    bytes.into()
}

/// Reads the record from the last bytes of an entry of `log`, in any format that `formats` reads.
pub fn parse(log: &LogName, suffix: &[u8], formats: &Formats) -> Result<Suffix, DecodeError> {
    let malformed = || DecodeError::Malformed(Record::NAME);
    let (&digit, rest) = suffix.split_last().ok_or_else(malformed)?;
    let (rest, mark) = rest.split_last_chunk().ok_or_else(malformed)?;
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
    let footer = Footer::parse(digit)?;
    let length = u32::from_le_bytes(*length) as usize;
    let Some(start) = rest.len().checked_sub(length) else {
        return Ok(Suffix::Needs((length + FOOTER_BYTES) as u64, base));
    };
    if footer.hash(log, &rest[start..]) != *hash {
        return Err(malformed());
    }
    let mut record = Record::decode(rest.get(start..end).ok_or_else(malformed)?, formats)?;
    if let State::Machine(machine) = &mut record.state {
        machine.keeps_running |= footer == Footer::KeepsRunning;
    }
    if base.is_some() && (record.is_fence || record.machine().is_none()) {
        return Err(malformed());
    }
    Ok(Suffix::Record(Record { base, ..record }, length + FOOTER_BYTES))
}

fn parse_base(bytes: &[u8; BASE_BYTES]) -> Option<Base> {
    let word = |index: usize| u64::from_le_bytes(bytes.as_chunks().0[index]);
    let position = Position { generation: word(0).try_into().ok()?, index: word(1) };
    Some(Base { position, nonce: word(2), bytes: word(3) })
}

#[cfg(test)]
mod tests {
    use roost_fixtures::{Kept, check, check_tagged_fields, samples};

    use super::*;
    use crate::record::{self, format5};

    fn vole() -> LogName {
        LogName::machine(&"vole".parse().unwrap())
    }

    fn read(bytes: &[u8]) -> Option<Record> {
        match parse(&vole(), bytes, &Formats::up_to(FleetFormat::NEWEST)) {
            Ok(Suffix::Record(record, _)) => Some(record),
            _ => None,
        }
    }

    fn running(record: &Record) -> Option<Record> {
        let machine = Machine { keeps_running: true, ..record.machine()?.clone() };
        Some(Record { state: State::Machine(machine.into()), ..*record })
    }

    /// Records of every kind, with all that format 5 could say.
    fn old_records() -> Vec<Record> {
        let records = Vec::from_iter(samples().into_iter().map(format5::Record::thaw));
        records.iter().filter_map(running).chain(records.clone()).collect()
    }

    #[test]
    fn fixtures() {
        let write = |record: &Record, format| Some(trailer(&vole(), record, format).into());
        check("log-entry", Kept::Stored, write, read);

        let write_running = |record: &Record, format| write(&running(record)?, format);
        check("log-entry-that-keeps-running", Kept::Stored, write_running, read);

        let write_with_base = |record: &Record, format| {
            record.machine()?;
            let base = Some(Base { position: Position::default(), nonce: 1, bytes: 2 });
            write(&Record { base, is_fence: false, ..record.clone() }, format)
        };
        check("log-entry-with-base", Kept::Stored, write_with_base, read);

        check_tagged_fields::<Machine>();
        check_tagged_fields::<record::AwaitedGuest>();
        check_tagged_fields::<record::Snapshot>();
        check_tagged_fields::<record::Resume>();
        check_tagged_fields::<record::Checkpoint>();
        check_tagged_fields::<record::Volume>();
        check_tagged_fields::<record::Image>();
        check_tagged_fields::<record::Token>();
        check_tagged_fields::<record::Tombstone>();
        check_tagged_fields::<roost_types::Profile>();
    }

    #[test]
    fn all_that_a_record_of_format_5_says_comes_back_in_either_format() {
        for record in old_records() {
            for format in [FleetFormat::OLDEST, FleetFormat::NEWEST] {
                assert_eq!(read(&trailer(&vole(), &record, format)).as_ref(), Some(&record));
            }
        }
    }

    #[test]
    fn a_later_builds_field_is_carried_along_if_it_is_ignorable_and_otherwise_named_in_an_error() {
        let record = Record { state: State::Tombstone(Default::default()), ..old_records()[0] };
        let mut bytes = record.encode(FleetFormat::NEWEST).unwrap();
        assert_eq!(bytes.pop(), Some(0), "it ends with the tombstone's empty list");
        let with =
            |is_required: u8| [&bytes, &b"\x01\x05later"[..], &[is_required, 1, 42]].concat();
        let formats = Formats::up_to(FleetFormat::NEWEST);

        let read = Record::decode(&with(0), &formats).unwrap();
        assert_eq!(read.encode(FleetFormat::NEWEST), Ok(with(0)));
        let unknown =
            DecodeError::UnknownField { what: Record::NAME, field: "Tombstone.later".into() };
        assert_eq!(Record::decode(&with(1), &formats), Err(unknown));
    }
}
