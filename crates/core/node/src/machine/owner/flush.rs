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
use std::sync::Arc;

use roost_driver::GuestError;
use roost_types::Instant;
use roost_types::tuning::REQUEST_DEADLINE;

use super::capture::{Purpose, Uncaptured};
use super::flush_schedule::FlushSchedule;
use super::roll_back::Loss;
use super::{Guest, Owner, Step, machine_of, save_has_room};
use crate::calls::{Priority, Report};
use crate::machine::gate::RequestGate;
use crate::machine::log_writer::{Contents, Edit};
use crate::machine::message::{Message, Reply};
use crate::tuning::machine::{
    BUSY_GUEST_INTERVAL, FLUSH_GRACE, FLUSH_PAUSE_TIMEOUT, MAX_TICK_INTERVAL,
    MAX_URGENT_FLUSH_PAGES, MEMORY_STEP_PAGES, VOLUME_STALLED_AFTER,
};

impl Owner<'_> {
    /// Takes the next step of a periodic flush, if one is due.
    pub(super) async fn flush_if_due(&mut self) -> Step {
        self.copy_ahead_of_move().await?;
        // This is asked only once, so that no step is queued without the save having had its turn.
        let mut is_uploading = self.context.status.commits.has_urgent_pages();
        if !is_uploading && let Some(save) = self.take_ready_save() {
            let Message::Command { command, envelope, reply } = *save else {
                unreachable!("it is a command")
            };
            Box::pin(self.execute(command, envelope, reply)).await?;
            is_uploading = self.context.status.commits.has_urgent_pages();
        }
        self.flush_step(is_uploading).await?;
        let (now, is_resumable) = (self.context.machines.env.now(), self.has_resumable_memory());
        if let Guest::Running { tick_at, flushes, .. } = &mut self.guest
            && is_resumable
            && flushes.is_old(now)
        {
            *tick_at = (*tick_at).min(now + MAX_TICK_INTERVAL / 32);
        }
        Continue(())
    }

    /// Takes a save that may go ahead. A guest that writes faster than the bucket takes it has a
    /// flush due whenever a commit lands, and that would use up the room that the save waits for.
    fn take_ready_save(&self) -> Option<Box<Message>> {
        let (mailbox, commits) = (&self.context.mailbox, &self.context.status.commits);
        if !self.context.is_claimed() || mailbox.has(|it| it.priority() > Priority::Ordinary) {
            return None;
        }
        let room = [true, false].map(|it| commits.has_room(it));
        mailbox.take_if(|message| save_has_room(message, room) == Some(true))
    }

    async fn flush_step(&mut self, is_uploading: bool) -> Step {
        let (now, is_resumable) = (self.context.machines.env.now(), self.has_resumable_memory());
        let (gate, disk) = (self.gate_if_memory_can_be_flushed(now), self.spaces.disk.clone());
        let Guest::Running { tick_at, flushes, .. } = &mut self.guest else { return Continue(()) };
        let is_volume_quiet = flushes.is_volume_quiet(now, self.spaces.volume_writes());
        let is_urgent = is_resumable && flushes.is_urgent(now);
        let gate = gate.filter(|_| is_volume_quiet && (is_urgent || !flushes.is_resting(now)));
        if !(disk.needs_flush(now) || gate.is_some() && flushes.is_due(now)) {
            return Continue(());
        }
        // If the bucket delays one step, the next may be overdue as soon as that one lands.
        *tick_at = (*tick_at).min(now + MAX_TICK_INTERVAL / 32);
        if is_uploading {
            if disk.needs_flush_at_once(now) {
                self.flush_disk();
            }
            return Continue(());
        }
        let Some(gate) = gate.filter(|_| !disk.needs_flush_at_once(now)) else {
            self.flush_disk();
            return Continue(());
        };
        // A guest cannot pause while it waits for a page, which the bucket may be slow to give.
        if !(is_urgent || flushes.may_step(now)) || self.spaces.is_being_read() {
            return Continue(());
        }
        let max_pages = if is_urgent { MAX_URGENT_FLUSH_PAGES } else { MEMORY_STEP_PAGES };
        match self.flush_memory(&gate, max_pages, None, now + REQUEST_DEADLINE).await {
            Ok(contents) => {
                if is_urgent && matches!(contents, Contents::Staged(_)) {
                    self.flushes().note_too_much();
                }
                self.log_writer.submit(contents, Edit::None, None);
            }
            Err(Uncaptured::Refused(_)) => {}
            Err(Uncaptured::Crashed) => return self.recover(Loss::Crashed).await,
        }
        Continue(())
    }

    /// Whether a guest that flushes its memory runs, and a crash could resume older memory.
    fn has_resumable_memory(&self) -> bool {
        let record = self.context.status.record.lock();
        self.flushes_memory()
            && record.as_ref().is_some_and(|record| machine_of(record).saved.resume.is_some())
    }

    fn flushes_memory(&self) -> bool {
        matches!(&self.guest, Guest::Running { gate, .. } if gate.guest.flushes_memory())
    }

    /// Notes that the guest is leaving its last capture behind.
    pub(super) fn begin_run(&self) {
        if self.flushes_memory() {
            self.ownership.memory_age.begin_run(self.context.machines.env.now());
        }
    }

    /// A flush that a client has asked for. It does not wait for memory that must first be staged.
    pub(super) async fn flush(
        &mut self,
        call: Option<u64>,
        mut by: Instant,
        reply: Reply<Report>,
    ) -> Step {
        let (env, mut synced) = (self.context.machines.env.clone(), None);
        if let Guest::Running { gate, .. } = &self.guest {
            match self.sync_for_call(&gate.clone(), call, by).await {
                Ok(done) => by = synced.insert(done).by,
                Err(why) => return self.fail_to_save(why, reply).await,
            }
        }
        let began = synced.as_ref().map(|synced| synced.began);
        let memory = match self.gate_if_memory_can_be_flushed(env.now()) {
            Some(gate) => match self.flush_memory(&gate, MAX_URGENT_FLUSH_PAGES, began, by).await {
                Err(Uncaptured::Crashed) => {
                    return self.fail_to_save(Uncaptured::Crashed, reply).await;
                }
                outcome => outcome.ok(),
            },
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

    fn gate_if_memory_can_be_flushed(&self, now: Instant) -> Option<Arc<RequestGate>> {
        let Guest::Running { gate, .. } = &self.guest else { return None };
        let can_be = gate.guest.flushes_memory()
            && !self.spaces.is_volume_stalled()
            && self.context.lease.is_live()
            && self.context.status.commits.admits_memory_flush(now);
        can_be.then(|| gate.clone())
    }

    /// Captures the guest and lets it run on, if it pauses `by` then. But if it has changed over
    /// `max_pages` of memory, this only returns that many to be staged.
    async fn flush_memory(
        &mut self,
        gate: &Arc<RequestGate>,
        max_pages: usize,
        sync_began: Option<Instant>,
        by: Instant,
    ) -> Result<Contents, Uncaptured> {
        let (env, memory) = (self.context.machines.env.clone(), self.spaces.memory.clone());
        let outcome = match self.copy_ahead(gate, max_pages).await {
            Ok(true) => {
                self.mark_if_busy().await;
                self.capture_between_requests(gate, sync_began, by).await
            }
            Ok(false) => Ok(Contents::Staged(memory.freeze().step(max_pages))),
            Err(why) => Err(why),
        };
        let pages = match &outcome {
            Ok(Contents::Staged(step)) => step.unsaved_pages(),
            _ => memory.unsaved_pages(),
        };
        let flushes = self.flushes();
        match &outcome {
            Ok(Contents::Staged(_)) => flushes.note_staged(env.now(), pages, memory.pages()),
            Ok(_) => flushes.note_saved(env.now(), pages),
            Err(_) => flushes.note_failure(env.now()),
        }
        outcome
    }

    /// Does what can be done while the guest runs, and says whether the rest is little.
    async fn copy_ahead(&self, gate: &RequestGate, max_pages: usize) -> Result<bool, Uncaptured> {
        let copying = async {
            // A guest stays paused until its volume is durable.
            let env = &self.context.machines.env;
            let settled = env.timeout(VOLUME_STALLED_AFTER, self.spaces.settle_volume()).await;
            settled.map_err(GuestError::unavailable)?;
            let room = max_pages.saturating_sub(self.spaces.memory.unsaved_pages());
            gate.guest.copy_ahead(room).await
        };
        let copied = self.unless_preempted(Priority::Ordinary, self.while_flushing(copying)).await;
        copied.map_err(Uncaptured::Refused)?.map_err(|error| self.uncaptured(error))
    }

    /// A request that is part of the saved memory would be served again after a crash. So those
    /// that are quick are let finish first, and new ones wait.
    pub(super) async fn capture_between_requests(
        &mut self,
        gate: &Arc<RequestGate>,
        sync_began: Option<Instant>,
        by: Instant,
    ) -> Result<Contents, Uncaptured> {
        let env = self.context.machines.env.clone();
        let closed = env.now();
        gate.close_until_all_are(FLUSH_GRACE).await;
        let by = by.min(env.now() + FLUSH_PAUSE_TIMEOUT);
        let captured = match self.begin_pause(gate, by).await {
            Ok(pause) => self.capture(gate, pause, by, Purpose::Flush).await,
            Err(why) => Err(why),
        };
        gate.reopen();
        metrics::histogram!("roost_flush_pause_seconds").record(env.now() - closed);
        let (mut capture, pause) = captured?;
        self.mark_unless_synced(&mut capture, gate, sync_began);
        self.resume(gate, pause);
        Ok(Contents::All(capture))
    }

    pub(super) fn flushes(&mut self) -> &mut FlushSchedule {
        let Guest::Running { flushes, .. } = &mut self.guest else {
            unreachable!("only a running guest is flushed")
        };
        flushes
    }

    fn flush_disk_if_due(&self) {
        let (disk, now) = (&self.spaces.disk, self.context.machines.env.now());
        // The guest is being waited for, and so its memory is probably about to be saved.
        let may_wait = self.flushes_memory();
        if disk.needs_flush_at_once(now) || !may_wait && disk.needs_flush(now) {
            self.flush_disk();
        }
    }

    /// Queues the root disk alone, unless an earlier moment of it has yet to land.
    pub(super) fn flush_disk(&self) {
        if self.spaces.disk.is_dirty() && !self.spaces.disk.is_being_flushed() {
            self.log_writer.submit(Contents::Disk(self.spaces.disk.freeze()), Edit::None, None);
        }
    }

    /// Waits for the guest to do `work`, and meanwhile flushes its root disk whenever that is due.
    pub(super) async fn while_flushing<T>(&self, work: impl Future<Output = T>) -> T {
        let mut work = std::pin::pin!(work);
        loop {
            tokio::select! {
                biased;
                done = &mut work => return done,
                () = self.context.machines.env.sleep(BUSY_GUEST_INTERVAL) => {}
            }
            // A host that is leaving may be killed while it waits, and should then lose least.
            if self.context.machines.is_leaving() {
                self.flush_disk();
            } else {
                self.flush_disk_if_due();
            }
        }
    }
}
