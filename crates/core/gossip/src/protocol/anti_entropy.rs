//! Anti-entropy: fetches what the push missed.
//!
//! In each round a host sends its digest to a random peer. If they agree, that is all. Otherwise
//! the peer answers with the members and departures that may be missing, with its version vector,
//! from which the host works out what to ask for, and with checksums of the entries that it still
//! holds. Every answer is bounded, and so is the rate of all of them: a network that has held questions
//! back delivers many at once.
//!
//! That takes four datagrams in a row, and under heavy loss most rounds fail. So once a host has
//! found entries to be missing, it asks for them at the start of each later round, which takes two.
//!
//! In a mass failover a host always lacks many entries that a peer has, because the push is still
//! bringing them. To fetch those would send each several times. So a host that lacks many first
//! waits for the push, and sends no digest meanwhile. Then it fetches only what it still lacks of
//! what the peer had.

use std::collections::BTreeMap;
use std::net::SocketAddr;

use rand::RngExt;
use roost_types::{IncarnationId, Instant};

use super::Protocol;
use crate::Status;
use crate::hash::{self, PARTS, Sums};
use crate::message::{Digest, Id, Message, Seq, batches};
use crate::tuning::{
    AWAITED_PUSHES, DIGEST_INTERVAL_PER_HOST, MAX_ANSWER_DATAGRAMS, MAX_AUTHORS, MAX_EAGER_ENTRIES,
    MAX_WANTED_AUTHORS, MAX_WANTED_ENTRIES,
};

/// What a peer had, of the authors that this host was far behind with.
pub(super) struct Deferred {
    peer: SocketAddr,
    versions: BTreeMap<IncarnationId, Seq>,
    /// When the push will have brought all that it is going to.
    pub due: Instant,
}

impl Protocol {
    pub(super) fn open_round(&mut self, now: Instant) {
        let peer = self.random_peers(1);
        let is_busy = now < self.busy_until;
        self.wanted.retain(|&author, last| is_busy && self.replica.version(author) < *last);
        for want in self.wants(self.wanted.clone()).0 {
            self.send(&peer, want);
        }
        // The answer would be long, and would mostly tell of what is on its way here.
        if self.deferred.is_none() && self.next_digest <= now {
            self.next_digest = now + DIGEST_INTERVAL_PER_HOST * self.fleet_size();
            self.send_digest(&peer);
        }
    }

    pub(super) fn send_digest(&mut self, to: &[SocketAddr]) {
        self.send(to, Message::Digest(Box::new(self.digest())));
    }

    fn digest(&self) -> Digest {
        let [authors, versions, checksums] = self.replica.hashes();
        let (members, departures) = (self.swim.sums(), self.departures.sums());
        Digest { members, departures, authors, versions, checksums }
    }

    /// Handles the messages that call for an answer.
    pub(super) fn answer(&mut self, peer: SocketAddr, question: Message, now: Instant) {
        let may_be_long =
            matches!(question, Message::Digest(_) | Message::Want(_) | Message::Checksums(_));
        if may_be_long && !self.answers.charge(0, now).is_zero() {
            return;
        }
        let answers = match question {
            Message::Digest(theirs) => self.on_digest(&theirs, now),
            Message::Versions(theirs) => self.on_versions(
                peer,
                theirs.into_iter().map(|(id, it)| (id.into(), it)).collect(),
                now,
            ),
            Message::DenseVersions { authors, first, versions }
                if authors == self.replica.hashes()[0] =>
            {
                let theirs = self.replica.authors().skip(first as usize).zip(versions).collect();
                self.on_versions(peer, theirs, now)
            }
            Message::Want(wants) => {
                let deltas = wants
                    .iter()
                    .flat_map(|&(id, after, last)| self.replica.deltas(id.into(), after, last));
                batches(deltas).take(MAX_ANSWER_DATAGRAMS).map(Message::Deltas).collect()
            }
            Message::Checksums(checksums) => {
                let lists = checksums.iter().flat_map(|theirs| self.replica.live_entries(theirs));
                batches(lists).take(MAX_ANSWER_DATAGRAMS).map(Message::LiveEntries).collect()
            }
            _ => Vec::new(),
        };
        self.answers.charge(answers.len() as u32, now);
        for answer in answers {
            self.send(&[peer], answer);
        }
    }

    /// Whether every member is alive or has ended. If one is out of reach, it may have written rows
    /// that no peer on this side of the partition has, and agreeing with such a peer proves
    /// nothing.
    fn hears_everyone(&self) -> bool {
        let has_ended = |incarnation| self.departures.get(incarnation).is_some();
        self.members
            .all()
            .all(|member| member.status == Status::Alive || has_ended(member.incarnation.id))
    }

