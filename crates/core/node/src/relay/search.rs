//! In which order a host asks its peers to relay one call on its lease. No I/O.
//!
//! Any peer may be the only one that can (`AskEveryPeer` in `testing/model/src/relays.rs`). While all
//! who are asked decline, the host is heard and its witnesses are in no hurry, so a few are enough.
//! Once one is silent, a witness may be counting its term, and the search widens to the whole fleet.

use std::collections::VecDeque;
use std::net::SocketAddr;

use crate::tuning::liveness::{RELAY_SEARCH_GROWTH, RELAYS_ALWAYS_ASKED};

/// The peers that have yet to be probed.
pub(super) struct Search {
    peers: VecDeque<SocketAddr>,
    probed: usize,
    /// How many the next wave has.
    width: usize,
    has_met_silence: bool,
}

impl Search {
    /// Goes through `peers`, best first.
    pub fn new(peers: VecDeque<SocketAddr>) -> Self {
        Self { peers, probed: 0, width: 1, has_met_silence: false }
    }

    /// Whom to probe now. It is empty once the search is over. `may_widen` is asked about each peer
    /// beyond the first few.
    pub fn next_wave(&mut self, mut may_widen: impl FnMut() -> bool) -> Vec<SocketAddr> {
        let mut wave = Vec::new();
        while wave.len() < self.width
            && !self.peers.is_empty()
            && (self.probed < RELAYS_ALWAYS_ASKED || self.has_met_silence && may_widen())
        {
            wave.extend(self.peers.pop_front());
            self.probed += 1;
        }
        wave
    }

    /// Some peer of the last wave has not answered in time.
    pub fn on_silence(&mut self) {
        (self.has_met_silence, self.width) = (true, self.width.saturating_mul(RELAY_SEARCH_GROWTH));
    }

    /// `peer` is willing, but another has just been sent the call. It is probed again if that one fails.
    pub fn keep_in_reserve(&mut self, peer: SocketAddr) {
        self.peers.push_front(peer);
        (self.probed, self.width) = (self.probed.saturating_sub(1), 1);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn among(count: u16) -> Search {
        Search::new((0..count).map(|port| ([10, 0, 0, 1], port).into()).collect())
    }

    #[test]
    fn a_search_among_peers_that_all_decline_ends_after_a_few() {
        let mut search = among(600);
        let waves = std::iter::repeat_with(|| search.next_wave(|| true).len());
        assert_eq!(waves.take(600).sum::<usize>(), RELAYS_ALWAYS_ASKED);
    }

    #[test]
    fn a_search_among_silent_peers_covers_600_in_six_waves_unless_its_budget_is_spent() {
        for (may_widen, expected) in [(true, 600), (false, RELAYS_ALWAYS_ASKED)] {
            let mut search = among(600);
            let waves = std::iter::repeat_with(|| {
                let wave = search.next_wave(|| may_widen);
                search.on_silence();
                wave.len()
            });
            assert_eq!(waves.take(6).sum::<usize>(), expected);
        }
    }
}
