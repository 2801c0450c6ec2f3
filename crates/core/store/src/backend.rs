//! What Roost asks of an object store.

use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use async_trait::async_trait;
use bytes::Bytes;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::sync::Notify;

/// The most objects in one [`Page`].
pub const MAX_PAGE_OBJECTS: usize = 1000;

/// The store's name for an object's contents. Equal contents may have equal tags.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct ETag(pub String);

/// What must hold for a write to take effect.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Condition {
    /// The write is unconditional.
    None,
    /// There is no object at the key.
    Absent,
    /// The object at the key has this tag.
    Matches(ETag),
}

/// Which bytes of an object to read.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Part {
    /// All of them.
    Whole,
    /// These. The range must start within the object, and is cut short at its end.
    Range(Range<u64>),
    /// The last so many, or all of a shorter object.
    Suffix(u64),
}

impl Part {
    /// How many bytes it has at most, or zero if that is not known.
    pub(crate) fn size_bytes(&self) -> u64 {
        match self {
            Self::Whole => 0,
            Self::Range(range) => range.end.saturating_sub(range.start),
            Self::Suffix(length) => *length,
        }
    }
}

/// The answer to a read.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Object {
    /// The part that was asked for.
    pub bytes: Bytes,
    /// The tag of the whole object.
    pub etag: ETag,
    /// The size of the whole object, in bytes.
    pub size: u64,
}

/// The bytes of a read, as far as they have arrived.
#[derive(Debug, Default)]
pub struct PartialBody {
    arrived: Mutex<Arrived>,
    more: Notify,
}

/// Pieces are joined as they come, while they are in the core's cache. Their connection can then use its
/// buffer again, where it would otherwise take new memory for each.
#[derive(Debug, Default)]
struct Arrived {
    /// This stays as it came until there is a second.
    first: Option<Bytes>,
    joined: Vec<u8>,
    expected_bytes: usize,
}

impl PartialBody {
    /// Adds the next piece.
    pub fn push(&self, piece: Bytes) {
        match &mut *self.arrived.lock() {
            Arrived { first: first @ None, .. } => *first = Some(piece),
            Arrived { first: Some(first), joined, expected_bytes } => {
                // A range may reach far past the end of its object.
                let _ = joined.try_reserve_exact(std::mem::take(expected_bytes));
                joined.extend_from_slice(&std::mem::take(first));
                joined.extend_from_slice(&piece);
            }
        }
        self.more.notify_waiters();
    }

    /// How many bytes have arrived.
    pub fn bytes(&self) -> u64 {
        let arrived = self.arrived.lock();
        (arrived.first.as_ref().map_or(0, Bytes::len) + arrived.joined.len()) as u64
    }

    /// Completes once the first bytes have arrived.
    pub async fn begun(&self) {
        let more = self.more.notified();
        if self.arrived.lock().first.is_none() {
            more.await;
        }
    }

    pub(crate) fn expect(&self, bytes: u64) {
        self.arrived.lock().expected_bytes = bytes as usize;
    }

    pub(crate) fn take(&self) -> Bytes {
        let Arrived { first, mut joined, .. } = std::mem::take(&mut *self.arrived.lock());
        joined.shrink_to_fit();
        if joined.is_empty() { first.unwrap_or_default() } else { joined.into() }
    }
}

/// How many bytes a call has moved, in either direction. Clones share the count.
#[derive(Clone, Debug, Default)]
pub struct Progress(Arc<AtomicU64>);

impl Progress {
    /// Counts bytes that have moved.
    pub fn add(&self, bytes: usize) {
        self.0.fetch_add(bytes as u64, Relaxed);
    }

    /// How many have moved.
    pub fn bytes(&self) -> u64 {
        self.0.load(Relaxed)
    }
}

/// One object in a listing.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Listed {
    /// Its whole key, prefix included.
    pub key: String,
    /// Its size in bytes.
    pub size: u64,
    /// Its version, if the store says.
    pub etag: Option<ETag>,
}

/// Part of a listing.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Page {
    /// In ascending order of key, and at most [`MAX_PAGE_OBJECTS`].
    pub objects: Vec<Listed>,
    /// Whether there may be more after the last of them.
    pub more: bool,
}

