//! Fetching what the push missed.
//!
//! Each round a host sends its digest to a random peer. If they agree, that is all. Otherwise the
//! peer answers with the members and facts that may be missing, with its versions, from which the
//! host works out what to ask for, and with an audit. Every answer is bounded.
//!
//! That takes four datagrams in a row, and under heavy loss most rounds fail. So what a host has
//! once found to be missing it asks for at once in each later round, which takes two.

use std::net::SocketAddr;

use rand::RngExt;
use roost_types::{IncarnationId, Instant};

use super::Protocol;
use crate::Status;
use crate::hash::{self, PARTS, Sums};
use crate::message::{Digest, Id, Message, Seq, batches};

/// How many datagrams answer one question.
const MAX_ANSWERS: usize = 24;
/// How many datagrams of members or of facts answer one digest.
const MAX_LISTS: usize = 8;
/// A host that lacks more entries than this copies them by calls.
const MAX_WANTED_ENTRIES: u64 = 1000;
/// For how many authors a host remembers what it lacks.
const MAX_WANTED_AUTHORS: usize = 128;

impl Protocol {
    pub(super) fn open_round(&mut self, now: Instant) {
        let peer = self.random_peers(1);
        let is_busy = now < self.busy_until;
        self.wanted.retain(|&author, last| is_busy && self.replica.version(author) < *last);
        for want in self.wants(self.wanted.clone()).0 {
            self.send(&peer, want);
        }
        self.send_digest(&peer);
    }

    pub(super) fn send_digest(&mut self, to: &[SocketAddr]) {
        self.send(to, Message::Digest(Box::new(self.digest())));
    }

    fn digest(&self) -> Digest {
        let [authors, versions, holdings] = self.replica.hashes();
        let (members, facts) = (self.membership.sums(), self.fates.sums());
        Digest { members, facts, authors, versions, holdings }
    }

    /// Handles the messages that call for an answer.
    pub(super) fn answer(&mut self, peer: SocketAddr, question: Message, now: Instant) {
        let answers = match question {
            Message::Digest(theirs) => self.on_digest(&theirs, now),
            Message::Versions(theirs) => {
                self.on_versions(peer, theirs.into_iter().map(|(id, it)| (id.into(), it)).collect())
            }
            Message::DenseVersions { authors, first, versions }
                if authors == self.replica.hashes()[0] =>
            {
                let theirs = self.replica.authors().skip(first as usize).zip(versions).collect();
                self.on_versions(peer, theirs)
            }
            Message::Want(wants) => {
                let deltas = wants
                    .iter()
                    .flat_map(|&(id, after, last)| self.replica.deltas(id.into(), after, last));
                batches(deltas).take(MAX_ANSWERS).map(Message::Deltas).collect()
            }
            Message::Audit(holdings) => {
                let lists = holdings.iter().flat_map(|theirs| self.replica.survivors(theirs));
                batches(lists).take(MAX_ANSWERS).map(Message::Survivors).collect()
            }
            _ => Vec::new(),
        };
        for answer in answers {
            self.send(&[peer], answer);
        }
    }

    /// Behind a partition, a successor's author may be out of reach of all the peers on this side.
    fn hears_everyone(&self) -> bool {
        let has_ended = |incarnation| self.fates.get(incarnation).is_some();
        self.roster.all().all(|seat| seat.status == Status::Alive || has_ended(seat.incarnation.id))
    }

    fn on_digest(&mut self, theirs: &Digest, now: Instant) -> Vec<Message> {
        let (ours, mut answers) = (self.digest(), Vec::new());
        if (ours.authors, ours.versions) == (theirs.authors, theirs.versions)
            && self.hears_everyone()
        {
            self.replica.note_in_touch(now);
            // A peer that holds just what this host does may be missing the same successors.
            if ours.holdings != theirs.holdings {
                self.replica.note_level(now);
            }
        }
        if ours == *theirs {
            return answers;
        }
        self.stay_busy(now);
        let parts = self.differing_parts(&ours.facts, &theirs.facts);
        let facts = batches(parts.into_iter().flat_map(|part| self.fates.in_part(part)));
        answers.extend(facts.take(MAX_LISTS).map(|facts| Message::Facts { fresh: false, facts }));

        let parts = self.differing_parts(&ours.members, &theirs.members);
        let members = parts.into_iter().flat_map(|part| {
            let everyone = self.membership.others().chain([self.myself()]);
            everyone.filter(move |member| hash::part(member.id().incarnation.id, PARTS) == part)
        });
        answers.extend(batches(members).take(MAX_LISTS).map(Message::Members));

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
        if ours.holdings != theirs.holdings
            && let Some(holdings) = { batches(self.replica.holdings(self.audit_cursor)).next() }
        {
            self.audit_cursor = holdings.last().map_or(IncarnationId(0), |last| last.author.into());
            answers.push(Message::Audit(holdings));
        }
        answers
    }

    /// From a random start, so that none is left out for ever when the answer has no room for all.
    fn differing_parts(&mut self, ours: &Sums, theirs: &Sums) -> Vec<usize> {
        let start = self.random.random_range(0..PARTS);
        let parts = (start..start + PARTS).map(|part| part % PARTS);
        parts.filter(|&part| ours[part] != theirs[part]).collect()
    }

    fn on_versions(&mut self, peer: SocketAddr, theirs: Vec<(IncarnationId, Seq)>) -> Vec<Message> {
        for &(author, version) in &theirs {
            if self.replica.version(author) < version && self.wanted.len() < MAX_WANTED_AUTHORS {
                let last = self.wanted.entry(author).or_default();
                *last = version.max(*last);
            }
        }
        let (wants, lacking) = self.wants(theirs);
        if lacking > MAX_WANTED_ENTRIES {
            self.effects.copy_from = Some(peer);
        }
        // Asked for by datagram as well, so that repair goes on where calls do not get through.
        wants
    }

    /// The questions for what is missing here up to `versions`, and how many entries that is.
    fn wants(
        &self,
        versions: impl IntoIterator<Item = (IncarnationId, Seq)>,
    ) -> (Vec<Message>, u64) {
        let (mut wants, mut lacking) = (Vec::new(), 0u64);
        for (author, version) in versions {
            if self.copying > 0 || author == self.me.id || self.fates.is_retired(author) {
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
