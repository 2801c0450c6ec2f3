//! Names, attachments, errors, and the state of the fleet after healing.

use roost_harness::checker::Promise;
use roost_harness::history::{Answer, Healed, Outcome, Role};
use serde_json::json;

use crate::script::{Script, error, tells_apart};

fn machine() -> Script {
    Script::new(Role::Other, true)
}

#[test]
fn a_name_is_given_again_only_after_a_delete_that_may_have_happened() {
    tells_apart(Promise::UniqueName, |bad| {
        let mut s = machine();
        s.delete("m").outcome = error(if bad { 503 } else { 502 });
        s.create("m", None);
        s
    });
}

#[test]
fn a_volume_is_attached_or_deleted_only_once_it_is_free() {
    for attach in [false, true] {
        tells_apart(Promise::UniqueAttachment, |bad| {
            let mut s = machine();
            s.delete(if bad { "other" } else { "m" });
            if attach {
                s.create("next", Some("v"));
            } else {
                s.api("DELETE /v1/volumes/v", json!({}), json!({}));
            }
            s
        });
    }
}

#[test]
fn a_machine_is_unknown_only_until_its_create_is_acknowledged() {
    tells_apart(Promise::Never404, |bad| {
        let mut s = Script::empty(Role::Other);
        let created_us = s.create("m", None).done_us;
        let asked = s.work(&[]);
        (asked.sent_us, asked.outcome) =
            (if bad { created_us + 1 } else { created_us - 1 }, error(404));
        s
    });
}

#[test]
fn a_refused_create_makes_nothing() {
    tells_apart(Promise::RefusalNoEffect, |bad| {
        let mut s = Script::empty(Role::Other);
        s.create("m", None).outcome = error(if bad { 503 } else { 502 });
        s.work(&[]);
        s
    });
}

#[test]
fn a_create_in_doubt_may_be_listed_before_its_repeat_is_acknowledged() {
    tells_apart(Promise::OwnWrites, |bad| {
        let mut s = machine();
        s.delete("m");
        s.list(&[]);
        let first = s.create("m", None);
        (first.request.key, first.outcome) = (Some("k".into()), error(if bad { 503 } else { 502 }));
        s.list(&["m"]);
        s.create("m", None).request.key = Some("k".into());
        s
    });
}

#[test]
fn only_other_hosts_lists_may_lag() {
    for deleted in [false, true] {
        tells_apart(Promise::OwnWrites, |bad| {
            let mut s = machine();
            if deleted {
                s.delete("m");
            }
            s.via = if bad { "entry" } else { "other" };
            s.list(if deleted { &["m"] } else { &[] });
            s
        });
    }
}

#[test]
fn a_deleted_machine_answers_no_more() {
    tells_apart(Promise::DeletedStays, |bad| {
        let mut s = machine();
        let delete = s.delete("m");
        if !bad {
            delete.outcome = error(502);
        }
        s.moves(s.guest.clone());
        s.work(&[]);
        s
    });
}

#[test]
fn a_repeated_key_is_not_a_conflict() {
    tells_apart(Promise::Idempotency, |bad| {
        let mut s = Script::empty(Role::Other);
        s.create("m", None).request.key = Some("k".into());
        s.create("m", None).request.key = Some("k".into());
        let third = s.create("m", None);
        (third.request.key, third.outcome) = (Some("k".into()), error(if bad { 409 } else { 503 }));
        s
    });
}

#[test]
fn a_condition_fails_if_and_only_if_its_epoch_is_not_current() {
    for refused in [false, true] {
        tells_apart(Promise::IfEpoch, |bad| {
            let mut s = machine();
            let call = s.call("flush");
            call.request.if_epoch = Some(u64::from(refused == bad));
            if refused {
                call.outcome = error(409);
            }
            s.work(&[]);
            s
        });
    }
}

#[test]
fn a_fleet_with_room_is_not_full() {
    tells_apart(Promise::Slots, |bad| {
        let mut s = machine();
        s.history.header.roomy = bad;
        s.create("next", None).outcome = error(507);
        s
    });
}

#[test]
fn a_private_machine_wants_a_token() {
    tells_apart(Promise::Private, |bad| {
        let mut s = machine();
        let asked = s.work(&[]);
        asked.request.anonymous = true;
        if !bad {
            asked.outcome = error(401);
        }
        s
    });
}

#[test]
fn an_error_has_its_form() {
    let flaws: [fn(&mut Answer); 5] = [
        |answer| answer.status = 500,
        |answer| answer.error = None,
        |answer| answer.retry_after = None,
        |answer| answer.retry_after = Some("3".into()),
        |answer| answer.body = answer.body.replace("true", "false"),
    ];
    for flaw in flaws {
        tells_apart(Promise::AnswerShape, |bad| {
            let mut s = machine();
            let asked = s.work(&[]);
            asked.outcome = error(503);
            if let (true, Outcome::Answered(answer)) = (bad, &mut asked.outcome) {
                flaw(answer);
            }
            s
        });
    }
}

fn healed(digests: [&str; 2], listed: &[&str], answers: bool) -> Script {
    let mut s = machine();
    s.history.healed = Some(Healed { at_us: s.now_us, hosts: vec!["a".into(), "b".into()] });
    for (via, digest) in [("a", "lagging"), ("a", digests[0]), ("b", digests[1])] {
        s.via = via;
        s.api("GET /v1/replica", json!({}), json!({"machines": 1, "digest": digest}));
    }
    s.list(listed);
    if answers {
        s.work(&[]);
    } else {
        s.failed_work(&[], 503, false)
    }
    s
}

#[test]
fn after_healing_the_replicas_agree_and_every_machine_is_there() {
    tells_apart(Promise::Converge, |bad| healed(["x", if bad { "y" } else { "x" }], &["m"], true));
    tells_apart(Promise::Converge, |bad| healed(["x", "x"], if bad { &[] } else { &["m"] }, true));
    tells_apart(Promise::AllAnswer, |bad| healed(["x", "x"], &["m"], !bad));
}
