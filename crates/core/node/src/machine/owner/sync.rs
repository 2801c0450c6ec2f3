//! Having a guest write its caches to its disks, before it is saved or ended.
//!
//! Saved memory is no place for a file: a reboot, a write to the volume and a fork of a machine
//! with a volume all drop that memory. So a save waits for the sync while data is moving, even past
//! its deadline, and is otherwise refused.

use std::sync::Arc;
use std::time::Duration;

use roost_driver::CoreTime;
use roost_types::Instant;

use super::Owner;
use super::capture::Uncaptured;
use super::sync_progress::{Progress, Sample, SyncProgress};
use crate::calls::{Priority, RouteError};
use crate::machine::gate::RequestGate;
use crate::tuning::machine::{
    IDLE_PAUSE_TIMEOUT, MAX_STARVED_SYNC, MAX_SYNCED_CALLS, REBOOT_SYNC_HUNG_AFTER,
    REFUSE_SLOW_SYNC_AHEAD, SYNC_CHECK_INTERVAL, SYNC_HUNG_AFTER, TIME_AFTER_LAST_SYNC,
};

/// What a sync is for, which decides how long it is waited for.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum SyncFor {
    /// A suspend, a checkpoint, a fork or a flush.
    Save,
    /// A suspend that also removes the machine's timeout.
    Pause,
    /// An idle sleep, which gives way to any message and is tried again later.
    Idleness,
    /// A move. It takes a hung guest as it is, and the next host keeps that guest running.
    Move,
    /// A suspend by a host that is exiting or resigning. It takes a guest that a reboot would count
    /// as hung, since the host would otherwise be killed, and that guest's memory with it.
    Departure,
    /// A reboot. It goes ahead without a hung guest's caches.
    Reboot,
    /// A restore or a delete of a machine with a volume. These are the ways out of any trouble, so
    /// in the end they also go ahead if the bucket takes none of the guest's writes.
    Restore,
    Delete,
}

impl SyncFor {
    fn priority(self) -> Priority {
        match self {
            Self::Reboot => Priority::Reboot,
            Self::Restore => Priority::Restore,
            Self::Delete => Priority::Delete,
            _ => Priority::Ordinary,
        }
    }

    /// Whether the guest's caches are lost if it is wrongly taken for hung.
    fn drops_caches(self) -> bool {
        matches!(self, Self::Reboot | Self::Restore | Self::Delete)
    }
}

/// A sync that is over. Keep it until the guest has been captured.
pub(super) struct Synced {
    pub purpose: SyncFor,
    /// The disks have every write that was made before this, unless the guest `is_hung`.
    pub began: Instant,
    pub is_hung: bool,
    /// When the guest must have paused. A long sync puts that off.
    pub by: Instant,
    /// See [`MachineStatus::long_syncs`](crate::machine::status::MachineStatus::long_syncs).
    long_sync: Option<Arc<()>>,
    /// See [`MachineStatus::request_waits`](crate::machine::status::MachineStatus::request_waits).
    request_wait: Option<Arc<()>>,
}

impl Synced {
    fn new(purpose: SyncFor, began: Instant, by: Instant) -> Self {
        Self { purpose, began, is_hung: false, by, long_sync: None, request_wait: None }
    }

    /// Gives the guest so much longer to pause, after a wait for its requests.
    pub fn put_off(&mut self, delay: Duration, request_wait: Arc<()>) {
        (self.by, self.request_wait) = (self.by + delay, Some(request_wait));
    }

    /// Takes on a `later` sync for the same save.
    pub fn replace_with(&mut self, later: Self) {
        let long_sync = later.long_sync.or(self.long_sync.take());
        *self = Self { long_sync, request_wait: self.request_wait.take(), ..later };
    }
}

