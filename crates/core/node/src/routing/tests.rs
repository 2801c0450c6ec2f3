//! The router by itself, in a fleet that each test describes.

use std::cell::{Cell, RefCell};
use std::time::Duration;

use roost_gossip::{Member, Status, Summary};
use roost_types::tuning::REQUEST_DEADLINE;
use roost_types::{
    Code, Epoch, Incarnation, IncarnationId, Instant, LogName, MachineRow, Name, Position, Result,
    Row, Settings, Value,
};

use super::reachability::Reach;
use super::router::{Action, Event, Hop, Router, State};
use super::view::{Liveness, View};
use crate::calls::{Route, RouteError};
use crate::tuning::routing::{ASK_BUCKET_EVERY, AWAIT_SLOT_FOR, HOLD_THROUGH_LAPSE};

const ME: u64 = 1;
const OWNER: u64 = 2;
const THIRD: u64 = 3;

fn incarnation(id: u64) -> Incarnation {
    let address = ([10, 0, 0, id as u8], 7).into();
    Incarnation { id: IncarnationId(id), host: format!("host-{id}").parse().unwrap(), address }
}

fn vole() -> Name {
    "vole".parse().unwrap()
}

/// The machine's row as of `epoch`.
fn row(epoch: u64, owner: u64) -> Row {
    let stamp = Position { generation: epoch as u32, index: 0 };
    let (epoch, owner) = (Epoch(epoch), Some(IncarnationId(owner)));
    let value = Value::Machine(MachineRow::new(epoch, owner, Settings::default(), None));
    Row { key: LogName::machine(&vole()), stamp, value }
}

/// What one host believes. The router's reports are written down here.
struct Fleet {
    me: Incarnation,
    now: Instant,
    lapse: Duration,
    is_cut_off: bool,
    row: RefCell<Option<Row>>,
    members: Vec<(Incarnation, Status)>,
    ended: Vec<IncarnationId>,
    is_silent: bool,
    is_owner_resigning: bool,
    must_shed: bool,
    reach: Reach,
    takers: Vec<Incarnation>,
    may_look_up: bool,
    is_flooded: bool,
    suspected: Cell<Option<IncarnationId>>,
}

/// Three healthy hosts, of which another than this one owns the machine.
fn fleet() -> (Fleet, Router) {
    let fleet = Fleet {
        me: incarnation(ME),
        now: Instant::default(),
        lapse: Duration::ZERO,
        is_cut_off: false,
        row: Some(row(1, OWNER)).into(),
        members: [ME, OWNER, THIRD].map(|id| (incarnation(id), Status::Alive)).into(),
        ended: Vec::new(),
        is_silent: false,
        is_owner_resigning: false,
        must_shed: false,
        reach: Reach::Open(None),
        takers: vec![incarnation(THIRD), incarnation(ME)],
        may_look_up: true,
        is_flooded: false,
        suspected: Cell::default(),
    };
    (fleet, Router::new(&vole(), Instant::default() + REQUEST_DEADLINE, true))
}

impl View for Fleet {
    fn now(&self) -> Instant {
        self.now
    }
    fn jitter(&self, duration: Duration) -> Duration {
        duration
    }
    fn me(&self) -> &Incarnation {
        &self.me
    }
    fn lapse(&self) -> Duration {
        self.lapse
    }
    fn is_cut_off(&self) -> bool {
        self.is_cut_off
    }
    fn check_pace(&self) -> Result<()> {
        if self.must_shed { Err(Code::Overloaded.because("slow")) } else { Ok(()) }
    }
    fn owns(&self, _: &Name) -> bool {
        false
    }
    fn row(&self, _: &LogName) -> Option<Row> {
        self.row.borrow().clone()
    }
    fn learn(&self, row: Row) {
        self.row.replace(Some(row));
    }
    fn taker(&self, _: &Name, declined: &[IncarnationId]) -> Option<Incarnation> {
        self.takers.iter().find(|host| !declined.contains(&host.id)).cloned()
    }
    fn why_no_taker(&self, _: &Name, missed_one: bool) -> &'static str {
        if missed_one { "unreachable" } else { "full" }
    }
    fn spend_fleet_lookup(&self) -> bool {
        self.may_look_up
    }
    fn spend_host_lookup(&self) -> Result<()> {
        if self.is_flooded { Err(Code::Overloaded.because("flood")) } else { Ok(()) }
    }
    fn spend_recheck(&self) -> bool {
        true
    }
}

