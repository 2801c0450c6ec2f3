//! Saving a running guest's state, to put it to sleep or to keep a snapshot of it.
//!
//! No time limit ends a guest. If one has not paused in time, the capture is abandoned and the
//! guest carries on with all that it had.

use std::ops::ControlFlow::Continue;
use std::sync::Arc;

use bytes::Bytes;
use futures::FutureExt;
use roost_driver::GuestError;
use roost_types::tuning::SHORT_PAUSE;
use roost_types::{Code, Env, Instant};
use tokio::sync::OwnedMutexGuard;

use super::reasons::Found;
use super::roll_back::Loss;
use super::{Guest, Owner, Step};
use crate::calls::{Command, Report, RouteError};
use crate::machine::gate::RequestGate;
use crate::machine::log_writer::{Capture, Contents, Edit, Reply};
use crate::machine::phase::{Phase, SaveFor, SaveStep};
use crate::machine::stopped_guest::StoppedGuest;
use crate::tuning::machine::{CONTINUE_PROCESS_AFTER, IDLE_PAUSE_TIMEOUT, SNAPSHOT_GRACE};
use crate::tuning::routing::NETWORK_DELAY;

/// A save of a running guest, as it passes from step to step.
pub(super) struct Save {
    pub gate: Arc<RequestGate>,
    pub purpose: SaveFor,
    /// When the guest must have paused. A step that moves data puts that off.
    pub by: Instant,
    /// The disks have every write that was made before this, unless the guest `is_hung`.
    pub sync_began: Instant,
    /// Whether the guest is taken though it has not synced, or has not parked. Some files may then be in its
    /// memory alone, and it must run again before it is copied.
    pub is_hung: bool,
}

/// Why a guest's state was not taken.
pub(super) enum Uncaptured {
    /// The guest carries on, and this is what to tell whoever asked.
    Refused(RouteError),
    /// The guest carries on, since a request has come for it during its idle sleep.
    Unwanted,
    Crashed,
}

impl From<RouteError> for Uncaptured {
    fn from(refusal: RouteError) -> Self {
        Self::Refused(refusal)
    }
}

/// Counts a save that was given up while it waited for its guest.
pub(super) fn abandoned(refusal: RouteError) -> Uncaptured {
    metrics::counter!("roost_captures_abandoned_total").increment(1);
    refusal.into()
}

/// Held from before a guest is asked to pause until it has been resumed.
pub(super) type Pause = OwnedMutexGuard<()>;

type Captured = (Box<Capture>, Pause);

