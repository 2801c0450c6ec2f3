//! What one host knows of another's lease, as its witness or as an observer. No I/O.
//!
//! The names in brackets are those of the rules in `testing/model/src/witnesses`.

use std::net::SocketAddr;
use std::time::Duration;

use roost_types::{Incarnation, IncarnationId, Instant};
use serde::{Deserialize, Serialize};

use crate::lease::{Grant, Heartbeat, LeaseState, LeaseVersion, ListedVersion, TERM};
use crate::tuning::{
    GRANT_OVERDUE, HEARTBEAT_INTERVAL, HEARTBEAT_MISSED, KNOCK_TIMEOUT, MAX_RECORDED_RIDE_OUT,
    MAX_UNWITNESSED_RIDE_OUT, OBSERVE_FOR, SLOW_BUCKET_WAIT, SLOW_BUCKET_WRITES, STARVED_WAIT,
    WATCH_INTERVAL, renewal_interval,
};

/// What a watcher makes of a holder that some host has missed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Verdict {
    /// Nothing yet.
    Unknown,
    /// It has sent a heartbeat or written its lease since it was missed.
    Renewing,
    /// It should have done one or the other by now, and has not.
    Silent,
    /// Its lease has ended. This is final.
    Ended,
}

/// What is to be done next about a lease.
#[derive(Debug, PartialEq)]
pub(super) enum Step {
    /// Read it, and tell [`Watch::on_read`] or [`Watch::on_read_failed`].
    Read,
    /// Find out whether its holder's process is still there, and tell [`Watch::on_knocked`].
    Knock(Incarnation),
    /// End this version, if it is still the latest (`ConditionalEnding`).
    End(LeaseVersion),
    /// Ask again at this time, or when something has happened.
    Wait(Instant),
    /// Drop the watch. Nothing that it has promised still counts.
    Forget,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Phase {
    /// It grants to any heartbeat, even for a version that it has not seen.
    Granting,
    /// It has sent an ending for the version with this number, which may yet land. So it grants
    /// nothing until it knows of a later one (`NoGrantWhileEnding`).
    Ending(u64),
    /// The lease has ended. Until this time its holder might still use a grant (`RememberEnding`).
    Ended(Instant),
}

/// What the heartbeats have shown.
struct Heard {
    /// The one that names the latest version, and when the first that did so came.
    newest: Heartbeat,
    since: Instant,
    /// When the last came.
    at: Instant,
    /// When the holder was first missed after that: by some host, or else by its next heartbeat.
    silent_since: Instant,
}

/// When some host first missed the holder, and when one last did.
struct Missed {
    first: Instant,
    last: Instant,
}

pub(super) struct Watch {
    me: IncarnationId,
    phase: Phase,
    heard: Option<Heard>,
    missed: Option<Missed>,
    /// The latest version that has been read, and since when it is known to have stood.
    seen: Option<(LeaseVersion, Instant)>,
    listed: Option<ListedVersion>,
    /// When the last read came back, if it succeeded.
    read_at: Instant,
    next_read: Instant,
    /// When a heartbeat or a new version last showed that the holder lives.
    alive_at: Instant,
    /// When a knock last found its process gone.
    gone_at: Instant,
    next_knock: Instant,
    next_offer: Instant,
}

impl Watch {
    pub fn new(me: IncarnationId) -> Self {
        let (heard, missed, seen, listed, read_at, next_read, alive_at) = Default::default();
        Self {
            me,
            phase: Phase::Granting,
            heard,
            missed,
            seen,
            listed,
            read_at,
            next_read,
            alive_at,
            gone_at: Instant::default(),
            next_knock: Instant::default(),
            next_offer: Instant::default(),
        }
    }

    /// Takes in a heartbeat, and gives the grant that answers it, if there is one.
    pub fn on_heartbeat(&mut self, heartbeat: Heartbeat, now: Instant) -> Option<Grant> {
        let Heartbeat { holder, witness, number, sent, .. } = heartbeat;
        assert_eq!(witness, self.me, "a grant is made in one's own name");
        self.note_live_version(number);
        if self.phase != Phase::Granting {
            return None;
        }
        let known = self.heard.take().filter(|heard| heard.newest.number >= number);
        let (newest, since) = known.map_or((heartbeat, now), |heard| (heard.newest, heard.since));
        self.heard = Some(Heard { newest, since, at: now, silent_since: now + HEARTBEAT_INTERVAL });
        self.seen.take_if(|(seen, _)| seen.record.number < number);
        self.alive_at = now;
        Some(Grant { holder, witness, sent })
    }

