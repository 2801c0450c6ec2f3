//! The commits that are waiting for the bucket: how many there may be, and when a sleep may go.
//!
//! A waiting commit holds its pages in this host's memory. If the bucket falls behind, more saves
//! would only fill that memory, so commands wait and idle guests are left running. The size of a
//! capture is not known until it has been made, so a count can pass its limit by one capture.
//!
//! Nobody waits for an idle machine's sleep, so it is *deferred* while the bucket is away or cold
//! wakes are queueing for it. Deferred sleeps then go one at a time. However long the trouble has
//! lasted, catching up thus adds one write in flight for each host, and the bucket sets the pace.
//! `journal/decisions/riding-out.md` gives the reasons.

use std::collections::BTreeSet;
use std::sync::Arc;

use parking_lot::Mutex;
use roost_store::{Limiter, Work};
use roost_types::tuning::SHORT_PAUSE;
use roost_types::{Env, Instant};
use tokio::sync::Notify;

use crate::tuning::admission::{
    BEHIND_AFTER, BEHIND_SLEEPS, MAX_COMMITS_BEFORE_MOVE, MAX_DEFERRED_BYTES, MAX_HOST_BYTES,
    MAX_MACHINE_BYTES, MAX_MACHINE_COMMITS, MAX_MACHINE_SLEEPS, YIELD_TO_WAKES_FOR,
};

/// The waiting commits of all this host's machines. Clones share the counts.
#[derive(Clone, Default)]
pub(crate) struct HostCommits {
    counts: Arc<Mutex<HostCounts>>,
    /// Deferred sleeps queue for this lock. It holds the last of them that was let go.
    deferred: Arc<tokio::sync::Mutex<Option<UploadKey>>>,
}

/// When a sleep's upload began, with a number that tells those of one instant apart.
type UploadKey = (Instant, u32);

#[derive(Default)]
struct HostCounts {
    bytes: usize,
    /// The sum of each machine's [`MachineCounts::share`].
    shares: usize,
    uploads: BTreeSet<UploadKey>,
}

/// The waiting commits of one machine. Clones share the counts.
#[derive(Clone)]
pub(crate) struct CommitQueue {
    host: HostCommits,
    machine: Arc<Mutex<MachineCounts>>,
    /// Notified when a commit with pages has ended.
    has_ended: Arc<Notify>,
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
    is_sleep: bool,
    upload: Option<UploadKey>,
}

impl MachineCounts {
    /// How much of its bytes counts against its neighbours. A large capture is one that has passed its
    /// machine's limit, and for as long as that is uploaded it must keep no other from being saved.
    fn share(&self) -> usize {
        self.bytes.min(MAX_MACHINE_BYTES)
    }

    fn set_bytes(&mut self, bytes: usize, host: &mut HostCounts) {
        (host.bytes, host.shares) = (host.bytes - self.bytes, host.shares - self.share());
        self.bytes = bytes;
        (host.bytes, host.shares) = (host.bytes + self.bytes, host.shares + self.share());
        metrics::gauge!("roost_unsaved_bytes").set(host.bytes as f64);
    }
}

impl HostCounts {
    fn is_bucket_behind(&self, now: Instant) -> bool {
        self.uploads.iter().nth(BEHIND_SLEEPS - 1).is_some_and(|key| is_late(key, now))
    }

    fn begin_upload(&mut self, now: Instant) -> UploadKey {
        let same_instant = self.uploads.range((now, 0)..=(now, u32::MAX)).next_back();
        let key = (now, same_instant.map_or(0, |&(_, number)| number + 1));
        self.uploads.insert(key);
        key
    }
}

fn is_late((began, _): &UploadKey, now: Instant) -> bool {
    now - *began > BEHIND_AFTER
}

/// The right of a sleep to be uploaded. The next deferred sleep waits until this has been used.
#[derive(Default)]
pub(crate) struct UploadPermit(Option<tokio::sync::OwnedMutexGuard<Option<UploadKey>>>);

