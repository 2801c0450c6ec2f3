//! The state machine that takes one call to its machine's owner.
//!
//! `driver.rs` gives the [`Router`] an [`Event`], carries out the [`Action`] that it gets back, and
//! gives it the outcome as the next event. Each [`State`] names what the router is waiting for.
//!
//! ```text
//!             ┌─► LookingUp ──► AwaitingRow ──────────────────────────────┐
//!             │       │                                                   │
//! ─► choose ──┴───────┴─► Attempting ─► done, or failed                   │
//!     ▲  │                    ├─► BackingOff ─────────────────────────────┤
//!     │  │                    ├─► AwaitingOwnLease ─► BackingOff ─────────┤
//!     │  │                    └─► AwaitingReplacedOwner ──────────────────┤
//!     │  ├─► AwaitingVerdict, AwaitingSlot ───────────────────────────────┤
//!     │  └─► AwaitingSearch ──────────────────────────────────────────────┤
//!     └───────────────────────────────────────────────────────────────────┘
//! ```

use roost_gossip::Status;
use roost_types::{
    Code, Error, Incarnation, IncarnationId, Instant, LogName, Name, Position, Result, Row,
};

use super::reachability::Reach;
use super::view::View;
use crate::calls::{Route, RouteError};
use crate::tuning::routing::{
    ASK_BUCKET_EVERY, AWAIT_SLOT_FOR, FAILOVER_TAKES, FIRST_BACKOFF, HOLD_THROUGH_LAPSE,
    LONGEST_BACKOFF,
};

/// What the router is waiting for.
#[derive(Debug, PartialEq)]
pub(super) enum State {
    /// Nothing: the call is new, is about to start over, or has failed.
    Idle,
    /// The bucket's answer, because the replica lacks the machine or has been shown to be behind.
    /// If the bucket fails, the call goes by the row that was `known`.
    LookingUp { known: Option<Row> },
    /// A row from gossip, or else room in the lookup budget.
    AwaitingRow,
    /// The outcome of an attempt.
    Attempting(Hop),
    /// The first search for a peer, which takes only a moment.
    AwaitingSearch,
    /// The end of the lease of an owner that is missing, or a search that finds it. A call that is
    /// sent to a dead host may have to be refused as perhaps done, while one that waits can still
    /// be served.
    AwaitingVerdict,
    /// A host that can take the machine, which has no owner.
    AwaitingSlot,
    /// The end of the lease of an `owner` at whose address another incarnation has answered. That
    /// incarnation reads the bucket each time it is asked, so it is not asked again before `until`.
    AwaitingReplacedOwner { owner: IncarnationId, until: Instant },
    /// This host's own lease, after a host has said to try later. If the lease has lapsed too, the
    /// bucket is probably away for all, and calls must not keep asking. Once that lapse is more
    /// than a moment old they are refused instead, since nothing says when it will end.
    AwaitingOwnLease,
    /// The end of a pause, after an attempt that showed no better place to try.
    BackingOff,
}

/// Where one attempt is made.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(super) enum Hop {
    /// On this host, which owns the machine or is to take it.
    Here,
    /// At the host that seems to own the machine.
    Owner(Route),
    /// At a host that is to take the machine, which has no owner.
    Taker(Route),
}

/// What has happened since the router was last asked.
#[derive(Debug)]
pub(super) enum Event {
    /// The call is new, or its wait is over.
    Ready,
    /// The bucket gave the machine's row and its owner, or failed to.
    LookedUp(Result<(Row, Option<Incarnation>)>),
    /// The attempt did not succeed. `may_repeat` says whether the call is safe to make twice.
    AttemptFailed { error: RouteError, may_repeat: bool },
}

/// What the driver is to do next.
#[derive(Debug, PartialEq)]
pub(super) enum Action {
    /// Read the machine's record from the bucket.
    LookUp,
    /// Make the call.
    Attempt(Hop),
    /// Wait until this time.
    Sleep(Instant),
    /// Wait a moment, or until the failure detector or a search has news of this peer.
    AwaitNews(IncarnationId),
    /// Wait until this host's lease is live, or else until this time.
    AwaitOwnLease(Instant),
    /// Go on at once, with a fresh view. This host may have taken a new lease during an attempt.
    StartOver,
    /// Give the client this error.
    Fail(Error),
}

