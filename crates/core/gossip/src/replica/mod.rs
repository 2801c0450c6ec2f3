//! The replica: one winning row for each key, and a version for each author.
//!
//! A row that loses is dropped at once and for good, whoever wrote it. The author's version
//! remembers that it was seen, so no peer can hand it back, and that is what lets Gone rows expire.
//! A host that slept through a Gone row's whole life finds out by an audit: a peer has seen the
//! entry that it still holds, and no longer holds it. To any other host that shows only that a
//! successor is late, so it keeps the row in view and has the bucket asked.

mod arena;
mod entry;
mod exchange;
mod shapes;
mod sorted;
mod stream;
mod table;

use std::collections::{BTreeMap, VecDeque};
use std::ops::Bound;
use std::time::Duration;

use roost_types::{IncarnationId, Instant, Kind, LogName, Name, Position, Row, Value};

use self::arena::Index;
use self::entry::Claim;
pub use self::entry::Pulse;
use self::stream::{Item, Stream};
pub use self::table::is_owned_by;
use self::table::{Held, Table};
use crate::hash;
use crate::message::{Seq, follow_gaps};

/// How long a hint waits for gossip to catch up with it.
const KEEP_HINTS: Duration = Duration::from_secs(600);
const DOUBT_HINTS_AFTER: Duration = Duration::from_secs(15);
const MAX_HINTS: usize = 1 << 18;
/// Past this many, the oldest Gone rows expire early.
const MAX_GONE: usize = 1 << 18;
/// How long a key that left with its author waits for another author's row, before it is lost.
const LOST_AFTER: Duration = Duration::from_secs(5);
/// How long a row outlives the news that it was superseded: if this host has been level with a peer
/// since, and if not. That peer may lack the successor too, so the first is no proof.
const GRACE: Duration = Duration::from_secs(15);
const LONGEST_GRACE: Duration = Duration::from_secs(60);
/// A host that was out of touch for this long may have missed a Gone row's five minutes, and more of
/// them than the bucket could be asked about. For a while it believes an audit, and sooner.
const LONG_ABSENCE: Duration = Duration::from_secs(240);
const JUST_BACK: Duration = Duration::from_secs(60);
const GRACE_AFTER_ABSENCE: Duration = Duration::from_secs(3);
const MAX_DROPPED: usize = 1 << 16;
/// How many rows one step of housekeeping handles, to keep it short.
const SWEEP_ROWS: usize = 4096;

/// A row that only this host sees. It hides the table's row for its key, which is never newer.
struct Local {
    row: Row,
    /// This host wrote it, and it waits its turn to be sent. Otherwise it is a hint.
    unsent: bool,
    /// It is a hint that is known to be out of date, and stands in for a successor that is late.
    superseded: bool,
}

/// Everything that this host knows of machines and volumes.
#[derive(Default)]
pub struct Replica {
    table: Table,
    streams: BTreeMap<IncarnationId, Stream>,
    local: BTreeMap<LogName, Local>,
    unsent: VecDeque<LogName>,
    /// When hints were heard and Gone rows were first seen, the oldest first.
    hints: VecDeque<(Instant, LogName, Position)>,
    gone: VecDeque<(Instant, LogName, Position)>,
    /// Entries that an audit showed to be superseded, and when.
    doomed: BTreeMap<(IncarnationId, Seq), Instant>,
    level_at: Instant,
    in_touch_at: Option<Instant>,
    /// Until when it has lately been absent.
    just_back_until: Instant,
    /// Keys whose rows were dropped with a retired author, and when.
    dropped: VecDeque<(Instant, LogName)>,
    /// Hints, and when each was last thought about.
    unconfirmed: VecDeque<(Instant, LogName, Position)>,
    machines: usize,
    machines_sum: u64,
    owned: BTreeMap<IncarnationId, usize>,
}

impl Replica {
    pub fn get(&self, key: &LogName) -> Option<Row> {
        match self.local.get(key) {
            Some(local) => Some(local.row.clone()),
            None => self.table.get(key).map(|held| held.row_at(key.clone())),
        }
    }

    pub fn list(&self, kind: Kind, after: Option<&Name>, limit: usize) -> Vec<Row> {
        let shared = self.table.after(kind, after).map(Held::row);
        let mut rows: Vec<Row> =
            shared.filter(|row| !self.local.contains_key(&row.key)).take(limit).collect();
        let start = after.map(|name| LogName { kind, name: name.clone() });
        let local =
            self.local.range((start.map_or(Bound::Unbounded, Bound::Excluded), Bound::Unbounded));
        let local = local.map(|(_, local)| &local.row).take_while(|row| row.key.kind <= kind);
        let local = local.filter(|row| row.key.kind == kind && row.value != Value::Gone);
        rows.extend(local.take(limit).cloned());
        rows.sort_by(|a, b| a.name().cmp(b.name()));
        rows.truncate(limit);
        rows
    }