    fn note_live_version(&mut self, number: u64) {
        if matches!(self.phase, Phase::Ending(ending) if ending < number) {
            self.phase = Phase::Granting;
        }
    }

    /// Some host misses the holder, so this one is to observe the lease. If it reads the version
    /// that a listing showed, that has stood since the listing.
    pub fn on_missed(&mut self, listed: Option<ListedVersion>, now: Instant) {
        self.missed.get_or_insert(Missed { first: now, last: now }).last = now;
        self.listed = listed.or(self.listed.take());
        if let Some(heard) = &mut self.heard {
            heard.silent_since = heard.silent_since.min(now);
        }
    }

    pub fn is_observing(&self) -> bool {
        self.missed.is_some()
    }

    /// Takes in what a read found. None is a lease that has been removed.
    pub fn on_read(&mut self, found: Option<LeaseVersion>, now: Instant) {
        let Some(found) = found.filter(|found| found.record.state != LeaseState::Ended) else {
            return self.on_ended(now);
        };
        (self.read_at, self.next_read) = (now, now + WATCH_INTERVAL);
        // An early read does not put off the one that is due when the grant is overdue.
        if let Some(heard) = &self.heard
            && (heard.at + HEARTBEAT_MISSED..heard.overdue_at()).contains(&now)
        {
            self.next_read = heard.overdue_at();
        }
        let is_held = found.record.state == LeaseState::Held;
        self.note_live_version(found.record.number);
        match &self.seen {
            Some((seen, _)) if *seen == found => return,
            Some(_) if is_held => self.alive_at = now,
            _ => {}
        }
        // No version ever comes back, so this one has stood since anything first showed it.
        let listed = self.listed.take().filter(|listed| listed.etag.as_ref() == Some(&found.etag));
        let heard = self.heard.as_ref().filter(|it| it.newest.number == found.record.number);
        let shown = [listed.map(|it| it.since), heard.filter(|_| is_held).map(|it| it.since)];
        self.seen = Some((found, shown.into_iter().flatten().fold(now, Instant::min)));
    }

    /// A read has failed. `is_damage` says that the lease is a later build's, so this one cannot end it.
    pub fn on_read_failed(&mut self, is_damage: bool, now: Instant) {
        self.next_read = now + if is_damage { TERM } else { WATCH_INTERVAL };
        if is_damage {
            (self.seen, self.read_at) = (None, now);
            self.missed.take_if(|missed| now - missed.last > OBSERVE_FOR);
        }
    }

    pub fn on_knocked(&mut self, is_there: bool, now: Instant) {
        self.next_knock = now + WATCH_INTERVAL;
        if !is_there {
            self.gone_at = now;
        }
    }

    /// An ending was refused or got no answer. It is sent again only if a read shows no change.
    pub fn on_ending_failed(&mut self, read_again_at: Instant) {
        (self.read_at, self.next_read) = (Instant::default(), read_again_at);
    }

    pub fn on_ended(&mut self, now: Instant) {
        (self.phase, self.missed) = (Phase::Ended(now + MAX_RECORDED_RIDE_OUT), None);
    }

    pub fn has_ended(&self) -> bool {
        matches!(self.phase, Phase::Ended(_))
    }

