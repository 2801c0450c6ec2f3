//! The calls that wait for a dead host, and the rate at which they go on once its lease has ended.
//!
//! If a term's worth of takeovers and cold wakes began in one instant, they would stall the
//! survivors' own machines. So the calls are released in the order in which they came. The first
//! has waited longest and waits no more, and the last can wait a little without becoming the
//! slowest.

use std::sync::Arc;
use std::time::Duration;

use roost_types::tuning::LEASE_TERM;
use roost_types::{IncarnationId, Instant};

use crate::tuning::liveness::{RELEASE_GAP, RELEASE_SPEEDUP};

/// Counts the waiting calls, as the references to its `Arc`.
#[derive(Default)]
pub(crate) struct Backlog(Arc<()>);

/// One waiting call's place in the backlog.
#[derive(Debug, PartialEq)]
pub(crate) struct BacklogEntry {
    /// The owner that does not answer.
    pub owner: IncarnationId,
    since: Instant,
    ahead: usize,
    _counted: Arc<()>,
}

impl Backlog {
    pub fn hold(&self, owner: IncarnationId, now: Instant) -> BacklogEntry {
        BacklogEntry {
            owner,
            since: now,
            ahead: Arc::strong_count(&self.0) - 1,
            _counted: self.0.clone(),
        }
    }
}

impl BacklogEntry {
    /// How much longer to wait, now that the owner's lease has ended. A call waits
    /// for little more than a term in all.
    pub fn delay(&self, now: Instant) -> Duration {
        let in_order = RELEASE_GAP.saturating_mul(u32::try_from(self.ahead).unwrap_or(u32::MAX));
        in_order
            .min(LEASE_TERM.saturating_sub(now - self.since) / 2)
            .max(in_order.min(LEASE_TERM) / RELEASE_SPEEDUP)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The delays of requests that came evenly throughout a term.
    fn delays(requests: u32) -> Vec<Duration> {
        let (backlog, start) = (Backlog::default(), Instant::default());
        let hold = |nth| backlog.hold(IncarnationId(1), start + LEASE_TERM * nth / requests);
        let held: Vec<_> = (0..requests).map(hold).collect();
        held.iter().map(|held| held.delay(start + LEASE_TERM)).collect()
    }

    #[test]
    fn a_few_requests_go_at_once() {
        assert!(delays(5).iter().all(|delay| *delay < Duration::from_millis(20)));
    }

    #[test]
    fn those_that_came_in_one_instant_do_not_go_in_one() {
        let (backlog, start) = (Backlog::default(), Instant::default());
        let held: Vec<_> = (0..1000).map(|_| backlog.hold(IncarnationId(1), start)).collect();
        let delays: Vec<_> = held.iter().map(|held| held.delay(start + LEASE_TERM)).collect();
        assert!(delays[..500].is_sorted_by(|a, b| a < b) && delays[999] <= LEASE_TERM / 10);
    }

    #[test]
    fn many_go_in_order_over_half_a_term() {
        let delays = delays(1000);
        assert!(delays[0].is_zero() && delays.is_sorted_by(|a, b| a < b));
        assert!((LEASE_TERM * 2 / 5..LEASE_TERM / 2).contains(&delays[999]));
    }
}
