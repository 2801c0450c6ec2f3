//! The reference load's machines. Each history is checked twice: whole, as in a trial, and online,
//! as in a benchmark.

use proptest::prelude::*;
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use roost_harness::checker::{OnlineChecker, Promise, Report, check};
use roost_harness::history::{
    Answer, Arrival, Content, Exchange, FaultKind, History, Outcome, Role,
};

use crate::script::{Guest, Script, error};

const MEMORY: &[(&str, u64)] = &[("memory", 16)];
const VOLUME: &[(&str, u64)] = &[("volume", 0)];
const PAGES: std::ops::Range<u64> = 16..48;

/// Tells `checker` of each request when it is sent, and of its answer when that comes.
fn feed(checker: &mut OnlineChecker, exchanges: &[Exchange]) {
    let events = exchanges.iter().flat_map(|it| [(it.sent_us, false, it), (it.done_us, true, it)]);
    let mut events: Vec<_> = events.collect();
    events.sort_by_key(|(time_us, has_ended, _)| (*time_us, *has_ended));
    for (_, has_ended, it) in events {
        if has_ended { checker.end(it.sent_us, it) } else { checker.begin(it.sent_us) }
    }
}

fn check_online(history: &History) -> Report {
    let mut checker = OnlineChecker::new("m");
    feed(&mut checker, &history.exchanges);
    let mut report = checker.report().clone();
    report.judge_rollbacks(&history.faults);
    report
}

fn check_both(history: &History) -> [Report; 2] {
    [check(history), check_online(history)]
}

/// A machine that has answered once and been suspended, and the guest that was saved.
fn suspended() -> (Script, Guest) {
    let mut s = Script::empty(Role::Load);
    s.reads = PAGES.map(|page| ("memory", page)).chain([VOLUME[0]]).collect();
    s.create("m", Some("v"));
    s.work(MEMORY);
    s.call("suspend");
    let saved = s.guest.clone();
    (s, saved)
}

/// Overlapping requests that are answered in any order; with `faults`, lost answers and crashes.
fn lawful_history(seed: u64, faults: bool) -> History {
    let ((mut s, mut saved), rng) = (suspended(), &mut SmallRng::seed_from_u64(seed));
    let (set_up, volume_share) = (s.history.exchanges.len(), [0.0, 0.05][seed as usize % 2]);
    let mut saved_volume = s.volume;
    s.wait(20);
    for _ in 0..300 {
        let page = [("memory", rng.random_range(PAGES))];
        let writes = if rng.random_bool(volume_share) { VOLUME } else { &page };
        s.wake = if rng.random_bool(0.2) { "warm" } else { "none" };
        match rng.random_range(0..if faults { 24 } else { 20 }) {
            0 => s.failed_work(writes, 503, false),
            1 | 2 => (saved, saved_volume) = (s.guest.clone(), s.volume),
            20 | 21 => s.failed_work(writes, 502, rng.random()),
            22 | 23 if s.volume == saved_volume => s.crashes(saved.clone()),
            22 | 23 => s.crashes(s.booted(&saved)),
            _ => drop(s.work(writes)),
        }
    }
    // The guest took each request at some moment while it was in flight. The clock then runs ten
    // times as fast, so that no wait is too long.
    for (nth, it) in s.history.exchanges.iter_mut().enumerate() {
        let mut stretch_us = || if nth < set_up { 0 } else { rng.random_range(0..8_000_000) };
        it.sent_us = (it.sent_us - stretch_us()) / 10;
        it.done_us = (it.done_us + stretch_us()) / 10;
    }
    for fault in &mut s.history.faults {
        (fault.start_us, fault.end_us) = (fault.start_us / 10, fault.end_us / 10);
        fault.hosts = vec!["a".into(), "b".into()];
    }
    s.history
}

proptest! {
    #[test]
    fn without_faults_every_answer_is_found_right(seed: u64) {
        let history = lawful_history(seed, false);
        let served = history.exchanges.iter().filter(|it| it.success().is_some_and(|it| it.host.is_some()));
        for report in check_both(&history) {
            prop_assert_eq!(report.right, served.clone().count() as u64);
            prop_assert_eq!((report.violations(), report.rollbacks.len()), (0, 0));
        }
    }

    #[test]
    fn no_lawful_history_is_called_wrong(seed: u64) {
        for report in check_both(&lawful_history(seed, true)) {
            prop_assert_eq!(report.examples(), Vec::<String>::new());
        }
    }
}

#[test]
fn going_back_after_a_crash_is_noted_and_still_checked() {
    let (mut s, saved) = suspended();
    s.work(MEMORY);
    s.crashes(saved);
    s.work(MEMORY);
    for report in check_both(&s.history) {
        assert_eq!((report.right, report.rollbacks.len(), report.violations()), (3, 1, 0));
    }
}

/// Plants a bug, given the guest that was saved. The next request shows it.
type Bug = fn(&mut Script, Guest);

