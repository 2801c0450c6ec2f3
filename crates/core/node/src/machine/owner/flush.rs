//! Flushing a running machine, which bounds what a crash can lose.
//!
//! Saved memory is resumed only with the very disks that it was saved with, so a flush of the root
//! disk alone voids it. For a guest that writes to its disk unasked, a flush therefore saves both.
//! If much memory has changed it is first *staged*: uploaded in steps while the guest runs, as in a
//! live migration. The root disk never waits long for that, and goes alone if it must.

use std::ops::ControlFlow::Continue;
use std::sync::Arc;

use roost_driver::GuestError;
use roost_types::Instant;
use roost_types::tuning::REQUEST_DEADLINE;

use super::capture::{Purpose, Uncaptured};
use super::execute::answer;
use super::flush_schedule::FlushSchedule;
use super::roll_back::Loss;
use super::{Guest, Owner, Step};
use crate::calls::{Priority, Report};
use crate::machine::gate::RequestGate;
use crate::machine::log_writer::{Contents, Edit};
use crate::machine::message::Reply;
use crate::tuning::machine::{
    BUSY_GUEST_INTERVAL, FLUSH_GRACE, FLUSH_PAUSE_TIMEOUT, MAX_ASKED_FLUSH_PAGES,
    MAX_TICK_INTERVAL, MEMORY_STEP_PAGES, VOLUME_STALLED_AFTER,
};

impl Owner<'_> {
    /// Takes the next step of a periodic flush, if one is due.
    pub(super) async fn flush_if_due(&mut self) -> Step {
        let now = self.context.machines.env.now();
        let (gate, disk) = (self.gate_if_memory_can_be_flushed(now), self.spaces.disk.clone());
        let Guest::Running { tick_at, flushes, .. } = &mut self.guest else { return Continue(()) };
        let is_volume_quiet = flushes.is_volume_quiet(now, self.spaces.volume_writes());
        let gate = gate.filter(|_| is_volume_quiet && !flushes.is_resting(now));
        if !(disk.needs_flush(now) || gate.is_some() && flushes.is_due(now)) {
            return Continue(());
        }
        // If the bucket delays one step, the next may be overdue as soon as that one lands.
        *tick_at = (*tick_at).min(now + MAX_TICK_INTERVAL / 32);
        let Some(gate) = gate.filter(|_| !disk.needs_flush_at_once(now)) else {
            self.flush_disk();
            return Continue(());
        };
        // A guest cannot pause while it waits for a page, which the bucket may be slow to give.
        if self.context.status.commits.has_urgent_pages()
            || !flushes.may_step(now)
            || self.spaces.is_being_read()
        {
            return Continue(());
        }
        match self.flush_memory(&gate, MEMORY_STEP_PAGES, now + REQUEST_DEADLINE).await {
            Ok(contents) => self.log_writer.submit(contents, Edit::None, None),
            Err(Uncaptured::Refused(_)) => {}
            Err(Uncaptured::Crashed) => return self.recover(Loss::Crashed).await,
        }
        Continue(())
    }

    /// A flush that a client has asked for. It does not wait for memory that must first be staged.
    pub(super) async fn flush(&mut self, by: Instant, reply: Reply<Report>) -> Step {
        let env = self.context.machines.env.clone();
        if let Guest::Running { gate, .. } = &self.guest {
            let writing = env.timeout_at(by, gate.guest.flush_caches());
            let written =
                self.unless_preempted(Priority::Ordinary, self.while_flushing(writing)).await;
            match written {
                Ok(Ok(Ok(()))) => {}
                Ok(Ok(Err(_gone))) => return self.fail_to_save(Uncaptured::Crashed, reply).await,
                Ok(Err(_late)) => return answer(reply, Err(self.too_busy())),
                Err(preempted) => return answer(reply, Err(preempted)),
            }
        }
        let memory = match self.gate_if_memory_can_be_flushed(env.now()) {
            Some(gate) => match self.flush_memory(&gate, MAX_ASKED_FLUSH_PAGES, by).await {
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
        self.log_writer.submit(contents, Edit::None, Some(reply));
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
        by: Instant,
    ) -> Result<Contents, Uncaptured> {
        let (env, memory) = (self.context.machines.env.clone(), self.spaces.memory.clone());
        let outcome = match self.copy_ahead(gate, max_pages).await {
            Ok(true) => self.capture_between_requests(gate, by).await,
            Ok(false) => Ok(Contents::Staged(memory.freeze())),
            Err(why) => Err(why),
        };
        let (flushes, pages) = (self.flushes(), memory.unsaved_pages());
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
        by: Instant,
    ) -> Result<Contents, Uncaptured> {
        let env = self.context.machines.env.clone();
        let closed = env.now();
        gate.close_until_all_are(FLUSH_GRACE).await;
        let by = by.min(env.now() + FLUSH_PAUSE_TIMEOUT);
        let captured = self.capture(gate, by, Purpose::Flush).await;
        gate.reopen();
        metrics::histogram!("roost_flush_pause_seconds").record(env.now() - closed);
        let (capture, pause) = captured?;
        self.resume(gate, pause);
        Ok(Contents::All(capture))
    }

    fn flushes(&mut self) -> &mut FlushSchedule {
        let Guest::Running { flushes, .. } = &mut self.guest else {
            unreachable!("only a running guest is flushed")
        };
        flushes
    }

    fn flush_disk_if_due(&self) {
        let (disk, now) = (&self.spaces.disk, self.context.machines.env.now());
        // The guest is being waited for, and so its memory is probably about to be saved.
        let may_wait =
            matches!(&self.guest, Guest::Running { gate, .. } if gate.guest.flushes_memory());
        if disk.needs_flush_at_once(now) || !may_wait && disk.needs_flush(now) {
            self.flush_disk();
        }
    }

    fn flush_disk(&self) {
        if !self.context.status.commits.has_urgent_pages() {
            self.log_writer.submit(Contents::Disk(self.spaces.disk.freeze()), Edit::None, None);
        }
    }

    /// Waits for the guest to do `work`, for which it may first need room on its root disk.
    pub(super) async fn while_flushing<T>(&self, work: impl Future<Output = T>) -> T {
        let mut work = std::pin::pin!(work);
        loop {
            tokio::select! {
                biased;
                done = &mut work => return done,
                () = self.spaces.disk.filling() => {}
                () = self.context.machines.env.sleep(BUSY_GUEST_INTERVAL) => {}
            }
            // A host that is leaving may be killed while it waits, and should then lose least.
            if self.context.machines.is_leaving() && self.spaces.disk.is_dirty() {
                self.flush_disk();
            } else {
                self.flush_disk_if_due();
            }
        }
    }
}
