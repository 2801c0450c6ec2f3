//! Saving a running guest's state, to put it to sleep or to keep a snapshot of it.
//!
//! No time limit ends a guest. If one has not paused in time, the capture is abandoned and the
//! guest carries on with all that it had.

use std::ops::ControlFlow::Continue;
use std::sync::Arc;

use bytes::Bytes;
use roost_driver::GuestError;
use roost_fence::record::Resume;
use roost_types::tuning::SHORT_PAUSE;
use roost_types::{Code, Instant};
use tokio::sync::OwnedMutexGuard;

use super::roll_back::Loss;
use super::sync::{SyncFor, Synced};
use super::{Guest, Owner, Step};
use crate::calls::{Command, Priority, Report, RouteError};
use crate::machine::gate::RequestGate;
use crate::machine::log_writer::{Capture, Contents, Edit};
use crate::machine::message::{Message, Reply};
use crate::tuning::machine::IDLE_PAUSE_TIMEOUT;
use crate::tuning::routing::NETWORK_DELAY;

/// Why a guest's state was not taken.
pub(super) enum Uncaptured {
    /// The guest carries on, and this is what to tell whoever asked.
    Refused(RouteError),
    Crashed,
}

/// Why a guest is captured.
#[derive(Clone, Copy)]
pub(super) enum Purpose {
    /// For a sleep, a checkpoint or a fork.
    Save,
    Flush,
}

/// Held from before a guest is asked to pause until it has been resumed.
pub(super) type Pause = OwnedMutexGuard<()>;

