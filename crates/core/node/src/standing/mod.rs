//! Whether this host should keep its machines, or resign and leave them to hosts that can serve
//! them better. No host decides that for another.
//!
//! | module | is |
//! | --- | --- |
//! | `roll_call` | the datagrams by which a host learns how large a group it is in |
//! | `cut_off` | the decision that a strictly larger group lives, and cannot reach this host |
//! | `minority` | the decision that clients should go to such a group, which `/healthz` shows |
//! | `pace` | the decision that this host is much slower than peers that have room |
//! | `losses` | the decision that the fleet is absorbing a failure, which makes some hosts slow |
//! | `slots` | what a group has room for, and what a host that is cut off needs of it |
//! | `driver` | the task that runs those, none of which does any I/O |
//!
//! `background/resign.rs` and `background/drain.rs` act on the outcome.

mod cut_off;
mod driver;
mod losses;
mod minority;
mod pace;
mod roll_call;
mod slots;
#[cfg(test)]
mod tests;

pub(crate) use driver::{Observation, RollCaller};

/// What a host makes of its own place in the fleet. It outlasts the host's incarnations.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) enum Standing {
    /// It keeps its machines, and may claim more.
    #[default]
    Good,
    /// It has seen a larger group that it cannot reach. It claims nothing, in case that lasts.
    Outnumbered,
    /// That has lasted. It gives up its machines.
    CutOff,
    /// It, or its way to the bucket, is much slower than peers that have room. It gives up its machines.
    Slow,
    /// It reaches the bucket only through its peers. It serves as usual, but claims nothing, and
    /// hands its machines over one by one.
    Relayed,
}

impl Standing {
    /// Why the host should give up its machines, if it should. Metrics use this as a label.
    pub fn reason_to_resign(self) -> Option<&'static str> {
        match self {
            Self::Good | Self::Outnumbered | Self::Relayed => None,
            Self::CutOff => Some("cut_off"),
            Self::Slow => Some("slow"),
        }
    }
}
