//! Flushing a running machine, which bounds what a crash can lose.
//!
//! Saved memory is resumed only with the very disks that it was saved with, so a flush of the root
//! disk alone voids it. For a guest that writes to its disk unasked, a flush therefore saves both.
//! If much memory has changed it is first *staged*: uploaded in steps while the guest runs, as in a
//! live migration. The root disk never waits long for that, and goes alone if it must.
//!
//! A crash must not resume memory that is over a minute old. So a guest that staging does not catch
//! up with is captured whole, and if that cannot be done either, the log writer has its saved memory
//! *expire*. If no commit lands in time, the machine stops answering, as it does for a late root disk.

use std::ops::ControlFlow::Continue;

use roost_driver::GuestError;
use roost_types::Instant;
use roost_types::tuning::REQUEST_DEADLINE;

use super::capture::{Save, Uncaptured};
use super::{Guest, Owner, Step, machine_of};
use crate::calls::{Report, RouteError};
use crate::machine::log_writer::{Contents, Edit, Reply};
use crate::machine::phase::{Phase, SaveFor, SaveStep};
use crate::tuning::machine::{
    FLUSH_GRACE, FLUSH_PAUSE_TIMEOUT, MAX_TICK_INTERVAL, MAX_URGENT_FLUSH_PAGES, MEMORY_STEP_PAGES,
    VOLUME_STALLED_AFTER,
};

