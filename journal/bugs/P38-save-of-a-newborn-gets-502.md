# P38. A save got 502 for a machine that had been born on a host just as that left

**State:** open

**Found by:** the simulator, in seed 76788045869864.

## How it showed

A host that had been sent SIGTERM made a fork, and ended its lease 70 ms later. A suspend of that fork came in between. It got 502, which said that the machine may
have gone back, though it had never run. That broke `all-answer`. Nothing was lost, and a repeat succeeds.

## Cause

By reading the trace, the host left without releasing its newest machine. Since the fix for W38, a save that is repeated in a later epoch succeeds only if the log shows a release.

## What was tried

Nothing yet. A leaving host could release the machines that were born while it handed the others over.

## Test

`known_bug_a_save_of_a_machine_that_was_born_on_a_leaving_host_succeeds` replays the seed, and is expected to fail.
