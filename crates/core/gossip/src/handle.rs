//! What the rest of a host sees of gossip.

use std::collections::BTreeSet;
use std::sync::Arc;

use bytes::Bytes;
use roost_types::{
    Env, Incarnation, IncarnationId, Kind, LogName, Name, Network, Row, Value, Zone,
};

use crate::departures::Stage;
use crate::driver::Driver;
use crate::message::Seq;
use crate::replica::Replica;
use crate::tuning::BURST_ROWS;
use crate::{Changes, Member, Query, Search, Status, Summary, hash};

/// One host's part in gossip. It lasts as long as the process, through any number of incarnations.
///
/// Every call but [`Gossip::catch_up`] returns at once, and may be made from any thread.
#[derive(Clone)]
pub struct Gossip(Arc<Driver>);

/// Sizes and counts, as the metrics show them.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Stats {
    /// Gossiped rows held, Gone ones included.
    pub rows: usize,
    /// Gone rows held.
    pub gone_rows: usize,
    /// Rows that came from [`Gossip::learn`], and that gossip has not brought yet.
    pub hints: usize,
    /// This host's rows that have not been sent yet.
    pub delayed_rows: usize,
    /// Members that are not dead.
    pub live_members: usize,
    /// Messages and rows that could not be read.
    pub skipped: u64,
    /// How often this host was wrongly declared dead, and came back.
    pub rejoins: u64,
}

impl Gossip {
    /// Starts out alone, and runs until `env` is cancelled.
    pub fn start(env: Env, network: Arc<dyn Network>, incarnation: Incarnation) -> Self {
        Self(Driver::start(env, network, incarnation))
    }

    /// Carries on as a new incarnation. The old one is dead, and its rows are a dead author's.
    pub fn begin_incarnation(&self, incarnation: Incarnation) {
        self.0.step(|protocol, now| protocol.begin_incarnation(incarnation, now));
    }

    /// Takes in a datagram from another host.
    pub fn on_datagram(&self, datagram: &[u8]) {
        self.0.on_datagram(datagram);
    }

    /// Answers another host's call for [`roost_types::Service::Gossip`].
    pub async fn on_call(&self, request: Bytes) -> Bytes {
        self.0.on_call(&request).await
    }

    /// Contacts incarnations whose leases were found in the bucket. Those that were not known are
    /// dead members until they have been heard from.
    pub fn introduce(&self, incarnations: &[Incarnation]) {
        self.0.step(|protocol, now| protocol.introduce(incarnations, now));
    }

    /// Introduces `peers`, and copies members and rows from one that has caught up, after which
    /// this host has too. False if none was found: at once if all say so, else within 1.5 s.
    pub async fn catch_up(&self, peers: &[Incarnation]) -> bool {
        self.0.catch_up(peers).await
    }

    /// Notes that this host has caught up from the bucket, so that others may copy from it.
    pub fn set_caught_up(&self) {
        self.0.step(|protocol, _| protocol.caught_up = true);
    }

    /// Whether this host has caught up, with a peer or with the bucket.
    pub fn is_caught_up(&self) -> bool {
        self.0.read().caught_up
    }

    /// Every member: this host, the others, and the dead that have not been retired.
    pub fn members(&self) -> Vec<Member> {
        let protocol = self.0.read();
        protocol.members.all().map(|member| protocol.member(member)).collect()
    }

    /// The live members that have been in the fleet for less than half as long as this incarnation.
    pub fn newcomers(&self) -> Vec<IncarnationId> {
        self.0.step(|protocol, now| {
            let age = |id| protocol.members.get(id).map(|it| now - it.met_at).unwrap_or_default();
            let live = protocol.members.live().map(|it| it.incarnation.id);
            live.filter(|&id| 2 * age(id) + crate::tuning::SETTLING_TIME < age(protocol.me.id))
                .collect()
        })
    }