    /// The rows that `author` has sent whose [`Held::outline`] is `wanted`, and that nothing here supersedes.
    pub fn rows_by(
        &self,
        author: IncarnationId,
        wanted: impl Fn(&Value) -> bool,
    ) -> impl Iterator<Item = Row> {
        let items = self.streams.get(&author).into_iter().flat_map(Stream::items);
        let rows = items.filter_map(move |item| match item {
            Item::Row(index) => {
                Some(self.table.at(index)).filter(|it| wanted(it.outline())).map(Held::row)
            }
            _ => None,
        });
        rows.filter(|row| !self.local.contains_key(&row.key))
    }

    /// The rows of `author` that came after entries which have not. They are not passed on.
    pub fn rows_after_gap(&self, author: IncarnationId) -> Vec<Row> {
        let Some(stream) = self.streams.get(&author) else { return Vec::new() };
        let rows = stream.between(stream.version, Seq::MAX).filter_map(|(_, item)| match item {
            Item::Row(index) | Item::Gone(index) => Some(self.table.at(index).row()),
            _ => None,
        });
        rows.collect()
    }

    /// This host's rows that wait to be sent.
    pub fn unsent_rows(&self) -> impl Iterator<Item = &Row> {
        self.local.values().filter(|local| local.unsent).map(|local| &local.row)
    }

    pub fn authors(&self) -> impl Iterator<Item = IncarnationId> {
        self.streams.keys().copied()
    }

    pub fn pulse(&self, author: IncarnationId) -> Option<&Pulse> {
        self.streams.get(&author).map(|stream| &stream.pulse)
    }

    /// The number under which `author` wrote the winning row of a machine.
    pub fn seq_of(&self, author: IncarnationId, name: &Name) -> Option<Seq> {
        let held = self.table.get(&LogName::machine(name))?;
        (held.author() == author).then_some(held.seq())
    }

    pub fn is_awake(&self, owner: IncarnationId, name: &Name) -> bool {
        self.pulse(owner).zip(self.seq_of(owner, name)).is_some_and(|(pulse, seq)| {
            follow_gaps(0, pulse.awake.iter().copied()).find(|&awake| awake >= seq) == Some(seq)
        })
    }

    /// How many machines are in view, and a sum over them.
    pub fn machines(&self) -> (usize, u64) {
        (self.machines, self.machines_sum)
    }

    pub fn owned_by(&self, owner: IncarnationId) -> usize {
        self.owned.get(&owner).copied().unwrap_or(0)
    }

    /// How many rows the table holds, how many of those are Gone, and how many only this host sees.
    pub fn sizes(&self) -> (usize, usize, usize) {
        (self.table.len(), self.table.gone_count(), self.local.len())
    }

    pub fn unsent_count(&self) -> usize {
        self.unsent.len()
    }

    /// Shows a row of this host's at once, queues it to be sent, and says whether it was news. The
    /// same row as another author's is news only if `may_replace` says so of that author.
    pub fn write(&mut self, row: Row, may_replace: impl FnOnce(IncarnationId) -> bool) -> bool {
        let queued = self.local.get(&row.key).is_some_and(|local| local.unsent);
        let is_news = match (self.local.get(&row.key), self.table.get(&row.key)) {
            (Some(local), _) => {
                row.stamp > local.row.stamp || (row.stamp == local.row.stamp && !queued)
            }
            (None, Some(held)) if row.stamp == held.stamp() => may_replace(held.author()),
            (None, Some(held)) => row.stamp > held.stamp(),
            (None, None) => true,
        };
        if is_news {
            if !queued {
                self.unsent.push_back(row.key.clone());
            }
            self.set_local(Local { row, unsent: true, superseded: false });
        }
        is_news
    }

    /// Shows a row here alone, until gossip brings it or a later one.
    pub fn learn(&mut self, row: Row, now: Instant) {
        if self.get(&row.key).is_none_or(|known| known.stamp < row.stamp) {
            self.set_hint(row, false, now);
        }
    }

    fn set_hint(&mut self, row: Row, superseded: bool, now: Instant) {
        let (key, stamp) = (row.key.clone(), row.stamp);
        self.hints.push_back((now, key.clone(), stamp));
        if self.unconfirmed.len() < MAX_HINTS && superseded {
            self.unconfirmed.push_front((now - DOUBT_HINTS_AFTER, key, stamp));
        } else if self.unconfirmed.len() < MAX_HINTS {
            self.unconfirmed.push_back((now, key, stamp));
        }
        self.set_local(Local { row, unsent: false, superseded });
        if self.hints.len() > MAX_HINTS {
            self.expire_hint(now);
        }
    }

