//! Flushing a running machine, which bounds what a crash can lose.
//!
//! Saved memory is resumed only with the very disks that it was saved with, so a flush of the root
//! disk alone voids it. For a guest that writes to its disk unasked, a flush therefore saves both.
//! If much memory has changed it is first *staged*: uploaded in steps while the guest runs, as in a
//! live migration. The root disk never waits long for that, and goes alone if it must.
//!
//! The machine's recovery point says when each is due. A guest that staging does not catch up with is
//! captured whole, and if that cannot be done either, the log writer has its saved memory *expire*.

use std::ops::ControlFlow::Continue;

use roost_driver::GuestError;
use roost_types::Instant;
use roost_types::tuning::{REQUEST_DEADLINE, RETRY_INTERVAL};

use super::capture::{Save, Uncaptured};
use super::stager::{Goal, Stager};
use super::{Guest, Owner, Run, Step, machine_of};
use crate::calls::{Report, RouteError};
use crate::machine::disks::FrozenDisk;
use crate::machine::log_writer::{Contents, Edit, Reply};
use crate::machine::phase::{Phase, SaveFor, SaveStep};
use crate::tuning::machine::{
    FLUSH_GRACE, FLUSH_PAUSE_TIMEOUT, FLUSH_URGENT_AFTER, MAX_URGENT_FLUSH_PAGES,
    MEMORY_STEP_PAGES, SYNC_CHECK_INTERVAL, VOLUME_STALLED_AFTER,
};

