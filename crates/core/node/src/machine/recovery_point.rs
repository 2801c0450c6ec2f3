//! A machine's *recovery point*: the time before which a crash would lose nothing that its guest has
//! done. Answers and packets leave only while that is recent, and flushes fall due by it.
//!
//! A commit moves it on, by one of two kinds of evidence:
//!
//! - A root disk has every file that was written before the last finished sync began. If the guest has no
//!   cache, it has every write.
//! - A capture has all that the guest had done, cached files included.
//!
//! A crash resumes saved memory if there is any, so the point is never later than that. And it must never
//! go back, since answers have left by it. So a capture stands in for the flush of a synced disk only while
//! the host alone can drop that memory. The host then does so only for a disk that is recent enough itself.
//! A write to a volume drops memory unasked, so a machine that has one needs that flush too.
//!
//! Nothing stands in for the sync itself. The root disk keeps every write when only the guest dies, and goes
//! alone when it is late. Both drop the memory, so the disk that the host holds must be recent at all times.
//!
//! A guest that is stopped does nothing that could be lost. So a capture is dated by the next wake, however
//! much later that is, and so is its disk if the guest has said that its cache was empty.

use std::future::pending;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use parking_lot::Mutex;
use roost_driver::Guest;
use roost_fence::record::Resume;
use roost_types::{Env, Instant};
use tokio::sync::Notify;

use crate::tuning::machine::{
    EXPIRE_MEMORY_AFTER, FLUSH_AFTER, FLUSH_LATE_AFTER, FLUSH_URGENT_AFTER, MAX_RECOVERY_AGE,
    flush_before_outage,
};

pub struct RecoveryPoint {
    env: Env,
    /// No flush waits longer than this, so that an outage can be ridden out.
    flush_within: Duration,
    state: Mutex<State>,
    /// Notified when saved memory may have got a time to expire. Only the log writer waits for this.
    has_changed: Notify,
    /// Notified when a sync has ended.
    has_synced: Notify,
}

/// The time before which some state of a machine lacks nothing. An older one is less.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Point {
    /// It lacks files that were cached in memory which was saved at some unknown time.
    Unknown,
    At(Instant),
    /// It lacks nothing.
    Present,
}

/// A [`Point`] that may have to wait for the guest to run again.
#[derive(Clone)]
enum Date {
    Fixed(Point),
    NextRun(Arc<OnceLock<Instant>>),
}

/// The dates of a root disk at one moment.
#[derive(Clone)]
pub struct DiskDate {
    frozen_at: Instant,
    files: Date,
}

/// The date of a capture, from when it is made until it has been committed or given up.
pub struct CaptureDate {
    recovery: Arc<RecoveryPoint>,
    date: Date,
    number: u64,
}

struct State {
    has_cache: bool,
    flushes_memory: bool,
    has_volume: bool,
    /// When the guest's present run began, or its next will. A run ends with a capture.
    run: Arc<OnceLock<Instant>>,
    stopped_at: Instant,
    /// The files of the root disk as the host has it.
    synced: Date,
    /// The oldest write that the saved disk lacks, if it lacks any, and that disk's files.
    unflushed: Option<DiskDate>,
    /// The last capture that was committed, whether or not a crash would resume it.
    captured: Date,
    memory: Memory,
    /// A capture whose last entry may land at any moment, and its number.
    landing: Option<(Date, u64)>,
    /// The oldest files and the latest moment of the disks that are on their way without memory.
    going_alone: Option<DiskDate>,
    captures: u64,
    /// If the guest was resumed unparked, how many captures had been made by then.
    unparked_after: Option<u64>,
}

/// Whether a crash would resume saved memory.
#[derive(Clone, Copy, PartialEq)]
enum Memory {
    None,
    Perhaps,
    Saved,
}

impl Point {
    fn is_as_old_as(self, age: Duration, now: Instant) -> bool {
        matches!(self, Self::At(at) if now >= at + age)
    }

    fn is_recent(self, now: Instant) -> bool {
        self != Self::Unknown && !self.is_as_old_as(MAX_RECOVERY_AGE, now)
    }

    fn after(self, time: Duration) -> Option<Instant> {
        if let Self::At(at) = self { Some(at + time) } else { None }
    }
}

impl Date {
    fn point(&self) -> Point {
        match self {
            Self::Fixed(point) => *point,
            Self::NextRun(began) => began.get().map_or(Point::Present, |at| Point::At(*at)),
        }
    }

    fn advance_to(&mut self, later: &Self) {
        if later.point() > self.point() {
            *self = later.clone();
        }
    }
}