    fn set_local(&mut self, local: Local) {
        let key = local.row.key.clone();
        self.changing(&key, |replica| drop(replica.local.insert(key.clone(), local)));
    }

    /// Numbers up to `limit` of this host's queued rows as entries of `me`, and says how many.
    pub fn release(&mut self, me: IncarnationId, limit: usize, now: Instant) -> usize {
        let mut released = 0;
        while released < limit
            && let Some(key) = self.unsent.pop_front()
        {
            let Some(local) = self.local.get_mut(&key).filter(|local| local.unsent) else {
                continue;
            };
            local.unsent = false;
            let row = local.row.clone();
            let same = self.table.get(&key).filter(|held| held.stamp() == row.stamp);
            let claim = same.map_or(0, |held| held.claim().saturating_add(1));
            let seq = self.next_seq(me);
            self.merge(row, claim, me, seq, now);
            released += 1;
        }
        released
    }

    pub fn write_pulse(&mut self, me: IncarnationId, pulse: Pulse) {
        let seq = self.next_seq(me);
        self.streams.entry(me).or_default().set_pulse(seq, pulse);
    }

    fn next_seq(&mut self, me: IncarnationId) -> Seq {
        let stream = self.streams.entry(me).or_default();
        stream.version += 1;
        stream.version
    }

    /// Keeps whichever is the later of an author's row and the table's. The order is the same on
    /// every host and at every time, or two hosts could each drop the row that the other kept.
    fn merge(&mut self, row: Row, claim: Claim, author: IncarnationId, seq: Seq, now: Instant) {
        let (key, stamp, is_gone) = (row.key.clone(), row.stamp, row.value == Value::Gone);
        // Between equals the owner's copy stands, because its pulses name machines by its entries.
        let order = |it: Held| (it.stamp(), it.claim(), it.is_by_owner(), it.author(), it.seq());
        let by_owner = is_owned_by(&row.value, author);
        if self.table.get(&key).map(order) >= Some((stamp, claim, by_owner, author, seq)) {
            return;
        }
        self.changing(&key, |replica| {
            replica.unlink(&key);
            let index = replica.table.insert(row, claim, author, seq);
            let item = if is_gone { Item::Gone(index) } else { Item::Row(index) };
            replica.streams.entry(author).or_default().insert(seq, item);
            let caught_up = |local: &Local| {
                stamp > local.row.stamp || (stamp == local.row.stamp && !local.unsent)
            };
            if replica.local.get(&key).is_some_and(caught_up) {
                replica.local.remove(&key);
            }
        });
        if is_gone {
            self.gone.push_back((now, key, stamp));
        }
    }

    fn unlink(&mut self, key: &LogName) {
        if let Some((author, seq)) = self.table.remove(key)
            && let Some(stream) = self.streams.get_mut(&author)
        {
            stream.remove(seq);
        }
    }

    fn drop_row(&mut self, key: &LogName) {
        self.changing(key, |replica| replica.unlink(key));
    }

    /// Every change to what is seen of a key goes through here, which keeps the sums right.
    fn changing(&mut self, key: &LogName, change: impl FnOnce(&mut Self)) {
        self.count(key, -1);
        change(self);
        self.count(key, 1);
    }

    /// Adds the machine at `key` to the sums, or takes it out of them.
    fn count(&mut self, key: &LogName, by: isize) {
        let Some(row) = self.get(key) else { return };
        let Some(fingerprint) = hash::machine(&row) else { return };
        self.machines = self.machines.wrapping_add_signed(by);
        self.machines_sum ^= fingerprint;
        if let Some(owner) = row.machine().and_then(|machine| machine.owner) {
            match self.owned_by(owner).wrapping_add_signed(by) {
                0 => self.owned.remove(&owner),
                owned => self.owned.insert(owner, owned),
            };
        }
    }

    /// Drops an author and its rows, but for the Gone ones: those see their time out, and are
    /// returned.
    pub fn retire(&mut self, author: IncarnationId, now: Instant) -> Vec<Row> {
        let mut gone = Vec::new();
        for item in self.streams.remove(&author).unwrap_or_default().items() {
            match item {
                Item::Row(index) => {
                    let key = self.drop_at(index);
                    if self.dropped.len() < MAX_DROPPED {
                        self.dropped.push_back((now, key));
                    }
                }
                Item::Gone(index) => gone.push(self.table.at(index).row()),
                Item::Pulse | Item::Unreadable => {}
            }
        }
        gone
    }