    /// The members that do not answer, and are not known to have ended.
    pub fn missing(&self) -> Vec<IncarnationId> {
        let protocol = self.0.read();
        let doubted = protocol.members.all().filter(|member| member.status != Status::Alive);
        doubted
            .map(|member| member.incarnation.id)
            .filter(|&incarnation| protocol.departures.get(incarnation).is_none())
            .collect()
    }

    /// The status of each member that is not known to have ended.
    pub fn statuses(&self) -> Vec<(IncarnationId, Status)> {
        let protocol = self.0.read();
        let all = protocol.members.all().map(|member| (member.incarnation.id, member.status));
        all.filter(|&(incarnation, _)| protocol.departures.get(incarnation).is_none()).collect()
    }

    /// Those of `incarnations` that are not members, and are not known to have ended.
    pub fn unknown_among(
        &self,
        incarnations: impl Iterator<Item = IncarnationId>,
    ) -> Vec<IncarnationId> {
        let protocol = self.0.read();
        incarnations
            .filter(|&incarnation| {
                protocol.members.get(incarnation).is_none()
                    && protocol.departures.get(incarnation).is_none()
            })
            .collect()
    }

    /// How many [`Gossip::members`] there are.
    pub fn member_count(&self) -> usize {
        self.0.read().members.count()
    }

    /// One member.
    pub fn member(&self, incarnation: IncarnationId) -> Option<Member> {
        let protocol = self.0.read();
        protocol.members.get(incarnation).map(|member| protocol.member(member))
    }

    /// The members that are not dead, in the order in which they should try to act on `key`.
    pub fn rank(&self, key: &str) -> Vec<Member> {
        self.rank_top(key, usize::MAX)
    }

    /// The first `count` of [`Gossip::rank`], for much less work.
    pub fn rank_top(&self, key: &str, count: usize) -> Vec<Member> {
        self.rank_among(key, count, |_, _| true)
    }

    /// The same, among the members whose zone `is_wanted`.
    pub fn rank_top_in(
        &self,
        key: &str,
        count: usize,
        is_wanted: impl Fn(Option<&Zone>) -> bool,
    ) -> Vec<Member> {
        self.rank_among(key, count, |replica, member| is_wanted(replica.zone(member)))
    }

    fn rank_among(
        &self,
        key: &str,
        count: usize,
        is_wanted: impl Fn(&Replica, IncarnationId) -> bool,
    ) -> Vec<Member> {
        let (protocol, key) = (self.0.read(), hash::text(key));
        let mut scores = Vec::with_capacity(protocol.members.live_count());
        let wanted =
            protocol.members.live().filter(|it| is_wanted(&protocol.replica, it.incarnation.id));
        scores.extend(wanted.map(|member| (member.score(key), member)));
        if count < scores.len() {
            scores.select_nth_unstable_by_key(count, |&(score, _)| score);
            scores.truncate(count);
        }
        scores.sort_unstable_by_key(|&(score, _)| score);
        scores.into_iter().map(|(_, member)| protocol.member(member)).collect()
    }

    /// Whether this host is the first of [`Gossip::rank`].
    pub fn is_first(&self, key: &str) -> bool {
        let (protocol, key) = (self.0.read(), hash::text(key));
        let own =
            protocol.members.get(protocol.me.id).filter(|member| member.status != Status::Dead);
        let own = own.map(|member| member.score(key));
        // Most keys are another's, which shows after a few members.
        own.is_some_and(|own| protocol.members.live().all(|member| member.score(key) >= own))
    }

    /// Whether this host is among the first `count` of [`Gossip::rank`] that are alive, `but`
    /// aside.
    pub fn is_among_first(&self, key: &str, count: usize, but: IncarnationId) -> bool {
        let (protocol, key) = (self.0.read(), hash::text(key));
        let Some(own) = protocol.members.get(protocol.me.id) else { return false };
        let own = own.score(key);
        let rivals = protocol
            .members
            .live()
            .filter(|it| it.status == Status::Alive && it.incarnation.id != but);
        rivals.filter(|member| member.score(key) < own).take(count).count() < count
    }

