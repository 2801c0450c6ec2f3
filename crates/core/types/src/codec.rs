//! The encoding of everything stored or sent between hosts: a version byte, then postcard.

use serde::Serialize;
use serde::de::DeserializeOwned;

/// A type that is stored or sent on its own.
pub trait Format: Serialize + DeserializeOwned {
    /// What to call it in an error.
    const NAME: &'static str;
    /// Raised whenever the encoding of the type, or of anything in it, changes.
    const VERSION: u8;

    /// The value's bytes.
    fn encode(&self) -> Vec<u8> {
        postcard::to_extend(self, vec![Self::VERSION]).expect("encoding into memory cannot fail")
    }

    /// Reads what [`Format::encode`] wrote. An unknown version is an error, never a guess.
    fn decode(bytes: &[u8]) -> Result<Self, DecodeError> {
        let malformed = DecodeError::Malformed(Self::NAME);
        match bytes.split_first() {
            None => Err(malformed),
            Some((&found, _)) if found != Self::VERSION => {
                Err(DecodeError::Version { what: Self::NAME, found, known: Self::VERSION })
            }
            Some((_, body)) => match postcard::take_from_bytes(body) {
                Ok((value, [])) => Ok(value),
                _ => Err(malformed),
            },
        }
    }
}

/// Why bytes could not be read.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum DecodeError {
    /// Written by another version of Roost.
    #[error("{what} has format version {found}, and the newest that this process reads is {known}")]
    Version {
        /// The format's name.
        what: &'static str,
        /// The version in the bytes.
        found: u8,
        /// The version that this build reads.
        known: u8,
    },
    /// Damaged, or not this format at all.
    #[error("{0} is malformed")]
    Malformed(&'static str),
}
