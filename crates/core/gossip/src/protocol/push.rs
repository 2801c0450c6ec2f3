//! Sends each new entry to every host, once.
//!
//! The author hashes the other hosts into groups, and sends to one host in each. That host gathers
//! what it is given and relays it to the rest of its group. So an entry takes at most two hops,
//! reaches each host once, and shares its datagrams with other authors' entries. A large fleet has
//! about √n groups. A small one has more groups than hosts, so most hosts hear from the author
//! itself.

use std::collections::{BTreeMap, BTreeSet};
use std::net::SocketAddr;
use std::time::Duration;

use roost_types::{IncarnationId, Instant, Name, Row, Zone};

use super::Protocol;
use crate::departures::Departure;
use crate::message::{Delta, Message, PAYLOAD_BYTES, Seq, batches, size_of};
use crate::replica::{LoadReport, is_owned_by};
use crate::tuning::{
    BURST_ROWS, DEPARTURE_FANOUT, DEPARTURE_INTERVAL, DIRECT_FANOUT, FLEET_ROWS_PER_S,
    LOAD_REPORT_INTERVAL_PER_HOST, MAX_FORWARDED_ITEMS, MAX_PUSH_INTERVAL, PUSH_INTERVAL_PER_HOST,
    QUIET_ROUND_INTERVAL, USUAL_LOAD_REPORT_BYTES,
};
use crate::{Status, Summary, hash};

/// A load report must fit a datagram. That is room for about 1,200 awake machines.
const MAX_AWAKE_BYTES: usize = PAYLOAD_BYTES - 80;

/// What waits to be pushed.
pub struct Outbox {
    pub summary: Summary,
    build: &'static str,
    zone: Option<Zone>,
    awake: BTreeSet<Name>,
    paused: BTreeSet<Name>,
    /// See [`Gossip::pretend_awake`](crate::Gossip::pretend_awake).
    pretended: Vec<Seq>,
    /// Whether the load report may have changed, and whether others must hear of that soon.
    report_stale: bool,
    report_urgent: bool,
    next_report: Instant,
    next_entries: Instant,
    /// How many rows the rate limit allowed at `budget_at`.
    budget_rows: f64,
    budget_at: Instant,
    /// Others' deltas, by the number of groups that their authors split the fleet into.
    relayed: BTreeMap<u16, Vec<Delta>>,
    next_relay: Instant,
    pub departures: Vec<Departure>,
    next_departures: Instant,
}

impl Outbox {
    pub fn new(now: Instant) -> Self {
        Self {
            summary: Summary::default(),
            build: "",
            zone: None,
            awake: BTreeSet::new(),
            paused: BTreeSet::new(),
            pretended: Vec::new(),
            report_stale: false,
            report_urgent: false,
            next_report: now,
            next_entries: now,
            budget_rows: BURST_ROWS,
            budget_at: now,
            relayed: BTreeMap::new(),
            next_relay: now,
            departures: Vec::new(),
            next_departures: now,
        }
    }

    pub fn report_soon(&mut self) {
        self.report_urgent = true;
    }

    /// Resets the load report, since a new incarnation owns nothing.
    pub fn begin_incarnation(&mut self) {
        self.summary = Summary { machines: 0, running: 0, ..self.summary };
        self.awake.clear();
        self.paused.clear();
        self.report_soon();
    }
}

/// Into how many groups an author divides a fleet of so many `hosts`. About √n groups cost the
/// fewest datagrams. But a relay is one more hop and one more host that can fail, so there are more
/// groups while the author can afford them. The count is a power of two, so that authors whose
/// views differ a little still divide the fleet alike.
fn group_count(hosts: usize) -> usize {
    (hosts.isqrt() * 3 / 4).max(DIRECT_FANOUT.pow(2) / hosts).next_power_of_two()
}

/// How long one of so many `hosts` waits after a routine load report whose lists took so many `bytes`.
fn report_interval(hosts: u32, bytes: usize) -> Duration {
    let weight = (bytes as f64 / USUAL_LOAD_REPORT_BYTES as f64).max(1.0);
    (LOAD_REPORT_INTERVAL_PER_HOST * hosts).mul_f64(weight).max(QUIET_ROUND_INTERVAL)
}

