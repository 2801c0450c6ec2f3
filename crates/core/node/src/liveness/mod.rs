//! Which of the other hosts are alive, and what becomes of calls while that is in doubt.
//!
//! | module | is |
//! | --- | --- |
//! | `membership` | who is in the fleet, by gossip and by the leases in the bucket |
//! | `failure_detector` | which peers are suspected, and the watches that end their leases |
//! | `backlog` | the calls that wait for a dead host, and the rate at which they are released |

mod backlog;
mod failure_detector;
mod membership;

pub(crate) use backlog::{Backlog, BacklogEntry};
pub(crate) use failure_detector::FailureDetector;
pub(crate) use membership::Membership;
