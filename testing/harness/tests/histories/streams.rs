//! Messages on WebSockets.

use roost_harness::checker::Promise;
use roost_harness::history::{FaultKind, Role, SECOND_US};

use crate::script::{Script, tells_apart};

#[test]
fn an_old_epoch_may_echo_late_but_not_what_was_sent_after_a_new_one_answered() {
    tells_apart(Promise::StreamFenced, |bad| {
        let mut s = Script::new(Role::Other, false);
        s.crashes(s.booted(&s.guest));
        s.work(&[]);
        s.echo(1, true).sent_us -= if bad { 0 } else { SECOND_US * 3 / 4 };
        s
    });
}

#[test]
fn a_message_comes_back_as_it_was_sent() {
    tells_apart(Promise::StreamIntact, |bad| {
        let mut s = Script::new(Role::Other, false);
        s.echo(1, !bad);
        s
    });
}

#[test]
fn only_a_pause_of_the_host_that_it_entered_at_excuses_a_silent_websocket() {
    tells_apart(Promise::StreamEnds, |bad| {
        let mut s = Script::new(Role::Other, false);
        let echo = s.echo(1, true);
        (echo.intact, echo.done_us) = (None, echo.sent_us + 12 * SECOND_US);
        s.fault(FaultKind::Pause, if bad { "owner" } else { "entry" }, 12);
        s
    });
}
