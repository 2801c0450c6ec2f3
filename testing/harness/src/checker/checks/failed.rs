//! The work sent to one machine that was not answered, and may yet have reached its guest.
//!
//! An outage leaves a busy machine with tens of thousands of such requests, and every answer is
//! checked against them. So each question has an index, and none goes through them all.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use super::counters::Sent;
use crate::checker::report::Evidence;

/// How many failed requests of each kind a violation names.
pub(super) const MAX_SUSPECTS: usize = 16;
/// Unspent requests are grouped by when they were sent, in spans of this length.
const SPAN_US: u64 = 250_000;

/// When a request was sent, and a serial number.
type Key = (u64, u64);

#[derive(Clone, Default)]
pub(super) struct Failed {
    refused: BTreeMap<Key, Sent>,
    /// Those whose fate is unknown.
    unknown: BTreeMap<Key, Sent>,
    /// Both kinds, by their deadlines.
    deadlines: BTreeSet<(u64, Key)>,
    /// For each span, by their deadlines: those of unknown fate that have not been used to explain
    /// a step of the counter, which each can do only once.
    unspent: BTreeMap<u64, BTreeSet<(u64, Key)>>,
    /// The last few of those that expired.
    expired: VecDeque<Evidence>,
}

impl Failed {
    pub fn add(&mut self, serial: u64, request: Sent, was_refused: bool) {
        let key = (request.evidence.sent_us, serial);
        self.deadlines.insert((request.deadline_us, key));
        if was_refused {
            self.refused.insert(key, request);
        } else {
            self.unspent.entry(key.0 / SPAN_US).or_default().insert((request.deadline_us, key));
            self.unknown.insert(key, request);
        }
    }

    /// Drops a request whose deadline is before `time_us`, and says whether it had been refused.
    pub fn expire_one(&mut self, time_us: u64) -> Option<(Sent, bool)> {
        let entry @ (_, key) = *self.deadlines.first().filter(|first| first.0 < time_us)?;
        self.deadlines.remove(&entry);
        let Some(request) = self.unknown.remove(&key) else {
            return Some((self.refused.remove(&key)?, true));
        };
        if self.remove_unspent(entry) {
            self.expired.push_back(request.evidence.clone());
            self.expired.drain(..self.expired.len().saturating_sub(MAX_SUSPECTS));
        }
        Some((request, false))
    }

    /// Uses up a request that was sent by `time_us`, if there is one. Taking the one whose deadline
    /// comes first leaves the most for later. It need not be the oldest, since a request may be
    /// long on its way to a host.
    pub fn spend_one(&mut self, time_us: u64) -> bool {
        let spans = self.unspent.range(..=time_us / SPAN_US);
        let firsts = spans.filter_map(|(_, span)| span.iter().find(|(_, key)| key.0 <= time_us));
        firsts.min().copied().is_some_and(|entry| self.remove_unspent(entry))
    }

    fn remove_unspent(&mut self, entry @ (_, (sent_us, _)): (u64, Key)) -> bool {
        let Some(span) = self.unspent.get_mut(&(sent_us / SPAN_US)) else { return false };
        let was_there = span.remove(&entry);
        if span.is_empty() {
            self.unspent.remove(&(sent_us / SPAN_US));
        }
        was_there
    }

    /// How many of unknown fate were sent by `time_us`. This one does go through them.
    pub fn count_unknown(&self, time_us: u64) -> u64 {
        self.unknown.range(..=(time_us, u64::MAX)).count() as u64
    }

    /// The last few that were sent by `time_us`: refused, expired unspent, and of unknown fate.
    pub fn suspects(&self, time_us: u64) -> [Vec<&Evidence>; 3] {
        let [refused, unknown] = [&self.refused, &self.unknown].map(|requests| {
            let latest = requests.range(..=(time_us, u64::MAX)).rev().take(MAX_SUSPECTS);
            latest.map(|(_, request)| &request.evidence).collect()
        });
        [refused, self.expired.iter().collect(), unknown]
    }
}
