//! Keeping a drain or an exit to its time.

use std::time::Duration;

use roost_types::Instant;
use roost_types::tuning::{SHORT_PAUSE, TICK};

use super::exit_plan::ExitPlan;
use super::table::Machines;
use crate::tuning::machine::FINISH_REQUESTS_FOR;

impl Machines {
    /// Has this host's exit end `within` so long from now, unless it has a deadline already.
    pub fn plan_exit(&self, within: Duration) -> ExitPlan {
        *self.inner.lock().exit_plan.get_or_insert(ExitPlan::new(self.env.now(), within))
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

    /// Gives requests no more than their usual time from `since`, whatever time the plan has for them.
    pub fn hurry_requests(&self, since: Instant) {
        if let Some(plan) = &mut self.inner.lock().exit_plan {
            plan.requests_by = plan.requests_by.min(since + FINISH_REQUESTS_FOR);
        }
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
