//! Which of the other hosts are alive.
//!
//! | module | is |
//! | --- | --- |
//! | `membership` | who is in the fleet, by gossip and by the leases in the bucket |
//! | `witnesses` | which peers should watch a lease |
//! | `heartbeats`, `message` | the heartbeats and grants that keep this host's lease, and its peers' |
//! | `failure_detector` | which peers are suspected, and what their observers say of them |

mod failure_detector;
mod heartbeats;
mod membership;
mod message;
mod witnesses;

pub(crate) use failure_detector::FailureDetector;
pub(crate) use heartbeats::Heartbeats;
pub(crate) use membership::Membership;
