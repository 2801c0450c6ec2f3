//! Keeping a drain or an exit to its time.

use std::time::Duration;

use roost_types::Instant;
use roost_types::tuning::{REQUEST_DEADLINE, SHORT_PAUSE, TICK};

use super::exit_plan::{ExitPlan, MoveTimes};
use super::table::Machines;
use crate::tuning::background::{HAND_OVER_FOR, HAND_OVER_IF_SIGNALLED_FOR};
use crate::tuning::machine::FINISH_REQUESTS_FOR;

impl Machines {
    /// Has this host's exit end `within` so long from now, unless it has a deadline already.
    pub fn plan_exit(&self, within: Duration) -> ExitPlan {
        let plan = ExitPlan::new(self.env.now(), within);
        let plan = *self.inner.lock().exit_plan.get_or_insert(plan);
        self.moves.has_less_time.notify_waiters();
        plan
    }

    pub fn exit_plan(&self) -> Option<ExitPlan> {
        self.inner.lock().exit_plan
    }

    /// Completes at this `stage` of the plan, which may yet have to be made.
    pub async fn until_exit_stage(&self, stage: fn(ExitPlan) -> Instant) {
        loop {
            match self.exit_plan() {
                Some(plan) => return self.env.sleep_until(stage(plan)).await,
                None => self.env.sleep_coarsely(TICK).await,
            }
        }
    }

    /// Has the exit wait for no taker, and gives requests no more than their usual time, whatever its plan says.
    pub fn hurry_exit(&self) {
        let inner = &mut *self.inner.lock();
        if let Some((plan, since)) = inner.exit_plan.as_mut().zip(inner.vacating_since) {
            plan.requests_by = plan.requests_by.min(since + FINISH_REQUESTS_FOR);
        }
        if !std::mem::replace(&mut inner.is_hurried, true) {
            self.moves.has_less_time.notify_waiters();
        }
    }

    /// The times of an exit's move. A machine in demand is offered for one call longer than it may wait,
    /// however late it was `ready_to_offer`.
    pub(super) fn exit_times(&self, ready_to_offer: Option<Instant>) -> MoveTimes {
        let inner = self.inner.lock();
        let (since, plan) = (inner.vacating_since.unwrap_or(self.env.now()), inner.exit_plan);
        let planned = |stage: fn(ExitPlan) -> Instant| plan.map_or(MoveTimes::NEVER, stage);
        let ready_by = plan.map_or(since + HAND_OVER_FOR, |it| it.prepared_by);
        let last_offer = ready_to_offer.map_or(ready_by, |at| at.max(ready_by) + REQUEST_DEADLINE);
        let taken_by = last_offer.max(since + HAND_OVER_FOR).min(planned(|it| it.offers_by));
        match inner.is_hurried {
            true => {
                let taken_by = taken_by.min(since + HAND_OVER_IF_SIGNALLED_FOR);
                MoveTimes { since, ready_by: since, taken_by, stops_by: since }
            }
            false => {
                MoveTimes { since, ready_by, taken_by, stops_by: planned(|it| it.requests_by) }
            }
        }
    }

    /// Whether some machine stays only until its taker is ready for it.
    pub fn awaits_takers(&self) -> bool {
        self.env.now() < self.exit_times(None).ready_by && !self.moves.preparing.is_empty()
    }

    /// Brings forward the time `by` which a guest must have paused, if the plan needs that.
    pub(super) fn in_time_for_exit(&self, by: Instant) -> Instant {
        let planned = self.exit_plan().map(|it| it.paused_by).filter(|it| *it > self.env.now());
        planned.map_or(by, |it| it.min(by))
    }

    /// How long a guest counts as having been waited for, whose save was first tried `since` then. Only
    /// the time of a drain or an exit runs out: nobody is waiting for the balancer.
    pub(super) fn waited_for_requests(&self, since: Option<Instant>) -> Duration {
        let (inner, now) = (self.inner.lock(), self.env.now());
        let since = since.zip(inner.vacating_since).map(|(guest, host)| guest.max(host));
        let waited = since.map_or(Duration::ZERO, |since| now - since);
        match inner.exit_plan {
            Some(plan) if now >= plan.requests_by => FINISH_REQUESTS_FOR,
            Some(_) => waited.min(FINISH_REQUESTS_FOR - SHORT_PAUSE),
            None => waited,
        }
    }
}
