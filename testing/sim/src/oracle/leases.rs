//! A lease is taken away only from a host that something is wrong with, and only once it has run
//! out. An outage of the bucket for all hosts is nothing that is wrong with one, and nor is the
//! loss of its own way to the bucket, while a healthy peer can relay its writes.

use std::time::Duration;

use roost_fence::lease::RideOut;
use roost_fence::lease::{LeaseRecord, LeaseState, TERM};
use roost_fence::tuning::recorded_ride_out;
use roost_fence::tuning::{GRANT_OVERDUE, renewal_interval};
use roost_types::IncarnationId;
use roost_types::tuning::DEFAULT_RIDE_OUT;

use super::{Oracle, Trouble, demand};
use crate::executor::ProcessId;

/// How long after it has ended a fault may still cost a host its lease.
const AFTERMATH: Duration = Duration::from_secs(10);
/// What a failed call may cost a holder: the time after which it tries again.
const COST_OF_A_FAILURE: Duration = Duration::from_secs(1);
/// What it needs for calls that nothing hinders, and for the error of its clock.
const SLACK: Duration = Duration::from_millis(400);
/// Within this time two hosts that nothing hinders know of each other.
const MEETING_TIME: Duration = Duration::from_secs(3);

/// How the bucket has let down a call on a lease.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Hindrance {
    /// It was away for everyone.
    Outage,
    /// The call failed, or vanished.
    Failure,
    /// The call took so long to arrive, and its answer to come back.
    Delay { there: Duration, back: Duration },
}

pub struct Seen {
    pub holder: ProcessId,
    pub state: LeaseState,
    pub record: LeaseRecord,
    /// Whether another host ended it.
    pub was_taken: bool,
    /// Whether that host was no witness, and so had to wait for the whole ride-out.
    was_outlasted: bool,
    pub is_removed: bool,
    pub began_at: Duration,
    pub changed_at: Duration,
    /// When it ceased to be held.
    pub lost_at: Option<Duration>,
    /// When a listing last hid it from a host that did not otherwise know of it.
    pub unlisted_at: Option<Duration>,
}

pub fn run_of(key: &str) -> Option<IncarnationId> {
    roost_fence::lease::holder_at(key)
}

