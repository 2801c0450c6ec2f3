//! What was wrong, and when. A fault excuses some things for a time; nothing else does.

use std::collections::BTreeMap;
use std::ops::Range;
use std::time::Duration;

use super::GuestId;
use crate::executor::ProcessId;

/// Something that is wrong.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Trouble {
    /// A host was killed.
    Killed(ProcessId),
    /// A host is stopped.
    Paused(ProcessId),
    /// A host's computer has far more to run than it has cores for.
    Starved(ProcessId),
    /// It is so starved, and has no priority, that one write of its lease may take a whole term.
    SlowerThanATerm(ProcessId),
    /// The bucket is unwell for one host, or for all.
    Bucket(Option<ProcessId>),
    /// A host's link to the bucket is narrow. That excuses refusals, and no loss while it reaches a peer.
    NarrowLink(ProcessId),
    /// It is narrower than flushes need, or has narrowed faster than a host can follow.
    BelowFloor(ProcessId),
    /// The network is unwell.
    Network,
    /// That affects the heartbeats of this host, or their answers.
    Unheard(ProcessId),
    /// Some guest has crashed or hung.
    Guest,
    /// This one has.
    OneGuest(GuestId),
    /// There may be no host that takes machines, or too many that want one at once.
    Shortage,
}

impl Trouble {
    /// The host that it befell, if only one.
    pub fn host(self) -> Option<ProcessId> {
        match self {
            Self::Killed(it) | Self::Paused(it) | Self::Starved(it) => Some(it),
            Self::SlowerThanATerm(it) | Self::NarrowLink(it) | Self::BelowFloor(it) => Some(it),
            Self::Bucket(host) => host,
            Self::Network | Self::Unheard(_) => None,
            Self::Guest | Self::OneGuest(_) | Self::Shortage => None,
        }
    }

    /// Whether it can keep `process` from writing to the bucket.
    pub fn hinders(self, process: ProcessId) -> bool {
        match self {
            Self::Killed(it) | Self::Paused(it) | Self::Bucket(Some(it)) => it == process,
            Self::Bucket(None) => true,
            Self::Starved(_) | Self::SlowerThanATerm(_) => false,
            Self::NarrowLink(_) | Self::BelowFloor(_) => false,
            Self::Network | Self::Unheard(_) => false,
            Self::Guest | Self::OneGuest(_) | Self::Shortage => false,
        }
    }
}

#[derive(Default)]
pub struct Troubles {
    begun: u64,
    present: BTreeMap<u64, Trouble>,
    first_began: BTreeMap<Trouble, Duration>,
    last_ended: BTreeMap<Trouble, Duration>,
    /// Each pause and each kill, and when it lasted.
    stops: BTreeMap<u64, (ProcessId, Range<Duration>)>,
}

impl Troubles {
    pub fn begin(&mut self, trouble: Trouble, now: Duration) -> u64 {
        self.begun += 1;
        if let Trouble::Paused(host) = trouble {
            self.stops.insert(self.begun, (host, now..Duration::MAX));
        }
        self.present.insert(self.begun, trouble);
        self.first_began.entry(trouble).or_insert(now);
        self.begun
    }

    pub fn end(&mut self, id: u64, now: Duration) {
        self.last_ended.extend(self.present.remove(&id).map(|trouble| (trouble, now)));
        self.stops.entry(id).and_modify(|(_, time)| time.end = now);
    }

    /// Notes a trouble that takes no time.
    pub fn flash(&mut self, trouble: Trouble, now: Duration) {
        self.last_ended.insert(trouble, now);
        if let Trouble::Killed(host) = trouble {
            self.begun += 1;
            self.stops.insert(self.begun, (host, now..Duration::MAX));
        }
    }

    /// Since when `host` had been paused or dead, if it was `at` that time.
    pub fn stopped_since(&self, host: ProcessId, at: Duration) -> Option<Duration> {
        let stops = self.stops.values().filter(|(it, time)| *it == host && time.contains(&at));
        stops.map(|(_, time)| time.start).min()
    }

    /// Whether some trouble that `counts` has been there at `since` or later.
    pub fn any_since(&self, since: Duration, counts: impl Fn(Trouble) -> bool) -> bool {
        let past = self.last_ended.iter().filter(|(_, ended)| **ended >= since);
        self.present.values().chain(past.map(|(trouble, _)| trouble)).any(|it| counts(*it))
    }

    /// When `trouble` first began, or else the end of time.
    pub fn first_began(&self, trouble: Trouble) -> Duration {
        self.first_began.get(&trouble).copied().unwrap_or(Duration::MAX)
    }

    pub fn was_killed(&self, process: ProcessId) -> bool {
        self.last_ended.contains_key(&Trouble::Killed(process))
    }

    pub fn is_over(&self) -> bool {
        self.present.is_empty()
    }
}
