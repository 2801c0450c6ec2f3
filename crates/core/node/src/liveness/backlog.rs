//! Requests that are held for a dead host, and the pace at which they go on once its lease has ended.
//!
//! Let go in one instant, a term's worth of takeovers and cold wakes would stall the survivors' own
//! machines. So they go in the order that they came. The first has waited longest and waits no
//! more; the last can wait a little without becoming the slowest.

use std::sync::Arc;
use std::time::Duration;

use roost_fence::lease::TERM;
use roost_types::{IncarnationId, Instant};

/// About what a request costs its new host, if one in ten of them wakes a machine, and time to spare.
const GAP: Duration = Duration::from_millis(4);
/// Requests that all came in one instant have no time to spare. They still go this many times
/// closer together rather than all at once, and within this part of a term.
const HASTE: u32 = 10;

/// Counts one host's held requests.
#[derive(Default)]
pub(crate) struct Backlog(Arc<()>);

/// One held request's place.
#[derive(Debug, PartialEq)]
pub(crate) struct Held {
    /// The owner that does not answer.
    pub owner: IncarnationId,
    since: Instant,
    ahead: usize,
    _counted: Arc<()>,
}

impl Backlog {
    pub fn hold(&self, owner: IncarnationId, now: Instant) -> Held {
        Held { owner, since: now, ahead: Arc::strong_count(&self.0) - 1, _counted: self.0.clone() }
    }
}

impl Held {
    /// How much longer to wait, now that the owner's lease has ended. It makes a request wait
    /// for little more than a term in all.
    pub fn delay(&self, now: Instant) -> Duration {
        let turn = GAP.saturating_mul(u32::try_from(self.ahead).unwrap_or(u32::MAX));
        turn.min(TERM.saturating_sub(now - self.since) / 2).max(turn.min(TERM) / HASTE)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The delays of requests that came evenly throughout a term.
    fn delays(requests: u32) -> Vec<Duration> {
        let (backlog, start) = (Backlog::default(), Instant::default());
        let hold = |nth| backlog.hold(IncarnationId(1), start + TERM * nth / requests);
        let held: Vec<_> = (0..requests).map(hold).collect();
        held.iter().map(|held| held.delay(start + TERM)).collect()
    }

    #[test]
    fn a_few_requests_go_at_once() {
        assert!(delays(5).iter().all(|delay| *delay < Duration::from_millis(20)));
    }

    #[test]
    fn those_that_came_in_one_instant_do_not_go_in_one() {
        let (backlog, start) = (Backlog::default(), Instant::default());
        let held: Vec<_> = (0..1000).map(|_| backlog.hold(IncarnationId(1), start)).collect();
        let delays: Vec<_> = held.iter().map(|held| held.delay(start + TERM)).collect();
        assert!(delays[..500].is_sorted_by(|a, b| a < b) && delays[999] <= TERM / 10);
    }

    #[test]
    fn many_go_in_order_over_half_a_term() {
        let delays = delays(1000);
        assert!(delays[0].is_zero() && delays.is_sorted_by(|a, b| a < b));
        assert!((TERM * 2 / 5..TERM / 2).contains(&delays[999]));
    }
}
