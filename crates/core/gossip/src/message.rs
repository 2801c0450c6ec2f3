//! What hosts send each other.

use bytes::Bytes;
use roost_types::codec::tagged::{self, Tags};
use roost_types::codec::{DecodeError, Format};
use roost_types::{Incarnation, IncarnationId, LogName, MAX_DATAGRAM_BYTES, Row};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use crate::compression;
use crate::departures::Departure;
use crate::hash::Sums;
use crate::swim::MemberUpdate;
use crate::tuning::PAGE_BYTES;

/// What a datagram's contents may take, leaving room for the fields around them.
pub const PAYLOAD_BYTES: usize = MAX_DATAGRAM_BYTES - 50;

/// Numbers one author's entries, from 1. A host's *version* of an author is the number up to which
/// it has received every entry. Its versions of all authors are its version vector.
pub type Seq = u64;

/// An incarnation's id in eight bytes: as a varint, a random number takes nine or ten.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Id([u8; 8]);

impl From<IncarnationId> for Id {
    fn from(incarnation: IncarnationId) -> Self {
        Self(incarnation.0.to_le_bytes())
    }
}

impl From<Id> for IncarnationId {
    fn from(id: Id) -> Self {
        Self(u64::from_le_bytes(id.0))
    }
}

/// One datagram.
#[derive(Debug, Serialize, Deserialize)]
pub struct Datagram {
    pub from: Id,
    pub message: Message,
}

impl Format for Datagram {
    const NAME: &'static str = "a gossip datagram";
    const VERSION: u8 = 5;
}

/// What a datagram says. None is acknowledged or sent again: the next round makes up for a loss.
#[derive(Debug, Serialize, Deserialize)]
pub enum Message {
    /// A packet of foca's.
    Swim(Bytes),
    /// Entries that a relay passes on, or that were asked for.
    Deltas(Vec<Delta>),
    /// New entries from their author, which has divided the fleet into so many `groups`. The
    /// receiver passes them on to the rest of its own group.
    Relay { groups: u16, deltas: Vec<Delta> },
    /// Incarnations that are over. Fresh departures are passed on by whoever had not heard them.
    Departures { fresh: bool, departures: Vec<Departure> },
    /// Opens a round of anti-entropy. The receiver answers only where it differs.
    Digest(Box<Digest>),
    /// Members that the sender holds to be alive.
    Members(Vec<MemberUpdate>),
    /// The sender's version vector.
    Versions(Vec<(Id, Seq)>),
    /// The version vector without its ids, from the `first` author on, for a host that follows the
    /// same `authors`.
    DenseVersions { authors: u64, first: u32, versions: Vec<Seq> },
    /// Asks for ranges of authors' entries: after the first number, up to the second.
    Want(Vec<(Id, Seq, Seq)>),
    /// Sums of the entries that the sender still holds of some authors. The receiver answers where
    /// it differs.
    Checksums(Vec<Checksum>),
    /// Lists the entries behind the checksums that differed.
    LiveEntries(Vec<LiveEntries>),
}

/// Everything that a host knows, in a few hashes.
#[derive(Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Digest {
    pub members: Sums,
    pub departures: Sums,
    pub authors: u64,
    pub versions: u64,
    pub checksums: u64,
}

/// A delta of the CRDT: all of an author's entries in `after + 1 ..= after + span` that nothing has
/// superseded.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Delta {
    pub author: Id,
    pub after: Seq,
    pub span: u64,
    /// Each with its distance from the one before. They are encoded one by one, so that one that
    /// cannot be read does not take the others with it.
    pub entries: Vec<(u64, Bytes)>,
}

/// A sum over those of one author's rows that nothing has superseded, at one version.
#[derive(Debug, Serialize, Deserialize)]
pub struct Checksum {
    pub author: Id,
    pub version: Seq,
    pub sum: u32,
}

/// Which of an author's entries in `after + 1 ..= after + span` the sender still holds.
#[derive(Debug, Serialize, Deserialize)]
pub struct LiveEntries {
    pub author: Id,
    pub after: Seq,
    pub span: u64,
    pub gaps: Vec<u64>,
}

/// A call, for what is too large for datagrams.
#[derive(Debug, Serialize, Deserialize)]
pub enum Request {
    /// A newcomer asks who is in the fleet.
    Join(MemberUpdate),
    /// Asks for a page of what follows these versions.
    Page(Vec<(Id, Seq)>),
    /// A newcomer asks for a page of the rows that only the other host sees, after this key.
    LocalRows(Option<LogName>),
}

impl Format for Request {
    const NAME: &'static str = "a gossip request";
    const VERSION: u8 = 5;
}

/// The answer to a [`Request`].
#[derive(Debug, Serialize, Deserialize)]
pub enum Reply {
    /// The host has not caught up itself, is giving its pages to another, or could not read the request.
    Declined,
    /// Answers a join.
    Fleet(Fleet),
    /// Entries, and whether more would have followed.
    Page { deltas: Vec<Delta>, more: bool },
    /// A page, compressed.
    Compressed(Bytes),
    /// Rows by key. There may be more if the page is full.
    LocalRows(Vec<LocalRow>),
    /// The same, with the rows' tagged fields. New in format 6.
    TaggedLocalRows(Bytes),
}