const BUGS: [(Promise, Bug); 14] = [
    (Promise::NothingLost, |s, _| s.guest.pages.clear()),
    (Promise::NothingLost, |s, saved| s.guest = saved),
    (Promise::AtMostOnce, |s, _| s.guest.counter += 1),
    (Promise::NothingLost, |s, saved| s.guest = s.booted(&saved)),
    (Promise::OneHost, |s, _| s.host = "b"),
    (Promise::EpochOrder, |s, _| s.epoch = 0),
    (Promise::MemoryResumed, |s, saved| s.crashes(s.booted(&saved))),
    (Promise::MemoryWithDisks, |s, saved| {
        s.work(VOLUME);
        s.crashes(saved);
    }),
    (Promise::VolumeDurable, |s, saved| {
        s.work(VOLUME);
        s.crashes(s.booted(&saved));
        s.volume = Content::Zero;
    }),
    (Promise::MemoryResumed, |s, saved| {
        s.call("suspend");
        s.crashes(saved);
    }),
    (Promise::MemoryResumed, |s, saved| s.crashes(Guest { pages: s.guest.pages.clone(), ..saved })),
    (Promise::AtMostOnce, |s, saved| {
        s.work(VOLUME);
        s.crashes(Guest { counter: 1, ..s.booted(&saved) });
    }),
    (Promise::BackOnlyOnCrash, |s, saved| s.moves(saved)),
    (Promise::BackOnlyOnCrash, |s, saved| {
        s.fault(FaultKind::Kill, "b", 0);
        s.moves(saved);
    }),
];

#[test]
fn each_planted_bug_is_caught_once() {
    for (nth, (promise, plant)) in BUGS.into_iter().enumerate() {
        let (mut s, saved) = suspended();
        s.work(MEMORY);
        plant(&mut s, saved);
        for report in check_both(&s.history) {
            assert_eq!(report.broken(), [], "bug {nth}, before it can be seen:\n{report}");
        }
        s.work(MEMORY);
        let [whole, online] = check_both(&s.history);
        assert_eq!(
            (online.broken(), online.violations()),
            (vec![promise], 1),
            "bug {nth}:\n{online}"
        );
        // A wrong epoch or counter sorts this answer among earlier ones, and it disagrees with
        // those too.
        assert!(whole.broken().contains(&promise), "bug {nth}:\n{whole}");
    }
}

