//! The encoding of everything stored or sent between hosts: a version byte, then postcard.

pub mod tagged;

use serde::Serialize;
use serde::de::DeserializeOwned;

use self::tagged::Tags;
use crate::{Code, Error, FleetFormat, Formats};

/// A type that is stored or sent on its own, and has no tagged fields. Others have [`Versions`].
pub trait Format: Serialize + DeserializeOwned {
    /// What to call it in an error.
    const NAME: &'static str;
    /// Raised whenever the encoding of the type, or of anything in it, changes.
    const VERSION: u8;

    /// The value's bytes.
    fn encode(&self) -> Vec<u8> {
        tagged::encode(Self::VERSION, Tags::Absent, self).expect("it has no tagged fields")
    }

    /// Reads what [`Format::encode`] wrote. An unknown version is an error, never a guess.
    fn decode(bytes: &[u8]) -> Result<Self, DecodeError> {
        match bytes.split_first() {
            None => Err(DecodeError::Malformed(Self::NAME)),
            Some((&found, _)) if found != Self::VERSION => {
                Err(DecodeError::Version { what: Self::NAME, found, known: Self::VERSION })
            }
            Some((_, body)) => tagged::decode(Self::NAME, Tags::Absent, body),
        }
    }
}

/// The version bytes of a type that is stored or sent on its own, and holds
/// [tagged fields](crate::codec::tagged).
#[derive(Clone, Copy, Debug)]
pub struct Versions {
    /// What to call it in an error.
    pub name: &'static str,
    /// Its version byte up to format 5, if it was stored then and so must still be read.
    pub untagged: Option<u8>,
    /// Its version byte from format 6 on.
    pub tagged: u8,
}

impl Versions {
    /// The bytes of `value`, unless it has a required field that hosts of `format` do not know.
    pub fn encode(
        self,
        value: &impl Serialize,
        format: FleetFormat,
    ) -> Result<Vec<u8>, NeedsNewerFormat> {
        tagged::encode(self.tagged, Tags::of(format), value)
    }

    /// Reads any encoding that `formats` reads.
    ///
    /// A required field that only the newest format has shows that the fleet has reached that format,
    /// so `formats` advances. Otherwise a host that had yet to hear of the rise could hold a field
    /// that it is unable to write back.
    pub fn decode<T: DeserializeOwned>(
        self,
        bytes: &[u8],
        formats: &Formats,
    ) -> Result<T, DecodeError> {
        match bytes.split_first() {
            None => Err(DecodeError::Malformed(self.name)),
            Some((&found, body)) if Some(found) == self.untagged => {
                tagged::decode(self.name, Tags::Absent, body)
            }
            Some((&found, body)) if found == self.tagged => {
                match tagged::decode(self.name, Tags::of(formats.current()), body) {
                    Err(DecodeError::UnknownField { .. }) => {
                        let value = tagged::decode(self.name, Tags::of(formats.max()), body)?;
                        formats.advance_to(formats.max());
                        Ok(value)
                    }
                    outcome => outcome,
                }
            }
            Some((&found, _)) => {
                Err(DecodeError::Version { what: self.name, found, known: self.tagged })
            }
        }
    }
}

/// The fleet is still at format 7, which has no place for this field or feature.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error(
    "{0} needs format 8, which the fleet moves to once every host has been upgraded. \
     `roost fleet show` names those that have not"
)]
pub struct NeedsNewerFormat(pub String);

impl From<NeedsNewerFormat> for Error {
    fn from(refusal: NeedsNewerFormat) -> Self {
        Code::Unprocessable.because(refusal)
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
    /// Written by a later version of Roost, with a field that may not be ignored.
    #[error("{what} has the field {field}, which only a later version of Roost knows")]
    UnknownField {
        /// The format's name.
        what: &'static str,
        /// The struct and its field.
        field: String,
    },
    /// Damaged, or not this format at all.
    #[error("{0} is malformed")]
    Malformed(&'static str),
}
