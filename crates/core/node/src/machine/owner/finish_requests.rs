//! Letting a guest's requests finish before a planned move, or before its host exits.
//!
//! New requests can be held for only a few seconds, and those in the guest may need much longer. So
//! the guest serves on until the requests that it had have finished. Only then is the gate closed,
//! and if a newer request turns out to be long too, it is opened again. Each attempt is short and
//! ends in a refusal, so that the actor is free for other work in between.

use std::time::Duration;

use super::capture::{Save, Uncaptured};
use super::{Guest, Owner};
use crate::machine::phase::{Phase, SaveFor, SaveStep};
use crate::tuning::machine::{FINISH_ATTEMPT_FOR, FINISH_REQUESTS_FOR, HOLD_FOR_MOVE};

impl Owner<'_> {
    /// Refuses a `save` that can wait, unless the guest's requests finish.
    /// Returns for how long the gate has been closed.
    pub(super) async fn finish_requests(&self, save: &mut Save) -> Result<Duration, Uncaptured> {
        let (machines, status) = (&self.context.machines, &self.context.status);
        let can_wait = save.purpose == SaveFor::Move
            || (save.purpose == SaveFor::Departure && machines.is_leaving());
        if !can_wait || save.is_hung {
            return Ok(Duration::ZERO);
        }
        let since = if let Guest::Running(run) = &self.guest { run.leaving_since } else { None };
        let env = &machines.env;
        let for_operator = self.operators_wait().map_or(Duration::ZERO, |since| env.now() - since);
        let waited = machines.waited_for_requests(since).max(for_operator);
        let (gate, began) = (&save.gate, env.now());
        let share = waited.div_duration_f64(FINISH_REQUESTS_FOR).min(1.0);
        let hold = HOLD_FOR_MOVE.start + (HOLD_FOR_MOVE.end - HOLD_FOR_MOVE.start).mul_f64(share);
        status.update(|it| it.put_off_until = Some(began + FINISH_ATTEMPT_FOR + hold));
        let finished = async {
            env.timeout(FINISH_ATTEMPT_FOR, gate.await_earlier_requests(waited)).await.ok()?;
            let closed = env.now();
            env.timeout(hold, gate.close_for_move(waited)).await.ok()?;
            Some(env.now() - closed)
        };
        let finished = async {
            tokio::select! {
                biased;
                held = finished => held,
                () = machines.until_exit_stage(|it| it.requests_by) => Some(Duration::ZERO),
            }
        };
        let phase = Phase::Saving(save.purpose, SaveStep::FinishingRequests);
        let held = self.step(phase, finished).await;
        status.update(|it| it.put_off_until = matches!(held, Ok(None)).then(|| env.now()));
        let Some(held) = held? else {
            return Err(Uncaptured::Refused(self.not_saved("it has requests to finish")));
        };
        if env.now() - began > FINISH_ATTEMPT_FOR {
            save.by = machines.in_time_for_exit(save.by + (env.now() - began));
            status.update(|it| it.has_awaited_requests = true);
        }
        Ok(held)
    }
}
