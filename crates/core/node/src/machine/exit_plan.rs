//! How a host shares out its time, if it has to be gone by a deadline.
//!
//! | by this share of the time | the host |
//! | --- | --- |
//! | 2/8 | stops copying ahead, and stops waiting for its takers to be ready |
//! | 4/8 | cuts off the requests that are still in its guests, and stops them even if the bucket is away |
//! | 5/8 | stops looking for takers, and releases its machines without one |
//! | 6/8 | ends the guests that have not paused, so as to save their disks |
//! | 7/8 | gives up on what the bucket has not taken, and on its own clients |
//! | all | has left its webhooks' events and ended its lease, or has given those up too |

use std::time::Duration;

use roost_types::Instant;
use roost_types::tuning::TICK;

/// When each stage of an exit is over at the latest.
#[derive(Clone, Copy)]
pub struct ExitPlan {
    pub(crate) prepared_by: Instant,
    pub(crate) requests_by: Instant,
    pub(crate) offers_by: Instant,
    pub(crate) paused_by: Instant,
    /// When the host gives up on its machines and on its clients.
    pub saved_by: Instant,
    /// When it gives up on its lease, and has only to end its process.
    pub gone_by: Instant,
}

impl ExitPlan {
    pub(super) fn new(now: Instant, within: Duration) -> Self {
        let at = |eighths| now + within * eighths / 8;
        Self {
            prepared_by: at(2),
            requests_by: at(4),
            offers_by: at(5),
            paused_by: at(6),
            saved_by: at(7),
            gone_by: at(8) - 2 * TICK,
        }
    }
}

/// How long the steps of a move may wait.
#[derive(Clone, Copy)]
pub(super) struct MoveTimes {
    /// When the wait for a taker began.
    pub since: Instant,
    /// When it stops copying ahead, and stops waiting for its taker to be ready.
    pub ready_by: Instant,
    /// When it stops offering the machine.
    pub taken_by: Instant,
    /// When it stops the guest even if the bucket is away.
    pub stops_by: Instant,
}

impl MoveTimes {
    pub const NEVER: Instant = Instant::from_nanos(u64::MAX);

    /// For a move whose only limit is its `patience` with its taker, once it has begun to wait.
    pub fn waiting(since: Option<Instant>, patience: Duration) -> Self {
        let since = since.unwrap_or(Self::NEVER);
        Self { since, ready_by: since + patience, taken_by: Self::NEVER, stops_by: Self::NEVER }
    }
}