    /// Sets the counts in this host's load report. A change in whether it takes machines spreads at
    /// once, and any other at a slow, fixed rate.
    pub fn set_summary(&self, summary: Summary) {
        self.0.step(|protocol, _| protocol.set_summary(summary));
    }

    /// Names this host's build, for the load reports that follow.
    pub fn set_build(&self, build: &'static str) {
        self.0.step(|protocol, _| protocol.set_build(build));
    }

    /// The build that a member has said it runs.
    pub fn build_of(&self, member: IncarnationId) -> Option<String> {
        crate::condition::build_after(&self.0.read().replica.report(member)?.paused)
    }

    /// Tells the fleet the zone of this incarnation, and of all later ones.
    pub fn set_zone(&self, zone: Zone) {
        self.0.step(|protocol, _| protocol.set_zone(zone));
    }

    /// This host's zone, once the fleet has been told.
    pub fn zone(&self) -> Option<Zone> {
        let protocol = self.0.read();
        protocol.replica.zone(protocol.me.id).cloned()
    }

    /// Says which of this host's machines are awake. It spreads at a slow, fixed rate.
    pub fn set_awake(&self, names: &[Name]) {
        let names = names.iter().cloned().collect();
        self.0.step(|protocol, _| protocol.set_awake(names));
    }

    /// Reports rows of these numbers as awake, though there are none. It is for simulations, since no
    /// computer holds thousands of large replicas, and a sleeper's row costs no gossip anyway.
    pub fn pretend_awake(&self, rows: Vec<u64>) {
        self.0.step(|protocol, _| protocol.pretend_awake(rows));
    }

    /// Whether `owner` last said that its machine was awake.
    pub fn is_awake(&self, owner: IncarnationId, name: &Name) -> bool {
        self.0.read().is_awake(owner, name)
    }

    /// Whether `owner` has so many machines awake that it had no room to say so of this one.
    pub fn is_unreported(&self, owner: IncarnationId, name: &Name) -> bool {
        self.0.read().is_unreported(owner, name)
    }

    /// Says which of this host's machines are paused. It spreads as [`Gossip::set_awake`] does.
    pub fn set_paused(&self, names: &[Name]) {
        let names = names.iter().cloned().collect();
        self.0.step(|protocol, _| protocol.set_paused(names));
    }

    /// Whether `owner` last said that its machine was paused.
    pub fn is_paused(&self, owner: IncarnationId, name: &Name) -> bool {
        self.0.read().is_paused(owner, name)
    }

    /// Tells the fleet that the bucket showed the end of this incarnation's lease. For this host's
    /// own incarnation, that and all its rows have been sent by the time this returns.
    pub fn announce_ended(&self, incarnation: IncarnationId) {
        self.0.step(|protocol, now| protocol.announce(incarnation, Stage::Ended, now));
    }

    /// Whether some host has said that the incarnation has ended, or is retired. This is a hint for
    /// routing: whoever takes one of its machines reads its lease first.
    pub fn has_ended(&self, incarnation: IncarnationId) -> bool {
        self.0.read().departures.get(incarnation).is_some()
    }

    /// Since when the member has not seemed alive here.
    pub fn missed_at(&self, incarnation: IncarnationId) -> Option<roost_types::Instant> {
        let protocol = self.0.read();
        let member = protocol.members.get(incarnation)?;
        (member.status != Status::Alive).then_some(member.missed_at)
    }

    /// When this host first heard that the incarnation has ended.
    pub fn ended_at(&self, incarnation: IncarnationId) -> Option<roost_types::Instant> {
        self.0.read().departures.heard_at(incarnation)
    }