impl Protocol {
    /// Writes one of this host's rows, and says whether it was news.
    pub fn publish(&mut self, row: Row, now: Instant) -> bool {
        if self.departures.is_retired(self.me.id) {
            self.replica.learn(row, now);
            return false;
        }
        let is_mine = is_owned_by(&row.value, self.me.id);
        let adds_fields = is_mine
            && row.is_tagged()
            && self.replica.sent(&row.key).is_some_and(|sent| !sent.is_tagged());
        let may_replace = |author| {
            adds_fields
                || author != self.me.id && (is_mine || self.members.status(author) == Status::Dead)
        };
        self.replica.write(row, may_replace)
    }

    /// The same, but a row for a key that is new here is numbered at once, and left for peers to fetch.
    pub fn publish_for_copying(&mut self, row: Row, now: Instant) -> bool {
        if self.departures.is_retired(self.me.id) || self.replica.get(&row.key).is_some() {
            return self.publish(row, now);
        }
        self.replica.append(self.me.id, row, 0, now);
        self.stay_busy(now);
        true
    }

    pub fn set_summary(&mut self, summary: Summary) {
        self.outbox.report_stale |= summary != self.outbox.summary;
        self.outbox.report_urgent |= summary.urgent() != self.outbox.summary.urgent();
        self.outbox.summary = summary;
    }

    pub fn set_build(&mut self, build: &'static str) {
        self.outbox.build = build;
    }

    pub fn set_zone(&mut self, zone: Zone) {
        self.outbox.zone = Some(zone);
        self.outbox.report_soon();
    }

    pub fn set_awake(&mut self, names: BTreeSet<Name>) {
        self.outbox.report_stale |= names != self.outbox.awake;
        self.outbox.awake = names;
    }

    pub fn pretend_awake(&mut self, rows: Vec<Seq>) {
        (self.outbox.pretended, self.outbox.report_stale) = (rows, true);
    }

    pub fn is_awake(&self, owner: IncarnationId, name: &Name) -> bool {
        if owner == self.me.id {
            self.outbox.awake.contains(name)
        } else {
            self.replica.is_reported(owner, name, |report| &report.awake)
        }
    }

    /// Whether the load report of `owner` had no room left to say if its machine is awake.
    pub fn is_unreported(&self, owner: IncarnationId, name: &Name) -> bool {
        let report = self.replica.report(owner).filter(|_| owner != self.me.id);
        report.zip(self.replica.seq_of(owner, name)).is_some_and(|(report, seq)| {
            let last = report.awake.iter().copied().fold(0, Seq::saturating_add);
            let bytes = || report.awake.iter().map(size_of).sum::<usize>();
            seq > last && bytes() + size_of(&(seq - last)) > MAX_AWAKE_BYTES
        })
    }

    pub fn is_report_full(&self, owner: IncarnationId) -> bool {
        let awake = self.replica.report(owner).into_iter().flat_map(|report| &report.awake);
        awake.map(size_of).sum::<usize>() + size_of(&Seq::MAX) > MAX_AWAKE_BYTES
    }

    pub fn set_paused(&mut self, names: BTreeSet<Name>) {
        self.outbox.report_stale |= names != self.outbox.paused;
        self.outbox.paused = names;
    }

    pub fn is_paused(&self, owner: IncarnationId, name: &Name) -> bool {
        self.replica.is_reported(owner, name, |report| &report.paused)
    }

    /// Publishes again the rows that the load report must name, and that are another author's now.
    pub(super) fn take_back_rows(&mut self) {
        if self.departures.get(self.me.id).is_none() {
            for name in self.outbox.awake.iter().chain(&self.outbox.paused) {
                self.replica.take_back(self.me.id, name);
            }
        }
    }

