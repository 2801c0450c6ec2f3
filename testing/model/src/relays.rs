//! Whose word it takes that a holder could have renewed its lease. It models `roost_node::relay` and
//! the probes of `roost_fence::watch`.
//!
//! [`witnesses`](crate::witnesses) has the clocks, and a bucket that fails all hosts alike. Here every
//! choice of who reaches whom, and who reaches the bucket, is a first state, and lasts for a term. A
//! step is a whole term of one host: the holder has had its turn before any lease is ended.

use stateright::{Model, Property};

/// The holder's peers. The first is its only candidate to witness, and stands for all of those.
const PEERS: usize = 3;
const WITNESS: usize = 0;

/// No lease is ended by a host that hears its holder, or whose holder reaches a peer that has the bucket.
pub const KEEPS_ITS_LEASE: &str = "a holder that a peer could help keeps its lease";
/// A witness that has the bucket, and whose grants are lost, need not wait for the ride-out.
pub const DEAF_HOLDER_GOES: &str = "a deaf holder's lease can be ended in a term";

/// A rule of the design.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Rule {
    /// A holder asks any peer to relay, and not only its candidates.
    AskEveryPeer,
    /// A host that hears the holder counts only the time in which it would have relayed for it.
    HeardNeedsARelay,
    /// A holder that cannot renew sends no heartbeat to a witness that it does not hear.
    SilentWhenDeaf,
    /// A peer whose own way is slow relays for a holder that has none, since a slow watcher ends leases too.
    SlowPeersRelay,
}

/// The fleet, with all the rules or without one.
pub struct World {
    /// The rule that is taken out.
    pub without: Option<Rule>,
}

/// What gets through between the holder and one peer.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
enum Link {
    Both,
    OnlyFromHolder,
    Neither,
}

/// A peer's own way to the bucket.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
enum Way {
    Timely,
    Slow,
    Lost,
}

/// The holder has lost its own way to the bucket, and its peers all reach each other.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct State {
    links: [Link; PEERS],
    ways: [Way; PEERS],
    has_outlasted_ride_out: bool,
    ended_by: Option<usize>,
}

/// Something that happens.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Step {
    /// The holder's ride-out passes with no renewal.
    RideOutPasses,
    /// This peer ends the lease.
    End(usize),
}

impl State {
    fn has_bucket(&self, peer: usize) -> bool {
        self.ways[peer] != Way::Lost
    }

    fn can_relay(&self, peer: usize) -> bool {
        self.links[peer] == Link::Both && self.has_bucket(peer)
    }
}

impl World {
    fn upholds(&self, rule: Rule) -> bool {
        self.without != Some(rule)
    }

    fn renews(&self, state: &State) -> bool {
        let is_asked = |&peer: &usize| peer == WITNESS || self.upholds(Rule::AskEveryPeer);
        let is_willing =
            |&peer: &usize| state.ways[peer] == Way::Timely || self.upholds(Rule::SlowPeersRelay);
        (0..PEERS).filter(is_asked).filter(is_willing).any(|peer| state.can_relay(peer))
    }

    fn gets_heartbeats(&self, state: &State, peer: usize) -> bool {
        peer == WITNESS
            && match state.links[peer] {
                Link::Both => true,
                Link::OnlyFromHolder => !self.upholds(Rule::SilentWhenDeaf),
                Link::Neither => false,
            }
    }

    fn may_end(&self, state: &State, peer: usize) -> bool {
        let hears = self.gets_heartbeats(state, peer);
        let has_probed = match hears && self.upholds(Rule::HeardNeedsARelay) {
            true => state.ways[peer] == Way::Timely,
            false => (0..PEERS).any(|it| state.has_bucket(it)),
        };
        let is_due = state.has_outlasted_ride_out || peer == WITNESS && !hears;
        has_probed && is_due && !self.renews(state)
    }
}

impl Model for World {
    type State = State;
    type Action = Step;

    fn init_states(&self) -> Vec<State> {
        let (links, peers) = ([Link::Both, Link::OnlyFromHolder, Link::Neither], PEERS as u32);
        let ways = [Way::Timely, Way::Slow, Way::Lost];
        let digit = |number: usize, place: usize| number / 3usize.pow(place as u32) % 3;
        let state = |number: usize| State {
            links: std::array::from_fn(|peer| links[digit(number, PEERS + peer)]),
            ways: std::array::from_fn(|peer| ways[digit(number, peer)]),
            has_outlasted_ride_out: false,
            ended_by: None,
        };
        (0..9usize.pow(peers)).map(state).collect()
    }

    fn actions(&self, _: &State, steps: &mut Vec<Step>) {
        steps.extend((0..PEERS).map(Step::End).chain([Step::RideOutPasses]));
    }

    fn next_state(&self, before: &State, step: Step) -> Option<State> {
        match step {
            _ if before.ended_by.is_some() => None,
            Step::RideOutPasses => Some(State { has_outlasted_ride_out: true, ..before.clone() }),
            Step::End(peer) => {
                self.may_end(before, peer).then(|| State { ended_by: Some(peer), ..before.clone() })
            }
        }
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(KEEPS_ITS_LEASE, |_, state: &State| {
                let is_heard =
                    state.ended_by == Some(WITNESS) && state.links[WITNESS] == Link::Both;
                state.ended_by.is_none() || !is_heard && !(0..PEERS).any(|it| state.can_relay(it))
            }),
            Property::always(DEAF_HOLDER_GOES, |world: &Self, state: &State| {
                let is_deaf = !state.links.contains(&Link::Both);
                !is_deaf || !state.has_bucket(WITNESS) || world.may_end(state, WITNESS)
            }),
            Property::sometimes("a relayed host ends a lease", |_, state: &State| {
                state.ended_by.is_some_and(|peer| !state.has_bucket(peer))
            }),
        ]
    }
}

#[cfg(test)]
mod tests {
    use stateright::Checker;

    use super::*;

    #[test]
    fn a_lease_is_ended_only_if_no_peer_could_have_relayed_for_its_holder() {
        World { without: None }.checker().spawn_bfs().join().assert_properties();
    }

    #[test]
    fn without_any_one_rule_for_relays_a_promise_is_broken() {
        for (rule, promise) in [
            (Rule::AskEveryPeer, KEEPS_ITS_LEASE),
            (Rule::HeardNeedsARelay, KEEPS_ITS_LEASE),
            (Rule::SilentWhenDeaf, DEAF_HOLDER_GOES),
            (Rule::SlowPeersRelay, KEEPS_ITS_LEASE),
        ] {
            let checker = World { without: Some(rule) }.checker().spawn_bfs().join();
            assert!(checker.discovery(promise).is_some(), "{rule:?} is idle");
        }
    }
}