impl Owner<'_> {
    /// Waits until the guest has synced. It runs on meanwhile, and the gate is left as it is.
    pub(super) async fn sync(
        &self,
        gate: &RequestGate,
        purpose: SyncFor,
        by: Instant,
    ) -> Result<Synced, Uncaptured> {
        let began = self.context.machines.env.now();
        let mut synced = Synced::new(purpose, began, by);
        self.starvation.lock().take_if(|it| it.stop_watching());
        let guest = gate.guest.clone();
        let mut flushing = Box::pin(async move { guest.flush_caches().await });
        let syncing = async {
            tokio::select! {
                biased;
                done = &mut flushing => {
                    *self.starvation.lock() = None;
                    done.map_err(|error| self.uncaptured(error))
                }
                outcome = self.watch_sync(gate, &mut synced) => outcome,
            }
        };
        let outcome = self.unless_preempted(purpose.priority(), self.while_flushing(syncing)).await;
        if let Some(starvation) = &mut *self.starvation.lock() {
            starvation.watch(&self.context.machines.env, flushing);
        }
        outcome.map_err(Uncaptured::Refused)?.map(|()| synced)
    }

    /// A sync for a save, unless one was made for an earlier attempt at the same `call`. A guest
    /// that never stops writing could otherwise make every attempt miss its deadline.
    pub(super) async fn sync_for_call(
        &mut self,
        gate: &RequestGate,
        call: Option<u64>,
        by: Instant,
    ) -> Result<Synced, Uncaptured> {
        let purpose = SyncFor::Save;
        if let Some(&(_, began)) = self.synced_calls.iter().find(|(it, _)| Some(*it) == call) {
            return Ok(Synced::new(purpose, began, by));
        }
        let synced = self.sync(gate, purpose, by).await?;
        if let Some(call) = call.filter(|_| synced.long_sync.is_some()) {
            self.synced_calls.truncate(MAX_SYNCED_CALLS - 1);
            self.synced_calls.push_front((call, synced.began));
        }
        Ok(synced)
    }

    /// Completes when a sync is no longer worth waiting for, and says whether to go on without it.
    async fn watch_sync(&self, gate: &RequestGate, synced: &mut Synced) -> Result<(), Uncaptured> {
        let (env, purpose, by) = (&self.context.machines.env, synced.purpose, synced.by);
        let is_patient = purpose == SyncFor::Departure || purpose.drops_caches();
        let hung_after = if is_patient { REBOOT_SYNC_HUNG_AFTER } else { SYNC_HUNG_AFTER };
        let mut progress = SyncProgress::new(self.sample(), hung_after, self.spaces.memory.pages());
        if purpose.drops_caches() {
            self.begin_attempt(gate, &mut progress);
        }
        loop {
            env.sleep(SYNC_CHECK_INTERVAL).await;
            let now = env.now();
            let is_late = now + SYNC_CHECK_INTERVAL > by;
            let look = self.sample();
            progress.excuses_reads = purpose.drops_caches() && self.may_refuse_for_longer();
            let state = progress.note(look);
            if let Some(starvation) =
                self.starvation.lock().as_mut().filter(|_| purpose.drops_caches())
            {
                let uploaded_at = self.spaces.volume.as_ref().map(|it| it.uploaded_at());
                starvation.note_look(look, &progress, uploaded_at.unwrap_or_default());
            }
            let is_starved = purpose.drops_caches() && self.is_starved(gate.guest.core_time());
            // These keep only the volume, so the root disk cannot put them off for long.
            if matches!(purpose, SyncFor::Restore | SyncFor::Delete) {
                if self.is_volume_stuck() && now + TIME_AFTER_LAST_SYNC > by {
                    return Ok(());
                }
                if progress.is_volume_quiet() && !is_starved {
                    // The guest's own flush of the volume may be waiting for its root disk.
                    let _ = env.timeout(SYNC_HUNG_AFTER, self.spaces.settle_volume()).await;
                    return Ok(());
                }
            }
            match (state, purpose) {
                (_, SyncFor::Idleness) if is_late || !self.context.mailbox.is_empty() => break,
                (_, SyncFor::Idleness) => {}
                (Progress::Hung, _) if is_starved && is_late => {
                    return Err(self.refuse_starved(now));
                }
                (Progress::Hung, _) if is_starved => {}
                (Progress::Hung, _) if is_patient || purpose == SyncFor::Move => {
                    synced.is_hung = true;
                    return Ok(());
                }
                (Progress::Stalled, SyncFor::Restore | SyncFor::Delete)
                    if now + TIME_AFTER_LAST_SYNC > by
                        && !self.may_refuse_for_longer()
                        && !is_starved =>
                {
                    return Ok(());
                }
                (Progress::Moving, _)
                    if purpose.drops_caches() && self.is_too_slow(&progress, by) =>
                {
                    return Err(self.refuse_trickle(&progress, is_starved));
                }
                (Progress::Moving, _) if now + IDLE_PAUSE_TIMEOUT / 2 > by => {
                    synced.by = now + IDLE_PAUSE_TIMEOUT;
                    self.context.status.progress.note_moved(now);
                    synced.long_sync = Some(self.context.status.long_syncs.clone());
                }
                _ if is_late => break,
                _ => {}
            }
        }
        metrics::counter!("roost_captures_abandoned_total").increment(1);
        Err(Uncaptured::Refused(match self.spaces.holds_writes_back() {
            true => self.not_saved("its guest's writes are waiting for the bucket"),
            false => self.too_busy(),
        }))
    }

    /// Whether a call that is due `by` then must be refused, rather than kept waiting for a trickle.
    fn is_too_slow(&self, progress: &SyncProgress, by: Instant) -> bool {
        let now = self.context.machines.env.now();
        progress.is_trickling() && now + REFUSE_SLOW_SYNC_AHEAD > by && self.can_carry_on()
    }

    /// The next attempt carries the volume's minute on, unless the guest was not to blame.
    fn refuse_trickle(&self, progress: &SyncProgress, is_starved: bool) -> Uncaptured {
        let time = (!is_starved).then(|| progress.volume_time_left());
        self.starvation.lock().iter_mut().for_each(|it| it.leave_volume_time(time));
        let why = "its guest has yet to sync, and still writes a little to its volume";
        Uncaptured::Refused(self.not_saved(why))
    }

    fn refuse_starved(&self, now: Instant) -> Uncaptured {
        if let Some(starvation) = &mut *self.starvation.lock() {
            starvation.restart_minute(now);
            starvation.leave_volume_time(None);
        }
        Uncaptured::Refused(self.short_of_cpu())
    }

    /// Notes that an attempt to end the guest begins, with a sync that has this `progress`.
    fn begin_attempt(&self, gate: &RequestGate, progress: &mut SyncProgress) {
        let (first, had) = (self.sample(), gate.guest.core_time());
        let mut starvation = self.starvation.lock();
        let starvation = starvation.get_or_insert_default();
        starvation.begin_sync(first, progress);
        had.into_iter().for_each(|had| starvation.note(first, had));
    }

    /// Whether a guest that has `had` so much of the cores has been kept from them.
    pub(super) fn is_starved(&self, had: Option<CoreTime>) -> bool {
        let (now, mut starvation) = (self.sample(), self.starvation.lock());
        let (Some(starvation), Some(had)) = (starvation.as_mut(), had) else { return false };
        starvation.note(now, had);
        starvation.excuses(now, had, 2 * self.spaces.memory.pages())
    }

    /// Whether the bucket has taken nothing of the volume's commit in a minute of the attempts.
    fn is_volume_stuck(&self) -> bool {
        let now = self.context.machines.env.now();
        let Some(volume) = &self.spaces.volume else { return false };
        volume
            .commit_time()
            .is_some_and(|time| time.min(now - volume.uploaded_at()) >= MAX_STARVED_SYNC)
            && self.starvation.lock().as_ref().is_some_and(|it| it.has_lasted_a_minute(now))
    }

    pub(super) fn may_refuse_for_longer(&self) -> bool {
        let now = self.context.machines.env.now();
        self.starvation.lock().as_ref().is_some_and(|it| it.has_time_left(now))
    }

    pub(super) fn short_of_cpu(&self) -> RouteError {
        self.not_saved("its host is short of CPU, and its guest has yet to sync")
    }

    pub(super) fn sample(&self) -> Sample {
        Sample {
            at: self.context.machines.env.now(),
            written_pages: self.spaces.written_disk_pages(),
            volume_pages: self.spaces.written_volume_pages(),
            packs_uploaded: self.ownership.chunks.packs_uploaded(),
            fetches: self.spaces.fetches(),
            are_writes_held: self.spaces.holds_writes_back(),
            is_reading: self.spaces.is_being_read(),
        }
    }
}