impl CommitQueue {
    pub fn new(host: HostCommits) -> Self {
        Self { host, machine: Arc::default(), has_ended: Arc::default() }
    }

    /// Counts a commit. It has `bytes` if it saves pages, and `is_sleep` if its guest has ended.
    pub fn push(&self, bytes: Option<usize>, is_sleep: bool) -> QueuedCommit {
        let (mut machine, mut host) = (self.machine.lock(), self.host.counts.lock());
        machine.commits += 1;
        machine.with_pages += usize::from(bytes.is_some());
        machine.sleeps += usize::from(is_sleep);
        let sum = machine.bytes + bytes.unwrap_or(0);
        machine.set_bytes(sum, &mut host);
        QueuedCommit { queue: self.clone(), bytes, is_sleep, upload: None }
    }

    /// Counts an entry that no commit has asked for, and that the machine's next sleep would wait behind,
    /// among the uploads that show whether the bucket is behind.
    pub fn count_upload(&self, now: Instant) -> QueuedCommit {
        let mut counted = self.push(None, false);
        counted.begin_upload(UploadPermit::default(), now);
        counted
    }

    /// Waits until a sleep that nobody is waiting for may be uploaded.
    pub async fn admit_upload(&self, env: &Env, limiter: &Limiter) -> UploadPermit {
        let counts = &self.host.counts;
        if !limiter.is_queueing(Work::Wake) && !counts.lock().is_bucket_behind(env.now()) {
            return UploadPermit::default();
        }
        metrics::counter!("roost_sleeps_deferred_total").increment(1);
        let yield_until = env.now() + YIELD_TO_WAKES_FOR;
        let previous = self.host.deferred.clone().lock_owned().await;
        // One upload that is stuck, or very large, does not hold up the rest for long.
        let must_wait = |counts: &HostCounts, now| {
            counts.is_bucket_behind(now)
                || now < yield_until && limiter.is_queueing(Work::Wake)
                || previous.is_some_and(|key| counts.uploads.contains(&key) && !is_late(&key, now))
        };
        while must_wait(&counts.lock(), env.now()) {
            env.sleep(SHORT_PAUSE).await;
        }
        UploadPermit(Some(previous))
    }

    /// Whether more pages may be queued.
    ///
    /// A save that `copies_nothing` moves pages that the host already holds, as a sleep or a flush
    /// does. A machine may always queue one of those, so that others cannot keep it from being
    /// saved.
    pub fn has_room(&self, copies_nothing: bool) -> bool {
        let machine = self.machine.lock().bytes;
        copies_nothing && machine == 0
            || machine < MAX_MACHINE_BYTES && self.host.counts.lock().shares < MAX_HOST_BYTES
    }

    /// Whether a guest may be put to sleep although no client has asked for that.
    pub fn admits_idle_sleep(&self, now: Instant) -> bool {
        let is_deferring = self.host.deferred.try_lock().is_err();
        let is_host_full = {
            let host = self.host.counts.lock();
            host.bytes >= MAX_DEFERRED_BYTES && (is_deferring || host.is_bucket_behind(now))
        };
        !is_host_full && self.has_room(true) && self.machine.lock().sleeps < MAX_MACHINE_SLEEPS
    }

    /// Whether a running guest's memory may be queued with its root disk.
    pub fn admits_memory_flush(&self, now: Instant) -> bool {
        self.has_room(false) && !self.host.counts.lock().is_bucket_behind(now)
    }

    /// Whether a running guest may be saved because the lease is at risk. One such save may wait
    /// behind another, but on a slow link they must not pile up.
    pub fn admits_save_ahead(&self) -> bool {
        self.has_room(false) && self.machine.lock().with_pages < 2
    }

    /// Whether so many commits are waiting that ordinary commands must be refused.
    pub fn is_full(&self) -> bool {
        self.machine.lock().commits >= MAX_MACHINE_COMMITS
    }