impl Liveness for Fleet {
    fn member(&self, peer: IncarnationId) -> Option<Member> {
        let (incarnation, status) =
            self.members.iter().find(|(incarnation, _)| incarnation.id == peer)?.clone();
        Some(Member { incarnation, status, summary: Summary::default(), zone: None })
    }
    fn has_ended(&self, peer: IncarnationId) -> bool {
        self.ended.contains(&peer)
    }
    fn is_unmet(&self, _: IncarnationId) -> bool {
        false
    }
    fn is_silent(&self, _: IncarnationId) -> bool {
        self.is_silent
    }
    fn is_resigning(&self, _: IncarnationId) -> bool {
        self.is_owner_resigning
    }
    fn reach(&self, _: Route, _: Status) -> Reach {
        self.reach
    }
    fn suspect(&self, peer: IncarnationId) {
        self.suspected.set(Some(peer));
    }
}

impl Router {
    /// The next action that takes time or ends the call.
    fn next(&mut self, fleet: &Fleet, event: Event) -> Action {
        match self.step(fleet, event) {
            Action::StartOver => self.step(fleet, Event::Ready),
            action => action,
        }
    }
}

fn failed(error: RouteError) -> Event {
    Event::AttemptFailed { error, may_repeat: true }
}

fn to_owner(id: u64) -> Action {
    Action::Attempt(Hop::Owner(Route::to(&incarnation(id))))
}

fn to_taker(id: u64) -> Action {
    Action::Attempt(Hop::Taker(Route::to(&incarnation(id))))
}

#[track_caller]
fn failure(action: Action) -> (Code, String) {
    match action {
        Action::Fail(error) => (error.code, error.message),
        other => panic!("it did not fail: {other:?}"),
    }
}

#[test]
fn a_redirect_with_a_newer_row_is_followed_at_once() {
    let (fleet, mut router) = fleet();
    assert_eq!(router.next(&fleet, Event::Ready), to_owner(OWNER));
    assert_eq!(
        router.next(&fleet, failed(RouteError::Moved(Some(row(2, THIRD))))),
        to_owner(THIRD)
    );
    let moved_here = failed(RouteError::Moved(Some(row(3, ME))));
    assert_eq!(router.next(&fleet, moved_here), Action::Attempt(Hop::Here));
}

#[test]
fn a_redirect_to_nowhere_leads_to_the_bucket_but_only_once_a_second() {
    let (mut fleet, mut router) = fleet();
    router.next(&fleet, Event::Ready);
    router.next(&fleet, failed(RouteError::Moved(None)));
    assert_eq!(router.next(&fleet, Event::Ready), Action::LookUp);
    let away = Event::LookedUp(Err(Code::Unavailable.because("away")));
    assert_eq!(router.next(&fleet, away), to_owner(OWNER));
    router.next(&fleet, failed(RouteError::Moved(None)));
    assert_eq!(router.next(&fleet, Event::Ready), to_owner(OWNER));
    router.next(&fleet, failed(RouteError::Moved(None)));
    fleet.now = fleet.now + 2 * ASK_BUCKET_EVERY;
    assert_eq!(router.next(&fleet, Event::Ready), Action::LookUp);
}

#[test]
fn an_owner_that_is_resigning_for_being_slow_is_sent_commands_but_no_requests() {
    let (mut fleet, mut request) = fleet();
    fleet.is_owner_resigning = true;
    assert_eq!(request.next(&fleet, Event::Ready), Action::LookUp);
    let unmoved = Event::LookedUp(Ok((row(1, OWNER), None)));
    assert_eq!(request.next(&fleet, unmoved), Action::AwaitNews(IncarnationId(OWNER)));

    let mut command = self::fleet().1;
    command.is_command = true;
    assert_eq!(command.next(&fleet, Event::Ready), to_owner(OWNER));
}

#[test]
fn a_host_that_becomes_short_of_cpu_refuses_the_requests_that_it_holds() {
    let (mut fleet, mut router) = fleet();
    fleet.reach = Reach::Missing;
    assert_eq!(router.next(&fleet, Event::Ready), Action::AwaitNews(IncarnationId(OWNER)));
    fleet.must_shed = true;
    assert_eq!(failure(router.next(&fleet, Event::Ready)).0, Code::Overloaded);
}

#[test]
fn lookups_that_follow_each_other_end_at_the_deadline_or_when_the_host_is_short_of_cpu() {
    for (must_shed, code) in [(false, Code::Unavailable), (true, Code::Overloaded)] {
        let (mut fleet, mut router) = fleet();
        fleet.reach = Reach::Overdue;
        let mut action = router.next(&fleet, Event::Ready);
        fleet.must_shed = must_shed;
        while action == Action::LookUp {
            assert!(fleet.now < Instant::default() + REQUEST_DEADLINE, "it goes on for ever");
            fleet.now = fleet.now + 2 * ASK_BUCKET_EVERY;
            action = router.next(&fleet, Event::LookedUp(Ok((row(1, OWNER), None))));
        }
        assert_eq!(failure(action).0, code);
    }
}