    fn on_digest(&mut self, theirs: &Digest, now: Instant) -> Vec<Message> {
        let (ours, mut answers) = (self.digest(), Vec::new());
        if (ours.authors, ours.versions) == (theirs.authors, theirs.versions)
            && self.hears_everyone()
        {
            self.replica.note_in_touch(now);
            // A peer that holds exactly what this host does may be missing the same newer rows.
            if ours.checksums != theirs.checksums {
                self.replica.note_in_sync(now);
            }
        }
        if ours == *theirs {
            return answers;
        }
        self.stay_busy(now);
        let parts = self.differing_parts(&ours.departures, &theirs.departures);
        let departures = batches(parts.into_iter().flat_map(|part| self.departures.in_part(part)));
        answers.extend(
            departures
                .take(MAX_ANSWER_DATAGRAMS / 3)
                .map(|departures| Message::Departures { fresh: false, departures }),
        );

        let parts = self.differing_parts(&ours.members, &theirs.members);
        let members = parts.into_iter().flat_map(|part| {
            let everyone = self.swim.others().chain([self.myself()]);
            everyone.filter(move |member| hash::part(member.id().incarnation.id, PARTS) == part)
        });
        answers.extend(batches(members).take(MAX_ANSWER_DATAGRAMS / 3).map(Message::Members));

        if ours.authors != theirs.authors {
            answers.extend(batches(self.versions()).map(Message::Versions));
        } else if ours.versions != theirs.versions {
            let mut next = 0;
            for versions in batches(self.replica.versions().map(|(_, version)| version)) {
                let first = next;
                next += versions.len() as u32;
                answers.push(Message::DenseVersions { authors: ours.authors, first, versions });
            }
        }
        if ours.checksums != theirs.checksums
            && let Some(checksums) =
                { batches(self.replica.checksums(self.checksum_cursor)).next() }
        {
            self.checksum_cursor =
                checksums.last().map_or(IncarnationId(0), |last| last.author.into());
            answers.push(Message::Checksums(checksums));
        }
        answers
    }

    /// The parts whose sums differ. They begin at a random one, so that none is left out for ever
    /// when the answer has no room for all.
    fn differing_parts(&mut self, ours: &Sums, theirs: &Sums) -> Vec<usize> {
        let start = self.random.random_range(0..PARTS);
        let parts = (start..start + PARTS).map(|part| part % PARTS);
        parts.filter(|&part| ours[part] != theirs[part]).collect()
    }

    fn on_versions(
        &mut self,
        peer: SocketAddr,
        mut theirs: BTreeMap<IncarnationId, Seq>,
        now: Instant,
    ) -> Vec<Message> {
        theirs.retain(|&author, version| self.replica.version(author) < *version);
        if self.wants(theirs.clone()).1 <= MAX_EAGER_ENTRIES {
            return self.fetch(peer, theirs);
        }
        let due = now + self.push_interval() * AWAITED_PUSHES;
        let deferred =
            self.deferred.get_or_insert(Deferred { peer, versions: BTreeMap::new(), due });
        // A version vector may come in several datagrams.
        if deferred.peer == peer && deferred.versions.len() < MAX_AUTHORS {
            deferred.versions.extend(theirs);
        }
        Vec::new()
    }

    pub(super) fn fetch_deferred(&mut self, now: Instant) {
        if let Some(Deferred { peer, versions, .. }) = self.deferred.take_if(|it| it.due <= now) {
            for want in self.fetch(peer, versions) {
                self.send(&[peer], want);
            }
        }
    }

    /// Gives the questions for what `peer` has and this host lacks, or has much of that copied.
    fn fetch(&mut self, peer: SocketAddr, theirs: BTreeMap<IncarnationId, Seq>) -> Vec<Message> {
        for (&author, &version) in &theirs {
            if self.replica.version(author) < version && self.wanted.len() < MAX_WANTED_AUTHORS {
                let last = self.wanted.entry(author).or_default();
                *last = version.max(*last);
            }
        }
        // A copy begins at each author's first gap, so it is wasted on a few gaps among many entries.
        let beyond =
            |(&author, &last): (_, &Seq)| last.saturating_sub(self.replica.version(author));
        let copied = theirs.iter().map(beyond).fold(0, u64::saturating_add);
        let (wants, lacking) = self.wants(theirs);
        if lacking > MAX_WANTED_ENTRIES.max(copied / 2) {
            self.effects.copy_from = Some(peer);
        }
        // The entries are asked for by datagram as well, in case calls do not get through.
        wants
    }

    /// The questions for what is missing here up to `versions`, and how many entries that is.
    fn wants(
        &self,
        versions: impl IntoIterator<Item = (IncarnationId, Seq)>,
    ) -> (Vec<Message>, u64) {
        let (mut wants, mut lacking) = (Vec::new(), 0u64);
        for (author, version) in versions {
            if self.copying > 0 || author == self.me.id || self.departures.is_retired(author) {
                continue;
            }
            for (after, last) in self.replica.gaps(author, version) {
                wants.push((Id::from(author), after, last));
                lacking = lacking.saturating_add(last - after);
            }
        }
        (batches(wants).map(Message::Want).collect(), lacking)
    }

    pub fn versions(&self) -> impl Iterator<Item = (Id, Seq)> {
        self.replica.versions().map(|(author, version)| (author.into(), version))
    }
}
