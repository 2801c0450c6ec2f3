//! Counts the commits that are waiting for the bucket, for each machine and for the whole host.
//!
//! A waiting commit holds its pages in this host's memory. If the bucket falls behind, more saves
//! would only fill that memory, so commands wait and idle guests are left running. The size of a
//! capture is not known until it has been made, so a count can pass its limit by one capture.

use std::collections::BTreeSet;
use std::sync::Arc;

use parking_lot::Mutex;
use roost_types::Instant;

use crate::tuning::admission::{
    BEHIND_AFTER, BEHIND_SLEEPS, MAX_HOST_BYTES, MAX_MACHINE_BYTES, MAX_MACHINE_COMMITS,
    MAX_MACHINE_SLEEPS,
};

/// The waiting commits of all this host's machines. Clones share the counts.
#[derive(Clone, Default)]
pub(crate) struct HostCommits(Arc<Mutex<HostCounts>>);

#[derive(Default)]
struct HostCounts {
    bytes: usize,
    /// When each waiting sleep began, with a number that tells those of one instant apart.
    sleeps: BTreeSet<(Instant, u32)>,
}

/// The waiting commits of one machine. Clones share the counts.
#[derive(Clone)]
pub(crate) struct CommitQueue {
    host: HostCommits,
    machine: Arc<Mutex<MachineCounts>>,
}

#[derive(Default)]
struct MachineCounts {
    commits: usize,
    with_pages: usize,
    sleeps: usize,
    bytes: usize,
}

/// Keeps one commit counted until it is dropped.
pub(crate) struct QueuedCommit {
    queue: CommitQueue,
    bytes: Option<usize>,
    sleep: Option<(Instant, u32)>,
}

impl CommitQueue {
    pub fn new(host: HostCommits) -> Self {
        Self { host, machine: Arc::default() }
    }

    /// Counts a commit. It has `bytes` if it saves pages, and `slept_at` if its guest has ended.
    pub fn push(&self, bytes: Option<usize>, slept_at: Option<Instant>) -> QueuedCommit {
        let (mut machine, mut host) = (self.machine.lock(), self.host.0.lock());
        let sleep = slept_at.map(|at| {
            let same_instant = host.sleeps.range((at, 0)..=(at, u32::MAX)).next_back();
            (at, same_instant.map_or(0, |&(_, number)| number + 1))
        });
        host.sleeps.extend(sleep);
        host.bytes += bytes.unwrap_or(0);
        machine.commits += 1;
        machine.with_pages += usize::from(bytes.is_some());
        machine.sleeps += usize::from(sleep.is_some());
        machine.bytes += bytes.unwrap_or(0);
        QueuedCommit { queue: self.clone(), bytes, sleep }
    }

    /// Whether more pages may be queued.
    ///
    /// A save that `copies_nothing` moves pages that the host already holds, as a sleep or a flush
    /// does. A machine may always queue one of those, so that others cannot keep it from being
    /// saved.
    pub fn has_room(&self, copies_nothing: bool) -> bool {
        let machine = self.machine.lock().bytes;
        copies_nothing && machine == 0
            || machine < MAX_MACHINE_BYTES && self.host.0.lock().bytes < MAX_HOST_BYTES
    }

    /// Whether a guest may be put to sleep although no client has asked for that.
    pub fn admits_idle_sleep(&self, now: Instant) -> bool {
        let late_sleep = self.host.0.lock().sleeps.iter().nth(BEHIND_SLEEPS - 1).copied();
        let is_bucket_behind = late_sleep.is_some_and(|(began, _)| now - began > BEHIND_AFTER);
        !is_bucket_behind && self.has_room(true) && self.machine.lock().sleeps < MAX_MACHINE_SLEEPS
    }

    /// Whether so many commits are waiting that ordinary commands must be refused.
    pub fn is_full(&self) -> bool {
        self.machine.lock().commits >= MAX_MACHINE_COMMITS
    }

    pub fn has_pages(&self) -> bool {
        self.machine.lock().with_pages > 0
    }

    pub fn has_sleeps(&self) -> bool {
        self.machine.lock().sleeps > 0
    }
}

impl Drop for QueuedCommit {
    fn drop(&mut self) {
        let (mut machine, mut host) = (self.queue.machine.lock(), self.queue.host.0.lock());
        let bytes = self.bytes.unwrap_or(0);
        assert!(
            bytes <= machine.bytes && machine.bytes <= host.bytes,
            "bytes were uncounted twice"
        );
        if let Some(sleep) = self.sleep {
            host.sleeps.remove(&sleep);
            machine.sleeps -= 1;
        }
        host.bytes -= bytes;
        machine.commits -= 1;
        machine.with_pages -= usize::from(self.bytes.is_some());
        machine.bytes -= bytes;
    }
}