    pub(super) fn on_relay(&mut self, groups: u16, deltas: Vec<Delta>, now: Instant) {
        for delta in &deltas {
            self.on_delta(delta, now);
        }
        let queued: usize = self.outbox.relayed.values().map(Vec::len).sum();
        if groups > 0 && queued < MAX_FORWARDED_ITEMS && self.rest_of_group(groups).next().is_some()
        {
            self.outbox.relayed.entry(groups).or_default().extend(deltas);
        }
    }

    fn entries_due(&self) -> Option<Instant> {
        let outbox = &self.outbox;
        if self.departures.is_retired(self.me.id) {
            None
        } else if outbox.report_urgent || self.replica.unsent_count() > 0 {
            Some(outbox.next_entries)
        } else {
            outbox.report_stale.then_some(outbox.next_report.max(outbox.next_entries))
        }
    }

    pub(super) fn next_push(&self) -> Option<Instant> {
        let relay = (!self.outbox.relayed.is_empty()).then_some(self.outbox.next_relay);
        let departures =
            (!self.outbox.departures.is_empty()).then_some(self.outbox.next_departures);
        [self.entries_due(), relay, departures].into_iter().flatten().min()
    }

    /// Sends what is due.
    pub(super) fn push(&mut self, now: Instant) {
        if self.entries_due().is_some_and(|due| due <= now) {
            self.push_within_budget(now);
        }
        if !self.outbox.relayed.is_empty() && self.outbox.next_relay <= now {
            self.push_relayed(now);
        }
        if !self.outbox.departures.is_empty() && self.outbox.next_departures <= now {
            self.push_departures(now);
        }
    }

    fn push_within_budget(&mut self, now: Instant) {
        let share = FLEET_ROWS_PER_S / f64::from(self.fleet_size());
        let earned = (now - self.outbox.budget_at).as_secs_f64() * share;
        let allowed = (self.outbox.budget_rows + earned).min(BURST_ROWS);
        let spent = self.push_entries(allowed as usize, now);
        (self.outbox.budget_rows, self.outbox.budget_at) = (allowed - spent as f64, now);
    }

    /// Sends what the rate limit allows, because this incarnation is ending. The next sends the rest.
    pub(super) fn flush(&mut self, now: Instant) {
        if !self.departures.is_retired(self.me.id) {
            self.push_within_budget(now);
        }
        self.push_relayed(now);
    }

    /// Sends all that this host has written, regardless of the rate limit, because it is exiting.
    pub(super) fn flush_all(&mut self, now: Instant) {
        if !self.departures.is_retired(self.me.id) {
            self.push_entries(usize::MAX, now);
        }
        self.push_relayed(now);
    }

    pub(super) fn fleet_size(&self) -> u32 {
        self.members.live_count().max(1) as u32
    }

    pub(super) fn push_interval(&self) -> Duration {
        (PUSH_INTERVAL_PER_HOST * self.fleet_size()).min(MAX_PUSH_INTERVAL)
    }

    fn push_entries(&mut self, row_limit: usize, now: Instant) -> usize {
        let pushed = self.replica.version(self.me.id);
        if let Some(zone) = &self.outbox.zone
            && self.replica.zone(self.me.id).is_none()
        {
            self.replica.write_zone(self.me.id, zone.clone());
        }
        let rows = self.replica.release(self.me.id, row_limit, now);
        // The load report names machines by their rows' numbers, which may just have changed.
        self.outbox.report_stale |=
            rows > 0 && !(self.outbox.awake.is_empty() && self.outbox.paused.is_empty());
        if self.outbox.report_urgent || (self.outbox.report_stale && self.outbox.next_report <= now)
        {
            self.write_report(now);
        }
        self.outbox.next_entries = now + self.push_interval();
        let (groups, targets) = self.first_hop();
        for deltas in batches(self.replica.deltas(self.me.id, pushed, Seq::MAX)).collect::<Vec<_>>()
        {
            self.send(&targets, Message::Relay { groups, deltas });
        }
        rows
    }