#[test]
fn only_the_bucket_says_that_there_is_no_such_machine() {
    let (mut fleet, mut router) = fleet();
    (fleet.row, fleet.may_look_up) = (None.into(), false);
    router.next(&fleet, Event::Ready);
    assert_eq!(*router.state(), State::AwaitingRow);
    // A call that is already waiting is not refused as part of a later flood.
    fleet.is_flooded = true;
    assert!(matches!(router.next(&fleet, Event::Ready), Action::Sleep(_)));
    assert_eq!(failure(self::fleet().1.next(&fleet, Event::Ready)).0, Code::Overloaded);
    fleet.may_look_up = true;
    assert_eq!(router.next(&fleet, Event::Ready), Action::LookUp);
    let none = Event::LookedUp(Err(Code::NotFound.because("none")));
    assert_eq!(failure(router.next(&fleet, none)).0, Code::NotFound);
}

#[test]
fn an_owner_that_gossip_has_not_met_is_called_at_the_address_in_the_bucket() {
    let (fleet, mut router) = fleet();
    fleet.learn(row(1, 9));
    assert_eq!(router.next(&fleet, Event::Ready), Action::AwaitNews(IncarnationId(9)));
    assert_eq!(router.next(&fleet, Event::Ready), Action::LookUp);
    assert_eq!(
        router.next(&fleet, Event::LookedUp(Ok((row(1, 9), Some(incarnation(9)))))),
        to_owner(9)
    );
}

#[test]
fn a_call_for_a_missing_owner_makes_no_attempt_until_a_search_has_found_a_way() {
    let (mut fleet, mut router) = fleet();
    router.next(&fleet, Event::Ready);
    router.next(&fleet, failed(RouteError::Unreachable));
    fleet.reach = Reach::Missing;
    assert_eq!(router.next(&fleet, Event::Ready), Action::AwaitNews(IncarnationId(OWNER)));
    let route = Route { via: Some(incarnation(THIRD).address), ..Route::to(&incarnation(OWNER)) };
    fleet.reach = Reach::Open(route.via);
    assert_eq!(router.next(&fleet, Event::Ready), Action::Attempt(Hop::Owner(route)));
}

#[test]
fn a_call_for_a_silent_owner_waits_for_the_verdict_and_then_goes_to_a_taker() {
    let (mut fleet, mut router) = fleet();
    fleet.is_silent = true;
    router.next(&fleet, Event::Ready);
    assert_eq!(*router.state(), State::AwaitingVerdict);
    assert_eq!(fleet.suspected.get(), Some(IncarnationId(OWNER)));
    fleet.ended.push(IncarnationId(OWNER));
    assert_eq!(router.next(&fleet, Event::Ready), to_taker(THIRD));
}

#[test]
fn a_call_for_an_owner_that_is_cut_off_is_refused_without_effect_unless_the_machine_has_moved() {
    let (mut fleet, mut router) = fleet();
    fleet.reach = Reach::Unreachable;
    assert_eq!(router.next(&fleet, Event::Ready), Action::LookUp);
    let unmoved = Event::LookedUp(Ok((row(1, OWNER), None)));
    assert_eq!(failure(router.next(&fleet, unmoved)).0, Code::Unavailable);

    let mut router = self::fleet().1;
    assert_eq!(router.next(&fleet, Event::Ready), Action::LookUp);
    let moved = Event::LookedUp(Ok((row(2, ME), None)));
    assert_eq!(router.next(&fleet, moved), Action::Attempt(Hop::Here));
}

#[test]
fn a_host_that_is_cut_off_holds_no_call_for_a_missing_owner() {
    let (mut fleet, mut router) = fleet();
    (fleet.is_cut_off, fleet.reach) = (true, Reach::Missing);
    assert_eq!(failure(router.next(&fleet, Event::Ready)).0, Code::Unavailable);
}

#[test]
fn a_host_that_is_cut_off_refuses_a_call_for_an_orphan_once_it_has_missed_a_taker() {
    let (mut fleet, mut router) = fleet();
    (fleet.is_cut_off, fleet.ended) = (true, vec![IncarnationId(OWNER)]);
    assert_eq!(router.next(&fleet, Event::Ready), to_taker(THIRD));
    assert_eq!(failure(router.next(&fleet, failed(RouteError::Unreachable))).0, Code::Unavailable);
}

