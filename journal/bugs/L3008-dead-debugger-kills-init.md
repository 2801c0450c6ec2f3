# L3008. A debugger that died while it stepped through init made the guest's kernel panic

**State:** fixed

**Found by:** the test of another fix.

## How it showed

A program stalled init's threads by stepping through them, to provoke [the hang](H3000-realtime-thread-spins-in-a-channel.md), and exited. The console said "Attempted to kill init! exitcode=0x00000005".
Memory that had been saved meanwhile crashed again at each resume.

## Cause

The kernel does not end the stepping when a tracer exits. A thread that was asleep in a call got `SIGTRAP` on its return, which the kernel forces even on init.

## Fix

Init has a handler for that signal, which does nothing. Delivering a signal ends the stepping.

## Tests

`a_debugger_that_dies_while_it_steps_through_init_does_not_crash_the_guest`

## Cost

None is known.
