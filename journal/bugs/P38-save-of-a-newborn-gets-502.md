# P38. A save got 502 for a machine that had been born on a host just as that left

**State:** fixed

**Found by:** the simulator, in seed 76788045869864.

**Attacked:** yes

## How it showed

A host that had been sent SIGTERM made a fork, and ended its lease 70 ms later. A suspend of that fork came in between. It got 502, which said that the machine may
have gone back, though it had never run. That broke `all-answer`. Nothing was lost, and a repeat succeeded.

## Cause

The host had finished handing its machines over before the fork was born, so it left without releasing that one. Since the fix for W38, a save whose first attempt goes
unanswered succeeds in a later epoch only if the log shows a release.

## Fix

Once it has saved everything, a leaving host offers the machines that have arrived since it began to leave (`crates/core/node/src/background/leave.rs`).

## Test

`a_save_of_a_machine_that_was_born_on_a_leaving_host_succeeds` failed without the fix. It is scripted, and replaces the expected failure that replayed the seed.

## Cost

A host with such a machine can take up to 5 s longer to exit, if the others do not answer.
