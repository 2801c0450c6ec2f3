//! The fleet's format: one number for the encodings of everything that hosts store or exchange.
//!
//! `docs/internals/formats.md` has the policy, and the steps that change an encoding.

use std::fmt;
use std::str::FromStr;
use std::sync::atomic::{AtomicU32, Ordering::SeqCst};

use serde::{Deserialize, Serialize};

use crate::codec::NeedsNewerFormat;

/// Selects one version of every stored object and peer message.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct FleetFormat(pub u32);

impl FleetFormat {
    /// The oldest format that this build writes, and whose hosts it runs beside. It reads what all
    /// earlier ones have stored.
    pub const OLDEST: Self = Self(7);
    /// The newest format that this build knows.
    pub const NEWEST: Self = Self::V8;

    /// The one gate for all that a host of format 7 cannot read.
    pub const V8: Self = Self(8);

    /// The format after this one.
    pub const fn next(self) -> Self {
        Self(self.0 + 1)
    }
}

impl fmt::Display for FleetFormat {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(f)
    }
}

impl FromStr for FleetFormat {
    type Err = String;

    /// Accepts only a format that this build can write.
    fn from_str(text: &str) -> Result<Self, String> {
        let known = Self::OLDEST..=Self::NEWEST;
        let format = text.parse().ok().map(Self).filter(|format| known.contains(format));
        format.ok_or_else(|| format!("this build has formats {} to {}", known.start(), known.end()))
    }
}

/// The formats that one process reads and writes.
#[derive(Debug)]
pub struct Formats {
    max: FleetFormat,
    current: AtomicU32,
}

impl Formats {
    /// Reads up to `max`. It writes the oldest format, which every peer reads, until it is told more.
    pub fn up_to(max: FleetFormat) -> Self {
        assert!((FleetFormat::OLDEST..=FleetFormat::NEWEST).contains(&max));
        Self { max, current: FleetFormat::OLDEST.0.into() }
    }

    /// The newest format that this process reads.
    pub fn max(&self) -> FleetFormat {
        self.max
    }

    /// The format that this process writes. It may lag behind the fleet's, and is never ahead.
    pub fn current(&self) -> FleetFormat {
        FleetFormat(self.current.load(SeqCst))
    }

    /// Whether this process may write and send what only format 8 has. Once true, always true.
    pub fn has_v8(&self) -> bool {
        self.current() >= FleetFormat::V8
    }

    /// Refuses `feature`, in words for a client, until the fleet has reached format 8.
    pub fn require_v8(&self, feature: &str) -> Result<(), NeedsNewerFormat> {
        if self.has_v8() { Ok(()) } else { Err(NeedsNewerFormat(feature.to_owned())) }
    }

    /// Notes that the bucket has shown the fleet to be at `format`. Returns whether that is news.
    pub fn advance_to(&self, format: FleetFormat) -> bool {
        assert!(format <= self.max, "nothing may be written that its writer cannot read");
        self.current.fetch_max(format.0, SeqCst) < format.0
    }
}
