//! Decides whose rate a request to slow down counts against: its folder's, or the whole host's too.
//!
//! S3 limits each prefix apart, and its reads apart from its writes. So a folder that is refused
//! gets queues and a rate limit of its own, which its calls pass before the host's. The host's
//! limit hears of each folder once in a round, and so falls only when several are refused. It hears
//! no more of a folder that has stayed refused while the store took other calls.

use std::collections::BTreeMap;
use std::hash::{DefaultHasher, Hash, Hasher};

use roost_types::Instant;

use super::calls::CallScheduler;
use crate::meters::Operation;
use crate::tuning::{MAX_CALLS_IN_FLIGHT, RATE_INTERVAL, RECOVERY_TIME};

/// The reads or the writes of the keys that are the same up to their last slash.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Folder(u64);

impl Folder {
    pub fn of(operation: Operation, key: &str) -> Self {
        let mut hasher = DefaultHasher::new();
        let is_read = matches!(operation, Operation::Get | Operation::List);
        // A batch of deletes has keys of many folders, so all batches count as one folder.
        let name = key.rsplit_once('/').map_or("", |(name, _)| name);
        (is_read, (operation != Operation::Delete).then_some(name)).hash(&mut hasher);
        Self(hasher.finish())
    }
}

/// Which calls a [`CallScheduler`] is for.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Scope {
    Folder(Folder),
    Host,
}

/// A folder that has lately been refused.
struct Throttled {
    calls: CallScheduler,
    /// Earlier attempts did not pass `calls`.
    since: Instant,
    last_refused: Instant,
    /// Since when it has had nothing but refusals.
    refused_since: Option<Instant>,
    /// The round of the host's limit in which it was last counted.
    counted_in: Option<u64>,
}

impl Throttled {
    fn is_over(&self, now: Instant) -> bool {
        now - self.last_refused >= RECOVERY_TIME && self.calls.is_empty()
    }
}

/// The host's scheduler, and one for each folder that has lately been refused.
#[derive(Default)]
pub(super) struct Schedulers {
    pub host: CallScheduler,
    folders: BTreeMap<Folder, Throttled>,
    swept_at: Instant,
    /// When the store last took a call.
    accepted_at: Instant,
}

impl Schedulers {
    pub fn of(&mut self, scope: Scope) -> Option<&mut CallScheduler> {
        match scope {
            Scope::Folder(folder) => self.folders.get_mut(&folder).map(|it| &mut it.calls),
            Scope::Host => Some(&mut self.host),
        }
    }

    /// Whether `folder` has a scheduler of its own.
    pub fn is_throttled(&mut self, folder: Folder, now: Instant) -> bool {
        match self.folders.get(&folder).map(|it| it.is_over(now)) {
            Some(true) => self.folders.remove(&folder).is_none(),
            found => found.is_some(),
        }
    }

    /// Records that the store has taken an attempt that was `sent` then.
    pub fn record_acceptance(&mut self, folder: Folder, sent: Instant, now: Instant) {
        self.accepted_at = now;
        self.host.rate.record_acceptance(sent);
        if let Some(throttled) = self.folders.get_mut(&folder) {
            throttled.refused_since = None;
            throttled.calls.rate.record_acceptance(sent);
        }
    }

    /// Records that the store has refused one. Returns whether that lowers the host's rate.
    pub fn record_refusal(&mut self, folder: Folder, sent: Instant, now: Instant) -> bool {
        self.host.rate.advance(now);
        self.remember(folder, now);
        if let Some(throttled) = self.folders.get_mut(&folder) {
            throttled.last_refused = now;
            if sent >= throttled.since {
                throttled.calls.record_refusal(sent, now);
            }
            let is_its_own = self.accepted_at > *throttled.refused_since.get_or_insert(now);
            let round = self.host.rate.round_of(sent);
            if is_its_own || round.is_none() || throttled.counted_in == round {
                return false;
            }
            throttled.counted_in = round;
        }
        self.host.record_refusal(sent, now)
    }

    /// When more folders are refused than there is room for, the others count only against the host.
    fn remember(&mut self, folder: Folder, now: Instant) {
        if self.is_throttled(folder, now) {
            return;
        }
        if now - self.swept_at >= RATE_INTERVAL {
            self.folders.retain(|_, it| !it.is_over(now));
            self.swept_at = now;
        }
        if self.folders.len() < 4 * MAX_CALLS_IN_FLIGHT {
            let calls = CallScheduler::within(&self.host);
            let (since, last_refused, refused_since, counted_in) = (now, now, None, None);
            self.folders.insert(
                folder,
                Throttled { calls, since, last_refused, refused_since, counted_in },
            );
        }
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;

    #[test]
    fn few_folders_are_remembered_however_many_are_refused_and_none_for_long() {
        let (mut schedulers, now) = (Schedulers::default(), Instant::default());
        let folder = |number| Folder::of(Operation::Put, &format!("{number}/key"));
        for number in 0..100_000 {
            schedulers.record_refusal(folder(number), now, now);
        }
        assert_eq!(schedulers.folders.len(), 1024);
        let later = now + RECOVERY_TIME + Duration::from_millis(1);
        schedulers.record_refusal(folder(-1), later, later);
        assert_eq!(schedulers.folders.len(), 1);
    }
}