    /// The members that have ended, and have not been retired.
    pub fn ended_members(&self) -> Vec<Incarnation> {
        let protocol = self.0.read();
        let dead = protocol.members.dead().map(|member| &member.incarnation);
        dead.filter(|it| protocol.departures.get(it.id).is_some()).cloned().collect()
    }

    /// Tells the fleet that this incarnation's lease is deleted: every host drops the member,
    /// keeps its rows only as hints, and never takes them again.
    pub fn retire(&self, incarnation: IncarnationId) {
        self.0.step(|protocol, now| protocol.announce(incarnation, Stage::Retired, now));
    }

    /// Takes the next key that gossip cannot settle. The caller should look it up in the bucket,
    /// and publish what is there. A key is in doubt if no row has come for some seconds after
    ///
    /// - its row left with a retired author, perhaps unseen by the host that retired the author;
    /// - a hint was learned whose owner has ended since;
    /// - a peer showed that its row had been superseded.
    pub fn take_doubtful(&self) -> Option<LogName> {
        self.0.step(|protocol, now| {
            let has_ended = |incarnation| protocol.departures.get(incarnation).is_some();
            protocol
                .replica
                .take_lost(now)
                .or_else(|| protocol.replica.take_stale_hint(has_ended, now))
        })
    }

    /// Every incarnation that is a member here or has written anything. Each stays until it is
    /// retired.
    pub fn authors(&self) -> Vec<IncarnationId> {
        let protocol = self.0.read();
        let members = protocol.members.all().map(|member| member.incarnation.id);
        members.chain(protocol.replica.authors()).collect::<BTreeSet<_>>().into_iter().collect()
    }

    /// The incarnations that have ended, and of whose entries some are still held.
    pub fn ended_authors(&self) -> Vec<IncarnationId> {
        let protocol = self.0.read();
        protocol
            .replica
            .authors()
            .filter(|&incarnation| protocol.departures.get(incarnation).is_some())
            .collect()
    }

    /// Writes one of this host's rows. It is seen here at once, and spreads as fast as the rate
    /// limit allows. A row that loses or is known already is not written, unless its author is
    /// dead or this host owns the machine: then this host becomes its author.
    pub fn publish(&self, row: Row) {
        if self.0.step(|protocol, now| protocol.publish(row, now)) {
            self.0.meters.rows_written.increment(1);
        }
    }

    /// Writes rows that were read from the bucket in bulk. If they are more than a push would send at
    /// once, they are not pushed. Peers then find that they are far behind, and copy them by calls.
    /// This takes time in proportion, so it is no work for a serving thread.
    pub fn publish_many(&self, mut rows: Vec<Row>) {
        if self.0.read().replica.unsent_count() + rows.len() <= BURST_ROWS as usize {
            // An owner's id is nearly half of a compressed row, unless the row before has the same.
            rows.sort_by_key(|row| row.machine().map(|machine| machine.owner));
            return rows.into_iter().for_each(|row| self.publish(row));
        }
        for row in rows {
            let is_news = self.0.step(|protocol, now| protocol.publish_for_copying(row, now));
            self.0.meters.rows_written.increment(is_news.into());
        }
    }

    /// Keeps a row that was heard in an answer or read from the bucket as a *hint*: it is seen on
    /// this host alone, until gossip brings it.
    pub fn learn(&self, row: Row) {
        self.0.step(|protocol, now| protocol.replica.learn(row, now));
    }

    /// The winning row for `key`, which may be [`Value::Gone`] for some minutes after a deletion.
    pub fn get(&self, key: &LogName) -> Option<Row> {
        self.0.read().replica.get(key)
    }

    /// The member that wrote the row which gossip carries for `key`.
    pub fn author_of(&self, key: &LogName) -> Option<Member> {
        let author = self.0.read().replica.author_of(key)?;
        self.member(author)
    }

