//! Sending fresh entries to everyone, once.
//!
//! In a small fleet the author sends to each host. In a large one it sends to one host in each of
//! about √n groups, which gathers what it is given and passes it on to its group. So an entry takes
//! two hops, reaches each host once, and shares its datagrams with other authors' entries.

use std::collections::{BTreeMap, BTreeSet};
use std::net::SocketAddr;
use std::time::Duration;

use roost_types::{IncarnationId, Instant, Name, Row};

use super::Protocol;
use crate::fates::Fact;
use crate::message::{Delta, Message, PAYLOAD_BYTES, Seq, batches, size_of};
use crate::replica::{Pulse, is_owned_by};
use crate::{Status, Summary, hash};

/// Up to this many hosts, each is sent to directly.
pub const SMALL_FLEET: usize = 32;

/// The first push goes at once. The next waits this long for each host in the fleet, up to a limit.
const PUSH_GAP_A_HOST: Duration = Duration::from_micros(1250);
const MAX_PUSH_GAP: Duration = Duration::from_millis(500);
const MAX_RELAYED_DELTAS: usize = 4096;
/// Each host hears at most 80 routine pulses a second, however large the fleet.
const PULSE_GAP_A_HOST: Duration = Duration::from_micros(12_500);
const MIN_PULSE_GAP: Duration = Duration::from_secs(1);
/// A pulse must fit a datagram. That is room for about 1,200 awake machines.
const MAX_AWAKE_BYTES: usize = PAYLOAD_BYTES - 80;
/// Each host that hears a fact for the first time tells this many.
const FACT_FANOUT: usize = 7;
const FACT_GAP: Duration = Duration::from_millis(20);

/// The write budget: a burst, then an equal share of what the whole fleet may write.
const BURST_ROWS: f64 = 2000.0;
const FLEET_ROWS_A_SECOND: f64 = 8000.0;
const MIN_ROWS_A_SECOND: f64 = 20.0;

/// What waits to be pushed.
pub struct Outbox {
    pub summary: Summary,
    awake: BTreeSet<Name>,
    /// Whether the pulse may have changed, and whether others must hear of that soon.
    pulse_stale: bool,
    pulse_urgent: bool,
    next_pulse: Instant,
    next_entries: Instant,
    /// How many rows the budget allowed at `budget_at`.
    budget_rows: f64,
    budget_at: Instant,
    /// Others' deltas, by the number of groups that their authors split the fleet into.
    relayed: BTreeMap<u16, Vec<Delta>>,
    next_relay: Instant,
    pub facts: Vec<Fact>,
    next_facts: Instant,
}

impl Outbox {
    pub fn new(now: Instant) -> Self {
        Self {
            summary: Summary::default(),
            awake: BTreeSet::new(),
            pulse_stale: false,
            pulse_urgent: false,
            next_pulse: now,
            next_entries: now,
            budget_rows: BURST_ROWS,
            budget_at: now,
            relayed: BTreeMap::new(),
            next_relay: now,
            facts: Vec::new(),
            next_facts: now,
        }
    }

    pub fn pulse_soon(&mut self) {
        self.pulse_urgent = true;
    }

    /// A new incarnation owns nothing.
    pub fn begin_incarnation(&mut self) {
        self.summary = Summary { machines: 0, running: 0, ..self.summary };
        self.awake.clear();
        self.pulse_soon();
    }
}

impl Protocol {
    /// Writes one of this host's rows, and says whether it was news.
    pub fn publish(&mut self, row: Row, now: Instant) -> bool {
        if self.fates.is_retired(self.me.id) {
            self.replica.learn(row, now);
            return false;
        }
        let is_mine = is_owned_by(&row.value, self.me.id);
        let may_replace = |author| {
            author != self.me.id && (is_mine || self.roster.status(author) == Status::Dead)
        };
        self.replica.write(row, may_replace)
    }

    pub fn set_summary(&mut self, summary: Summary) {
        self.outbox.pulse_stale |= summary != self.outbox.summary;
        self.outbox.pulse_urgent |= summary.urgent() != self.outbox.summary.urgent();
        self.outbox.summary = summary;
    }

    pub fn set_awake(&mut self, names: BTreeSet<Name>) {
        self.outbox.pulse_stale |= names != self.outbox.awake;
        self.outbox.awake = names;
    }

    pub fn is_awake(&self, owner: IncarnationId, name: &Name) -> bool {
        if owner == self.me.id {
            self.outbox.awake.contains(name)
        } else {
            self.replica.is_awake(owner, name)
        }
    }

    pub(super) fn on_relay(&mut self, groups: u16, deltas: Vec<Delta>, now: Instant) {
        for delta in &deltas {
            self.on_delta(delta, now);
        }
        let queued: usize = self.outbox.relayed.values().map(Vec::len).sum();
        if groups > 0 && queued < MAX_RELAYED_DELTAS {
            self.outbox.relayed.entry(groups).or_default().extend(deltas);
        }
    }

    fn entries_due(&self) -> Option<Instant> {
        let outbox = &self.outbox;
        if self.fates.is_retired(self.me.id) {
            None
        } else if outbox.pulse_urgent || self.replica.unsent_count() > 0 {
            Some(outbox.next_entries)
        } else {
            outbox.pulse_stale.then_some(outbox.next_pulse.max(outbox.next_entries))
        }
    }

    pub(super) fn next_push(&self) -> Option<Instant> {
        let relay = (!self.outbox.relayed.is_empty()).then_some(self.outbox.next_relay);
        let facts = (!self.outbox.facts.is_empty()).then_some(self.outbox.next_facts);
        [self.entries_due(), relay, facts].into_iter().flatten().min()
    }