    fn drop_at(&mut self, index: Index) -> LogName {
        let key = self.table.at(index).key();
        self.drop_row(&key);
        key
    }

    /// Takes the next key that was dropped with its author, and that no row has come for since.
    pub fn take_lost(&mut self, now: Instant) -> Option<LogName> {
        while let Some((_, key)) = self.dropped.pop_front_if(|it| now - it.0 >= LOST_AFTER) {
            if self.table.get(&key).is_none() && !self.local.get(&key).is_some_and(|it| it.unsent) {
                return Some(key);
            }
        }
        None
    }

    /// Takes the next key whose hint gossip has not caught up with, and may never: it is superseded,
    /// or the machine's owner `has_ended` and what it last did may have died with it.
    pub fn take_stale_hint(
        &mut self,
        has_ended: impl Fn(IncarnationId) -> bool,
        now: Instant,
    ) -> Option<LogName> {
        while let Some((_, key, stamp)) =
            self.unconfirmed.pop_front_if(|it| now - it.0 >= DOUBT_HINTS_AFTER)
        {
            let hint = self.local.get(&key).filter(|it| !it.unsent && it.row.stamp == stamp);
            // A deletion matters only while gossip still carries what was deleted.
            let is_carried = self.table.get(&key).is_some_and(|held| !held.is_gone());
            let hint = hint.filter(|it| it.row.value != Value::Gone || is_carried);
            let Some(hint) = hint else { continue };
            let owner = hint.row.machine().and_then(|it| it.owner);
            // It stays in doubt until some row has replaced it.
            self.unconfirmed.push_back((now, key.clone(), stamp));
            if hint.superseded || owner.is_none_or(&has_ended) {
                return Some(key);
            }
        }
        None
    }

    /// Notes that this host hears everyone, and has seen as much as some peer.
    pub fn note_in_touch(&mut self, now: Instant) {
        if self.in_touch_at.replace(now).is_some_and(|last| now - last > LONG_ABSENCE) {
            self.just_back_until = now + JUST_BACK;
        }
    }

    /// Notes that a peer has seen no entry that this host has not.
    pub fn note_level(&mut self, now: Instant) {
        self.level_at = now;
    }

    /// Drops doomed entries, old hints, and the Gone rows first seen before `horizon`.
    pub fn sweep(&mut self, horizon: Instant, now: Instant) {
        // Whatever superseded an entry should arrive first, which spares the bucket a question.
        let is_just_back = now < self.just_back_until;
        let grace = if is_just_back { GRACE_AFTER_ABSENCE } else { GRACE };
        let is_due = |doomed: Instant| {
            doomed < self.level_at && now - doomed >= grace || now - doomed >= LONGEST_GRACE
        };
        let due = self.doomed.extract_if(.., |_, doomed| is_due(*doomed)).take(SWEEP_ROWS);
        for ((author, seq), _) in due.collect::<Vec<_>>() {
            let Some(stream) = self.streams.get_mut(&author) else { continue };
            match stream.get(seq) {
                Some(Item::Row(index)) => {
                    let row = self.table.at(index).row();
                    self.drop_row(&row.key);
                    // A token that stayed in view would be accepted, though most likely revoked.
                    let may_stay = !is_just_back && row.key.kind != Kind::Token;
                    if may_stay && !self.local.contains_key(&row.key) {
                        self.set_hint(row, true, now);
                    }
                }
                Some(Item::Unreadable) => stream.remove(seq),
                _ => {}
            }
        }
        for _ in 0..SWEEP_ROWS {
            let crowded = self.gone.len() > MAX_GONE;
            let Some((_, key, stamp)) = self.gone.pop_front_if(|it| crowded || it.0 < horizon)
            else {
                break;
            };
            if self.table.get(&key).is_some_and(|held| held.stamp() == stamp && held.is_gone()) {
                self.drop_row(&key);
            }
        }
        for _ in 0..SWEEP_ROWS {
            if self.hints.front().is_none_or(|&(heard, ..)| now - heard < KEEP_HINTS) {
                break;
            }
            self.expire_hint(now);
        }
    }

    /// Drops the oldest hint, unless that would bring an older row back into view.
    fn expire_hint(&mut self, now: Instant) {
        let Some((_, key, stamp)) = self.hints.pop_front() else { return };
        if !self.local.get(&key).is_some_and(|local| !local.unsent && local.row.stamp == stamp) {
            return;
        }
        if self.table.get(&key).is_some_and(|held| !held.is_gone()) {
            self.hints.push_back((now, key, stamp));
        } else {
            self.changing(&key, |replica| drop(replica.local.remove(&key)));
        }
    }
}
