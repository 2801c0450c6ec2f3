# P3291. A drain or a SIGTERM during an outage of the bucket stops the host's machines

**State:** fixed

**Harm:** high

**Found by:** a separate test of `a353ee4d`.

## Cause

`drain.rs` and `leave.rs` do not ask whether the bucket answers, and a release that has begun cannot be given up.

## Fix

Every move [checks that the bucket answers](../decisions/one-mover.md#an-outage) before it stops a guest, and so does the release of a sleeper that an exit leaves behind. A move whose last upload meets an outage is given up.
An exit stops waiting for the bucket at a second signal, or at half of `--exit-within-s`, since its guests would otherwise be ended unsaved.

## Tests

`a_host_that_is_told_to_exit_in_an_outage_serves_its_machines_until_that_has_ended`, `a_drain_that_an_outage_interrupts_is_given_up_and_made_again` and `a_move_in_an_outage_is_refused_and_its_machine_answers_on`.
