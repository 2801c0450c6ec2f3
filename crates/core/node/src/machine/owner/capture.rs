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
    /// Ends the guest, if there is one and it pauses `by` then, and queues its state.
    pub(super) async fn sleep(&mut self, by: Instant) -> Result<(), Uncaptured> {
        self.drop_paused_guest().await;
        self.stop_running(by, false).await
    }

    /// Captures a running guest and queues its state. The guest then ends, unless it `is_kept`.
    pub(super) async fn stop_running(
        &mut self,
        by: Instant,
        is_kept: bool,
    ) -> Result<(), Uncaptured> {
        let Guest::Running { gate, .. } = &self.guest else { return Ok(()) };
        let (gate, machines) = (gate.clone(), self.context.machines.clone());
        // The guest is left at least as long to pause as its requests had to finish.
        let grace = gate.close(IDLE_PAUSE_TIMEOUT.min(by - machines.env.now()) / 2);
        if let Err(preempted) = self.unless_preempted(Priority::Ordinary, grace).await {
            gate.reopen();
            return Err(Uncaptured::Refused(preempted));
        }
        let has_cut_clients_off = gate.is_in_use() & gate.guest.hang_up();
        let (mut capture, _pause) =
            self.capture(&gate, by, Purpose::Save).await.map_err(|why| {
                gate.reopen();
                match why {
                    Uncaptured::Refused(RouteError::Failed(error)) if has_cut_clients_off => {
                        Uncaptured::Refused(RouteError::Failed(error.after_possible_effect()))
                    }
                    why => why,
                }
            })?;
        gate.close(NETWORK_DELAY).await;
        capture.is_sleep = true;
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

    /// Commits the present state together with `edit`. A guest pauses only while it is captured.
    pub(super) async fn snapshot(&mut self, edit: Edit, by: Instant, reply: Reply<Report>) -> Step {
        let Guest::Running { gate, .. } = &self.guest else {
            self.log_writer.submit(Contents::None, edit, Some(reply));
            return Continue(());
        };
        let (gate, began) = (gate.clone(), self.context.machines.env.now());
        let (capture, pause) = match self.capture(&gate, by, Purpose::Save).await {
            Ok(captured) => captured,
            Err(why) => return self.fail_to_save(why, reply).await,
        };
        self.resume(&gate, pause);
        self.log_writer.submit(Contents::All(capture), edit, Some(reply));

        // The capture serves every call that was already waiting for one.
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

    /// Pauses the guest and takes its state. The guest stays paused only if this succeeds.
    pub(super) async fn capture(
        &mut self,
        gate: &Arc<RequestGate>,
        by: Instant,
        purpose: Purpose,
    ) -> Result<(Box<Capture>, Pause), Uncaptured> {
        let mut pause = None;
        let capturing = self.while_flushing(self.pause_and_copy(gate, &mut pause, by, purpose));
        let devices = self.unless_preempted(Priority::Ordinary, capturing).await;
        let devices = devices.unwrap_or_else(|preempted| Err(Uncaptured::Refused(preempted)));
        let too_large = || Uncaptured::Refused(self.not_saved("its device state is too large"));
        match devices.and_then(|it| self.spaces.store_devices(it).ok_or_else(too_large)) {
            Ok(devices) => {
                let Guest::Running { has_new_memory, .. } = &mut self.guest else {
                    unreachable!("only a running guest is captured")
                };
                let (volume_writes, shape) = (self.spaces.volume_writes(), self.spaces.shape);
                let resume = Resume { devices, volume_writes, shape };
                let is_first = std::mem::take(has_new_memory);
                let capture = Capture::new(&self.spaces, resume, gate.guest.platform(), is_first);
                Ok((capture, pause.expect("the guest is paused")))
            }
            Err(why) => {
                if matches!(why, Uncaptured::Refused(_)) {
                    metrics::counter!("roost_captures_abandoned_total").increment(1);
                }
                pause.into_iter().for_each(|pause| self.resume(gate, pause));
                Err(why)
            }
        }
    }

    /// Returns the guest's device state. `pause` is filled once the guest may need resuming.
    async fn pause_and_copy(
        &self,
        gate: &RequestGate,
        pause: &mut Option<Pause>,
        by: Instant,
        purpose: Purpose,
    ) -> Result<Bytes, Uncaptured> {
        let (env, copied) = (&self.context.machines.env, self.spaces.memory.writes());
        let mut capturing = std::pin::pin!(async {
            *pause = Some(gate.pauses.clone().lock_owned().await);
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
        self.not_saved("its guest is busy. If it has hung, reboot the machine")
    }

    fn not_saved(&self, why: impl std::fmt::Display) -> RouteError {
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