    /// Whether the row for `key` is one that gossip has dropped, and that is only shown until
    /// another has come.
    pub fn is_in_doubt(&self, key: &LogName) -> bool {
        self.0.read().replica.is_in_doubt(key)
    }

    /// The machines in view that name `volume`. At most one still exists.
    pub fn holders(&self, volume: &Name) -> Vec<Name> {
        self.0.read().replica.holders(volume)
    }

    /// Up to `limit` rows of one kind that are not Gone, by name.
    pub fn list(&self, kind: Kind, after: Option<&Name>, limit: usize) -> Vec<Row> {
        self.0.read().replica.list(kind, after, limit)
    }

    /// The machines that may match `query`, by name. The replica is locked for only a moment at a
    /// time, but the whole search can take milliseconds, so it is no work for a serving thread.
    pub fn search(&self, query: Query, after: Option<Name>) -> Search {
        Search::new(self.0.clone(), query, after)
    }

    /// Begins to follow which rows change.
    pub fn changes(&self) -> Changes {
        Changes::from_now(self.0.clone())
    }

    /// Every incarnation that owns a machine in view.
    pub fn owners(&self) -> Vec<IncarnationId> {
        self.0.read().replica.owners().collect()
    }

    /// Whether `owner` may have so many machines awake that its load report leaves some out.
    pub fn is_report_full(&self, owner: IncarnationId) -> bool {
        self.0.read().is_report_full(owner)
    }

    /// The winning rows that `author` wrote, but for Gone ones.
    pub fn rows_by(&self, author: IncarnationId) -> Vec<Row> {
        self.rows_where(author, 0, |value| *value != Value::Gone)
    }

    /// Those of this host's own rows that are about machines which it does not own.
    pub fn rows_for_others(&self) -> Vec<Row> {
        let me = self.0.read().me.id;
        // Usually it has sent none, and then only the rows that wait are gone through.
        let after = if self.0.read().replica.has_rows_for_others(me) { 0 } else { Seq::MAX };
        self.rows_where(
            me,
            after,
            |value| matches!(value, Value::Machine(it) if it.owner != Some(me)),
        )
    }

    /// The replica is locked for only a few rows at a time.
    fn rows_where(
        &self,
        author: IncarnationId,
        mut after: Seq,
        wanted: impl Fn(&Value) -> bool,
    ) -> Vec<Row> {
        let mut rows = Vec::new();
        loop {
            let protocol = self.0.read();
            let (more, last) = protocol.replica.rows_by(author, after, &wanted);
            rows.extend(more);
            let Some(last) = last else {
                if author == protocol.me.id && protocol.replica.unsent_count() > 0 {
                    rows.extend(
                        protocol.replica.unsent_rows().filter(|it| wanted(&it.value)).cloned(),
                    );
                }
                return rows;
            };
            after = last;
        }
    }

    /// The rows of `author` that arrived after a gap in its entries. Such rows are not passed on,
    /// so if the author has ended, this may be the only host that has them.
    pub fn rows_after_gap(&self, author: IncarnationId) -> Vec<Row> {
        self.0.read().replica.rows_after_gap(author)
    }

    /// How many machines are in view, and a digest of their settings, owners and epochs.
    pub fn digest(&self) -> (usize, String) {
        let (machines, sum) = self.0.read().replica.machines();
        (machines, format!("{sum:016x}"))
    }

    /// How many of the machines in view name `owner` as theirs.
    pub fn owned_by(&self, owner: IncarnationId) -> usize {
        self.0.read().replica.owned_by(owner)
    }

    /// How many of the machines in view have no owner, or one that has ended or is no member.
    pub fn unowned(&self) -> usize {
        let members = self.statuses();
        let replica = &self.0.read().replica;
        replica.machines().0 - members.iter().map(|&(id, _)| replica.owned_by(id)).sum::<usize>()
    }

    /// Sizes and counts.
    pub fn stats(&self) -> Stats {
        self.0.read().stats()
    }
}