/// One call's way to its machine's owner.
pub(super) struct Router {
    /// See [`RoutedCall::is_command`](super::RoutedCall::is_command).
    pub is_command: bool,
    log: LogName,
    deadline: Instant,
    state: State,
    location: Location,
    takeover: Takeover,
    setbacks: Setbacks,
}

/// How far the call trusts the replica, and what it has asked the bucket.
#[derive(Default)]
struct Location {
    /// The stamp of the row by which the last hop was chosen.
    followed: Option<Position>,
    /// The owner that the bucket named. Only this gives the address of one that gossip has not met.
    owner_in_bucket: Option<Incarnation>,
    /// Whether there is reason to think that the replica's row is out of date.
    may_be_stale: bool,
    /// Whether the call has been let into the queue of those that wait for the lookup budget.
    is_queued: bool,
    looked_up_at: Option<Instant>,
    /// When the call first found that its owner has a lease, but is unknown to gossip.
    unmet_since: Option<Instant>,
}

/// The search for a host to take a machine that has no owner.
#[derive(Default)]
struct Takeover {
    needs_slot: bool,
    /// The hosts that did not take it, in this pass down its ranking.
    declined: Vec<IncarnationId>,
    /// Whether one of those could not be reached.
    missed_one: bool,
    /// When the first pass ended with no taker.
    fruitless_since: Option<Instant>,
    /// When the call began to wait for a host that is restarting in place.
    awaited_since: Option<Instant>,
}

/// What has gone wrong so far.
#[derive(Default)]
struct Setbacks {
    count: u32,
    /// Whether an attempt went unanswered. Then no error may say that the call had no effect.
    may_have_acted: bool,
    /// What the client is told if the deadline comes.
    last_error: Option<Error>,
}

impl Hop {
    /// The way to the other host, if the attempt is not made on this one.
    pub fn route(self) -> Option<Route> {
        match self {
            Self::Here => None,
            Self::Owner(route) | Self::Taker(route) => Some(route),
        }
    }
}

impl Location {
    fn may_look_up(&self, now: Instant) -> bool {
        self.looked_up_at.is_none_or(|last| now - last > ASK_BUCKET_EVERY)
    }

    /// Whether the lease of an owner that gossip has not met should have ended, were it dead.
    fn has_waited_for_unmet(&mut self, now: Instant) -> bool {
        now - *self.unmet_since.get_or_insert(now) >= FAILOVER_TAKES
    }
}

/// The state to enter, and the action that it waits for.
type Transition = (State, Action);

const START_OVER: Transition = (State::Idle, Action::StartOver);

fn attempt(hop: Hop) -> Transition {
    (State::Attempting(hop), Action::Attempt(hop))
}

impl Router {
    /// For a call on the machine `name`, of which no attempt is to begin after `deadline`.
    pub fn new(name: &Name, deadline: Instant, needs_slot: bool) -> Self {
        Self {
            is_command: false,
            log: LogName::machine(name),
            deadline,
            state: State::Idle,
            location: Location::default(),
            takeover: Takeover { needs_slot, ..Takeover::default() },
            setbacks: Setbacks::default(),
        }
    }

    #[cfg(test)]
    pub fn state(&self) -> &State {
        &self.state
    }

    /// Takes in the outcome of the last action, and gives the next.
    pub fn step(&mut self, view: &impl View, event: Event) -> Action {
        let was = std::mem::replace(&mut self.state, State::Idle);
        // Only the outcome of a lookup or an attempt can say more than that the time is up.
        let outcome = match event {
            Event::Ready => self.check_time(view).map(|()| self.on_event(view, was, event)),
            _ => match self.on_event(view, was, event) {
                failure @ (_, Action::Fail(_)) => Ok(failure),
                next => self.check_time(view).map(|()| next),
            },
        };
        let (state, action) = match outcome {
            Err(error) => self.fail(error),
            // No verdict and no lease can help a host that is cut off, so it waits for neither.
            Ok((
                State::AwaitingVerdict
                | State::AwaitingReplacedOwner { .. }
                | State::AwaitingOwnLease,
                _,
            )) if view.is_cut_off() => self.fail_out_of_reach(),
            Ok(next) => next,
        };
        self.state = state;
        action
    }

