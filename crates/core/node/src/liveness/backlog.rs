//! The calls that wait for a dead host, and the rate at which they go on once its lease has ended.
//!
//! If a term's worth of takeovers and cold wakes began in one instant, they would stall the
//! survivors' own machines. So the calls are released in the order in which they came. The first
//! has waited longest and waits no more, and the last can wait a little without becoming the
//! slowest.
//!
//! When many hosts are lost, every survivor releases its calls in the same instant, and survivors
//! share computers, a network and the bucket. So the calls are spaced in proportion to the loss.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use roost_types::tuning::LEASE_TERM;
use roost_types::{IncarnationId, Instant};

use crate::tuning::liveness::{RELEASE_GAP, RELEASE_SPEEDUP};

/// The calls that one host holds.
#[derive(Default)]
pub(crate) struct Backlog {
    /// The owners that calls have waited for, since the backlog was last empty.
    owners: Mutex<BTreeSet<IncarnationId>>,
    /// Counts the waiting calls, as its references.
    calls: Arc<()>,
}

/// One waiting call's place in the backlog.
#[derive(Debug, PartialEq)]
pub(crate) struct BacklogEntry {
    /// The owner that does not answer.
    pub owner: IncarnationId,
    since: Instant,
    ahead: u32,
    /// How many owners were missing when it came.
    owners: u32,
    _counted: Arc<()>,
}

impl Backlog {
    pub fn hold(&self, owner: IncarnationId, now: Instant) -> BacklogEntry {
        let (ahead, mut owners) = (Arc::strong_count(&self.calls) as u32 - 1, self.owners.lock());
        if ahead == 0 {
            owners.clear();
        }
        owners.insert(owner);
        let owners = owners.len() as u32;
        BacklogEntry { owner, since: now, ahead, owners, _counted: self.calls.clone() }
    }
}

impl BacklogEntry {
    /// How much longer to wait, now that the owner's lease has ended. A call waits
    /// for little more than a term in all.
    pub fn delay(&self, now: Instant) -> Duration {
        let in_order = RELEASE_GAP.saturating_mul(self.ahead);
        (in_order.saturating_mul(self.owners))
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
    fn a_few_calls_for_as_many_owners_are_spread_over_most_of_a_second() {
        let (backlog, start) = (Backlog::default(), Instant::default());
        let hold =
            |nth: u32| backlog.hold(IncarnationId(nth.into()), start + LEASE_TERM * nth / 16);
        let held: Vec<_> = (0..16).map(hold).collect();
        let delays: Vec<_> = held.iter().map(|held| held.delay(start + LEASE_TERM)).collect();
        assert!(delays[0].is_zero() && delays[15] > LEASE_TERM / 3, "{delays:?}");
        drop(held);
        let (_first, second) = (hold(1), hold(1));
        assert_eq!(second.delay(start), RELEASE_GAP, "an earlier loss is forgotten");
    }

    #[test]
    fn many_go_in_order_over_half_a_term() {
        let delays = delays(1000);
        assert!(delays[0].is_zero() && delays.is_sorted_by(|a, b| a < b));
        assert!((LEASE_TERM * 2 / 5..LEASE_TERM / 2).contains(&delays[999]));
    }
}
