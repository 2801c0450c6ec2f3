//! Finds the peers whose datagrams arrive, but to which no connection can be made.
//!
//! Only the kernels' part of a dial counts, so a peer that is merely slow is never among them. Nor
//! is one that is down or cut off, since a failure counts only if it has been heard since the last.

use std::collections::HashMap;
use std::net::SocketAddr;

use parking_lot::Mutex;

use crate::tuning::BLOCKED_AFTER_DIALS;

/// The liveness thread reads this, so no request takes its lock.
#[derive(Default)]
pub struct Blocked(Mutex<HashMap<SocketAddr, Failures>>);

#[derive(Default)]
struct Failures {
    count: u32,
    was_heard: bool,
}

impl Blocked {
    pub fn on_dial(&self, peer: SocketAddr, has_connected: bool) {
        if has_connected {
            self.clear(peer);
        } else {
            let mut peers = self.0.lock();
            let failures = peers.entry(peer).or_default();
            failures.count += u32::from(std::mem::take(&mut failures.was_heard));
        }
    }

    /// Notes that a connection to `peer` works.
    pub fn clear(&self, peer: SocketAddr) {
        self.0.lock().remove(&peer);
    }

    /// Notes a datagram from `peer`, and returns whether connections to it are blocked.
    pub fn on_heard(&self, peer: SocketAddr) -> bool {
        self.0.lock().get_mut(&peer).is_some_and(|failures| {
            failures.was_heard = true;
            failures.count >= BLOCKED_AFTER_DIALS
        })
    }

    /// Forgets the peers that are not being dialled, since nothing would clear them.
    pub fn retain(&self, is_dialled: impl Fn(&SocketAddr) -> bool) {
        self.0.lock().retain(|peer, _| is_dialled(peer));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_peer_that_is_heard_between_failed_dials_is_blocked_and_only_until_one_succeeds() {
        let (blocked, peer) = (Blocked::default(), ([127, 0, 0, 1], 1).into());
        (0..100).for_each(|_| blocked.on_dial(peer, false));
        for _ in 0..BLOCKED_AFTER_DIALS {
            assert!(!blocked.on_heard(peer) && !blocked.on_heard(peer));
            blocked.on_dial(peer, false);
        }
        assert!(blocked.on_heard(peer));
        blocked.on_dial(peer, true);
        assert!(!blocked.on_heard(peer));
    }
}