    fn write_report(&mut self, now: Instant) {
        let seq_of = |name| self.replica.seq_of(self.me.id, name);
        // The two lists share one limit, and the awake machines come first.
        let (mut bytes, mut pretended) = (0, self.outbox.pretended.iter().copied());
        let [awake, mut paused] = [&self.outbox.awake, &self.outbox.paused].map(|names| {
            let seqs: BTreeSet<_> = names.iter().filter_map(seq_of).chain(&mut pretended).collect();
            let gaps = seqs.into_iter().scan(0, |previous, seq| {
                let gap = seq - std::mem::replace(previous, seq);
                bytes += size_of(&gap);
                (bytes <= MAX_AWAKE_BYTES).then_some(gap)
            });
            Vec::from_iter(gaps)
        });
        let Outbox { summary, build, .. } = self.outbox;
        paused.extend(summary.condition.into_iter().flat_map(|it| it.trailer(build)));
        let report = LoadReport { summary, awake, paused };
        if self.outbox.report_urgent || self.replica.report(self.me.id) != Some(&report) {
            self.replica.write_report(self.me.id, report);
        }
        (self.outbox.report_stale, self.outbox.report_urgent) = (false, false);
        self.outbox.next_report =
            now + report_interval(self.fleet_size(), bytes.min(MAX_AWAKE_BYTES));
    }

    /// Into how many groups this host divides the fleet, and its relay in each that has members.
    fn first_hop(&self) -> (u16, Vec<SocketAddr>) {
        let groups = group_count(self.fleet_size() as usize);
        // Each author has its own relays, which spreads the work and keeps its entries in order.
        let mut relays = BTreeMap::new();
        for member in self.peers() {
            let merit = (
                member.status,
                hash::pair(self.me.id.0, member.incarnation.id.0),
                member.incarnation.address,
            );
            let relay = relays.entry(hash::part(member.incarnation.id, groups)).or_insert(merit);
            *relay = merit.min(*relay);
        }
        (groups as u16, relays.into_values().map(|(.., address)| address).collect())
    }

    /// The other hosts of this host's group, when the fleet is divided into so many `groups`.
    fn rest_of_group(&self, groups: u16) -> impl Iterator<Item = SocketAddr> {
        let group_of = move |incarnation| hash::part(incarnation, groups.into());
        let own = group_of(self.me.id);
        let group = self.peers().filter(move |member| group_of(member.incarnation.id) == own);
        group.map(|member| member.incarnation.address)
    }

    fn push_relayed(&mut self, now: Instant) {
        for (groups, deltas) in std::mem::take(&mut self.outbox.relayed) {
            let group: Vec<_> = self.rest_of_group(groups).collect();
            for deltas in batches(deltas) {
                self.send(&group, Message::Deltas(deltas));
            }
        }
        self.outbox.next_relay = now + self.push_interval() / 2;
    }

    /// Sends departures to random peers, which pass them on. Relays are not used, because a relay
    /// may be among the hosts that have just died, and many hosts find the same departure at once.
    pub(super) fn push_departures(&mut self, now: Instant) {
        let targets = self.random_peers(DEPARTURE_FANOUT);
        for departures in batches(std::mem::take(&mut self.outbox.departures)) {
            self.send(&targets, Message::Departures { fresh: true, departures });
        }
        self.outbox.next_departures = now + DEPARTURE_INTERVAL;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn no_author_sends_to_more_hosts_than_it_can_afford() {
        for hosts in 1..=5000 {
            assert!(group_count(hosts).min(hosts) <= 2 * DIRECT_FANOUT, "{hosts} hosts");
        }
        assert_eq!([3, 32, 400].map(group_count), [512, 32, 16]);
    }

    #[test]
    fn load_reports_bring_a_host_at_most_40_kb_a_second_in_any_fleet() {
        for hosts in [1, 30, 600, 2000, 10_000] {
            for bytes in [0, 400, MAX_AWAKE_BYTES] {
                let per_s = f64::from(hosts) / report_interval(hosts, bytes).as_secs_f64();
                assert!(per_s < 81.0 && per_s * (bytes as f64) < 40_001.0, "{hosts}, {bytes}");
            }
        }
    }
}