impl Oracle {
    pub(super) fn lease_was_put(&mut self, incarnation: IncarnationId, writer: ProcessId) {
        let Some(lease) = self.reader.lease(incarnation) else {
            return self
                .report("bucket-sound", format!("the lease of {incarnation} cannot be read"));
        };
        let (now, state, host) = (self.now(), lease.state, lease.incarnation.host.clone());
        let Some(before) = self.leases.get(&incarnation) else {
            let (was_taken, is_removed) = (false, false);
            let seen = Seen {
                holder: writer,
                state,
                record: lease,
                was_taken,
                was_outlasted: false,
                is_removed,
                began_at: now,
                changed_at: now,
                lost_at: None,
                unlisted_at: None,
            };
            self.leases.insert(incarnation, seen);
            return;
        };
        let goes_down = before.state == LeaseState::Held
            || before.state == LeaseState::Revoked && state == LeaseState::Ended;
        demand!(self, goes_down, "one-host", "the lease of {host} came back as {state:?}");
        // Only its holder raises a lease's number, and a peer may have relayed that write.
        let is_holders = writer == before.holder || lease.number > before.record.number;
        let (holder, is_taken) = (before.holder, !is_holders);
        let is_witness = self.witnesses_of(before).any(|it| it.holder == writer);
        if is_taken {
            let (number, ride_out, by) = (lease.number, lease.ride_out(), writer.0);
            tracing::info!(%host, %incarnation, ?state, number, ?ride_out, by, "a lease is taken away");
            let since = before.changed_at.saturating_sub(AFTERMATH);
            // An outage may keep a host that exits from ending its lease, or make one give up a lease
            // whose creation has got no answer.
            let is_abandoned = self.ended_hosts.contains(&holder) || before.record.number == 0;
            // A first version records only a term, so less starvation outlasts it. That is excused
            // only while no log names this lease, so that nothing can be taken from its holder.
            let is_named = |commit: &super::logs::Commit| {
                let owner = commit.record.machine().and_then(|it| it.owner.as_ref());
                owner.is_some_and(|owner| owner.id == incarnation)
            };
            let is_unused =
                before.record.number == 0 && !self.logs.values().flatten().any(is_named);
            let was_too_starved =
                self.troubles.any_since(since, |it| it == Trouble::SlowerThanATerm(holder));
            let on_link = self.excused_time_on_link(before);
            // A host that is told to exit does not wait for a lease that it has only just asked for.
            let is_excused = is_unused && (was_too_starved || self.ended_hosts.contains(&holder))
                || self.was_kept_from_bucket(before, is_witness, on_link)
                    && !self.had_relay(before)
                || self.troubles.any_since(since, |it| {
                    it.hinders(holder) && (is_abandoned || !matches!(it, Trouble::Bucket(_)))
                });
            demand!(self, is_excused, "no-false-takeover", "{host} is healthy, but {state:?}");
            let is_end = state == LeaseState::Ended;
            demand!(self, is_end, "no-false-takeover", "a peer made {host}'s lease {state:?}");
            // The fastest clock gains 2%.
            let least = if is_witness { TERM } else { before.record.ride_out() };
            let waited = self.has_wrong_clocks || now - before.changed_at >= least * 98 / 100;
            demand!(self, waited, "one-host", "the lease of {host} was ended within {least:?}");
            self.count("leases ended");
            if !is_witness {
                self.count("leases ended by observers");
            }
        } else if state == LeaseState::Ended {
            tracing::info!(%host, %incarnation, "a lease is resigned");
            self.count("leases resigned");
        }
        let seen = self.leases.get_mut(&incarnation).expect("it was there a moment ago");
        (seen.state, seen.record, seen.changed_at) = (state, lease, now);
        seen.lost_at = seen.lost_at.or((state != LeaseState::Held).then_some(now));
        seen.was_taken |= is_taken;
        seen.was_outlasted |= is_taken && !is_witness;
    }

    /// For how long, since this version landed, some write of a lease has been waiting for its holder's link.
    fn excused_time_on_link(&self, lease: &Seen) -> Duration {
        let (holder, since) = (lease.holder, lease.changed_at.saturating_sub(AFTERMATH));
        let had = |trouble| self.troubles.any_since(since, |it| it == trouble);
        // A narrow link alone is no excuse, since a host must not fill it with its own uploads. One that is
        // below the floor is, where no peer may relay.
        let counts = had(Trouble::NarrowLink(holder)) && had(Trouble::Unheard(holder))
            || had(Trouble::BelowFloor(holder)) && !self.has_relays;
        if !counts {
            return Duration::ZERO;
        }
        let (mut total, mut counted_until) = (Duration::ZERO, lease.changed_at);
        for (_, wait) in self.lease_writes_on_links.iter().filter(|it| it.0 == lease.holder) {
            let end = wait.end.min(self.now());
            total += end.saturating_sub(wait.start.max(counted_until));
            counted_until = counted_until.max(end);
        }
        total
    }

