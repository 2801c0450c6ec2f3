# L3066. A look-up that the rules refused kept a superseded guest from coming back

**State:** fixed

**Found by:** a separate test of `a353ee4d`.

## How it showed

A program in a guest looked up a forbidden name every second. Its host stalled, and returned after a takeover. The old guest was only kept as a checkpoint, though nothing had come from the machine since.

## Cause

A look-up passed the gate before it was judged, and the gate marks the machine as seen.

## Fix

A look-up is judged, waits for the gate, and is judged again, as a connection is.

## Test

`a_look_up_that_the_rules_forbid_does_not_pass_the_gate` and `a_look_up_that_is_forbidden_while_it_waits_is_refused`. Only the test on real hosts was seen to fail without the fix.

## Cost

None.