    /// Refuses the call if its deadline has come, or this host is too slow to meet that.
    fn check_time(&mut self, view: &impl View) -> Result<()> {
        if view.now() >= self.deadline {
            let late = || {
                let name = &self.log.name;
                Code::Unavailable.because(format!("the host of machine {name} is not answering"))
            };
            return Err(self.setbacks.last_error.take().unwrap_or_else(late));
        }
        if self.is_command { Ok(()) } else { view.check_pace() }
    }

    fn on_event(&mut self, view: &impl View, was: State, event: Event) -> Transition {
        match (was, event) {
            (State::LookingUp { known }, Event::LookedUp(found)) => {
                self.on_lookup(view, known, found)
            }
            (State::Attempting(hop), Event::AttemptFailed { error, may_repeat }) => {
                self.on_failed_attempt(view, hop, error, may_repeat)
            }
            (State::AwaitingReplacedOwner { owner, until }, Event::Ready) => {
                self.await_replaced_owner(view, owner, until)
            }
            (State::AwaitingOwnLease, Event::Ready) => self.pause(view, State::BackingOff),
            (State::BackingOff, Event::Ready) => START_OVER,
            (
                State::Idle
                | State::AwaitingRow
                | State::AwaitingSearch
                | State::AwaitingVerdict
                | State::AwaitingSlot,
                Event::Ready,
            ) => self.choose(view),
            (state, event) => unreachable!("{event:?} is no outcome of {state:?}"),
        }
    }

    /// Decides afresh where the call should go.
    fn choose(&mut self, view: &impl View) -> Transition {
        let (now, name) = (view.now(), &self.log.name);
        if view.owns(name) {
            return attempt(Hop::Here);
        }
        // The replica may lag by any amount, so only the bucket can say that there is no such
        // machine.
        let known = view.row(&self.log);
        if known.is_some() && !(self.location.may_be_stale && self.location.may_look_up(now)) {
            return self.follow(view, known);
        }
        if view.spend_fleet_lookup() {
            (self.location.looked_up_at, self.location.may_be_stale) = (Some(now), false);
            return (State::LookingUp { known }, Action::LookUp);
        }
        // Gossip may bring the row while the call waits. A flood is refused rather than held.
        if known.is_none() && !std::mem::replace(&mut self.location.is_queued, true) {
            if let Err(flood) = view.spend_host_lookup() {
                return self.fail(flood);
            }
            let why = "this host has yet to learn where the machine is, and lookups are queued";
            self.setbacks.last_error = Some(Code::Unavailable.because(why));
        }
        self.follow(view, known)
    }

    fn on_lookup(
        &mut self,
        view: &impl View,
        known: Option<Row>,
        found: Result<(Row, Option<Incarnation>)>,
    ) -> Transition {
        match found {
            Ok((row, owner)) => {
                self.location.owner_in_bucket = owner;
                self.follow(view, Some(row))
            }
            Err(error) if error.code == Code::NotFound => self.fail(error),
            Err(error)
                if matches!(error.code, Code::Overloaded | Code::Damaged) && known.is_none() =>
            {
                self.fail(error)
            }
            Err(error) => {
                self.setbacks.last_error = Some(error);
                self.follow(view, known)
            }
        }
    }

    /// Goes where the machine's row says.
    fn follow(&mut self, view: &impl View, row: Option<Row>) -> Transition {
        let Some(row) = row else { return self.pause(view, State::AwaitingRow) };
        self.location.followed = Some(row.stamp);
        match row.machine().and_then(|machine| machine.owner) {
            Some(owner) if !view.has_ended(owner) => self.go_to_owner(view, owner),
            _ => self.go_to_taker(view),
        }
    }

