//! Messages on WebSockets.

use roost_harness::checker::record::Role;
use roost_harness::checker::{Promise, SECOND_US};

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