impl Owner<'_> {
    /// Takes the next step of a periodic flush, if one is due.
    pub(super) async fn flush_if_due(&mut self, was_uploading: bool) -> Step {
        self.replace_unparked_memory().await?;
        self.copy_ahead_of_move().await?;
        let is_uploading = was_uploading || self.context.status.commits.has_urgent_pages();
        let flushed = self.flush_step(is_uploading).await;
        self.end_save(flushed).await?;
        let (now, is_resumable) = (self.env.now(), self.has_resumable_memory());
        if let Guest::Running(run) = &mut self.guest
            && is_resumable
            && run.flushes.is_old(now)
        {
            run.tick_by(now + MAX_TICK_INTERVAL / 32);
        }
        Continue(())
    }

    async fn flush_step(&mut self, is_uploading: bool) -> Result<(), Uncaptured> {
        let (now, is_resumable) = (self.env.now(), self.has_resumable_memory());
        let save = self.new_save(SaveFor::Flush, now + REQUEST_DEADLINE);
        let (save, disk) = (save.filter(|_| self.can_flush_memory()), self.spaces.disk.clone());
        let Guest::Running(run) = &mut self.guest else { return Ok(()) };
        let is_volume_quiet = run.flushes.is_volume_quiet(now, self.spaces.volume_writes());
        let is_urgent = is_resumable && run.flushes.is_urgent(now);
        let save = save.filter(|_| is_volume_quiet && (is_urgent || !run.flushes.is_resting(now)));
        if !(disk.needs_flush(now) || save.is_some() && run.flushes.is_due(now)) {
            return Ok(());
        }
        // If the bucket delays one step, the next may be overdue as soon as that one lands.
        run.tick_by(now + MAX_TICK_INTERVAL / 32);
        if is_uploading && !disk.needs_flush_at_once(now) {
            return Ok(());
        }
        let Some(save) = save.filter(|_| !disk.needs_flush_at_once(now)) else {
            self.flush_disk();
            return Ok(());
        };
        // A guest cannot pause while it waits for a page, which the bucket may be slow to give.
        if !(is_urgent || run.flushes.may_step(now)) || self.spaces.is_being_read() {
            return Ok(());
        }
        let max_pages = if is_urgent { MAX_URGENT_FLUSH_PAGES } else { MEMORY_STEP_PAGES };
        let contents = self.flush_memory(save, max_pages).await?;
        if is_urgent && matches!(contents, Contents::Staged(_)) {
            self.run().flushes.note_too_much();
        }
        self.log_writer.submit(contents, Edit::None, None);
        Ok(())
    }

    /// Flushes a guest that was resumed unparked, since its answers and its traffic wait for that. If it never
    /// parks, they wait until that memory is voided or expires.
    async fn replace_unparked_memory(&mut self) -> Step {
        let (now, age) = (self.env.now(), &self.ownership.memory_age);
        let (Guest::Running(run), true) = (&mut self.guest, age.could_repeat()) else {
            return Continue(());
        };
        run.tick_by(now + MAX_TICK_INTERVAL / 32);
        let commits = &self.context.status.commits;
        let is_due = run.owes_flush && run.flushes.may_step(now) && !commits.has_urgent_pages();
        // The sleep that saves it may still be on its way.
        if !commits.has_sleeps() && machine_of(&self.record()).saved.resume.is_none() {
            age.note_expired();
            return Continue(());
        }
        let save = self.new_save(SaveFor::Flush, now + REQUEST_DEADLINE);
        let Some(save) = save.filter(|_| is_due) else { return Continue(()) };
        let flushed = self.flush_memory(save, MAX_URGENT_FLUSH_PAGES).await.map(|contents| {
            self.run().owes_flush = matches!(contents, Contents::Staged(_));
            // A reply has it uploaded as what a client waits for.
            self.log_writer.submit(contents, Edit::None, Some(tokio::sync::oneshot::channel().0));
        });
        self.end_save(flushed).await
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

    /// Whether a guest that flushes its memory runs, and a crash could resume older memory.
    fn has_resumable_memory(&self) -> bool {
        self.flushes_memory() && machine_of(&self.record()).saved.resume.is_some()
    }

    pub(super) fn flushes_memory(&self) -> bool {
        self.gate().is_some_and(|gate| gate.guest.flushes_memory())
    }

    /// Notes that the guest is leaving its last capture behind.
    pub(super) fn begin_run(&self) {
        if self.flushes_memory() {
            self.ownership.memory_age.begin_run(self.env.now());
        }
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
        let edit = if lacks_memory { Edit::ExpireMemory } else { Edit::None };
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
        let (env, memory) = (self.env.clone(), self.spaces.memory.clone());
        let outcome = match self.copy_ahead(&save, max_pages).await {
            Ok(true) => {
                self.mark_if_busy().await;
                self.capture_between_requests(save).await
            }
            Ok(false) => Ok(Contents::Staged(memory.freeze().step(max_pages))),
            Err(why) => Err(why),
        };
        let pages = match &outcome {
            Ok(Contents::Staged(step)) => step.unsaved_weight(),
            _ => memory.unsaved_weight(),
        };
        let flushes = &mut self.run().flushes;
        match &outcome {
            Ok(Contents::Staged(_)) => flushes.note_staged(env.now(), pages, memory.pages()),
            Ok(_) => flushes.note_saved(env.now(), pages),
            Err(_) => flushes.note_failure(env.now()),
        }
        outcome
    }

    /// Does what can be done while the guest runs, and says whether the rest is little.
    async fn copy_ahead(&self, save: &Save, max_pages: usize) -> Result<bool, Uncaptured> {
        let copying = async {
            // A guest stays paused until its volume is durable.
            let settled = self.env.timeout(VOLUME_STALLED_AFTER, self.spaces.settle_volume()).await;
            settled.map_err(GuestError::unavailable)?;
            let room = max_pages.saturating_sub(self.spaces.memory.unsaved_weight());
            save.gate.guest.copy_ahead(room).await
        };
        let copied = self.step(Phase::Saving(save.purpose, SaveStep::CopyingAhead), copying).await;
        copied?.map_err(|error| self.uncaptured(error))
    }

    /// A request that is part of the saved memory would be served again after a crash. So those
    /// that are quick are let finish first, and new ones wait.
    async fn capture_between_requests(&mut self, mut save: Save) -> Result<Contents, Uncaptured> {
        let closed = self.env.now();
        save.gate.close_until_all_are(FLUSH_GRACE).await;
        save.by = save.by.min(self.env.now() + FLUSH_PAUSE_TIMEOUT);
        let captured = self.capture_and_reopen(&mut save).await;
        metrics::histogram!("roost_flush_pause_seconds").record(self.env.now() - closed);
        Ok(self.run_on(&save, captured?))
    }

    /// Flushes the root disk of a guest that the owner is waiting for, if that is due.
    pub(super) fn flush_disk_if_due(&self) {
        let (disk, now) = (&self.spaces.disk, self.env.now());
        // Its memory is probably about to be saved, so the disk waits for that while it can.
        let is_due =
            disk.needs_flush_at_once(now) || !self.flushes_memory() && disk.needs_flush(now);
        // A host that is leaving may be killed while it waits, and should then lose least.
        if is_due || self.context.machines.is_leaving() {
            self.flush_disk();
        }
    }

    /// Queues the root disk alone, unless an earlier moment of it has yet to land.
    fn flush_disk(&self) {
        if self.spaces.disk.is_dirty() && !self.spaces.disk.is_being_flushed() {
            self.log_writer.submit(Contents::Disk(self.spaces.disk.freeze()), Edit::None, None);
        }
    }
}