    fn go_to_owner(&mut self, view: &impl View, owner: IncarnationId) -> Transition {
        if owner == view.me().id {
            return attempt(Hop::Here);
        }
        let named = self.location.owner_in_bucket.as_ref().filter(|named| named.id == owner);
        let (address, status) = match (view.member(owner), named.map(|named| named.address)) {
            (Some(member), _) => (member.incarnation.address, member.status),
            (None, Some(address)) => (address, Status::Dead),
            // Most likely it died before this host began, and another incarnation has its address.
            (None, _)
                if view.is_unmet(owner) && !self.location.has_waited_for_unmet(view.now()) =>
            {
                return self.await_verdict(view, owner);
            }
            (None, _) => {
                view.suspect(owner);
                self.location.may_be_stale = true;
                return (State::AwaitingVerdict, Action::AwaitNews(owner));
            }
        };
        let is_predecessor = address == view.me().address;
        if is_predecessor {
            return self.await_verdict(view, owner);
        }
        let direct = Route { owner: address, via: None, incarnation: owner };
        // Even a search would delay a slow owner's saving, when every host of the fleet makes one.
        let is_spared = !self.is_command && view.is_resigning(owner);
        match if is_spared { Reach::Overdue } else { view.reach(direct, status) } {
            Reach::Open(via) if !view.is_silent(owner) => {
                attempt(Hop::Owner(Route { via, ..direct }))
            }
            Reach::Sought => (State::AwaitingSearch, self.await_verdict(view, owner).1),
            // It may have handed the machine on without this host's hearing.
            Reach::Overdue | Reach::Unreachable
                if self.location.may_look_up(view.now()) && view.spend_recheck() =>
            {
                self.location.looked_up_at = Some(view.now());
                (State::LookingUp { known: view.row(&self.log) }, Action::LookUp)
            }
            Reach::Open(_) | Reach::Missing | Reach::Overdue => self.await_verdict(view, owner),
            Reach::Unreachable => self.fail_out_of_reach(),
        }
    }

    fn fail_out_of_reach(&self) -> Transition {
        self.fail(Code::Unavailable.because(format!(
            "this host cannot reach the host of machine {}; another may be able to",
            self.log.name
        )))
    }

    fn go_to_taker(&mut self, view: &impl View) -> Transition {
        let (name, search, me) = (&self.log.name, &mut self.takeover, view.me().id);
        let (restarting, now) = (view.restarting_host(&self.log), view.now());
        if restarting == Some(None)
            && now - *search.awaited_since.get_or_insert(now) < AWAIT_SLOT_FOR
        {
            return (State::AwaitingSlot, Action::AwaitNews(me));
        }
        let restarted = restarting.flatten().filter(|it| !search.declined.contains(&it.id));
        // A host that is cut off gives up on the other side once it has missed one taker there.
        let is_hopeless = view.is_cut_off() && search.missed_one;
        match restarted.or_else(|| view.taker(name, &search.declined)).filter(|_| !is_hopeless) {
            Some(taker) if taker.id != me => return self.try_taker(view, Route::to(&taker)),
            Some(_) => return attempt(Hop::Here),
            None if !search.needs_slot && !search.declined.contains(&me) => {
                return attempt(Hop::Here);
            }
            None => search.declined.clear(),
        }
        let why = view.why_no_taker(name, std::mem::take(&mut search.missed_one));
        let error = Code::Unavailable.because(format!("machine {name} is safe, but {why}"));
        let now = view.now();
        if view.is_cut_off() || now - *search.fruitless_since.get_or_insert(now) > AWAIT_SLOT_FOR {
            return self.fail(error);
        }
        self.setbacks.last_error = Some(error);
        // No host suspects itself, so this waits out the moment.
        (State::AwaitingSlot, Action::AwaitNews(me))
    }

