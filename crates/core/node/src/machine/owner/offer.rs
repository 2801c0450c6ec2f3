//! Offering a machine to a host that can resume its memory, before this one would boot it.
//!
//! A host takes such a machine only while it knows of no better one, as when it is among the first
//! of a fleet to start. By the time that the machine is asked for, there may be one.

use std::ops::ControlFlow::Continue;
use std::sync::{Arc, OnceLock};

use roost_gossip::Member;
use roost_types::tuning::REQUEST_DEADLINE;
use roost_types::{Code, Epoch, Instant, Name};

use super::execute::answer;
use super::{Guest, Owner, Step};
use crate::calls::{Answer, Call, Command, Report, RouteError};
use crate::machine::log_writer::Reply;
use crate::machine::move_state::Purpose;
use crate::machine::table::Machines;
use crate::tuning::machine::{
    FAILED_OFFER_COUNTS_FOR, MOVE_REPEATED_WITHIN, OFFER_INTERVAL, OFFERS_BEFORE_BOOT,
};

/// An offer that runs beside the actor, which must be free to release the machine.
pub(super) struct Offer {
    ended_at: Arc<OnceLock<Instant>>,
}

impl Owner<'_> {
    /// Carries out a `Release`. A move that the operator asked for has not passed through this host, and
    /// goes to the best other taker. With no heir named, the machine's next request could bring it back.
    pub(super) async fn release_for(
        &mut self,
        command: &Command,
        if_epoch: Option<Epoch>,
        by: Instant,
        reply: Reply<Report>,
    ) -> Step {
        let (machines, name) = (self.context.machines.clone(), self.context.name.clone());
        let heir = machines.moves.heir_of(&name);
        let is_operators = matches!(command, Command::Release { even_if_awake: true })
            && !machines.is_draining()
            && heir.is_none();
        // A client repeats a call that got 502, and would take this one's success for that of the first.
        let is_repeat = self
            .failed_move_at
            .take_if(|_| is_operators)
            .is_some_and(|at| self.env.now() < at + MOVE_REPEATED_WITHIN);
        let epoch = self.ownership.epoch();
        if is_repeat && if_epoch.is_none() {
            let why = format!(
                "machine {name} could not be saved for its last move, and has gone back to saved state in \
                 epoch {epoch}. Call again to move it as it is now"
            );
            return answer(reply, Err(RouteError::Failed(Code::EpochMismatch.because(why))));
        }
        if !is_operators {
            return self.release(heir, by, reply).await;
        }
        let (me, platform) = machines.with_ranking(|it| (it.me, it.describe(&name).1));
        let heir = machines.choose_taker(&name, Purpose::Operator(platform), &[me]);
        let _moving = machines.moves.under_way.token();
        let since = self.operators_wait().unwrap_or(self.env.now());
        self.note_operators_wish(since);
        self.release(heir.map(|it| it.incarnation.id), by, reply).await?;
        self.note_operators_wish(since);
        if self.ownership.epoch() != epoch {
            self.failed_move_at = Some(self.env.now());
        }
        Continue(())
    }

    /// Since when the operator has kept asking for the running guest to move. One call is too short to wait
    /// for a long request, so calls that follow each other closely share one wait.
    pub(super) fn operators_wait(&self) -> Option<Instant> {
        let Guest::Running(run) = &self.guest else { return None };
        let asked = run.move_asked.as_ref()?;
        (self.env.now() < asked.end + REQUEST_DEADLINE).then_some(asked.start)
    }

    /// Notes that the operator wants that now, and has done `since` then.
    fn note_operators_wish(&mut self, since: Instant) {
        if let Guest::Running(run) = &mut self.guest {
            run.move_asked = Some(since..self.env.now());
        }
    }

    /// Puts a wake off while a host that can resume the memory may yet take the machine.
    pub(super) fn offer_before_boot(&mut self) -> Result<(), RouteError> {
        let (machines, name) = (&self.context.machines, &self.context.name);
        let failed = self.offer.take_if(|offer| offer.ended_at.get().is_some());
        let failed_at = failed.and_then(|offer| offer.ended_at.get().copied());
        if failed_at.is_some_and(|at| machines.env.now() < at + FAILED_OFFER_COUNTS_FOR) {
            return Ok(());
        }
        if self.offer.is_none() {
            if takers(machines, name).is_empty() {
                return Ok(());
            }
            let (ended_at, env) = (Arc::<OnceLock<_>>::default(), machines.env.clone());
            self.offer = Some(Offer { ended_at: ended_at.clone() });
            let offering = offer(machines.clone(), name.clone());
            machines.env.spawn(async move {
                offering.await;
                ended_at.get_or_init(|| env.now());
            });
        }
        let why = format!("machine {name} is moving to a host that can resume its memory");
        Err(RouteError::Later(Code::Unavailable.because(why)))
    }
}

fn takers(machines: &Machines, name: &Name) -> Vec<Member> {
    machines.with_ranking(|it| it.takers_for_its_memory(name))
}

/// Asks each taker in turn, until the machine has gone.
async fn offer(machines: Arc<Machines>, name: Name) {
    for attempt in 0..OFFERS_BEFORE_BOOT {
        let takers = takers(&machines, &name);
        if takers.is_empty() || !machines.has_state_of(&name) {
            return;
        }
        let taker = &takers[attempt % takers.len()].incarnation;
        let from = Some(machines.lease().incarnation().clone());
        let call = Call::command(&name, Command::Take { from, even_if_awake: false });
        match machines.detector().call(taker, call, machines.env.now() + REQUEST_DEADLINE).await {
            Ok(Answer::Report(report)) => return machines.gossip().learn(report.row),
            outcome => tracing::debug!(machine = %name, ?outcome, "cannot hand over"),
        }
        machines.env.sleep(machines.env.jitter(OFFER_INTERVAL)).await;
    }
}
