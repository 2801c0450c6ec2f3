//! Moving a machine to another live host, with its memory.
//!
//! An exit, a drain, a shortage and the balancer only ask for a move. `move_state.rs` says which step is
//! next, `taker.rs` who is to have the machine, and this file makes the steps and keeps their time.

use std::sync::Arc;

use roost_store::Class;
use roost_types::tuning::{LEASE_TERM, REQUEST_DEADLINE, SHORT_PAUSE, TICK};
use roost_types::{Incarnation, IncarnationId, Instant, Name};
use tokio::sync::SemaphorePermit;
use tokio_util::task::task_tracker::TaskTrackerToken;

use super::exit_plan::MoveTimes;
use super::message::Preconditions;
use super::move_state::{Event, Outcome, Purpose, Step};
use super::moves::Next;
use super::table::Machines;
use crate::calls::{Answer, Call, Command, RouteError};
use crate::standing::Standing;
use crate::tuning::background::{AWAKE_REPORT_EVERY, HAND_OVER_FOR};
use crate::tuning::uploads::QUICK_ROUND;

#[roost_types::boxed]
impl Machines {
    /// Makes one attempt to move the machine `name`, after any that is under way and cannot be displaced.
    /// To drop this gives the move up, unless the machine's release has been asked for.
    pub async fn hand_over(self: &Arc<Self>, name: &Name, purpose: Purpose) -> Outcome {
        let turn = loop {
            match self.moves.begin(name, purpose) {
                Some(turn) => break turn,
                None => self.env.sleep(SHORT_PAUSE).await,
            }
        };
        let mut mover = Mover::new(self, name, purpose);
        let mut next = Next { step: Step::Copy, taker: None, failed: Vec::new() };
        loop {
            if let Step::Over(outcome) = next.step {
                return outcome;
            }
            let event = tokio::select! {
                biased;
                () = turn.is_displaced.cancelled() => return Outcome::GivenUp,
                event = mover.make_in_time(&next) => event,
            };
            let event = mover.interruption().map_or(event, Event::Ended);
            tracing::debug!(machine = %name, ?purpose, step = ?next.step, ?event, "made a step of a move");
            next = turn.apply(event);
        }
    }

    /// Whether the bucket answers just now. Renewals may be seconds apart, so this asks, but only once for
    /// all the moves of a moment.
    pub async fn is_bucket_answering(&self) -> bool {
        let (env, lease, mut last) =
            (&self.env, self.lease(), self.moves.bucket_check.lock().await);
        let began = env.now();
        let is_renewed = || began < lease.renewed_at() + TICK;
        if !is_renewed() && last.is_none_or(|(at, _)| began >= at + TICK) {
            let limit = LEASE_TERM.max(3 * self.host.parts.bucket.limiter().call_latency());
            let read = self.fence.read_lease(lease.incarnation().id, Class::Waiting);
            let has_answered = matches!(env.timeout(limit, read).await, Ok(Ok(_)));
            *last = Some((env.now(), has_answered));
        }
        is_renewed() || last.is_some_and(|it| it.1) && lease.at_risk_since().is_none()
    }
}

impl Machines {
    /// Whether this host has been told to drain, or needs a peer for every call to the bucket.
    pub fn should_drain(&self) -> bool {
        self.is_draining()
            || self.host.roll_caller.standing() == Standing::Relayed
                && self.host.parts.bucket.relayed_for().is_some()
    }

    /// Completes at the time that `at` gives, which an exit may bring forward.
    async fn until_time(&self, at: impl Fn() -> Instant) {
        loop {
            let (has_less_time, at) = (self.moves.has_less_time.notified(), at());
            match at {
                _ if self.env.now() >= at => return,
                MoveTimes::NEVER => has_less_time.await,
                _ => drop(self.env.timeout_at(at, has_less_time).await),
            }
        }
    }
}

/// Makes the steps of one move.
struct Mover<'a> {
    machines: &'a Arc<Machines>,
    name: &'a Name,
    purpose: Purpose,
    /// When the first copy of the guest's memory ended, and when the latest did.
    copied_at: Option<(Instant, Instant)>,
    /// Whether the machine will be asked for at once, so that it is worth the longest wait for a taker.
    is_in_demand: bool,
    preparing: Option<TaskTrackerToken>,
    shares_link: Option<TaskTrackerToken>,
    offer: Option<SemaphorePermit<'a>>,
}