    /// Decides what to do, given for how long the bucket has taken this host's own writes.
    pub fn step(&mut self, well_for: Option<Duration>, now: Instant) -> Step {
        if let Phase::Ended(until) = self.phase {
            return if now < until { Step::Wait(until) } else { Step::Forget };
        }
        let alive_at = self.alive_at;
        self.missed.take_if(|missed| now - missed.last > OBSERVE_FOR && alive_at > missed.last);
        if !self.is_in_question(now) {
            return match &self.heard {
                Some(heard) if now < heard.overdue_at() => {
                    let read_at = self.first_read_at(heard).unwrap_or(heard.overdue_at());
                    Step::Wait(read_at.min(heard.stale_at()))
                }
                Some(heard) if now < heard.silent_for_a_term_at() => {
                    Step::Wait(heard.silent_for_a_term_at())
                }
                _ => Step::Forget,
            };
        }
        // The bucket must have been there for the last term (`WitnessNeedsTheBucket` and
        // `ObserverNeedsTheBucket`), and the version must have been read since any ending failed.
        let may_end =
            self.runs_out_at().zip(well_for).filter(|_| self.read_at > Instant::default());
        let end_at = may_end.map(|(at, well_for)| at.max(now + TERM.saturating_sub(well_for)));
        // The first knock is over by the end of the term, so it delays no dead host's failover.
        let waits_from = [self.starved_from(), self.delayed_from()].into_iter().flatten().min();
        let knock_at = waits_from.map(|at| (at - KNOCK_TIMEOUT).max(self.next_knock));
        let wait_until = |at: Instant| Step::Wait(knock_at.map_or(at, |knock_at| at.min(knock_at)));
        match (end_at, &self.seen) {
            (Some(at), Some((seen, _))) if at <= now => {
                self.phase = Phase::Ending(seen.record.number);
                Step::End(seen.clone())
            }
            (_, Some((seen, _))) if knock_at.is_some_and(|at| at <= now) => {
                Step::Knock(seen.record.incarnation.clone())
            }
            // No read is begun so late that it could hold up the ending.
            (Some(at), _) if at < self.next_read + WATCH_INTERVAL / 4 => wait_until(at),
            _ if self.next_read <= now => Step::Read,
            _ => wait_until(self.next_read),
        }
    }

    /// Whether the lease has to be read, because it may have to be ended or may have ended.
    fn is_in_question(&self, now: Instant) -> bool {
        self.phase != Phase::Granting
            || match &self.heard {
                Some(heard) if now < heard.overdue_at() => {
                    now >= heard.stale_at() || self.first_read_at(heard).is_some_and(|at| now >= at)
                }
                Some(heard) if self.read_at < heard.overdue_at() => true,
                _ => self.missed.is_some() || self.silent_for_a_term_at().is_some(),
            }
    }

    /// When to read the lease of a holder that is missed, unless that has been done. It may have
    /// died during a write that no heartbeat has named, whose term begins only with a read.
    fn first_read_at(&self, heard: &Heard) -> Option<Instant> {
        let at = heard.at + HEARTBEAT_MISSED;
        (self.missed.is_some() && self.read_at < at).then_some(at)
    }

    /// When the version in hand may be ended, if nothing more is heard.
    fn runs_out_at(&self) -> Option<Instant> {
        let (seen, since) = self.seen.as_ref()?;
        // That is for anyone (`ObserverAwaitsRideOut`). A witness need not wait so long.
        let ride_out_ends = *since + seen.record.ride_out();
        let delayed_ends = self.delayed_from().map(|at| at + STARVED_WAIT);
        let ride_out_ends = ride_out_ends.max(delayed_ends.unwrap_or_default());
        let term_ends = self.starved_from().map(|at| at + STARVED_WAIT);
        let term_ends = term_ends.or(self.silent_for_a_term_at());
        Some(term_ends.map_or(ride_out_ends, |at| at.min(ride_out_ends)))
    }

    /// When a witness's term ends, if it then waits on because the holder may be only starved of CPU
    /// (`WaitForTheStarved`). To end a lease later is always safe, so nothing rests on the knocks.
    fn starved_from(&self) -> Option<Instant> {
        let may_starve = self.seen.as_ref()?.0.record.may_starve;
        self.silent_for_a_term_at().filter(|_| may_starve && self.gone_at <= self.alive_at)
    }

    /// The same for the shortest ride-out, and a holder that may not know of the version which a peer
    /// has written for it. Or for one that may be starved, and has recorded only a term because it
    /// knew of no host that could end its lease.
    fn delayed_from(&self) -> Option<Instant> {
        let (LeaseVersion { record, .. }, since) = self.seen.as_ref()?;
        let was_alone = record.witnesses.is_empty() && record.ride_out() == TERM;
        let from = match record.is_relayed {
            true => Some(*since + MAX_UNWITNESSED_RIDE_OUT),
            false => (was_alone && record.may_starve).then_some(*since + TERM),
        };
        from.filter(|_| record.state == LeaseState::Held && self.gone_at <= self.alive_at)
    }