    /// Whether the bucket has cost the holder all the time that it had to replace this version. A
    /// bucket that is only slow costs it one answer and one write, however many calls it makes.
    fn was_kept_from_bucket(
        &self,
        lease: &Seen,
        is_ended_by_witness: bool,
        on_link: Duration,
    ) -> bool {
        let (mut failures, mut saw_outage) = (0, false);
        let (mut theres, mut backs) = (Vec::new(), Vec::new());
        for &(sent, hindrance) in self.hindered_lease_calls.get(&lease.holder).into_iter().flatten()
        {
            match hindrance {
                Hindrance::Delay { there, back } if sent + there + back >= lease.changed_at => {
                    theres.push(there);
                    backs.push(back);
                }
                _ if sent + COST_OF_A_FAILURE < lease.changed_at => {}
                Hindrance::Failure => failures += 1,
                Hindrance::Outage => saw_outage = true,
                Hindrance::Delay { .. } => {}
            }
        }
        let longest = |legs: Vec<Duration>| legs.into_iter().max().unwrap_or_default();
        // After a failure it may have to be refused and to read the lease, before it can write.
        let slow_calls = if failures > 0 || saw_outage { 3 } else { 1 };
        let cost = on_link
            + COST_OF_A_FAILURE * failures
            + (longest(theres) + longest(backs)) * slow_calls;
        // An outage may use up the ride-out, which leaves the term that follows it.
        let ride_out = lease.record.ride_out();
        let had = match is_ended_by_witness || saw_outage {
            true => TERM - GRANT_OVERDUE,
            false => ride_out * 96 / 100 - renewal_interval(ride_out),
        };
        let since = lease.changed_at.saturating_sub(AFTERMATH);
        let is_starved = self.troubles.any_since(since, |it| it == Trouble::Starved(lease.holder));
        cost + SLACK >= had || is_starved && !cost.is_zero()
    }

    /// Whether some peer could have relayed the holder's writes all the while. That is a healthy one of
    /// this version's witnesses, or any healthy peer that it had met and that no fault of the network touched.
    fn had_relay(&self, lease: &Seen) -> bool {
        let since = lease.changed_at.saturating_sub(AFTERMATH);
        let had = |trouble| self.troubles.any_since(since, |it| it == trouble);
        let is_healthy = |peer: &Seen| {
            let hindered = self.hindered_lease_calls.get(&peer.holder).and_then(|it| it.last());
            peer.state == LeaseState::Held
                && !self.ended_hosts.contains(&peer.holder)
                && hindered.is_none_or(|(sent, _)| *sent < since)
                && !self.troubles.any_since(since, |it| it.host() == Some(peer.holder))
        };
        let met_by = self.troubles.first_began(Trouble::Network).min(lease.changed_at);
        let is_in_reach = |peer: &&Seen| {
            peer.holder != lease.holder
                && peer.began_at.max(lease.began_at) + MEETING_TIME <= met_by
                && !had(Trouble::Unheard(peer.holder))
        };
        self.has_relays
            && !had(Trouble::Bucket(None))
            && !had(Trouble::Starved(lease.holder))
            && (!had(Trouble::Network) && self.witnesses_of(lease).any(is_healthy)
                || self.leases.values().filter(is_in_reach).any(is_healthy))
    }

    fn witnesses_of<'a>(&'a self, lease: &'a Seen) -> impl Iterator<Item = &'a Seen> {
        lease.record.witnesses.iter().map(|witness| &self.leases[witness])
    }

    /// The processes that the lease of `incarnation` names as witnesses, if all their leases are
    /// held.
    pub fn witnesses(&self, incarnation: IncarnationId) -> Option<Vec<ProcessId>> {
        let witnesses = self.leases[&incarnation].record.witnesses.iter();
        witnesses.map(|&witness| self.holder(witness)).collect()
    }

    /// The longest outage through which the lease of `incarnation` is promised to stay live.
    pub fn promised_ride_out(&self, incarnation: IncarnationId) -> Duration {
        let interval = renewal_interval(self.leases[&incarnation].record.ride_out());
        self.asked_ride_out(&self.leases[&incarnation]).saturating_sub(interval)
    }

    /// Which of its holder's ride-outs the last version of `lease` went by.
    fn asked_ride_out(&self, lease: &Seen) -> Duration {
        let RideOut { within_a_zone, across_zones } = self.ride_out;
        let is_zoned = lease.record.ride_out() == recorded_ride_out(across_zones);
        if is_zoned { across_zones } else { within_a_zone }
    }

