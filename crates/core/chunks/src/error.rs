//! What can go wrong, sorted by what the caller should do.

use roost_store::{Overloaded, StoreError};

use crate::PackId;

/// Why pages could not be read. What was in the caller's buffer must not be used.
#[derive(Clone, Debug, thiserror::Error)]
pub enum ReadError {
    /// The bucket did not answer. Nothing is lost: try again.
    #[error("the bucket could not be read: {0}")]
    Unavailable(StoreError),
    /// Too many wakes are waiting for the bucket. Nothing is lost: try again, but not at once.
    #[error(transparent)]
    Overloaded(#[from] Overloaded),
    /// The bucket lacks a pack. Either data is lost, or a newer owner has collected it.
    #[error("pack {0} is missing from the bucket")]
    Missing(PackId),
    /// A pack's bytes are not those that were written.
    #[error("pack {0} is damaged")]
    Damaged(PackId),
    /// Bytes that match their hash make no sense: a bug, or another version's format.
    #[error("the page map is malformed")]
    Malformed,
    /// The caller asked for pages past the end, or gave a buffer of another size.
    #[error("the pages asked for do not fit the space or the buffer")]
    OutOfRange,
}

impl ReadError {
    /// Whether the same read may succeed later.
    pub fn is_retryable(&self) -> bool {
        matches!(self, Self::Unavailable(_) | Self::Overloaded(_))
    }

    /// Whether a pack is damaged or missing.
    pub fn is_damage(&self) -> bool {
        matches!(self, Self::Damaged(_) | Self::Missing(_))
    }
}

/// Why a commit could not be put together. The spaces still hold every write.
#[derive(Clone, Debug, thiserror::Error)]
pub enum DraftError {
    /// A part of the page map that the commit changes could not be read.
    #[error(transparent)]
    Read(#[from] ReadError),
    /// A side pack may not have reached the bucket.
    #[error("a side pack could not be written: {0}")]
    Upload(StoreError),
}

impl DraftError {
    /// Whether a new draft of the same pages may succeed later.
    pub fn is_retryable(&self) -> bool {
        match self {
            Self::Read(error) => error.is_retryable(),
            Self::Upload(_) => true,
        }
    }
}