impl Owner<'_> {
    /// A save of the running guest, if there is one.
    pub(super) fn new_save(&self, purpose: SaveFor, by: Instant) -> Option<Save> {
        let gate = self.gate()?.clone();
        Some(Save { gate, purpose, by, sync_began: Instant::default(), is_hung: false })
    }

    /// Ends the guest, if there is one and it pauses `by` then, and queues its state.
    pub(super) async fn sleep(&mut self, why: SaveFor, by: Instant) -> Result<(), Uncaptured> {
        self.drop_paused_guest().await;
        let Some(mut save) = self.new_save(why, by) else { return Ok(()) };
        self.continue_if_holding_up_a_drain(&save);
        self.make_room(&mut save).await?;
        self.sync(&mut save, SaveStep::Syncing).await?;
        self.stop_running(&mut save).await
    }

    /// A drain or an exit would wait for ever for a process that has been stopped on the host.
    fn continue_if_holding_up_a_drain(&mut self, save: &Save) {
        let now = self.env.now();
        if matches!(save.purpose, SaveFor::Move | SaveFor::Departure)
            && self.context.machines.is_draining()
            && now >= *self.run().leaving_since.get_or_insert(now) + CONTINUE_PROCESS_AFTER
        {
            save.gate.guest.continue_process();
        }
    }

    /// Captures a running guest that has synced, and queues its state. The guest then ends, unless it
    /// is idle and may be kept frozen.
    pub(super) async fn stop_running(&mut self, save: &mut Save) -> Result<(), Uncaptured> {
        let is_kept = save.purpose.may_pause() && self.may_pause();
        let (began, is_idle) = (self.env.now(), save.purpose == SaveFor::Idleness);
        let note_pause = |env: &Env| {
            if is_idle {
                metrics::histogram!("roost_sleep_pause_seconds").record(env.now() - began);
            }
        };
        let captured = self.close_and_capture(save).await.inspect_err(|_| note_pause(&self.env));
        let (mut capture, _pause) = captured.inspect_err(|_| save.gate.reopen())?;
        save.gate.close(NETWORK_DELAY).await;
        (capture.is_sleep, capture.drops_timeout) = (true, save.purpose == SaveFor::Pause);
        capture.is_asked_for = save.purpose.is_clients_suspend();
        capture.kept_alarms_unix_ms = self.kept_alarms_unix_ms();
        capture.drops_timeout |= capture.keeps_running && self.timer.is_unset();
        self.wake_at = capture.keeps_running.then(|| self.env.now());
        self.history.note_sleep(self.env.now());
        // A program that never stops writing would otherwise have it run for every save.
        if matches!(save.purpose, SaveFor::SleepAgain { .. }) {
            capture.guest.resume.put_sync_off();
        }
        let resume = capture.guest.resume.clone();
        let is_frozen = is_kept && self.freeze(&save.gate, &resume).await;
        // The phase changes only after this, so the machine never seems asleep before it is saved.
        self.log_writer.submit(Contents::All(capture), Edit::None, None);
        if !is_frozen {
            self.guest = Guest::Gone(Some(resume));
            save.gate.kill_guest().await;
        }
        note_pause(&self.env);
        metrics::counter!("roost_sleeps_total").increment(1);
        Ok(())
    }

    /// Lets the requests in the guest finish, cuts off the rest, and captures it.
    async fn close_and_capture(&mut self, save: &mut Save) -> Result<Captured, Uncaptured> {
        let (held, gate) = (self.finish_requests(save).await?, save.gate.clone());
        // The guest is left at least as long to pause as its requests had to finish.
        let grace = IDLE_PAUSE_TIMEOUT.min(save.by - self.env.now()) / 2;
        gate.suspension.set(save.purpose.is_clients_suspend());
        let closing = gate.close(grace.saturating_sub(held));
        self.step(Phase::Saving(save.purpose, SaveStep::ClosingGate), closing).await?;
        // This is asked only now, since the last request may have started a job.
        let is_hosts_wish = matches!(save.purpose, SaveFor::Move | SaveFor::Departure);
        let must_ask =
            is_hosts_wish && !save.is_hung && self.reason_to_run(Found::Nothing).is_none();
        let found = if must_ask { Found::by_asking(&gate).await } else { Found::Nothing };
        let reason = self.reason_to_run(found);
        // Only a resume undoes a hang-up, and only the holder of the pause makes one.
        let pause = self.begin_pause(save).await?;
        let held = self.connections_to_hold(&gate).filter(|_| save.purpose.may_pause());
        let is_holding = held.inspect(|it| it.hold()).map(|it| it.are_held());
        let has_cut_clients_off = is_holding.is_none() && gate.is_in_use() & gate.guest.hang_up();
        let after_hang_up = |why| match why {
            Uncaptured::Refused(RouteError::Failed(error)) if has_cut_clients_off => {
                Uncaptured::Refused(RouteError::Failed(error.after_possible_effect()))
            }
            why => why,
        };
        // The gate was open for the first sync, so that a slow one would hold no request up.
        if !save.is_hung
            && (gate.was_used_since(save.sync_began) || is_holding.is_some())
            && let Err(why) = self.sync(save, SaveStep::SyncingAgain).await
        {
            self.resume(&gate, pause);
            return Err(after_hang_up(why));
        }
        let (mut capture, pause) = self.capture(save, pause).await.map_err(after_hang_up)?;
        // The second sync and the capture too may have found it hung.
        let reason = if save.is_hung {
            self.reason_to_run(Found::Hung)
        } else {
            reason.filter(|_| is_hosts_wish)
        };
        capture.keeps_running = reason.is_some() || is_holding == Some(true);
        Ok((capture, pause))
    }

    /// Commits the present state for `command` to keep. A guest pauses only while it is captured.
    pub(super) async fn snapshot(
        &mut self,
        command: Command,
        call: Option<u64>,
        by: Instant,
        reply: Reply<Report>,
    ) -> Step {
        let Some(mut save) = self.new_save(SaveFor::Snapshot, by) else {
            let (edit, reply) = self.keep_moment(command, reply);
            self.log_writer.submit(Contents::None, edit, Some(reply));
            return Continue(());
        };
        let captured = async {
            self.make_room(&mut save).await?;
            self.sync_for_call(&mut save, call).await?;
            self.mark_if_busy().await;
            let closing = save.gate.close_until_all_are(SNAPSHOT_GRACE);
            // The guest is left at least as long to pause as its requests had to finish.
            let closing = self.env.timeout((save.by - self.env.now()) / 2, closing);
            let closed =
                self.step(Phase::Saving(save.purpose, SaveStep::ClosingGate), closing).await;
            let _ = closed.inspect_err(|_| save.gate.reopen())?;
            self.capture_and_reopen(&mut save).await
        };
        let captured = match captured.await {
            Ok(captured) => captured,
            Err(why) => return self.fail_to_save(why, reply).await,
        };
        let mut edits = vec![self.keep_moment(command, reply)];
        let phase = Phase::Saving(save.purpose, SaveStep::Captured { sync_began: save.sync_began });
        while let Some((command, envelope, reply)) = self.next_to_join(phase.clone()) {
            match self.accept(&command, &envelope) {
                Ok(()) => edits.push(self.keep_moment(command, reply)),
                Err(refusal) => drop(reply.send(Err(refusal))),
            }
        }
        let (mut contents, now) = (Some(self.run_on(&save, captured)), self.env.now());
        self.run().flushes.note_saved(now, 0);
        for (edit, reply) in edits {
            self.log_writer.submit(contents.take().unwrap_or(Contents::None), edit, Some(reply));
        }
        Continue(())
    }

    /// Captures a guest that is to run on. Its gate has been closed, since a request that is part of the
    /// memory would be served again wherever that is resumed.
    pub(super) async fn capture_and_reopen(
        &mut self,
        save: &mut Save,
    ) -> Result<Captured, Uncaptured> {
        let captured = match self.begin_pause(save).await {
            Ok(pause) => self.capture(save, pause).await,
            Err(why) => Err(why),
        };
        save.gate.reopen();
        captured
    }

    /// The edit by which `command` keeps this moment, in which no guest runs, and whom to answer.
    fn keep_moment(&self, command: Command, reply: Reply<Report>) -> (Edit, Reply<Report>) {
        self.show();
        match command {
            Command::Checkpoint { id } => (Edit::Checkpoint(id), reply),
            Command::Share { .. } => (Edit::Share(None), reply),
            Command::ShareWithVolume { checkpoint } => self.share_volume(checkpoint, reply),
            _ => unreachable!("it asks for a snapshot"),
        }
    }

    /// Resumes a guest that has been captured.
    pub(super) fn run_on(&self, save: &Save, (capture, pause): Captured) -> Contents {
        self.resume(&save.gate, pause);
        Contents::All(capture)
    }

    /// Tells the caller that nothing was saved, and recovers if the guest has crashed.
    pub(super) async fn fail_to_save(&mut self, why: Uncaptured, reply: Reply<Report>) -> Step {
        let crashed = || format!("machine {} crashed before it could be saved", self.context.name);
        drop(reply.send(Err(match &why {
            Uncaptured::Refused(refusal) => refusal.clone(),
            Uncaptured::Unwanted => self.not_saved("it has a request"),
            Uncaptured::Crashed => RouteError::Failed(Code::Interrupted.because(crashed())),
        })));
        self.end_save(Err(why)).await
    }

    /// Leaves the phases of a save, and recovers if the guest has crashed in it.
    pub(super) async fn end_save(&mut self, outcome: Result<(), Uncaptured>) -> Step {
        if let Err(Uncaptured::Crashed) = outcome {
            return self.recover(Loss::Crashed).await;
        }
        self.settle();
        Continue(())
    }

    /// Waits until the guest has been resumed from its last pause.
    pub(super) async fn begin_pause(&self, save: &Save) -> Result<Pause, Uncaptured> {
        let locking = self.env.timeout_at(save.by, save.gate.pauses.clone().lock_owned());
        let locked = self.step(Phase::Saving(save.purpose, SaveStep::AwaitingResume), locking);
        locked.await.and_then(|locked| locked.map_err(|_| self.too_busy())).map_err(abandoned)
    }

    /// Pauses the guest and takes its state. The guest stays paused only if this succeeds.
    pub(super) async fn capture(
        &mut self,
        save: &mut Save,
        pause: Pause,
    ) -> Result<Captured, Uncaptured> {
        let phase = Phase::Saving(save.purpose, SaveStep::Capturing);
        let stopping = async {
            self.await_volume(save).await?;
            let taken = self.step(phase, self.pause_and_copy(save)).await??;
            if save.purpose == SaveFor::Idleness && self.has_waiting_request() {
                return Err(Uncaptured::Unwanted);
            }
            let too_large = || self.not_saved("its device state is too large").into();
            let synced_at = (!save.is_hung).then_some(save.sync_began);
            StoppedGuest::new(&save.gate, &self.spaces, taken, synced_at).ok_or_else(too_large)
        };
        let guest = match stopping.await {
            Ok(guest) => guest,
            Err(why) => {
                self.resume(&save.gate, pause);
                return Err(if let Uncaptured::Refused(it) = why { abandoned(it) } else { why });
            }
        };
        save.is_hung |= guest.resume.is_unparked;
        self.provenance = guest.provenance.clone();
        let is_first = std::mem::take(&mut self.run().has_new_memory);
        Ok((Capture::new(&self.spaces, guest, is_first), pause))
    }

    pub(super) fn has_waiting_request(&self) -> bool {
        self.context
            .mailbox
            .has(|it| it.command().is_none() && it.starts_guest() && !it.is_abandoned())
    }

    /// Commits what a guest has written to its volume since its sync. QEMU's stop would wait for that too,
    /// but cannot be given up, and so would leave the guest stopped throughout an outage.
    async fn await_volume(&self, save: &Save) -> Result<(), Uncaptured> {
        let mut settling = std::pin::pin!(self.spaces.settle_volume());
        if !save.gate.guest.has_caches() || settling.as_mut().now_or_never().is_some() {
            return Ok(());
        }
        let phase = Phase::Saving(save.purpose, SaveStep::AwaitingVolume);
        let settled = self.step(phase, self.env.timeout_at(save.by, settling)).await?;
        // If the volume has failed, so will the capture's commit.
        let waits = |_| self.not_saved("its guest's writes are waiting for the bucket").into();
        settled.map(drop).map_err(waits)
    }

    /// Returns the guest's device state, and whether it has parked as well as it can.
    async fn pause_and_copy(&self, save: &Save) -> Result<(Bytes, bool), Uncaptured> {
        let (guest, by) = (&save.gate.guest, save.by);
        let (env, copied) = (&self.env, self.spaces.memory.writes());
        let mut capturing = std::pin::pin!(async {
            loop {
                let captured = match save.purpose {
                    SaveFor::Flush => guest.capture_briefly().await.map(|it| (it, true)),
                    SaveFor::Move | SaveFor::Departure => guest.capture_anyway().await,
                    _ => guest.capture().await.map(|it| (it, true)),
                };
                match captured {
                    Err(error) if error.is_retryable() && env.now() < by => {
                        env.sleep(SHORT_PAUSE).await;
                    }
                    captured => return captured,
                }
            }
        });
        let captured = match env.timeout_at(by, &mut capturing).await {
            Ok(captured) => captured,
            // The guest has paused, and only the host's own work is left, however slow that is.
            Err(_) if self.spaces.memory.writes() != copied => capturing.await,
            Err(_) => return Err(Uncaptured::Refused(self.too_busy())),
        };
        captured.map_err(|error| self.uncaptured(error))
    }

    pub(super) fn uncaptured(&self, error: GuestError) -> Uncaptured {
        match error {
            GuestError::Gone => Uncaptured::Crashed,
            error => Uncaptured::Refused(self.not_saved(error)),
        }
    }

    /// Lets the guest run on. The actor does not wait, since a guest may be slow at this too.
    pub(super) fn resume(&self, gate: &RequestGate, pause: Pause) {
        self.recovery().begin_run(&*gate.guest, self.env.now());
        let guest = gate.guest.clone();
        let mut resuming = Box::pin(async move {
            tokio::select! {
                biased;
                () = guest.exited() => {}
                // It fails only for a guest that has ended, which the actor sees for itself.
                _ = guest.resume() => {}
            }
            drop(pause);
        });
        // The gate is reopened next, so the guest has to take connections by then.
        if resuming.as_mut().now_or_never().is_none() {
            self.env.spawn(resuming);
        }
    }

    pub(super) fn too_busy(&self) -> RouteError {
        self.not_saved("its guest is busy. If it has hung, reboot the machine with `force`")
    }

    pub(super) fn not_saved(&self, why: impl std::fmt::Display) -> RouteError {
        let why =
            format!("machine {} was not saved, and is still running: {why}", self.context.name);
        RouteError::Failed(Code::Unavailable.because(why))
    }
}