    /// Sends what is due.
    pub(super) fn push(&mut self, now: Instant) {
        if self.entries_due().is_some_and(|due| due <= now) {
            let share = FLEET_ROWS_A_SECOND / self.fleet_size() as f64;
            let earned = (now - self.outbox.budget_at).as_secs_f64() * share.max(MIN_ROWS_A_SECOND);
            let allowed = (self.outbox.budget_rows + earned).min(BURST_ROWS);
            let spent = self.push_entries(allowed as usize, now);
            (self.outbox.budget_rows, self.outbox.budget_at) = (allowed - spent as f64, now);
        }
        if !self.outbox.relayed.is_empty() && self.outbox.next_relay <= now {
            self.push_relayed(now);
        }
        if !self.outbox.facts.is_empty() && self.outbox.next_facts <= now {
            self.push_facts(now);
        }
    }

    /// Sends all that this incarnation has written, whatever the budget: it will not get another chance.
    pub(super) fn flush_all(&mut self, now: Instant) {
        if !self.fates.is_retired(self.me.id) {
            self.push_entries(usize::MAX, now);
        }
        self.push_relayed(now);
    }

    fn fleet_size(&self) -> u32 {
        self.roster.live_count().max(1) as u32
    }

    fn push_gap(&self) -> Duration {
        (PUSH_GAP_A_HOST * self.fleet_size()).min(MAX_PUSH_GAP)
    }

    fn push_entries(&mut self, row_limit: usize, now: Instant) -> usize {
        let pushed = self.replica.version(self.me.id);
        let rows = self.replica.release(self.me.id, row_limit, now);
        // The pulse names machines by their rows' numbers, which may just have changed.
        self.outbox.pulse_stale |= rows > 0 && !self.outbox.awake.is_empty();
        if self.outbox.pulse_urgent || (self.outbox.pulse_stale && self.outbox.next_pulse <= now) {
            self.write_pulse(now);
        }
        self.outbox.next_entries = now + self.push_gap();
        let (groups, targets) = self.first_hop();
        for deltas in batches(self.replica.deltas(self.me.id, pushed, Seq::MAX)).collect::<Vec<_>>()
        {
            match groups {
                None => self.send(&targets, Message::Deltas(deltas)),
                Some(groups) => self.send(&targets, Message::Relay { groups, deltas }),
            }
        }
        rows
    }

    fn write_pulse(&mut self, now: Instant) {
        let seq_of = |name| self.replica.seq_of(self.me.id, name);
        let seqs: BTreeSet<_> = self.outbox.awake.iter().filter_map(seq_of).collect();
        let gaps = seqs.into_iter().scan((0, 0), |(previous, bytes), seq| {
            let gap = seq - std::mem::replace(previous, seq);
            *bytes += size_of(&gap);
            (*bytes <= MAX_AWAKE_BYTES).then_some(gap)
        });
        let pulse = Pulse { summary: self.outbox.summary, awake: gaps.collect() };
        if self.outbox.pulse_urgent || self.replica.pulse(self.me.id) != Some(&pulse) {
            self.replica.write_pulse(self.me.id, pulse);
        }
        (self.outbox.pulse_stale, self.outbox.pulse_urgent) = (false, false);
        self.outbox.next_pulse = now + (PULSE_GAP_A_HOST * self.fleet_size()).max(MIN_PULSE_GAP);
    }

    /// Who this host's entries go to, and into how many groups that splits the fleet, if any.
    fn first_hop(&self) -> (Option<u16>, Vec<SocketAddr>) {
        if self.roster.live_count() <= SMALL_FLEET {
            return (None, self.peers().map(|seat| seat.incarnation.address).collect());
        }
        // A power of two, so that hosts whose views differ a little still split alike.
        let groups = (self.roster.live_count().isqrt() * 3 / 4).next_power_of_two();
        // Each author has its own relays: that spreads the work, and keeps its entries in order.
        let mut relays = vec![None; groups];
        for seat in self.peers() {
            let merit = (
                seat.status,
                hash::pair(self.me.id.0, seat.incarnation.id.0),
                seat.incarnation.address,
            );
            let relay = &mut relays[hash::part(seat.incarnation.id, groups)];
            *relay = Some(relay.map_or(merit, |best| merit.min(best)));
        }
        (Some(groups as u16), relays.into_iter().flatten().map(|(.., address)| address).collect())
    }

    fn push_relayed(&mut self, now: Instant) {
        for (groups, deltas) in std::mem::take(&mut self.outbox.relayed) {
            let group_of = |incarnation| hash::part(incarnation, groups.into());
            let mine = group_of(self.me.id);
            let group = self.peers().filter(|seat| group_of(seat.incarnation.id) == mine);
            let group: Vec<_> = group.map(|seat| seat.incarnation.address).collect();
            for deltas in batches(deltas) {
                self.send(&group, Message::Deltas(deltas));
            }
        }
        self.outbox.next_relay = now + self.push_gap() / 2;
    }

    /// Facts spread as rumours, not through relays: they come when hosts have just died, and many
    /// hosts find the same one at once.
    pub(super) fn push_facts(&mut self, now: Instant) {
        let targets = self.random_peers(FACT_FANOUT);
        for facts in batches(std::mem::take(&mut self.outbox.facts)) {
            self.send(&targets, Message::Facts { fresh: true, facts });
        }
        self.outbox.next_facts = now + FACT_GAP;
    }
}