#[test]
fn another_run_at_the_owners_address_is_not_asked_again_at_once() {
    let (mut fleet, mut router) = fleet();
    router.next(&fleet, Event::Ready);
    router.next(&fleet, failed(RouteError::Moved(Some(row(1, OWNER)))));
    assert_eq!(router.next(&fleet, Event::Ready), Action::AwaitNews(IncarnationId(OWNER)));
    assert!(matches!(router.state(), State::AwaitingReplacedOwner { .. }));
    fleet.now = fleet.now + ASK_BUCKET_EVERY;
    assert_eq!(router.next(&fleet, Event::Ready), to_owner(OWNER));
}

#[test]
fn an_orphan_goes_down_its_ranking_and_is_refused_with_the_reason_of_the_last_pass() {
    let (mut fleet, mut router) = fleet();
    fleet.ended.push(IncarnationId(OWNER));
    let mut pass = |fleet: &Fleet, first_answer| {
        assert_eq!(router.next(fleet, Event::Ready), to_taker(THIRD));
        assert_eq!(router.next(fleet, failed(first_answer)), Action::Attempt(Hop::Here));
        router.next(fleet, failed(RouteError::Full));
        router.next(fleet, Event::Ready)
    };
    assert_eq!(pass(&fleet, RouteError::Full), Action::AwaitNews(fleet.me().id));
    fleet.now = fleet.now + 2 * AWAIT_SLOT_FOR;
    let expected = (Code::Unavailable, "machine vole is safe, but unreachable".into());
    assert_eq!(failure(pass(&fleet, RouteError::Unreachable)), expected);
}

#[test]
fn a_call_that_needs_no_slot_is_made_here_when_no_host_has_one() {
    let (mut fleet, _) = fleet();
    (fleet.ended, fleet.takers) = (vec![IncarnationId(OWNER)], Vec::new());
    let mut router = Router::new(&vole(), fleet.now + REQUEST_DEADLINE, false);
    assert_eq!(router.next(&fleet, Event::Ready), Action::Attempt(Hop::Here));
}

#[test]
fn a_call_that_is_put_off_waits_for_this_hosts_lease_and_ends_with_the_reason_it_was_given() {
    let (mut fleet, mut router) = fleet();
    router.next(&fleet, Event::Ready);
    let later = failed(RouteError::Later(Code::Unavailable.because("no bucket")));
    assert!(matches!(router.next(&fleet, later), Action::AwaitOwnLease(_)));
    router.next(&fleet, Event::Ready);
    assert_eq!(*router.state(), State::BackingOff);
    fleet.now = fleet.now + REQUEST_DEADLINE;
    assert_eq!(failure(router.next(&fleet, Event::Ready)), (Code::Unavailable, "no bucket".into()));
}

#[test]
fn a_call_that_is_put_off_is_refused_at_once_if_this_hosts_lease_has_long_been_lapsed() {
    let (mut fleet, mut router) = fleet();
    fleet.lapse = 2 * HOLD_THROUGH_LAPSE;
    // The bucket may be away for this host alone, so the owner is still asked.
    assert!(matches!(router.next(&fleet, Event::Ready), Action::Attempt(Hop::Owner(_))));
    let later = failed(RouteError::Later(Code::Unavailable.because("no bucket")));
    assert_eq!(failure(router.next(&fleet, later)), (Code::Unavailable, "no bucket".into()));
}

#[test]
fn after_an_unanswered_attempt_no_error_says_that_the_call_had_no_effect() {
    let (fleet, mut router) = fleet();
    router.next(&fleet, Event::Ready);
    router.next(&fleet, failed(RouteError::Unanswered));
    router.next(&fleet, Event::Ready);
    let gone = failed(RouteError::Failed(Code::NotFound.because("gone")));
    assert_eq!(failure(router.next(&fleet, gone)).0, Code::Interrupted);
}

#[test]
fn a_call_that_is_not_safe_to_repeat_is_sent_again_only_if_it_was_never_delivered() {
    let (fleet, mut router) = fleet();
    let once_only = |error| Event::AttemptFailed { error, may_repeat: false };
    router.next(&fleet, Event::Ready);
    router.next(&fleet, once_only(RouteError::Unreachable));
    assert!(matches!(router.next(&fleet, Event::Ready), Action::Attempt(_)));
    assert_eq!(
        failure(router.next(&fleet, once_only(RouteError::Unanswered))).0,
        Code::Interrupted
    );
}
