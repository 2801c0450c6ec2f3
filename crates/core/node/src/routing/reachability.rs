//! Which peers this host can reach, and whether a call for one that it cannot is worth holding.
//!
//! A dead peer and one on the other side of a partition look the same from here, but only at first.
//! The lease of a dead one ends within seconds, and a minority that is cut off hands its machines
//! over. So a call is held for as long as one of those can be expected, and refused at once after
//! that. The peers that one partition hides share its age, so that a peer which has not been tried
//! since it began does not make its calls wait all over again.
//!
//! Calls do not try a missing peer themselves. One search does that for all of them, within a rate
//! limit, which also paces the connections that are made again when a partition heals. This module
//! does no I/O: it says when a search is due, and is told the outcome.

use std::collections::BTreeMap;
use std::net::SocketAddr;

use roost_gossip::Status;
use roost_types::{IncarnationId, Instant};

use crate::rate_limit::RateLimit;
use crate::tuning::routing::{
    FAILOVER_TAKES, FORGET_PEER_AFTER, HANDOVER_TAKES, LARGEST_MINORITY_PERCENT,
    LONG_SHOT_SEARCHES, PING_TIMEOUT, REVIEW_INTERVAL, SEARCH_INTERVAL, SEARCH_WAIT, SEARCHES,
    TRUST_WAY_FOR,
};

/// What a call should do about a peer.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) enum Reach {
    /// Go there, through this relay if one is given.
    Open(Option<SocketAddr>),
    /// Wait a moment. The first search since it was missed is under way.
    Sought,
    /// Wait. It may have died just now, or a search may be about to find it.
    Missing,
    /// Wait. It is probably alive, and about to hand its machines over.
    Overdue,
    /// Give up. Nothing is expected to change soon.
    Unreachable,
}

/// What is known of the way to one peer.
#[derive(Clone, Copy)]
enum Way {
    /// It answered `at` that time.
    Found { via: Option<SocketAddr>, at: Instant },
    /// It has not answered `since` it was first missed.
    Lost { since: Instant },
    /// Another incarnation answered for it `at` that time. So the network is whole, and the peer is
    /// gone, although its lease may last for a whole ride-out.
    Replaced { at: Instant },
}

struct Peer {
    way: Way,
    /// When a call last wanted it.
    wanted: Instant,
    /// When the last search began.
    searched: Option<Instant>,
    /// When the first began, since it was last missed.
    first_searched: Option<Instant>,
    is_searching: bool,
}

#[derive(Clone, Copy)]
struct Partition {
    /// When the first of the peers was missed.
    began: Instant,
    /// When so many will have been missing for long enough to be believed.
    certain_at: Instant,
}

impl Partition {
    /// One host's death and a moment's doubt about another are no lasting partition.
    fn is_lasting(self, now: Instant) -> bool {
        now - self.began >= FAILOVER_TAKES && now >= self.certain_at
    }
}

/// The peers that have lately been in doubt. Any other is reached directly.
pub(crate) struct Reachability {
    peers: BTreeMap<IncarnationId, Peer>,
    /// Present while too many peers are missing to be a minority that hands over.
    partition: Option<Partition>,
    next_review: Instant,
    searches: RateLimit,
    long_shots: RateLimit,
}

impl Default for Reachability {
    fn default() -> Self {
        Self {
            peers: BTreeMap::new(),
            partition: None,
            next_review: Instant::default(),
            searches: SEARCHES.into(),
            long_shots: LONG_SHOT_SEARCHES.into(),
        }
    }
}

impl Peer {
    fn lost(now: Instant) -> Self {
        Self {
            way: Way::Lost { since: now },
            wanted: now,
            searched: None,
            first_searched: None,
            is_searching: false,
        }
    }

    fn lost_since(&self) -> Option<Instant> {
        if let Way::Lost { since } = self.way { Some(since) } else { None }
    }

    fn is_forgotten(&self, now: Instant) -> bool {
        match self.way {
            Way::Found { at, .. } | Way::Replaced { at } => now - at > TRUST_WAY_FOR,
            Way::Lost { .. } => now - self.wanted > FORGET_PEER_AFTER,
        }
    }
}

impl Reachability {
    /// Whether [`Reachability::review`] should be called before the next question.
    pub fn is_review_due(&self, now: Instant) -> bool {
        !self.peers.is_empty() && now >= self.next_review
    }

