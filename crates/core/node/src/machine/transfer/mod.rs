//! The two ends of the transfer of a [superseded](super::superseded) guest: its old host's `capture`, and
//! its `arrival` at the machine's owner.

mod arrival;
mod capture;

pub(super) use self::arrival::Arrival;
pub(super) use self::capture::{Remains, TakenGuest};
