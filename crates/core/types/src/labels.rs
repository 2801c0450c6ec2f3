//! A machine's labels, as its row carries them.

use serde::{Deserialize, Serialize};

use crate::packed_map::each_in;

/// Labels in one allocation: each key and each value after its length, in order of key.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct PackedLabels(Box<[u8]>);

impl PackedLabels {
    /// Every host holds every row, and a row must fit a datagram. Larger labels stay with their owner.
    pub const MAX_BYTES: usize = 512;

    /// Packs `labels`, or nothing if they would take more than [`Self::MAX_BYTES`].
    pub fn if_small<S: AsRef<str>>(labels: impl IntoIterator<Item = (S, S)>) -> Self {
        Self::within(labels, Self::MAX_BYTES)
    }

    /// Packs `labels`, or nothing if they would take more than `max_bytes`.
    pub fn within<S: AsRef<str>>(
        labels: impl IntoIterator<Item = (S, S)>,
        max_bytes: usize,
    ) -> Self {
        let mut bytes = Vec::new();
        for (key, value) in labels {
            let pair = (key.as_ref(), value.as_ref());
            bytes = postcard::to_extend(&pair, bytes).expect("encoding into memory cannot fail");
            if bytes.len() > max_bytes {
                return Self::default();
            }
        }
        Self(bytes.into())
    }

    /// Takes back what [`Self::as_bytes`] gave.
    pub fn from_bytes(bytes: &[u8]) -> Self {
        Self(bytes.into())
    }

    /// The packed form.
    pub fn as_bytes(&self) -> &[u8] {
        &self.0
    }

    /// Each key and its value, read from the packed form where that lies.
    pub fn pairs_in(bytes: &[u8]) -> impl Iterator<Item = (&str, &str)> {
        each_in(bytes)
    }
}