    /// Takes in the `members` whose leases are not known to have ended, this host among them.
    pub fn review(&mut self, members: &[(IncarnationId, Status)], now: Instant) {
        self.peers.retain(|_, peer| peer.is_searching || !peer.is_forgotten(now));
        let is_missing = |(id, status): &&(IncarnationId, Status)| {
            self.peers.get(id).map_or(*status != Status::Alive, |it| it.lost_since().is_some())
        };
        let missing = members.iter().filter(is_missing).count();
        let first_missed =
            members.iter().filter_map(|(id, _)| self.peers.get(id)?.lost_since()).min();
        let are_too_many = |count: usize| 100 * count > LARGEST_MINORITY_PERCENT * members.len();
        let dead = members.iter().filter(is_missing).filter(|it| it.1 == Status::Dead).count();
        let certain_at = match are_too_many(dead) {
            true => now,
            false => self.partition.map_or(now + PING_TIMEOUT, |it| it.certain_at),
        };
        self.partition = first_missed
            .filter(|_| are_too_many(missing))
            .map(|began| Partition { began, certain_at });
        self.next_review = now + REVIEW_INTERVAL;
    }

    /// Says what a call for `peer` should do, and whether a search for it must begin now. A peer
    /// whose `status` gossip doubts must be found before it is sent any call, because a call that
    /// is sent into silence may have to be reported as perhaps done.
    pub fn ask(&mut self, peer: IncarnationId, status: Status, now: Instant) -> (Reach, bool) {
        if status == Status::Alive && !self.peers.contains_key(&peer) {
            return (Reach::Open(None), false);
        }
        let peer = self.peers.entry(peer).or_insert_with(|| Peer::lost(now));
        peer.wanted = now;
        let since = match peer.way {
            Way::Found { via, .. } => return (Reach::Open(via), false),
            Way::Replaced { .. } => return (Reach::Missing, false),
            Way::Lost { since } => since,
        };
        let is_hopeless =
            now - since >= HANDOVER_TAKES || self.partition.is_some_and(|it| it.is_lasting(now));
        // Gossip usually finds a peer again first, so searches for one that it misses are few.
        let is_long_shot = is_hopeless && status != Status::Alive;
        let limit = if is_long_shot { &self.long_shots } else { &self.searches };
        let must_search = !peer.is_searching
            && peer.searched.is_none_or(|began| now - began >= SEARCH_INTERVAL)
            && limit.spend(now);
        if must_search {
            (peer.searched, peer.is_searching) = (Some(now), true);
            peer.first_searched.get_or_insert(now);
        }
        let may_be_found =
            peer.is_searching && peer.searched.is_some_and(|at| now - at < SEARCH_WAIT);
        // One call may have gone unanswered long ago, and none been made since. That shows little.
        let is_untried = status == Status::Alive && peer.first_searched == peer.searched;
        let reach = match is_hopeless {
            true if may_be_found => Reach::Missing,
            true => Reach::Unreachable,
            false if may_be_found && (now - since < SEARCH_WAIT || is_untried) => Reach::Sought,
            false if now - since >= FAILOVER_TAKES => Reach::Overdue,
            false => Reach::Missing,
        };
        (reach, must_search)
    }

    /// Whether `peer` has been missed, and not found since.
    pub fn is_lost(&self, peer: IncarnationId) -> bool {
        self.peers.get(&peer).is_some_and(|peer| peer.lost_since().is_some())
    }

    /// Notes that a call could not be got to `peer`, or got no answer.
    pub fn missed(&mut self, peer: IncarnationId, now: Instant) {
        let peer = self.peers.entry(peer).or_insert_with(|| Peer::lost(now));
        if peer.lost_since().is_none() {
            (peer.way, peer.wanted, peer.first_searched) = (Way::Lost { since: now }, now, None);
        }
    }

    /// Notes that `peer` has answered a call or a search, through the relay `via` if that is given.
    pub fn found(&mut self, peer: IncarnationId, via: Option<SocketAddr>, now: Instant) {
        // The use of a relay does not prolong it, or the direct way would never be tried again.
        if let Some(peer) = self.peers.get_mut(&peer)
            && (via.is_none() || peer.lost_since().is_some())
        {
            peer.way = Way::Found { via, at: now };
        }
    }