#[test]
fn each_flaw_in_one_answer_is_caught() {
    type Flaw = fn(&mut Answer);
    fn refusal(status: u16) -> Answer {
        let Outcome::Answered(answer) = error(status) else { unreachable!() };
        answer
    }
    let flaws: [(Promise, Flaw); 7] = [
        (Promise::Address, |it| it.body = it.body.replace(r#""m""#, r#""other""#)),
        (Promise::NothingLost, |it| it.body = it.body.replace(r#""counter":1"#, r#""counter":0"#)),
        (Promise::NothingLost, |it| it.body = it.body.replace("digest", "other")),
        (Promise::AnswerShape, |it| it.body.clear()),
        (Promise::AnswerShape, |it| it.epoch = None),
        (Promise::AnswerShape, |it| *it = Answer { retry_after: Some("3".into()), ..refusal(503) }),
        (Promise::Never404, |it| *it = refusal(404)),
    ];
    for (nth, (promise, flaw)) in flaws.into_iter().enumerate() {
        let mut s = Script::new(Role::Load, false);
        let Outcome::Answered(answer) = &mut s.history.exchanges[1].outcome else { unreachable!() };
        flaw(answer);
        assert_eq!(check_online(&s.history).broken(), [promise], "flaw {nth}");
        assert!(!check(&s.history).broken().is_empty(), "flaw {nth}");
    }
}

#[test]
fn a_benchmark_takes_no_refusal_but_a_retryable_one() {
    for (status, is_wrong) in [(502, false), (503, false), (401, true), (400, true), (507, true)] {
        let (mut s, _) = suspended();
        s.failed_work(MEMORY, status, false);
        assert_eq!(check_online(&s.history).violations(), u64::from(is_wrong), "{status}");
    }
}

/// A request is given up after 30 s, and another is sent a second after it and gets 502 at once.
/// Each reaches the guest: the second at once, and the first `after_s` seconds.
fn one_slow_and_one_interrupted(after_s: u64) -> Report {
    let (mut s, _) = suspended();
    s.failed_work(&[], 502, false);
    let slow = s.history.exchanges.last_mut().expect("one has been sent");
    (slow.outcome, slow.done_us) = (Outcome::Lost("timed out".into()), slow.sent_us + 30_000_000);
    s.failed_work(&[], 502, true);
    s.work(&[]);
    s.wait(after_s);
    s.work(&[]);
    s.guest.counter += 1;
    s.work(&[]);
    check_online(&s.history)
}

#[test]
fn a_request_that_is_long_on_its_way_is_not_spent_on_a_step_that_a_quicker_one_explains() {
    assert_eq!(one_slow_and_one_interrupted(20).examples(), Vec::<String>::new());

    let late = one_slow_and_one_interrupted(41);
    assert_eq!((late.broken(), late.violations()), (vec![Promise::Delivery], 1));
    let evidence = late.examples().concat();
    assert!(evidence.contains("too late") && evidence.contains("timed out"), "{evidence}");
}

#[test]
fn a_benchmarks_fork_begins_as_its_parent_was() {
    let bugs: [(&[Promise], Bug); 5] = [
        (&[], |_, _| {}),
        (&[Promise::MemoryResumed], |s, _| s.guest.pages.clear()),
        (&[Promise::MemoryResumed], |s, saved| s.guest = s.booted(&saved)),
        (&[Promise::AtMostOnce], |s, _| s.guest.counter += 1),
        (&[Promise::Fork], |s, _| s.guest = Guest::default()),
    ];
    for (promises, plant) in bugs {
        let ((mut s, saved), mut parent) = (suspended(), OnlineChecker::new("m"));
        feed(&mut parent, &std::mem::take(&mut s.history.exchanges));
        let mut child = parent.fork("child");
        s.name = "child";
        plant(&mut s, saved);
        s.work(MEMORY);
        feed(&mut child, &s.history.exchanges);
        assert_eq!(child.report().broken(), promises);
    }
}

#[test]
fn a_page_is_in_doubt_only_until_it_is_written_again() {
    let (mut s, _) = suspended();
    s.failed_work(MEMORY, 502, true);
    s.work(&[]);
    s.work(MEMORY);
    s.guest.pages.clear();
    s.work(&[]);
    for report in check_both(&s.history) {
        assert_eq!((report.undecided, report.broken()), (2, vec![Promise::NothingLost]));
    }
}

/// Two writes are given up after 30 s, and the second is lost on its way. The first reaches the
/// guest `after_s` seconds after the second was sent, and its page is read two answers later. Its
/// client may have learnt that it arrived within `arrived_s` seconds.
fn one_of_two_slow_writes_arrives(after_s: u64, arrived_s: Option<u64>) -> Report {
    let (mut s, _) = suspended();
    s.reads.clear();
    let give_up = |s: &mut Script, arrived_s: Option<u64>| {
        let slow = s.history.exchanges.last_mut().expect("one has been sent");
        slow.outcome = Outcome::Lost("timed out".into());
        slow.done_us = slow.sent_us + 30_000_000;
        slow.arrived_by =
            arrived_s.map(|it| (slow.sent_us + it * 1_000_000, Arrival::Acknowledged));
    };
    let before = s.guest.clone();
    s.work(&[("memory", 20)]);
    give_up(&mut s, arrived_s);
    let written = std::mem::replace(&mut s.guest, before).pages;
    s.wait(20);
    s.failed_work(&[("memory", 21)], 502, false);
    give_up(&mut s, None);
    s.wait(after_s);
    s.work(&[]);
    (s.guest.pages, s.guest.counter) = (written, s.guest.counter + 1);
    s.work(&[]);
    s.reads = vec![("memory", 20)];
    s.work(&[]);
    check_online(&s.history)
}

#[test]
fn a_write_that_arrives_too_late_is_caught_by_its_bytes_when_another_explains_its_step() {
    assert_eq!(one_of_two_slow_writes_arrives(15, None).examples(), Vec::<String>::new());

    let late = one_of_two_slow_writes_arrives(22, None);
    assert_eq!((late.broken(), late.violations()), (vec![Promise::NothingLost], 1));
    let evidence = late.examples().concat();
    assert!(evidence.contains("wrong bytes") && evidence.contains("right if this came"), "{late}");
}

/// Here the write takes effect some 22 s later than `after_s` says.
#[test]
fn the_ten_seconds_count_from_the_kernels_acknowledgement() {
    for (after_s, arrived_s, wrong) in [(22, 40, 0), (30, 40, 1), (5, 25, 0), (5, 0, 1)] {
        let report = one_of_two_slow_writes_arrives(after_s, Some(arrived_s));
        assert_eq!(report.violations(), wrong, "{after_s} and {arrived_s}: {report}");
    }
}

/// An outage on a busy machine with a volume. Each of `count` writes gets 502 but has its effect,
/// and leaves a gap before an answer. All of them overlap.
fn outage(count: u64) -> Report {
    let (mut s, _) = suspended();
    s.reads = vec![("memory", 47)];
    let (set_up, start_us) = (s.history.exchanges.len(), 100_000_000);
    for nth in 0..count {
        let page = ("memory", PAGES.start + nth % 31);
        s.failed_work(&[page, VOLUME[0]][..1 + usize::from(nth % 10 == 0)], 502, true);
        s.work(&[page]);
    }
    for (nth, it) in (0..).zip(&mut s.history.exchanges[set_up..]) {
        it.sent_us = start_us + nth * 15_000_000 / count;
        it.done_us = it.sent_us + 30_000_000;
    }
    check_online(&s.history)
}

/// Work that grew with the square of the failures would take hours here.
#[test]
fn a_hundred_thousand_failures_on_one_machine_are_checked() {
    let report = outage(100_000);
    assert_eq!((report.right, report.violations()), (100_001, 0));
}
