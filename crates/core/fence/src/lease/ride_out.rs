//! For how long a host is to answer without the bucket.

use std::time::Duration;

use roost_types::tuning::{DEFAULT_RIDE_OUT, ZONED_RIDE_OUT};

/// The ride-outs that a host asks for. A lease stands for all of its ride-out only if its holder dies
/// together with every witness, so one that has a witness in another zone can afford a longer one.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct RideOut {
    /// While no witness is in another zone.
    pub within_a_zone: Duration,
    /// While one is. It is never the shorter.
    pub across_zones: Duration,
}

impl RideOut {
    /// For a host that was given this `--ride-out-s`, if any.
    pub fn new(given: Option<Duration>, has_zone: bool) -> Self {
        let longest = if has_zone { ZONED_RIDE_OUT } else { DEFAULT_RIDE_OUT };
        Self {
            within_a_zone: given.unwrap_or(DEFAULT_RIDE_OUT),
            across_zones: given.unwrap_or(longest),
        }
    }
}

/// That of a host with no flag and no zone.
impl Default for RideOut {
    fn default() -> Self {
        Self::new(None, false)
    }
}