impl Owner<'_> {
    /// Takes the next step of a periodic flush, if one is due.
    pub(super) async fn flush_if_due(&mut self, was_uploading: bool) -> Step {
        self.copy_ahead_of_move().await?;
        let is_uploading = was_uploading || self.context.status.commits.has_urgent_pages();
        let flushed = self.flush_step(is_uploading).await;
        let was_due = !matches!(flushed, Ok(false));
        self.end_save(flushed.map(drop)).await?;
        self.plan_next_step(was_due);
        Continue(())
    }

    /// Has a tick come as soon as a flush that `is_due` can go on, or gets more pressing.
    fn plan_next_step(&mut self, is_due: bool) {
        let (recovery, retry_at) = (self.recovery().clone(), self.env.now() + RETRY_INTERVAL);
        let is_pressing = self.is_memory_urgent() || !recovery.is_recent();
        let Guest::Running(run) = &mut self.guest else { return };
        recovery.next_deadline().into_iter().for_each(|at| run.tick_by(at));
        if !(is_due || is_pressing) {
            return;
        }
        if self.context.status.commits.has_urgent_pages() {
            run.awaits_commit = true;
        } else {
            // Nothing announces the end of a guest's read, or of a backlog of the host's.
            run.tick_by(if is_pressing { retry_at } else { retry_at.max(run.flushes.step_at()) });
        }
    }

    /// Returns whether a flush was due.
    async fn flush_step(&mut self, is_uploading: bool) -> Result<bool, Uncaptured> {
        let (now, recovery) = (self.env.now(), self.recovery().clone());
        // The sleep that saves unparked memory may still be on its way.
        if !self.context.status.commits.has_sleeps() && !self.has_saved_memory() {
            recovery.note_cannot_repeat();
        }
        if !is_uploading && (recovery.could_repeat() || recovery.is_unknown()) {
            self.flush_for_answers().await?;
        }
        let is_uploading = is_uploading || self.context.status.commits.has_urgent_pages();
        let save = self.new_save(SaveFor::Flush, now + REQUEST_DEADLINE);
        let (save, is_urgent) = (save.filter(|_| self.can_flush_memory()), self.is_memory_urgent());
        let Guest::Running(run) = &mut self.guest else { return Ok(false) };
        let is_volume_quiet = run.flushes.is_volume_quiet(now, self.spaces.volume_writes());
        let is_urgent = is_urgent && run.flushes.may_hurry(now);
        let save = save.filter(|_| is_volume_quiet && (is_urgent || !run.flushes.is_resting(now)));
        let is_memory_due =
            recovery.run_time() >= recovery.memory_interval() || run.flushes.is_staging();
        let is_disk_late = recovery.is_disk_late();
        if !(is_disk_late || recovery.is_disk_due() || save.is_some() && is_memory_due) {
            return Ok(false);
        }
        let may_step = is_urgent || now >= run.flushes.step_at();
        let must_go_alone = is_disk_late || save.is_none() && !is_uploading;
        let has_gone_alone = must_go_alone && self.flush_disk();
        if has_gone_alone || is_uploading {
            return Ok(true);
        }
        // A guest cannot pause while it waits for a page, which the bucket may be slow to give.
        let Some(save) = save.filter(|_| may_step && !self.spaces.is_being_read()) else {
            return Ok(true);
        };
        self.sync_briefly().await?;
        let max_pages = if is_urgent { MAX_URGENT_FLUSH_PAGES } else { MEMORY_STEP_PAGES };
        let contents = self.flush_memory(save, max_pages).await?;
        if is_urgent && matches!(contents, Contents::Staged(_)) {
            self.run().flushes.note_too_much();
        }
        self.log_writer.submit(contents, Edit::None, None);
        Ok(true)
    }

    /// Flushes a guest whose answers and traffic wait for that since its resume. Either its memory was saved
    /// unparked, or that has the only copy of some files, and a write to the volume would drop it.
    async fn flush_for_answers(&mut self) -> Result<(), Uncaptured> {
        let recovery = self.recovery().clone();
        self.sync_briefly().await?;
        let has_files = recovery.is_unknown() && recovery.synced_at().is_some();
        let (now, Guest::Running(run)) = (self.env.now(), &self.guest) else { return Ok(()) };
        let may_capture = now >= run.flushes.step_at() && (has_files || recovery.could_repeat());
        // A reply has it uploaded as what a client waits for.
        let awaited = || Some(tokio::sync::oneshot::channel().0);
        let save = self.new_save(SaveFor::Flush, now + REQUEST_DEADLINE);
        let flushed = match save.filter(|_| may_capture && self.flushes_memory()) {
            Some(save) => self.flush_memory(save, MAX_URGENT_FLUSH_PAGES).await.map(Some),
            None => Ok(None),
        };
        if has_files && !matches!(flushed, Ok(Some(Contents::All(_))) | Err(Uncaptured::Crashed)) {
            self.flush_disk();
        }
        flushed?.into_iter().for_each(|it| self.log_writer.submit(it, Edit::None, awaited()));
        self.settle();
        Ok(())
    }

    /// Has the guest sync before a capture, so that the root disk would do without the memory too. A sync
    /// that is slow goes on by itself.
    async fn sync_briefly(&self) -> Result<(), RouteError> {
        let Guest::Running(Run { syncs: Some(syncs), .. }) = &self.guest else { return Ok(()) };
        if syncs.is_settled() {
            return Ok(());
        }
        self.step(Phase::Saving(SaveFor::Flush, SaveStep::Syncing), syncs.settle()).await
    }

    /// Commits the guest's whole state while its host's lease is at risk, so that a host which takes
    /// the machine over resumes it. `background/save_ahead.rs` says when.
    pub(super) async fn save_ahead(&mut self) -> Step {
        let now = self.env.now();
        let is_due = self.context.lease.at_risk_since().is_some_and(|it| self.saved_ahead_at < it);
        // A guest that is waiting for the bucket cannot pause, and its requests would be held.
        let can_pause = !self.spaces.is_volume_stalled() && !self.spaces.is_being_read();
        let may_save = is_due && can_pause && self.context.status.commits.admits_save_ahead();
        let save = self.new_save(SaveFor::Flush, now + REQUEST_DEADLINE);
        let Some(save) = save.filter(|_| may_save) else { return Continue(()) };
        self.saved_ahead_at = now;
        let saved = self.capture_between_requests(save).await.map(|contents| {
            self.run().flushes.note_saved(now, 0);
            self.log_writer.submit(contents, Edit::None, None);
        });
        self.end_save(saved).await
    }

    fn has_saved_memory(&self) -> bool {
        machine_of(&self.record()).saved.resume.is_some()
    }

    /// Whether a crash could resume memory that is too old to wait for staging.
    fn is_memory_urgent(&self) -> bool {
        self.flushes_memory()
            && self.has_saved_memory()
            && self.recovery().run_time() >= FLUSH_URGENT_AFTER
    }

    pub(super) fn flushes_memory(&self) -> bool {
        self.gate().is_some_and(|gate| gate.guest.flushes_memory())
    }

    /// A flush that a client has asked for. It does not wait for memory that must first be staged.
    pub(super) async fn flush(
        &mut self,
        call: Option<u64>,
        by: Instant,
        reply: Reply<Report>,
    ) -> Step {
        let mut save = self.new_save(SaveFor::Flush, by);
        if let Some(save) = &mut save
            && let Err(why) = self.sync_for_call(save, call).await
        {
            return self.fail_to_save(why, reply).await;
        }
        // The call has waited for room. Only what its own guest does may cost it the memory.
        let memory = match save
            .filter(|_| self.flushes_memory() && !self.spaces.is_volume_stalled())
        {
            Some(save @ Save { by, .. }) => {
                match self.flush_memory(save, MAX_URGENT_FLUSH_PAGES).await {
                    Ok(contents) => Some(contents),
                    Err(Uncaptured::Refused(RouteError::Failed(_))) if self.env.now() < by => None,
                    Err(why) => return self.fail_to_save(why, reply).await,
                }
            }
            None => None,
        };
        let (contents, staged) = match memory {
            Some(all @ Contents::All(_)) => (all, None),
            staged => (Contents::Disk(self.spaces.disk.freeze()), staged),
        };
        // After a crash the machine must be no older than this flush.
        let lacks_memory = self.flushes_memory() && matches!(contents, Contents::Disk(_));
        if lacks_memory && !contents.disk().is_some_and(FrozenDisk::may_go_alone) {
            return self.fail_to_save(self.too_busy().into(), reply).await;
        }
        let edit = if lacks_memory { Edit::ExpireMemory } else { Edit::None };
        self.show();
        self.log_writer.submit(contents, edit, Some(reply));
        staged.into_iter().for_each(|staged| self.log_writer.submit(staged, Edit::None, None));
        Continue(())
    }

    fn can_flush_memory(&self) -> bool {
        self.flushes_memory()
            && !self.spaces.is_volume_stalled()
            && self.context.lease.is_live()
            && self.context.status.commits.admits_memory_flush(self.env.now())
    }

    /// Captures the guest and lets it run on. But if it has changed over `max_pages` of memory, this
    /// only returns that many to be staged.
    async fn flush_memory(&mut self, save: Save, max_pages: usize) -> Result<Contents, Uncaptured> {
        let max_pages = max_pages.min(self.context.machines.pages_that_fit());
        let (goal, memory) = (Goal::Pause(max_pages), self.spaces.memory.clone());
        let mut stager = self.run().flushes.stager.take().unwrap_or_default();
        let copying = async {
            // A guest cannot be stopped until its volume is durable.
            let settled = self.env.timeout(VOLUME_STALLED_AFTER, self.spaces.settle_volume()).await;
            settled.map_err(GuestError::unavailable)?.map_err(GuestError::unavailable)?;
            let round = stager.round(goal, &*save.gate.guest, &memory, &self.env).await?;
            if round.is_none() {
                let fits = || memory.unsaved_weight() < max_pages;
                Stager::default().catch_up(&*save.gate.guest, &memory, fits).await?;
            }
            Ok(round)
        };
        let phase = Phase::Saving(save.purpose, SaveStep::CopyingAhead);
        let outcome = match self.step(phase, copying).await {
            Ok(Ok(Some(round))) => Ok(Contents::Staged(round)),
            Ok(Ok(None)) => {
                self.mark_if_busy().await;
                self.capture_between_requests(save).await
            }
            Ok(Err(error)) => Err(self.uncaptured(error)),
            Err(preempted) => Err(preempted.into()),
        };
        let (now, has_outrun) = (self.env.now(), stager.is_outrun(goal, memory.pages()));
        let flushes = &mut self.run().flushes;
        flushes.stager = Some(stager);
        match &outcome {
            Ok(Contents::Staged(round)) => {
                flushes.note_staged(now, round.unsaved_weight(), has_outrun)
            }
            Ok(_) => flushes.note_saved(now, memory.unsaved_weight()),
            Err(_) => flushes.note_failure(now),
        }
        outcome
    }

    /// A request that is part of the saved memory would be served again after a crash. So those
    /// that are quick are let finish first, and new ones wait.
    async fn capture_between_requests(&mut self, mut save: Save) -> Result<Contents, Uncaptured> {
        let closed = self.env.now();
        save.gate.close_until_all_are(FLUSH_GRACE).await;
        // If its cache is then empty, the first answer after a crash waits for no sync.
        let was_used = self.recovery().synced_at().is_some_and(|at| save.gate.was_used_since(at));
        if was_used && save.gate.guest.has_caches() && !save.gate.is_in_use() {
            let _ = self.env.timeout(SYNC_CHECK_INTERVAL / 4, save.gate.guest.flush_caches()).await;
        }
        save.by = save.by.min(self.env.now() + FLUSH_PAUSE_TIMEOUT);
        let captured = self.capture_and_reopen(&mut save).await;
        metrics::histogram!("roost_flush_pause_seconds").record(self.env.now() - closed);
        Ok(self.run_on(&save, captured?))
    }

    /// Flushes the root disk of a guest that the owner is waiting for, if that is due.
    pub(super) fn flush_disk_if_due(&self) {
        let recovery = self.recovery();
        // Its memory is probably about to be saved, so the disk waits for that while it can.
        let is_due = recovery.is_disk_late() || !self.flushes_memory() && recovery.is_disk_due();
        // A host that is leaving may be killed while it waits, and should then lose least.
        if is_due || self.context.machines.is_leaving() {
            self.flush_disk();
        }
    }

    /// Queues the root disk alone, unless an earlier moment of it has yet to land. Returns false if the disk
    /// must wait for the memory, which has the only copy of old files.
    fn flush_disk(&self) -> bool {
        if !self.spaces.disk.is_dirty() || self.spaces.disk.is_being_flushed() {
            return true;
        }
        let disk = self.spaces.disk.freeze();
        let may_go = disk.may_go_alone();
        if may_go {
            self.log_writer.submit(Contents::Disk(disk), Edit::None, None);
        }
        may_go
    }
}