impl State {
    fn point(&self) -> Point {
        let has_memory = self.flushes_memory && self.memory != Memory::None;
        let files = match self.relies_on_memory() {
            true => self.going_alone.as_ref().map_or(Point::Present, |it| it.files.point()),
            false => self.saved_files(),
        };
        let landing = self.landing.as_ref().map(|(date, _)| date);
        let memory = has_memory.then_some(&self.captured).into_iter().chain(landing);
        memory.map(Date::point).fold(files.min(self.saved_writes()), Point::min)
    }

    /// Whether the saved memory stands in for the files of the saved disk.
    fn relies_on_memory(&self) -> bool {
        self.has_cache && self.flushes_memory && self.memory == Memory::Saved && !self.has_volume
    }

    fn saved_writes(&self) -> Point {
        self.unflushed.as_ref().map_or(Point::Present, |it| Point::At(it.frozen_at))
    }

    fn saved_files(&self) -> Point {
        match &self.unflushed {
            _ if !self.has_cache => Point::Present,
            Some(saved) => saved.files.point(),
            None => self.synced.point(),
        }
    }

    /// Whether the saved memory may give way to a disk with these `files`. No answer has left that is
    /// too late for the last sync.
    fn may_drop_memory_for(&self, files: Point, now: Instant) -> bool {
        let needed = self.synced.point().min(self.captured.point());
        !self.relies_on_memory()
            || files.is_recent(now)
            || files >= needed && files != Point::Unknown
    }

    /// Whether the saved disk's files are so old, and a flush would save later ones.
    fn has_files_to_flush(&self, age: Duration, now: Instant) -> bool {
        self.saved_files().is_as_old_as(age, now) && self.synced.point() > self.saved_files()
    }

    /// The last capture that was committed, if the guest has one that ages just now.
    fn ageing_memory(&self) -> Option<Point> {
        (self.flushes_memory && self.run.get().is_some()).then(|| self.captured.point())
    }

    fn memory_expires_at(&self, now: Instant) -> Option<Instant> {
        let may_go =
            self.memory != Memory::None && self.may_drop_memory_for(self.saved_files(), now);
        self.ageing_memory()?.after(EXPIRE_MEMORY_AFTER).filter(|_| may_go)
    }
}

impl RecoveryPoint {
    /// For a machine that has no guest yet, and whose saved state has this `resume`.
    pub fn new(
        env: Env,
        ride_out: Duration,
        resume: Option<&Resume>,
        has_volume: bool,
    ) -> Arc<Self> {
        let run = Arc::new(OnceLock::new());
        let first_run = Date::NextRun(run.clone());
        let is_unsynced = resume.is_some_and(|it| it.is_unsynced);
        let state = State {
            // Until a guest has started, nothing is known of it, and it is trusted least.
            has_cache: true,
            flushes_memory: false,
            has_volume,
            run,
            stopped_at: Instant::default(),
            synced: if is_unsynced { Date::Fixed(Point::Unknown) } else { first_run.clone() },
            unflushed: None,
            captured: first_run,
            memory: if resume.is_some() { Memory::Saved } else { Memory::None },
            landing: None,
            going_alone: None,
            captures: 0,
            unparked_after: None,
        };
        let flush_within = flush_before_outage(ride_out);
        let (has_changed, has_synced) = Default::default();
        Arc::new(Self { env, flush_within, state: state.into(), has_changed, has_synced })
    }

    /// Whether what the guest has produced may leave its host.
    pub fn is_recent(&self) -> bool {
        let (state, now) = (self.state.lock(), self.env.now());
        let has_synced = !state.has_cache || state.synced.point().is_recent(now);
        state.unparked_after.is_none() && state.point().is_recent(now) && has_synced
    }

    /// Completes when the next sync has ended.
    pub async fn synced(&self) {
        self.has_synced.notified().await;
    }

    /// Whether a crash could have the guest draw again the random numbers that it has drawn.
    pub fn could_repeat(&self) -> bool {
        self.state.lock().unparked_after.is_some()
    }

    /// Whether a crash could lose files that the guest was resumed with, and that may be of any age.
    pub fn is_unknown(&self) -> bool {
        self.state.lock().point() == Point::Unknown
    }

    // What the guest does.

    /// Notes that the next guest has none of the last one's memory, and so none of its cache.
    pub fn note_booting(&self) {
        let mut state = self.state.lock();
        state.synced = Date::NextRun(state.run.clone());
        if state.memory == Memory::Saved {
            state.memory = Memory::Perhaps;
        }
    }

    /// Notes that the next run is from `resume`.
    pub fn note_resuming(&self, resume: &Resume) {
        let mut state = self.state.lock();
        if resume.is_unparked {
            state.unparked_after = Some(state.captures);
        }
    }