    /// How much longer than by default the machines of a killed host may have to wait. That is
    /// nothing unless some such host has lost all its witnesses too.
    pub(crate) fn extra_wait_for_the_dead(&self) -> Duration {
        // A host that exits while the bucket is away leaves its lease behind as a killed one does.
        let is_killed = |seen: &Seen| {
            let is_left_behind = seen.state == LeaseState::Held || seen.was_outlasted;
            self.troubles.was_killed(seen.holder)
                || is_left_behind && self.ended_hosts.contains(&seen.holder)
        };
        let is_gone = |seen: &Seen| is_killed(seen) || seen.state != LeaseState::Held;
        let had_no_witness_left = |seen: &Seen| {
            (seen.state == LeaseState::Held || seen.was_outlasted)
                && !seen.record.witnesses.is_empty()
                && self.witnesses_of(seen).all(is_gone)
        };
        let standing = self.leases.values().filter(|it| is_killed(it) && had_no_witness_left(it));
        let longest = standing.map(|it| self.asked_ride_out(it)).max().unwrap_or_default();
        longest.saturating_sub(DEFAULT_RIDE_OUT) * 11 / 10
    }

    /// Counts a write that `sender` has sent, if it is an ending or a relayed renewal.
    pub(crate) fn put_was_sent(&mut self, key: &str, sender: ProcessId) {
        if run_of(key).and_then(|it| self.leases.get(&it)).is_some_and(|it| it.holder != sender) {
            self.count("writes sent for others' leases");
        }
    }

    pub(crate) fn host_ended(&mut self, process: ProcessId) {
        self.ended_hosts.insert(process);
        let now = self.now();
        for attempt in self.ledger.attempts.iter_mut().filter(|it| it.entry == process) {
            attempt.ended.get_or_insert(now);
        }
    }

    /// Notes that a write of a lease has begun to wait for the link of `host`, and returns its number.
    pub(crate) fn lease_write_waits(&mut self, host: ProcessId) -> usize {
        self.lease_writes_on_links.push((host, self.now()..Duration::MAX));
        self.lease_writes_on_links.len() - 1
    }

    /// Notes that this write is through the link, or has been dropped from it.
    pub(crate) fn lease_write_left_link(&mut self, number: usize) {
        self.lease_writes_on_links[number].1.end = self.now();
    }

    /// Notes that the bucket has let down a call on a lease, which has just been sent.
    pub(crate) fn lease_call_was_hindered(&mut self, caller: ProcessId, hindrance: Hindrance) {
        let now = self.now();
        self.hindered_lease_calls.entry(caller).or_default().push((now, hindrance));
    }

    pub(super) fn lease_was_deleted(&mut self, incarnation: IncarnationId) {
        let Some(seen) = self.leases.get_mut(&incarnation) else { return };
        seen.is_removed = true;
        let has_ended = seen.state == LeaseState::Ended;
        demand!(
            self,
            has_ended,
            "one-host",
            "the lease of {incarnation} was deleted before it had ended"
        );
    }

    /// Notes that a listing has left out the lease at `key`, unless its holder is among those
    /// that the host which listed has `known` of anyway.
    pub(crate) fn lease_was_unlisted(&mut self, key: &str, known: &[ProcessId]) {
        let now = self.now();
        if let Some(seen) = run_of(key).and_then(|it| self.leases.get_mut(&it))
            && !known.contains(&seen.holder)
        {
            seen.unlisted_at = Some(now);
        }
    }

    /// The holder of each lease that is over although its process was not killed, and whether
    /// another host took it away.
    pub(crate) fn leases_lost(&self) -> impl Iterator<Item = (ProcessId, bool)> {
        let over = self.leases.values().filter(|seen| seen.state != LeaseState::Held);
        let living = over.filter(|seen| !self.troubles.was_killed(seen.holder));
        living.map(|seen| (seen.holder, seen.was_taken))
    }

    /// How many leases are in the bucket.
    pub fn lease_count(&self) -> usize {
        self.leases.values().filter(|seen| !seen.is_removed).count()
    }

    /// The process that `incarnation` is an incarnation of, unless its lease has been revoked.
    pub fn holder(&self, incarnation: IncarnationId) -> Option<ProcessId> {
        self.leases
            .get(&incarnation)
            .filter(|seen| seen.state == LeaseState::Held)
            .map(|seen| seen.holder)
    }
}