impl Owner<'_> {
    /// Ends the guest, if there is one and it pauses `by` then, and queues its state. Returns
    /// whether it was too hung to sync, which a client's suspend never allows.
    pub(super) async fn sleep(
        &mut self,
        purpose: SyncFor,
        by: Instant,
    ) -> Result<bool, Uncaptured> {
        self.drop_paused_guest().await;
        let Guest::Running { gate, .. } = &self.guest else { return Ok(false) };
        let room = self.make_room(gate, purpose, by).await?;
        let mut synced = self.sync(gate, purpose, room.by).await?;
        self.stop_running(&mut synced, false).await.map(|()| synced.is_hung)
    }

    /// Captures a running guest that has `synced`, and queues its state. The guest then ends, unless
    /// it `is_kept`.
    pub(super) async fn stop_running(
        &mut self,
        synced: &mut Synced,
        is_kept: bool,
    ) -> Result<(), Uncaptured> {
        let Guest::Running { gate, .. } = &self.guest else { return Ok(()) };
        let (gate, machines) = (gate.clone(), self.context.machines.clone());
        let captured = self.close_and_capture(&gate, synced).await;
        let (mut capture, _pause) = captured.inspect_err(|_| gate.reopen())?;
        gate.close(NETWORK_DELAY).await;
        (capture.is_sleep, capture.drops_timeout) = (true, synced.purpose == SyncFor::Pause);
        capture.is_asked_for = matches!(synced.purpose, SyncFor::Save | SyncFor::Pause);
        if synced.is_hung {
            self.mark_unsynced(&mut capture);
        }
        // A hung guest must not be left asleep, since its disks may lack some of its files.
        capture.keeps_running |= synced.is_hung;
        capture.drops_timeout |= capture.keeps_running && self.timer.is_unset();
        self.wake_at = capture.keeps_running.then(|| machines.env.now());
        self.history.note_sleep(machines.env.now());
        if !(is_kept && self.freeze(&gate, &capture.resume).await) {
            self.guest = Guest::Gone(Some(capture.resume.clone()));
            gate.kill_guest().await;
        }
        // The commit is counted first, so that the machine never seems asleep before it is saved.
        self.log_writer.submit(Contents::All(capture), Edit::None, None);
        machines.set_gate(&self.context.status, None);
        metrics::counter!("roost_sleeps_total").increment(1);
        Ok(())
    }

    /// Lets the requests in the guest finish, cuts off the rest, and captures it.
    async fn close_and_capture(
        &mut self,
        gate: &Arc<RequestGate>,
        synced: &mut Synced,
    ) -> Result<(Box<Capture>, Pause), Uncaptured> {
        let held = self.finish_requests(gate, synced).await?;
        // The guest is left at least as long to pause as its requests had to finish.
        let grace = IDLE_PAUSE_TIMEOUT.min(synced.by - self.context.machines.env.now()) / 2;
        let closing = gate.close(grace.saturating_sub(held));
        let closed = self.unless_preempted(Priority::Ordinary, closing).await;
        closed.map_err(Uncaptured::Refused)?;
        // This is asked only now, since the last request may have started a job.
        let is_hosts_wish = matches!(synced.purpose, SyncFor::Move | SyncFor::Departure);
        let must_run = is_hosts_wish && !synced.is_hung && self.must_stay_awake(gate).await;
        // Only a resume undoes a hang-up, and only the holder of the pause makes one.
        let pause = self.begin_pause(gate, synced.by).await?;
        let has_cut_clients_off = gate.is_in_use() & gate.guest.hang_up();
        let after_hang_up = |why| match why {
            Uncaptured::Refused(RouteError::Failed(error)) if has_cut_clients_off => {
                Uncaptured::Refused(RouteError::Failed(error.after_possible_effect()))
            }
            why => why,
        };
        // The gate was open for the first sync, so that a slow one would hold no request up.
        if !synced.is_hung && gate.was_used_since(synced.began) {
            match self.sync(gate, synced.purpose, synced.by).await {
                Ok(again) => synced.replace_with(again),
                Err(why) => {
                    self.resume(gate, pause);
                    return Err(after_hang_up(why));
                }
            }
        }
        let captured = self.capture(gate, pause, synced.by, Purpose::Save).await;
        let (mut capture, pause) = captured.map_err(after_hang_up)?;
        capture.keeps_running = must_run;
        Ok((capture, pause))
    }

    /// Commits the present state together with `edit`. A guest pauses only while it is captured.
    pub(super) async fn snapshot(
        &mut self,
        edit: Edit,
        call: Option<u64>,
        by: Instant,
        reply: Reply<Report>,
    ) -> Step {
        let Guest::Running { gate, .. } = &self.guest else {
            self.log_writer.submit(Contents::None, edit, Some(reply));
            return Continue(());
        };
        let gate = gate.clone();
        let captured = async {
            let way = self.make_way_for_disk(&gate, by).await?;
            let room = self.make_room(&gate, SyncFor::Save, way.by).await?;
            let synced = self.sync_for_call(&gate, call, room.by).await?;
            self.mark_if_busy().await;
            let pause = self.begin_pause(&gate, synced.by).await?;
            Ok((self.capture(&gate, pause, synced.by, Purpose::Save).await?, synced.began))
        };
        let ((mut capture, pause), began) = match captured.await {
            Ok(captured) => captured,
            Err(why) => return self.fail_to_save(why, reply).await,
        };
        self.mark_unless_synced(&mut capture, &gate, Some(began));
        self.resume(&gate, pause);
        let now = self.context.machines.env.now();
        self.flushes().note_saved(now, 0);
        self.log_writer.submit(Contents::All(capture), edit, Some(reply));

        // The capture serves every call that was already waiting when its sync began.
        let shares_it = |message: &Message| {
            matches!(message, Message::Command { command, envelope, .. }
                if envelope.arrived < began && snapshot_edit(command).is_some())
        };
        while let Some(message) = self.context.mailbox.take_if(shares_it) {
            let Message::Command { command, envelope, reply } = *message else {
                unreachable!("it is a command")
            };
            let edit = snapshot_edit(&command).expect("it asks for a snapshot");
            match self.validate(&command, &envelope).and_then(|()| self.begin(&envelope)) {
                Ok(()) => self.log_writer.submit(Contents::None, edit, Some(reply)),
                Err(refusal) => drop(reply.send(Err(refusal))),
            }
        }
        Continue(())
    }

    /// Tells the caller that nothing was saved, and recovers if the guest has crashed.
    pub(super) async fn fail_to_save(&mut self, why: Uncaptured, reply: Reply<Report>) -> Step {
        match why {
            Uncaptured::Refused(refusal) => {
                drop(reply.send(Err(refusal)));
                Continue(())
            }
            Uncaptured::Crashed => {
                let why = format!("machine {} crashed before it could be saved", self.context.name);
                drop(reply.send(Err(RouteError::Failed(Code::Interrupted.because(why)))));
                self.recover(Loss::Crashed).await
            }
        }
    }

    /// Waits until the guest has been resumed from its last pause.
    pub(super) async fn begin_pause(
        &self,
        gate: &RequestGate,
        by: Instant,
    ) -> Result<Pause, Uncaptured> {
        let locking = self.context.machines.env.timeout_at(by, gate.pauses.clone().lock_owned());
        let locked = self.unless_preempted(Priority::Ordinary, self.while_flushing(locking)).await;
        locked.and_then(|locked| locked.map_err(|_| self.too_busy())).map_err(|refusal| {
            metrics::counter!("roost_captures_abandoned_total").increment(1);
            Uncaptured::Refused(refusal)
        })
    }

    /// Pauses the guest and takes its state. The guest stays paused only if this succeeds.
    pub(super) async fn capture(
        &mut self,
        gate: &Arc<RequestGate>,
        pause: Pause,
        by: Instant,
        purpose: Purpose,
    ) -> Result<(Box<Capture>, Pause), Uncaptured> {
        let capturing = self.while_flushing(self.pause_and_copy(gate, by, purpose));
        let devices = self.unless_preempted(Priority::Ordinary, capturing).await;
        let devices = devices.unwrap_or_else(|preempted| Err(Uncaptured::Refused(preempted)));
        let too_large = || Uncaptured::Refused(self.not_saved("its device state is too large"));
        match devices.and_then(|it| self.spaces.store_devices(it).ok_or_else(too_large)) {
            Ok(devices) => {
                let Guest::Running { has_new_memory, .. } = &mut self.guest else {
                    unreachable!("only a running guest is captured")
                };
                let (volume_writes, shape) = (self.spaces.volume_writes(), self.spaces.shape);
                let resume = Resume::new(devices, volume_writes, shape);
                let is_first = std::mem::take(has_new_memory);
                let runs = self.ownership.memory_age.capture(self.context.machines.env.now());
                let platform = gate.guest.platform();
                let capture = Capture::new(&self.spaces, runs, resume, platform, is_first);
                Ok((capture, pause))
            }
            Err(why) => {
                if matches!(why, Uncaptured::Refused(_)) {
                    metrics::counter!("roost_captures_abandoned_total").increment(1);
                }
                self.resume(gate, pause);
                Err(why)
            }
        }
    }

    /// Returns the guest's device state.
    async fn pause_and_copy(
        &self,
        gate: &RequestGate,
        by: Instant,
        purpose: Purpose,
    ) -> Result<Bytes, Uncaptured> {
        let (env, copied) = (&self.context.machines.env, self.spaces.memory.writes());
        let mut capturing = std::pin::pin!(async {
            loop {
                let captured = match purpose {
                    Purpose::Save => gate.guest.capture().await,
                    Purpose::Flush => gate.guest.capture_briefly().await,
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
        self.begin_run();
        let guest = gate.guest.clone();
        self.context.machines.env.spawn(async move {
            tokio::select! {
                biased;
                () = guest.exited() => {}
                // It fails only for a guest that has ended, which the actor sees for itself.
                _ = guest.resume() => {}
            }
            drop(pause);
        });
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

/// What to commit with the machine's present state, if this command asks for that state to be kept.
fn snapshot_edit(command: &Command) -> Option<Edit> {
    match command {
        Command::Checkpoint { id } => Some(Edit::Checkpoint(id.clone())),
        Command::Share { checkpoint: None } => Some(Edit::Share(None)),
        _ => None,
    }
}