    /// Notes that `guest` has been woken. Files that were saved in its cache have aged in its sleep.
    pub fn note_woken(&self, guest: &dyn Guest) {
        let mut state = self.state.lock();
        let is_fresh = state.synced.point().after(self.disk_interval()) > Some(self.env.now());
        if guest.was_saved_with_cached_files() && !is_fresh {
            state.synced = Date::Fixed(Point::Unknown);
        }
    }

    /// Notes that `guest` has run `since` then, if it did not already.
    pub fn begin_run(&self, guest: &dyn Guest, since: Instant) {
        let mut state = self.state.lock();
        (state.has_cache, state.flushes_memory) = (guest.has_caches(), guest.flushes_memory());
        if state.run.set(since).is_ok() && state.flushes_memory {
            self.has_changed.notify_one();
        }
    }

    /// Notes the end of a sync that `began` then.
    pub fn note_synced(&self, began: Instant) {
        let mut state = self.state.lock();
        state.synced.advance_to(&Date::Fixed(Point::At(began)));
        self.has_synced.notify_waiters();
        if state.captured.point().is_as_old_as(FLUSH_URGENT_AFTER, self.env.now()) {
            self.has_changed.notify_one();
        }
    }

    /// Notes a write to the root disk.
    pub(super) fn note_write(&self) {
        let state = &mut *self.state.lock();
        let first = || DiskDate { frozen_at: self.env.now(), files: state.synced.clone() };
        state.unflushed.get_or_insert_with(first);
    }

    /// Dates the root disk as it is now.
    pub(super) fn date_disk(&self) -> DiskDate {
        DiskDate { frozen_at: self.env.now(), files: self.state.lock().synced.clone() }
    }

    /// Ends the guest's run with a capture. If it `is_synced`, its disks have all its files.
    pub fn capture(self: &Arc<Self>, is_synced: bool) -> CaptureDate {
        let mut state = self.state.lock();
        (state.run, state.stopped_at) = (Arc::default(), self.env.now());
        let date = Date::NextRun(state.run.clone());
        if is_synced {
            state.synced = date.clone();
        }
        state.captures += 1;
        CaptureDate { recovery: self.clone(), date, number: state.captures }
    }

    // What falls due.

    /// When the oldest write that is not in the machine's saved disk was made.
    pub fn dirty_since(&self) -> Option<Instant> {
        self.state.lock().saved_writes().after(Duration::ZERO)
    }

    /// When the last finished sync began, if the guest has made one or was woken synced.
    pub fn synced_at(&self) -> Option<Instant> {
        self.state.lock().synced.point().after(Duration::ZERO)
    }

    /// Completes once the guest's next sync is due.
    pub async fn sync_due(&self) {
        loop {
            let (now, interval) = (self.env.now(), self.disk_interval());
            let at = match self.state.lock().synced.point() {
                Point::Unknown => now,
                point => point.after(interval).unwrap_or(now + interval),
            };
            if at <= now {
                return;
            }
            // A save's own sync may put it off meanwhile.
            self.env.sleep_until(at).await;
        }
    }

    /// How old the root disk's writes and its last sync may get before the next flush and sync begin.
    pub fn disk_interval(&self) -> Duration {
        self.flush_within.min(FLUSH_AFTER)
    }

    /// The same for the last capture.
    pub fn memory_interval(&self) -> Duration {
        self.flush_within.min(FLUSH_LATE_AFTER)
    }

    /// For how long the guest has run since it woke or was last captured.
    pub fn run_time(&self) -> Duration {
        self.state.lock().run.get().map_or(Duration::ZERO, |began| self.env.now() - *began)
    }

    pub fn is_disk_due(&self) -> bool {
        let (state, now, interval) = (self.state.lock(), self.env.now(), self.disk_interval());
        state.saved_writes().is_as_old_as(interval, now)
            || !state.relies_on_memory() && state.has_files_to_flush(interval, now)
            || state.has_files_to_flush(EXPIRE_MEMORY_AFTER, now)
                && state.captured.point().is_as_old_as(EXPIRE_MEMORY_AFTER, now)
    }

    /// Whether the root disk can no longer wait for the guest's memory.
    pub fn is_disk_late(&self) -> bool {
        let (state, now) = (self.state.lock(), self.env.now());
        let has_memory_to_keep = state.relies_on_memory()
            && !state.captured.point().is_as_old_as(EXPIRE_MEMORY_AFTER, now);
        state.saved_writes().is_as_old_as(FLUSH_LATE_AFTER, now)
            || !has_memory_to_keep && state.has_files_to_flush(FLUSH_URGENT_AFTER, now)
    }