/// A hint, a row that waits to be sent, or one that came after a gap in its author's entries.
#[derive(Debug, Serialize, Deserialize)]
pub struct LocalRow {
    pub row: Row,
    /// Gossip has dropped it, and the bucket has yet to be asked.
    pub in_doubt: bool,
}

impl Reply {
    /// Gives `rows` whole. Only a fleet of format 6 has rows with tagged fields.
    pub fn local_rows(rows: Vec<LocalRow>) -> Self {
        match rows.iter().any(|it| it.row.is_tagged()) {
            true => Self::TaggedLocalRows(with_tags(&rows)),
            false => Self::LocalRows(rows),
        }
    }

    /// The reply, compressed if that makes it smaller.
    pub fn compress(self) -> Self {
        let plain = self.encode();
        let bytes = compression::compress(&plain);
        if bytes.len() < plain.len() { Self::Compressed(bytes.into()) } else { self }
    }

    /// Reads a reply, compressed or not.
    pub fn read(bytes: &[u8]) -> Result<Self, DecodeError> {
        match Self::decode(bytes)? {
            Self::Compressed(bytes) => {
                // A page ends with the delta that takes it past its size.
                let plain = compression::expand(&bytes, 2 * PAGE_BYTES);
                Self::decode(&plain.ok_or(DecodeError::Malformed(Self::NAME))?)
            }
            Self::TaggedLocalRows(bytes) => from_tags(&bytes).map(Self::LocalRows),
            reply => Ok(reply),
        }
    }
}

impl Format for Reply {
    const NAME: &'static str = "a gossip reply";
    const VERSION: u8 = 5;
}

/// Who is in the fleet, and who has been.
#[derive(Debug, Serialize, Deserialize)]
pub struct Fleet {
    pub live: Vec<MemberUpdate>,
    pub dead: Vec<Incarnation>,
    pub departures: Vec<Departure>,
}

/// Encodes rows with their tagged fields, for which gossip's own messages have no place.
pub fn with_tags(rows: &impl Serialize) -> Bytes {
    Bytes::from(tagged::encode(0, Tags::Present, rows).expect("it has room for any field"))
        .slice(1..)
}

/// Reads what [`with_tags`] wrote.
pub fn from_tags<T: DeserializeOwned>(bytes: &[u8]) -> Result<T, DecodeError> {
    tagged::decode("a row", Tags::Present, bytes)
}

/// How many bytes `value` takes when encoded.
pub fn size_of<T: Serialize>(value: &T) -> usize {
    postcard::serialize_with_flavor(value, postcard::ser_flavors::Size::default())
        .expect("counting bytes cannot fail")
}

/// Splits `items` into batches that each fit a datagram, making each only when it is asked for.
pub fn batches<T: Serialize>(items: impl IntoIterator<Item = T>) -> impl Iterator<Item = Vec<T>> {
    let mut items = items.into_iter().map(|item| (size_of(&item), item)).peekable();
    std::iter::from_fn(move || {
        let (mut bytes, first) = items.next()?;
        let mut batch = vec![first];
        while let Some((size, item)) = items.next_if(|(size, _)| bytes + size <= PAYLOAD_BYTES) {
            bytes += size;
            batch.push(item);
        }
        Some(batch)
    })
}

/// The rising numbers that `gaps` lead to from `after`.
pub fn follow_gaps(after: Seq, gaps: impl IntoIterator<Item = u64>) -> impl Iterator<Item = Seq> {
    gaps.into_iter().scan(after, |seq, gap| {
        *seq = seq.saturating_add(gap);
        Some(*seq)
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn fixtures() {
        use roost_fixtures::{Kept, check, check_bytes, check_format};

        check_format::<Datagram>("gossip-datagram", Kept::Sent);
        check_format::<Request>("gossip-request", Kept::Sent);

        let read = |bytes: &[u8]| Reply::read(bytes).ok();
        let is_plain =
            |reply: &Reply| !matches!(reply, Reply::Compressed(_) | Reply::TaggedLocalRows(_));
        check("gossip-reply", Kept::Sent, |reply, _| is_plain(reply).then(|| reply.encode()), read);
        check_bytes("gossip-page", |_| page().compress().encode());
    }

    fn page() -> Reply {
        let entries = vec![(1, Bytes::from_static(b"much the same as the row before")); 8];
        let deltas = vec![Delta { author: IncarnationId(7).into(), after: 0, span: 8, entries }];
        Reply::Page { deltas, more: false }
    }

    #[test]
    fn a_page_is_compressed_and_one_that_would_take_much_memory_is_not_read() {
        let plain = page().encode();
        let sent = page().compress().encode();
        assert!(sent.len() < plain.len() / 2);
        assert_eq!(Reply::read(&sent).unwrap().encode(), plain);
        let Reply::Page { deltas, .. } = page() else { unreachable!("it is a page") };
        let bomb = Reply::Page { deltas: vec![deltas[0].clone(); 1000], more: false };
        assert!(Reply::read(&bomb.compress().encode()).is_err());
    }
}
