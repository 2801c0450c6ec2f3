//! What the router knows of the fleet. No method here waits, or does I/O of its own.

use std::sync::Arc;
use std::time::Duration;

use roost_gossip::{Member, Status};
use roost_types::{Incarnation, IncarnationId, Instant, LogName, Name, Result, Row};

use super::reachability::Reach;
use super::search;
use crate::calls::Route;
use crate::local::LocalIncarnation;
use crate::standing::Standing;

/// This host, its replica and its budgets for lookups.
pub(super) trait View: Liveness {
    fn now(&self) -> Instant;

    /// A random duration of about `duration`.
    fn jitter(&self, duration: Duration) -> Duration;

    /// This host's own incarnation.
    fn me(&self) -> &Incarnation;

    /// For how long this host's lease has been lapsed because the bucket is away.
    fn lapse(&self) -> Duration;

    /// Whether this host is in a minority that a larger group cannot reach. Nobody on its side
    /// takes a machine, and nobody on the other hands one over, so no wait for a peer can help.
    fn is_cut_off(&self) -> bool;

    /// Refuses a request, if this host is too short of CPU to see it through in time.
    fn check_pace(&self) -> Result<()>;

    /// Whether this host owns the machine. That is certain, unlike what the replica says.
    fn owns(&self, name: &Name) -> bool;

    /// The replica's row for a machine that is not known to be deleted.
    fn row(&self, log: &LogName) -> Option<Row>;

    /// Gives the replica a newer row.
    fn learn(&self, row: Row);

    /// The best host that seems able to take the orphan `name`, other than those that have
    /// `declined`.
    fn taker(&self, name: &Name, declined: &[IncarnationId]) -> Option<Incarnation>;

    /// If the orphan's last host is restarting in place, its next incarnation once that takes machines.
    fn restarting_host(&self, _log: &LogName) -> Option<Option<Incarnation>> {
        None
    }

    /// Why there is no taker, for the client. `missed_one` says that a taker could not be reached.
    fn why_no_taker(&self, name: &Name, missed_one: bool) -> &'static str;

    /// Spends this host's share of the lookups that the whole fleet may make, if any is left.
    fn spend_fleet_lookup(&self) -> bool;

    /// Spends this host's own budget for lookups, or refuses the call as part of a flood.
    fn spend_host_lookup(&self) -> Result<()>;

    /// Spends the budget for looking up a machine whose owner is alive but out of reach.
    fn spend_recheck(&self) -> bool;
}

/// All that routing needs to know of other hosts' health. Everything here is a hint: a wrong answer
/// costs time or a refusal, and never gives a machine a second owner.
pub(super) trait Liveness {
    /// What gossip says of `peer`, if it has heard of it.
    fn member(&self, peer: IncarnationId) -> Option<Member>;

    /// Whether this host has heard that the lease of `peer` has ended.
    fn has_ended(&self, peer: IncarnationId) -> bool;

    /// Whether `peer` had a lease at the last listing, although gossip has not heard of it.
    fn is_unmet(&self, peer: IncarnationId) -> bool;

    /// Whether `peer` has stopped renewing its lease, as far as this host has seen.
    fn is_silent(&self, peer: IncarnationId) -> bool;

    /// Whether `peer` has said that it is saving its machines because it is slow.
    fn is_resigning(&self, peer: IncarnationId) -> bool;

    /// What a call should do about the peer at the end of `direct`, which has this `status` in
    /// gossip. Asking about a missing peer is what makes this host look for it.
    fn reach(&self, direct: Route, status: Status) -> Reach;

    /// Asks the failure detector to watch the lease of `peer`.
    fn suspect(&self, peer: IncarnationId);
}

/// The view that a real host has.
pub(super) struct HostView<'a>(pub &'a Arc<LocalIncarnation>);

impl View for HostView<'_> {
    fn now(&self) -> Instant {
        self.0.env.now()
    }

    fn jitter(&self, duration: Duration) -> Duration {
        self.0.env.jitter(duration)
    }

    fn me(&self) -> &Incarnation {
        self.0.lease.incarnation()
    }

    fn lapse(&self) -> Duration {
        self.0.lease.lapsed_in_outage_for()
    }

    fn is_cut_off(&self) -> bool {
        self.0.host.roll_caller.standing() == Standing::CutOff
    }

    fn check_pace(&self) -> Result<()> {
        self.0.host.roll_caller.check_pace()
    }

    fn owns(&self, name: &Name) -> bool {
        self.0.machines.owns(name)
    }

    fn row(&self, log: &LogName) -> Option<Row> {
        self.0.gossip().get(log).filter(|row| row.machine().is_some())
    }

    fn learn(&self, row: Row) {
        self.0.gossip().learn(row);
    }

    fn taker(&self, name: &Name, declined: &[IncarnationId]) -> Option<Incarnation> {
        let ranking = self.0.ranking();
        (ranking.heir(name).into_iter().chain(ranking.takers(name)))
            .map(|member| member.incarnation)
            .find(|host| !declined.contains(&host.id))
    }

    fn restarting_host(&self, log: &LogName) -> Option<Option<Incarnation>> {
        let last = self.0.gossip().author_of(log).filter(|it| it.summary.is_restarting())?;
        let mut takers = self.0.ranking().takers(&log.name).map(|member| member.incarnation);
        Some(takers.find(|it| it.host == last.incarnation.host))
    }

    fn why_no_taker(&self, name: &Name, missed_one: bool) -> &'static str {
        self.0.ranking().why_no_taker(name, missed_one)
    }

    fn spend_fleet_lookup(&self) -> bool {
        self.0.replica.budgets.spend_fleet_lookup(self.0.membership.fleet_size(), self.now())
    }

    fn spend_host_lookup(&self) -> Result<()> {
        self.0.replica.budgets.spend_host_lookup(self.now())
    }

    fn spend_recheck(&self) -> bool {
        self.0.replica.budgets.spend_recheck(self.0.membership.fleet_size(), self.now())
    }
}

impl Liveness for HostView<'_> {
    fn member(&self, peer: IncarnationId) -> Option<Member> {
        self.0.gossip().member(peer)
    }

    fn has_ended(&self, peer: IncarnationId) -> bool {
        self.0.gossip().has_ended(peer)
    }

    fn is_unmet(&self, peer: IncarnationId) -> bool {
        self.0.membership.is_unmet(peer)
    }

    fn is_silent(&self, peer: IncarnationId) -> bool {
        self.0.detector.is_silent(peer)
    }

    fn is_resigning(&self, peer: IncarnationId) -> bool {
        self.0.host.roll_caller.is_resigning(peer)
    }

    fn reach(&self, direct: Route, status: Status) -> Reach {
        // Gossip takes many seconds to doubt every peer of a host that is cut off.
        let doubt = if self.is_cut_off() { Status::Suspect } else { Status::Alive };
        search::reach(self.0, direct, status.max(doubt))
    }

    fn suspect(&self, peer: IncarnationId) {
        self.0.detector.suspect(peer);
    }
}