    /// When the root disk next gets late, or memory urgent.
    pub fn next_deadline(&self) -> Option<Instant> {
        let (state, now) = (self.state.lock(), self.env.now());
        let deadlines = [
            state.saved_writes().after(FLUSH_LATE_AFTER),
            state.saved_files().after(FLUSH_URGENT_AFTER),
            state.ageing_memory().and(state.run.get()).map(|began| *began + FLUSH_URGENT_AFTER),
            state.ageing_memory().and_then(|it| it.after(EXPIRE_MEMORY_AFTER)),
        ];
        deadlines.into_iter().flatten().filter(|at| *at > now).min()
    }

    /// Whether a guest runs whose memory has to be committed if it is to go on answering.
    pub fn is_memory_ageing(&self) -> bool {
        self.state.lock().ageing_memory().is_some()
    }

    /// When saved memory is to be given up, unless it has files that no disk could replace.
    pub fn memory_expires_at(&self) -> Option<Instant> {
        self.state.lock().memory_expires_at(self.env.now())
    }

    /// Completes when that may have changed.
    pub async fn changed(&self) {
        self.has_changed.notified().await;
    }

    /// Completes once the oldest write that is unflushed now is due, or the guest runs and its last
    /// capture is due.
    pub async fn commit_due(&self) {
        let disk_due = self.dirty_since().map(|since| since + FLUSH_AFTER);
        loop {
            let changed = self.changed();
            let memory = self.state.lock().ageing_memory();
            let due = memory.and_then(|it| it.after(self.memory_interval()));
            let timer = async {
                let Some(at) = due.into_iter().chain(disk_due).min() else {
                    return pending().await;
                };
                self.env.sleep_until(at).await;
            };
            tokio::select! {
                biased;
                () = timer => return,
                () = changed => {}
            }
        }
    }

    // What is committed.

    /// Whether a disk of this `date` may be saved without memory. If so, no answer relies on more than that
    /// disk until it has been.
    pub(super) fn let_disk_go_alone(&self, date: &DiskDate) -> bool {
        let mut state = self.state.lock();
        let is_covered = |it: &DiskDate| it.files.point() <= date.files.point();
        if !state.going_alone.as_ref().is_some_and(is_covered) {
            if !state.may_drop_memory_for(date.files.point(), self.env.now()) {
                return false;
            }
            state.going_alone.get_or_insert_with(|| date.clone()).files = date.files.clone();
        }
        let alone = state.going_alone.as_mut().expect("it has just been seen or set");
        alone.frozen_at = alone.frozen_at.max(date.frozen_at);
        true
    }

    /// Notes that the machine's saved disk is of this `date`, and whether it `has_every_write`.
    pub(super) fn note_disk_saved(&self, date: &DiskDate, has_every_write: bool) {
        let mut state = self.state.lock();
        state.going_alone.take_if(|alone| alone.frozen_at <= date.frozen_at);
        state.unflushed.take_if(|_| has_every_write);
        if let Some(saved) = &mut state.unflushed {
            saved.frozen_at = saved.frozen_at.max(date.frozen_at);
            saved.files.advance_to(&date.files);
        }
        if state.captured.point().is_as_old_as(FLUSH_URGENT_AFTER, self.env.now()) {
            self.has_changed.notify_one();
        }
    }

    /// Notes that an entry is about to be sent that has no memory to resume.
    pub fn note_dropping_memory(&self) {
        let mut state = self.state.lock();
        if state.memory == Memory::Saved {
            state.memory = Memory::Perhaps;
        }
    }

    /// Notes that it has landed.
    pub fn note_memory_dropped(&self) {
        self.state.lock().memory = Memory::None;
    }

    /// Notes that no memory that was saved unparked is in the bucket, or on its way there.
    pub fn note_cannot_repeat(&self) {
        self.state.lock().unparked_after = None;
    }
}

impl CaptureDate {
    /// Whether the guest has run on from it for so long that a crash should not resume it.
    pub fn has_expired(&self) -> bool {
        let (state, now) = (self.recovery.state.lock(), self.recovery.env.now());
        let ran_until = if state.run.get().is_some() { now } else { state.stopped_at };
        state.flushes_memory && self.date.point().is_as_old_as(EXPIRE_MEMORY_AFTER, ran_until)
    }

    /// Notes that its last entry is about to be sent, after which a crash may resume it.
    pub fn note_landing(&self) {
        let mut state = self.recovery.state.lock();
        state.landing = state.flushes_memory.then(|| (self.date.clone(), self.number));
    }

    /// Notes that its last entry has landed, and whether that `is_resumable`.
    pub fn note_saved(&self, is_resumable: bool) {
        let mut state = self.recovery.state.lock();
        (state.captured, state.landing) = (self.date.clone(), None);
        state.memory = if is_resumable { Memory::Saved } else { Memory::None };
        state.unparked_after.take_if(|after| *after < self.number);
    }
}

impl Drop for CaptureDate {
    fn drop(&mut self) {
        self.recovery.state.lock().landing.take_if(|(_, number)| *number == self.number);
    }
}