    /// A host that is cut off must first find the taker, which is probably on the other side.
    fn try_taker(&self, view: &impl View, direct: Route) -> Transition {
        match view.is_cut_off().then(|| view.reach(direct, Status::Alive)) {
            None => attempt(Hop::Taker(direct)),
            Some(Reach::Open(via)) => attempt(Hop::Taker(Route { via, ..direct })),
            Some(Reach::Sought) => (State::AwaitingSearch, Action::AwaitNews(direct.incarnation)),
            Some(_) => self.fail_out_of_reach(),
        }
    }

    fn on_failed_attempt(
        &mut self,
        view: &impl View,
        hop: Hop,
        error: RouteError,
        may_repeat: bool,
    ) -> Transition {
        if error == RouteError::Unanswered && !may_repeat {
            let what = format!("machine {} or its host failed during the request", self.log.name);
            return self.fail(Code::Interrupted.because(what));
        }
        self.setbacks.may_have_acted |= error == RouteError::Unanswered;
        match (error, hop) {
            (RouteError::Failed(error), _) => return self.fail(error),
            (RouteError::Later(error), _) if view.lapse() > HOLD_THROUGH_LAPSE => {
                return self.fail(error);
            }
            (RouteError::Later(error), _) => {
                self.setbacks.last_error = Some(error);
                hop.route().inspect(|route| view.suspect(route.incarnation));
                let until = self.deadline.min(view.now() + ASK_BUCKET_EVERY);
                return (State::AwaitingOwnLease, Action::AwaitOwnLease(until));
            }
            (RouteError::Moved(Some(row)), _) if Some(row.stamp) > self.location.followed => {
                view.learn(row);
                return START_OVER;
            }
            (RouteError::Moved(Some(row)), Hop::Owner(Route { incarnation: owner, .. }))
                if row.machine().is_some_and(|machine| machine.owner == Some(owner)) =>
            {
                view.suspect(owner);
                let until = self.deadline.min(view.now() + ASK_BUCKET_EVERY);
                return self.await_replaced_owner(view, owner, until);
            }
            (RouteError::Moved(_) | RouteError::Full, Hop::Owner(route)) => {
                // Another incarnation may have the owner's address by now.
                view.suspect(route.incarnation);
                self.location.may_be_stale = true;
            }
            (RouteError::Moved(_), Hop::Here | Hop::Taker(_)) => self.location.may_be_stale = true,
            (RouteError::Full, Hop::Here) => self.takeover.declined.push(view.me().id),
            (
                error @ (RouteError::Full | RouteError::Unreachable | RouteError::Unanswered),
                Hop::Taker(to),
            ) => {
                self.takeover.missed_one |= error != RouteError::Full;
                self.takeover.declined.push(to.incarnation);
                return START_OVER;
            }
            (RouteError::Unreachable | RouteError::Unanswered, Hop::Owner(_) | Hop::Here) => {}
        }
        self.pause(view, State::BackingOff)
    }

    fn await_verdict(&self, view: &impl View, owner: IncarnationId) -> Transition {
        view.suspect(owner);
        (State::AwaitingVerdict, Action::AwaitNews(owner))
    }

    fn await_replaced_owner(
        &self,
        view: &impl View,
        owner: IncarnationId,
        until: Instant,
    ) -> Transition {
        if view.now() < until && !view.has_ended(owner) {
            (State::AwaitingReplacedOwner { owner, until }, Action::AwaitNews(owner))
        } else {
            START_OVER
        }
    }

    /// Waits in `state`, for longer after each setback.
    fn pause(&mut self, view: &impl View, state: State) -> Transition {
        let pause = view.jitter(
            LONGEST_BACKOFF
                .min(FIRST_BACKOFF.saturating_mul(2_u32.saturating_pow(self.setbacks.count))),
        );
        self.setbacks.count += 1;
        (state, Action::Sleep(self.deadline.min(view.now() + pause)))
    }

    fn fail(&self, error: Error) -> Transition {
        let error =
            if self.setbacks.may_have_acted { error.after_possible_effect() } else { error };
        (State::Idle, Action::Fail(error))
    }
}