    /// For a witness of the version in hand (`OnlyNamedWitnessesEnd`), when a term will have passed
    /// both since that was written (`WatchForATerm`) and since its last grant (`GrantCancelsWatch`).
    fn silent_for_a_term_at(&self) -> Option<Instant> {
        let (LeaseVersion { record, .. }, since) = self.seen.as_ref()?;
        let is_witness = record.state == LeaseState::Held && record.witnesses.contains(&self.me);
        let after_grants = self.heard.as_ref().map(Heard::silent_for_a_term_at);
        is_witness.then(|| (*since + TERM).max(after_grants.unwrap_or_default()))
    }

    /// Whether the holder has had ample time for a write, on a bucket that has lost none of this
    /// host's for so long, and takes `latency` over each.
    pub fn has_outwaited(&self, steady_for: Duration, latency: Duration, now: Instant) -> bool {
        let Some((_, since)) = &self.seen else { return false };
        let stood_for = steady_for.min(self.read_at.min(now) - *since);
        let silent_for = self.silent_for_a_term_at().map_or(Duration::ZERO, |at| now - (at - TERM));
        stood_for >= SLOW_BUCKET_WAIT
            || stood_for.min(silent_for)
                >= MAX_UNWITNESSED_RIDE_OUT.max(latency * SLOW_BUCKET_WRITES)
    }

    /// Whether heartbeats still come. This host then ends the lease only after a term in which it would
    /// have relayed for the holder (`HeardNeedsARelay` in `testing/model/src/relays.rs`).
    pub fn hears_holder(&self, now: Instant) -> bool {
        self.heard.as_ref().is_some_and(|heard| now < heard.at + TERM)
    }

    /// The holder's address, if it is time to tell it again of this host's way to the bucket.
    pub fn offer_is_due(&mut self, now: Instant) -> Option<SocketAddr> {
        let (seen, _) = self.seen.as_ref().filter(|_| now >= self.next_offer)?;
        self.next_offer = now + WATCH_INTERVAL / 2;
        (seen.record.state == LeaseState::Held).then_some(seen.record.incarnation.address)
    }

    /// Whether the lease might be ended so soon that the term of probes has to begin.
    pub fn needs_probes(&self, now: Instant) -> bool {
        let ends = [self.runs_out_at(), self.starved_from(), self.delayed_from()];
        let is_near = ends.into_iter().flatten().any(|at| at <= now + TERM);
        is_near && !self.has_ended() && self.is_in_question(now)
    }

    /// `is_bucket_away` says that this host's last write of its own lease has failed.
    pub fn verdict(&self, is_bucket_away: bool, now: Instant) -> Verdict {
        // By this time the holder should have written, and a read should have shown that.
        let write_due = self.seen.as_ref().map(|(seen, since)| match &self.heard {
            Some(heard) if now < heard.overdue_at() => heard.stale_at(),
            Some(heard) if self.silent_for_a_term_at().is_some() => {
                heard.at.max(*since) + GRANT_OVERDUE
            }
            _ => *since + renewal_interval(seen.record.ride_out()),
        });
        let is_late = write_due.is_some_and(|due| self.read_at > due + WATCH_INTERVAL / 2);
        let is_alive = self.missed.as_ref().is_some_and(|missed| self.alive_at > missed.first);
        match self.phase {
            Phase::Ended(_) => Verdict::Ended,
            _ if is_late && !is_bucket_away => Verdict::Silent,
            _ if is_alive => Verdict::Renewing,
            _ => Verdict::Unknown,
        }
    }
}

impl Heard {
    fn overdue_at(&self) -> Instant {
        self.at + GRANT_OVERDUE
    }

    /// Safety needs only a term since the last grant. But the holder may have run on for a while
    /// after that, and one that is stopped for less than a term should be heard again in time.
    fn silent_for_a_term_at(&self) -> Instant {
        self.silent_since + TERM
    }

    /// If the heartbeats still name this version then, their sender has lost the bucket, and its
    /// ride-out is nearly over.
    fn stale_at(&self) -> Instant {
        let ride_out = self.newest.ride_out;
        self.since + ride_out.saturating_sub(TERM).max(2 * renewal_interval(ride_out))
    }
}