    /// Whether so many are waiting that a move should not stop its guest yet.
    pub fn is_long(&self) -> bool {
        self.machine.lock().commits > MAX_COMMITS_BEFORE_MOVE
    }

    /// Whether a commit is waiting that saves pages, and that cannot be deferred.
    pub fn has_urgent_pages(&self) -> bool {
        let machine = self.machine.lock();
        machine.with_pages > machine.sleeps
    }

    /// Completes once no such commit is waiting.
    pub async fn urgent_pages_landed(&self) {
        loop {
            let has_ended = self.has_ended.notified();
            if !self.has_urgent_pages() {
                return;
            }
            has_ended.await;
        }
    }

    pub fn is_empty(&self) -> bool {
        self.machine.lock().commits == 0
    }

    pub fn has_sleeps(&self) -> bool {
        self.machine.lock().sleeps > 0
    }
}

impl QueuedCommit {
    /// Notes that this sleep is now on its way to the bucket.
    pub fn begin_upload(&mut self, UploadPermit(deferred): UploadPermit, now: Instant) {
        self.upload = Some(self.queue.host.counts.lock().begin_upload(now));
        if let Some(mut last) = deferred {
            *last = self.upload;
        }
    }
}

impl Drop for QueuedCommit {
    fn drop(&mut self) {
        let (mut machine, mut host) = (self.queue.machine.lock(), self.queue.host.counts.lock());
        let bytes = self.bytes.unwrap_or(0);
        assert!(
            bytes <= machine.bytes && machine.bytes <= host.bytes,
            "bytes were uncounted twice"
        );
        if let Some(upload) = self.upload {
            host.uploads.remove(&upload);
        }
        machine.commits -= 1;
        machine.with_pages -= usize::from(self.bytes.is_some());
        machine.sleeps -= usize::from(self.is_sleep);
        let rest = machine.bytes - bytes;
        machine.set_bytes(rest, &mut host);
        if self.bytes.is_some() {
            self.queue.has_ended.notify_waiters();
        }
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use roost_store::{Bucket, MemoryBackend};
    use roost_types::TokioTimeRuntime;

    use super::*;

    /// How long a sleep is deferred if cold wakes queue for `length`.
    async fn deferral(length: Duration) -> Duration {
        let env = Env::new(TokioTimeRuntime::seeded(0));
        let bucket = Bucket::new(env.clone(), Arc::new(MemoryBackend::default()));
        let (limiter, began) = (bucket.limiter(), env.now());
        let wake = || limiter.admit(Work::Wake, 1 << 30);
        let _running = [wake().await, wake().await];
        // This wake stays queued for as long as it is kept, since nothing polls its timeout.
        let mut queued = Box::pin(wake());
        assert!(futures::poll!(&mut queued).is_pending());
        let sleep = async {
            CommitQueue::new(HostCommits::default()).admit_upload(&env, limiter).await;
            env.now() - began
        };
        let give_up = async {
            env.sleep(length).await;
            drop(queued);
        };
        tokio::join!(sleep, give_up).0
    }

    /// L624.
    #[test]
    fn a_few_large_saves_leave_their_neighbours_room_and_many_do_not() {
        let host = HostCommits::default();
        let large = |_| CommitQueue::new(host.clone()).push(Some(8 * MAX_HOST_BYTES), true);
        let (quiet, _few) = (CommitQueue::new(host.clone()), Vec::from_iter((0..8).map(large)));
        let more = Vec::from_iter((0..8).map(large));
        assert!(!quiet.has_room(false));
        drop(more);
        assert!(quiet.admits_memory_flush(Instant::default()));
    }

    #[tokio::test(start_paused = true)]
    async fn a_sleep_gives_way_to_queueing_cold_wakes_but_not_for_ever() {
        assert_eq!(deferral(Duration::from_secs(3)).await.as_secs(), 3);
        assert_eq!(deferral(3 * YIELD_TO_WAKES_FOR).await.as_secs(), YIELD_TO_WAKES_FOR.as_secs());
    }
}