/// Why a call failed, sorted by what the caller may conclude.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error, Serialize, Deserialize)]
pub enum StoreError {
    /// There is no such object.
    #[error("no such object")]
    NotFound,
    /// The condition did not hold, which includes [`Condition::Matches`] on a missing key.
    #[error("the write's condition did not hold")]
    Refused,
    /// The call had no effect: the store asked us to slow down, or the limiter shed it.
    #[error("the bucket is busy")]
    Busy,
    /// The call had no effect: it was never sent, or was denied.
    #[error("the bucket cannot be reached: {0}")]
    Unreachable(String),
    /// A write may have landed, or may land later.
    #[error("the bucket gave no clear answer: {0}")]
    Unknown(String),
    /// The write had no effect: it met another on its key. Only a [`Backend`] says this. A
    /// [`crate::Bucket`] and a peer say [`StoreError::Busy`] instead, so it has no encoding.
    #[error("another write to the same key was under way")]
    #[serde(skip)]
    Conflict,
}

impl StoreError {
    /// Whether the store has not answered the call.
    pub(crate) fn is_silence(&self) -> bool {
        matches!(self, Self::Unknown(_) | Self::Unreachable(_))
    }

    /// What a caller is told, to whom a conflict is one more reason to try again.
    pub(crate) fn for_caller(self) -> Self {
        if self == Self::Conflict { Self::Busy } else { self }
    }
}

/// An object store. Each call is one attempt, with no retry and no timeout of its own.
#[async_trait]
pub trait Backend: Send + Sync + 'static {
    /// Reads part of an object.
    async fn get(&self, key: &str, part: Part) -> Result<Object, StoreError>;

    /// Reads a [`Part::Range`], and adds its bytes to `to` as they arrive. Those bytes are good
    /// even if the call then fails.
    async fn stream(
        &self,
        key: &str,
        range: Range<u64>,
        to: &PartialBody,
    ) -> Result<(), StoreError> {
        self.get(key, Part::Range(range)).await.map(|object| to.push(object.bytes))
    }

    /// Writes the pieces of `body`, end to end, as one object, if `condition` holds.
    async fn put(
        &self,
        key: &str,
        body: Vec<Bytes>,
        condition: Condition,
    ) -> Result<ETag, StoreError>;

    /// Writes a small object at `key`, and flips a bit of it after its checksum has been made. None
    /// if this backend has no way on which that could happen.
    async fn put_spoilt(&self, _key: &str) -> Option<Result<ETag, StoreError>> {
        None
    }

    /// Lists the keys under `prefix`, which ends in `/`, that sort after the whole key `after`.
    async fn list(&self, prefix: &str, after: Option<&str>) -> Result<Page, StoreError>;

    /// Deletes objects, not atomically. A missing key is fine.
    async fn delete(&self, keys: &[String]) -> Result<(), StoreError>;

    /// The same store, which counts in `progress` what its calls move. None if it cannot tell.
    fn counting_in(&self, _progress: &Progress) -> Option<Arc<dyn Backend>> {
        None
    }

    /// The same store one folder up, and the name that this prefix has there. None at the top.
    fn parent(&self) -> Option<(Arc<dyn Backend>, String)> {
        None
    }

    /// Whether the store has been found to take an ETag in `If-Match` only without its quotes.
    fn wants_bare_etags(&self) -> bool {
        false
    }

    /// The store's own date on its latest answer, in whole seconds, if it gives one.
    fn last_date_unix_ms(&self) -> Option<u64> {
        None
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn pieces_are_joined_in_order_however_many_bytes_were_expected() {
        for pieces in [&[][..], &["ab"], &["", "ab"], &["ab", ""], &["ab", "c", "", "de"]] {
            for expected_bytes in [0, 3, 1 << 20, u64::MAX] {
                let body = PartialBody::default();
                body.expect(expected_bytes);
                pieces.iter().for_each(|&piece: &&'static str| body.push(piece.into()));
                assert_eq!(body.bytes(), pieces.concat().len() as u64);
                assert_eq!((body.take(), body.bytes()), (pieces.concat().into(), 0));
            }
        }
    }
}