impl<'a> Mover<'a> {
    fn new(machines: &'a Arc<Machines>, name: &'a Name, purpose: Purpose) -> Self {
        let is_costly = machines.is_costly_to_move(name);
        Self {
            machines,
            name,
            purpose,
            copied_at: None,
            is_in_demand: machines.is_running(name) || is_costly && machines.is_in_demand(name),
            preparing: is_costly.then(|| machines.moves.preparing.token()),
            shares_link: None,
            offer: None,
        }
    }

    /// Why the move goes no further, whatever its last step has brought.
    fn interruption(&self) -> Option<Outcome> {
        let machines = self.machines;
        let is_wanted = match self.purpose {
            Purpose::Drain => machines.should_drain() && !machines.is_leaving(),
            Purpose::Balance { .. } => !machines.is_draining(),
            _ => true,
        };
        match machines.has_state_of(self.name) {
            true => (!is_wanted).then_some(Outcome::GivenUp),
            false => Some(Outcome::Gone),
        }
    }

    /// An exit's times are those of its host, and may come sooner. Any other move's count from its first copy.
    fn times(&self) -> impl Fn() -> MoveTimes + Send + Sync + use<'a> {
        let (machines, purpose) = (self.machines, self.purpose);
        let (copied_at, is_in_demand) = (self.copied_at.map(|it| it.0), self.is_in_demand);
        move || match purpose {
            Purpose::Exit { .. } => machines.exit_times(copied_at.filter(|_| is_in_demand)),
            // Guests are halted during a shortage, and a sleeper may wake.
            Purpose::Shortage | Purpose::Balance { even_if_awake: false, .. } => {
                MoveTimes::waiting(copied_at, REQUEST_DEADLINE)
            }
            _ => MoveTimes::waiting(copied_at, HAND_OVER_FOR),
        }
    }

    /// Takers that do not answer must not keep an exit from saving the machine.
    async fn make_in_time(&mut self, next: &Next) -> Event {
        let (machines, times) = (self.machines, self.times());
        let is_offering = next.step == Step::Choose || next.taker.is_some();
        tokio::select! {
            biased;
            () = machines.until_time(|| times().taken_by), if is_offering => Event::NoTaker,
            event = self.make(next) => event,
        }
    }

    async fn make(&mut self, Next { step, taker, failed }: &Next) -> Event {
        match (step, taker) {
            (Step::Copy | Step::CopyAgain, _) => self.copy().await,
            (Step::Choose, _) => self.choose(failed).await,
            (Step::Prepare, Some(taker)) => tokio::select! {
                biased;
                () = self.until_late(taker.id) => Event::TakerIsLate,
                event = self.prepare(taker) => event,
                event = self.watch(taker.id, failed) => event,
            },
            (Step::CheckBucket, _) => self.check_bucket().await,
            (Step::Transfer, Some(taker)) => self.transfer(taker).await,
            (Step::Release, _) => self.release().await,
            _ => unreachable!("a move makes no step {step:?} for the taker {taker:?}"),
        }
    }

    /// Lets the guest serve on while most of its memory is uploaded. Pages that change again make an exit
    /// longer, so this is done only if another host can go on serving the guest.
    async fn copy(&mut self) -> Event {
        let (machines, name, times) = (self.machines, self.name, self.times());
        let is_due = match self.copied_at {
            Some((_, last)) => machines.env.now() > last + QUICK_ROUND,
            None => {
                machines.is_running(name)
                    && machines.choose_taker(name, self.purpose, &[]).is_some()
            }
        };
        if is_due && self.purpose.stops_guest() {
            self.shares_link = None;
            self.shares_link = tokio::select! {
                biased;
                () = machines.until_time(|| times().ready_by) => None,
                token = machines.copy_ahead(name) => token,
            };
        }
        let now = machines.env.now();
        self.copied_at = Some((self.copied_at.map_or(now, |it| it.0), now));
        Event::Done
    }

    async fn choose(&mut self, failed: &[IncarnationId]) -> Event {
        let (machines, name) = (self.machines, self.name);
        // A host that restarts in place is back before another could have taken its machines.
        if self.purpose.is_exit() && machines.summary().is_restarting() {
            return Event::NoTaker;
        }
        if self.purpose.is_exit() && self.offer.is_none() {
            self.offer = machines.moves.offers.acquire().await.ok();
        }
        let taker =
            machines.choose_taker(name, self.purpose, failed).filter(|_| machines.owns(name));
        taker.map_or(Event::NoTaker, |it| Event::Chosen(it.incarnation))
    }

    fn is_candidate(&self, taker: IncarnationId, failed: &[IncarnationId]) -> bool {
        let machines = self.machines;
        let candidates = machines.with_ranking(|it| machines.candidates(it, self.name, failed));
        candidates.iter().any(|it| it.incarnation.id == taker)
    }

    /// Completes when the move can wait no longer for `taker`.
    ///
    /// Moves that have waited in vain must not all go at one moment. So after a third of the time, the rest
    /// is dealt out among those that are in line, from the last, which the taker is least likely to have begun.
    /// An exit's sleepers stop waiting after that third, so that there is time to offer them all.
    async fn until_late(&self, taker: IncarnationId) {
        let (machines, times) = (self.machines, self.times());
        let after = |share: f64| {
            let MoveTimes { since, ready_by, .. } = times();
            since + (ready_by - since).mul_f64((1.0 + 2.0 * share) / 3.0)
        };
        machines.until_time(|| after(0.0)).await;
        let share = match self.purpose {
            Purpose::Exit { .. } if !self.is_in_demand => return,
            purpose if purpose.vacates() => machines.moves.share_of_line(self.name, taker),
            _ => 1.0,
        };
        machines.until_time(|| after(share)).await;
    }

    async fn prepare(&self, taker: &Incarnation) -> Event {
        while let Some(call) = self.machines.call_to_prepare(self.name) {
            match self.call(taker, call).await {
                Ok(Answer::Working) => {}
                Err(RouteError::Unreachable | RouteError::Unanswered) => return Event::TakerFailed,
                _ => break,
            }
        }
        Event::Done
    }

    /// Completes if it is no longer right to wait for `taker`.
    async fn watch(&self, taker: IncarnationId, failed: &[IncarnationId]) -> Event {
        let machines = self.machines;
        loop {
            machines.env.sleep_coarsely(AWAKE_REPORT_EVERY).await;
            if let Some(outcome) = self.interruption() {
                return Event::Ended(outcome);
            }
            if self.purpose.vacates() && !self.is_candidate(taker, failed) {
                return Event::TakerIsSwamped;
            }
        }
    }

    async fn check_bucket(&mut self) -> Event {
        let (machines, times) = (self.machines, self.times());
        self.preparing = None;
        tokio::select! {
            biased;
            () = machines.until_time(|| times().stops_by) => Event::Done,
            is_answering = machines.is_bucket_answering() => match is_answering {
                true => Event::Done,
                false => Event::Ended(Outcome::BucketIsAway),
            }
        }
    }

    async fn transfer(&self, taker: &Incarnation) -> Event {
        let (machines, began) = (self.machines, self.machines.env.now());
        let from = Some(machines.lease().incarnation().clone());
        let take = Command::Take { from, even_if_awake: self.purpose.stops_guest() };
        match self.call(taker, Call::command(self.name, take)).await {
            Ok(Answer::Report(report)) => machines.gossip().learn(report.row),
            outcome => tracing::debug!(machine = %self.name, ?outcome, "cannot hand over"),
        }
        self.unless_put_off(began, Event::TakerFailed)
    }

    async fn release(&mut self) -> Event {
        let (machines, name) = (self.machines, self.name);
        self.offer = None;
        let _turn = match machines.is_running(name) {
            true => None,
            false => Some(machines.moves.releases.acquire().await),
        };
        let (release, began) = (Command::Release { even_if_awake: true }, machines.env.now());
        let deadline = began + REQUEST_DEADLINE;
        let _ = machines.send_command(name, release, Preconditions::default(), deadline).await;
        self.unless_put_off(began, Event::Done)
    }

    /// A machine that was put off is no fault of its taker's, and other machines should have their turn.
    fn unless_put_off(&self, since: Instant, event: Event) -> Event {
        if self.machines.was_put_off(self.name, since) {
            Event::Ended(Outcome::PutOff)
        } else {
            event
        }
    }

    async fn call(&self, taker: &Incarnation, call: Call) -> Result<Answer, RouteError> {
        let (detector, now) = (self.machines.detector(), self.machines.env.now());
        let outcome = detector.call(taker, call, now + REQUEST_DEADLINE).await;
        if let Err(RouteError::Unreachable | RouteError::Unanswered) = outcome {
            detector.suspect(taker.id);
        }
        outcome
    }
}
