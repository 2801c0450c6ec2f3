//! The sync before a reboot, a restore or a delete, each of which drops the guest's memory.
//!
//! No host can tell whether a guest will ever finish its sync, so none tries: the command is carried
//! out once the sync has ended, and is otherwise refused as `unsynced`, unless its caller gives
//! [`Force`]. The sync has ended once the volume has committed all that it has taken.
//!
//! A guest that was saved with files in its cache *owes* a sync, since its memory holds their only
//! copy. So it is resumed before any of these that would drop them. `sleepers_sync` has it
//! resumed before a save too.

use roost_fence::record::Resume;
use roost_types::Instant;

use super::end_run::RunEnd;
use super::roll_back::Loss;
use super::sync::Waited;
use super::sync_progress::max_pages_of_a_sync;
use super::{Guest, Owner, machine_of};
use crate::calls::{Command, Force, RouteError};
use crate::kill_clock::Look;
use crate::machine::log_writer::checkpoint;
use crate::machine::message::{Envelope, unsynced};
use crate::machine::phase::{End, EndStep, Phase, WakeFor};
use crate::machine::sealed::is_sealed;
use crate::tuning::machine::{LEAST_SYNC_BEFORE_KILL, SYNC_CHECK_INTERVAL};
use crate::tuning::routing::NETWORK_DELAY;

