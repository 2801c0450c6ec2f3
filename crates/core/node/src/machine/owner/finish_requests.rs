//! Letting a guest's requests finish before a planned move, or before its host exits.
//!
//! New requests can be held for only a few seconds, and those in the guest may need much longer. So
//! the guest serves on until the requests that it had have finished. Only then is the gate closed,
//! and if a newer request turns out to be long too, it is opened again. Each attempt is short and
//! ends in a refusal, so that the actor is free for other work in between.

use std::time::Duration;

use super::Owner;
use super::capture::Uncaptured;
use super::sync::{SyncFor, Synced};
use crate::calls::Priority;
use crate::machine::gate::RequestGate;
use crate::tuning::machine::{FINISH_ATTEMPT_FOR, FINISH_REQUESTS_FOR, HOLD_FOR_MOVE};

impl Owner<'_> {
    /// If the guest has `synced` for something that can wait, refuses unless its requests finish.
    /// Returns for how long the gate has been closed.
    pub(super) async fn finish_requests(
        &self,
        gate: &RequestGate,
        synced: &mut Synced,
    ) -> Result<Duration, Uncaptured> {
        let (machines, status) = (&self.context.machines, &self.context.status);
        let can_wait = synced.purpose == SyncFor::Move
            || (synced.purpose == SyncFor::Departure && machines.is_leaving());
        if !can_wait || synced.is_hung {
            return Ok(Duration::ZERO);
        }
        let (env, waited) = (&machines.env, machines.waited_for_requests());
        let began = env.now();
        let share = waited.div_duration_f64(FINISH_REQUESTS_FOR).min(1.0);
        let hold = HOLD_FOR_MOVE.start + (HOLD_FOR_MOVE.end - HOLD_FOR_MOVE.start).mul_f64(share);
        *status.put_off_until.lock() = Some(began + FINISH_ATTEMPT_FOR + hold);
        let request_wait = status.request_waits.clone();
        let finished = async {
            env.timeout(FINISH_ATTEMPT_FOR, gate.await_earlier_requests(waited)).await.ok()?;
            let closed = env.now();
            env.timeout(hold, gate.close_for_move(waited)).await.ok()?;
            Some(env.now() - closed)
        };
        let finished = self.while_flushing(finished);
        let held = self.unless_preempted(Priority::Ordinary, finished).await;
        *status.put_off_until.lock() = matches!(held, Ok(None)).then(|| env.now());
        let Some(held) = held.map_err(Uncaptured::Refused)? else {
            machines.note_waiting_for_requests(began);
            return Err(Uncaptured::Refused(self.not_saved("it has requests to finish")));
        };
        if env.now() - began > FINISH_ATTEMPT_FOR {
            synced.put_off(env.now() - began, request_wait);
        }
        Ok(held)
    }
}