    /// Notes that a search has found another incarnation at the address of `peer`.
    pub fn replaced(&mut self, peer: IncarnationId, now: Instant) {
        self.peers.entry(peer).and_modify(|peer| peer.way = Way::Replaced { at: now });
    }

    /// Notes that the search for `peer` is over, whatever it found.
    pub fn end_search(&mut self, peer: IncarnationId) {
        self.peers.entry(peer).and_modify(|peer| peer.is_searching = false);
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;

    const HOSTS: u64 = 400;

    fn ms(ms: u64) -> Instant {
        Instant::default() + Duration::from_millis(ms)
    }

    /// A host that missed peer 0 at time 0, and whose gossip misses the first `missing` peers.
    fn after(now: Instant, missing: u64) -> Reachability {
        let status = |id| if id < missing { Status::Dead } else { Status::Alive };
        let members: Vec<_> = (0..HOSTS).map(|id| (IncarnationId(id), status(id))).collect();
        let mut host = Reachability::default();
        host.missed(IncarnationId(0), ms(0));
        host.review(&members, now);
        // Every search that is allowed has been made.
        while host.searches.spend(now) || host.long_shots.spend(now) {}
        host
    }

    #[test]
    fn a_call_is_held_only_while_a_failover_or_a_handover_can_be_expected() {
        let reach = |now, missing| after(now, missing).ask(IncarnationId(0), Status::Dead, now).0;
        let times = [3500, 5000, 9500].map(ms);
        assert_eq!(
            times.map(|at| reach(at, 40)),
            [Reach::Missing, Reach::Overdue, Reach::Unreachable]
        );
        assert_eq!(
            times.map(|at| reach(at, 200)),
            [Reach::Missing, Reach::Unreachable, Reach::Unreachable]
        );
    }

    #[test]
    fn a_peer_that_gossip_trusts_is_not_overdue_before_it_has_been_sought() {
        let (mut host, peer) = (Reachability::default(), IncarnationId(0));
        host.missed(peer, ms(0));
        assert_eq!(host.ask(peer, Status::Alive, ms(5000)), (Reach::Sought, true));
        host.end_search(peer);
        assert_eq!(host.ask(peer, Status::Alive, ms(7000)), (Reach::Overdue, true));
    }

    #[test]
    fn a_peer_that_was_never_tried_shares_the_age_of_the_partition() {
        let mut host = after(ms(5000), 200);
        assert_eq!(host.ask(IncarnationId(77), Status::Suspect, ms(5000)).0, Reach::Unreachable);
        assert_eq!(host.ask(IncarnationId(277), Status::Alive, ms(5000)).0, Reach::Open(None));
    }

    #[test]
    fn searches_are_few_in_a_partition_and_paced_when_it_heals() {
        let mut host = after(ms(5000), 200);
        let mut searches_in = |second: u64, status| {
            let mut is_searched = |call: u64| {
                let peer = IncarnationId(call % 200);
                host.missed(peer, ms(1000 * second + call));
                let must_search = host.ask(peer, status, ms(1000 * second + call)).1;
                host.end_search(peer);
                must_search
            };
            (0..1000).filter(|call| is_searched(*call)).count()
        };
        assert!((1..=5).contains(&searches_in(5, Status::Dead)));
        assert!((40..=100).contains(&searches_in(6, Status::Alive)));
    }

    #[test]
    fn a_call_for_a_peer_that_was_replaced_is_neither_sent_nor_refused() {
        let (mut host, peer) = (after(ms(5000), 200), IncarnationId(0));
        host.replaced(peer, ms(5000));
        assert_eq!(host.ask(peer, Status::Dead, ms(9000)), (Reach::Missing, false));
    }

    #[test]
    fn a_call_waits_a_moment_for_a_search_that_may_find_the_partition_healed() {
        let (mut host, peer) = (after(ms(5000), 200), IncarnationId(0));
        assert_eq!(host.ask(peer, Status::Dead, ms(6000)), (Reach::Missing, true));
        assert_eq!(
            host.ask(peer, Status::Dead, ms(6000) + SEARCH_WAIT),
            (Reach::Unreachable, false)
        );
        let relay = Some(([10, 0, 0, 3], 7).into());
        host.found(peer, relay, ms(6600));
        assert_eq!(host.ask(peer, Status::Dead, ms(6600)), (Reach::Open(relay), false));
    }
}