impl Owner<'_> {
    /// Whether `end` waits for a sync: it drops the guest's memory, and keeps a disk.
    pub(super) fn needs_last_sync(&self, end: &End, force: Force) -> bool {
        force != Force::Now
            && match end {
                End::Reboot => true,
                End::Restore(_) | End::Delete => self.settings().volume.is_some(),
                End::Release => false,
            }
    }

    /// The memory of a guest that does not run, if it has the only copy of some files. Memory that its volume
    /// has left behind owes nothing, but only a claim of that shows it. A snapshot leaves the sync to its forks.
    pub(super) fn owing_memory(&self) -> Option<&Resume> {
        let (Guest::Gone(Some(resume)) | Guest::Paused { resume, .. }) = &self.guest else {
            return None;
        };
        let owes = resume.owes_a_sync()
            && self.spaces.volume.as_ref().is_none_or(|it| it.writes() == resume.volume_writes)
            && !is_sealed(machine_of(&self.record()));
        owes.then_some(resume)
    }

    pub(super) fn owes_a_sync(&self) -> bool {
        self.owing_memory().is_some()
    }

    /// Whether `end` restores the very state that the machine sleeps in. That drops no cached file, and a sync
    /// would take the volume past the checkpoint's memory.
    fn restores_owing_memory(&self, end: &End) -> bool {
        let (End::Restore(id), Some(resume)) = (end, self.owing_memory()) else { return false };
        // Until its sleep is durable, the record has an earlier state.
        if !self.context.status.commits.is_empty() {
            return false;
        }
        let record = self.record();
        let machine = machine_of(&record);
        machine.saved.resume.as_ref() == Some(resume)
            && checkpoint(machine, id).is_ok_and(|it| it.snapshot == machine.saved.usable())
    }

    /// Wakes the machine, unless the claim of its volume shows that it would only boot.
    pub(super) async fn wake_if_owing(&mut self, why: WakeFor) -> Result<(), RouteError> {
        self.check_may_wake()?;
        self.claim_volume().await?;
        if self.owes_a_sync() {
            self.wake(why).await?;
        }
        Ok(())
    }

    /// Whether `command` has to let a resume finish, and then have a sync.
    pub(super) fn awaits_owed_sync(&self, command: &Command, envelope: &Envelope) -> bool {
        let force = envelope.preconditions.force;
        self.owes_a_sync()
            && End::of(command).is_some_and(|end| self.needs_last_sync(&end, force))
            && self.validate(command, envelope).is_ok()
            && !self.is_forced(force)
    }

    /// Has the guest sync what outlives `end`. Unless this is refused, it leaves the gate closed.
    pub(super) async fn last_sync(
        &mut self,
        end: &End,
        force: Force,
        by: Instant,
    ) -> Result<RunEnd, RouteError> {
        let synced = match self.needs_last_sync(end, force) && !self.restores_owing_memory(end) {
            true => self.sync_with_gate_closed(end, by, force).await,
            false => Ok(RunEnd::Saved),
        };
        match synced {
            Ok(RunEnd::Saved) => {}
            Ok(lost) if force != Force::AfterAMinute => return Ok(lost),
            Err(refusal) if !self.is_forced(force) => {
                self.gate().inspect(|gate| gate.reopen());
                return Err(refusal);
            }
            // A kill has no more to wait for.
            Ok(RunEnd::Lost(_)) | Err(_) => {
                tracing::warn!(machine = %self.context.name, "killing a guest that has not synced its volume");
                metrics::counter!("roost_unsynced_kills_total").increment(1);
            }
        }
        self.enter(Phase::Ending(end.clone(), EndStep::Synced));
        Ok(RunEnd::Saved)
    }

    /// Whether it is a kill that has stopped waiting for the guest.
    fn is_forced(&self, force: Force) -> bool {
        force == Force::AfterAMinute && self.is_kills_time_up(0)
    }

    /// Waits for the guest's `work`, unless that is for a kill which becomes forced meanwhile.
    pub(super) async fn unless_forced<F: Future>(
        &self,
        force: Force,
        work: F,
    ) -> Option<F::Output> {
        let forced = async {
            let earliest = self.env.now() + LEAST_SYNC_BEFORE_KILL;
            loop {
                let pages = self.spaces.written_disk_pages();
                self.env.sleep(SYNC_CHECK_INTERVAL).await;
                let new_pages = self.spaces.written_disk_pages() - pages;
                if self.is_kills_time_up(new_pages) && self.env.now() >= earliest {
                    return;
                }
            }
        };
        tokio::select! {
            biased;
            () = forced, if force == Force::AfterAMinute => None,
            done = work => Some(done),
        }
    }

    /// Shows the guest to the clock of its kill, which the first attempt starts. The host keeps that,
    /// since it gives a damaged machine up after each refusal.
    fn is_kills_time_up(&self, new_pages: u64) -> bool {
        let (machines, spaces, now) = (&self.context.machines, &self.spaces, self.env.now());
        let (lease, machine) =
            (machines.lease(), (self.context.name.clone(), self.ownership.life.0));
        let last_lapse = lease.is_live().then(|| lease.lapses().pop_back()).flatten();
        let of_volume = spaces.volume.as_ref().filter(|_| spaces.is_volume_stalled());
        let look = Look {
            now,
            lapsed_at: last_lapse.map_or(now, |lapse| lapse.end),
            held_back_at: match spaces.holds_writes_back() || spaces.is_being_read() {
                true => now,
                false => spaces.volume.as_ref().map(|it| it.stalled_until()).unwrap_or_default(),
            },
            uploaded_at: of_volume
                .map_or(&self.context.status.progress, |it| &it.uploads)
                .moved_at(),
            new_pages,
            max_pages: max_pages_of_a_sync(spaces),
        };
        let mut clock = machines.host.kills.get(&machine, now).unwrap_or_default();
        let is_up = clock.is_up(look);
        machines.host.kills.insert(machine, clock, now);
        is_up
    }

    /// Resumes a guest that was saved unsynced.
    async fn resume_for_last_sync(&mut self, why: WakeFor) -> Result<(), RouteError> {
        if !self.owes_a_sync() {
            return Ok(());
        }
        let name = self.context.name.clone();
        let refusal = |why: &str| {
            unsynced(
                &name,
                format_args!("it was saved without a sync, and cannot be resumed: {why}"),
            )
        };
        if self.damaged_in == Some(self.ownership.epoch()) {
            return Err(RouteError::Failed(refusal("its saved state is damaged")));
        }
        if !self.context.lease.is_live() {
            return Err(RouteError::Later(refusal("its host cannot reach the bucket")));
        }
        Box::pin(self.wake_if_owing(why)).await.map_err(|error| match error {
            RouteError::Failed(error) => RouteError::Failed(refusal(&error.message)),
            RouteError::Later(error) => RouteError::Later(refusal(&error.message)),
            error => error,
        })
    }

    async fn sync_with_gate_closed(
        &mut self,
        end: &End,
        mut by: Instant,
        force: Force,
    ) -> Result<RunEnd, RouteError> {
        let (phase, is_delete) =
            (Phase::Ending(end.clone(), EndStep::Syncing), *end == End::Delete);
        self.enter(phase.clone());
        self.resume_for_last_sync(WakeFor::LastSync { is_delete, force }).await?;
        let Some(gate) = self.gate() else { return Ok(RunEnd::Saved) };
        self.enter(phase.clone());
        // The sync could miss what a request writes from now on, so no client may hear of that.
        gate.close(NETWORK_DELAY).await;
        gate.hold_answers();
        let syncing = async {
            // Only a guest that has crashed fails to sync.
            let has_crashed = gate.guest.flush_caches_to_end().await.is_err();
            // One that has no cache has itself flushed every write that it has confirmed.
            let is_lost = gate.guest.has_caches() && self.spaces.settle_volume().await.is_err();
            match (has_crashed, is_lost) {
                (true, _) => RunEnd::Lost(Loss::Crashed),
                (false, true) => RunEnd::Lost(Loss::Unsaved),
                (false, false) => RunEnd::Saved,
            }
        };
        let waiting = self.await_sync(syncing, &mut by, |_| false);
        if let Some(Waited::Done(it)) = self.step(phase, self.unless_forced(force, waiting)).await?
        {
            return Ok(it);
        }
        let why = match self.spaces.holds_writes_back() {
            true => "its writes are waiting for the bucket",
            false => "it is busy or hung",
        };
        Err(RouteError::Failed(unsynced(&self.context.name, why)))
    }
}
