# P1223. A leaving host could stop a guest while most of its memory was still to upload

**State:** fixed

**Found by:** a scenario of the simulator, under other schedules. It has not been shown on real processes.

## How it showed

After a SIGTERM, a guest with 200 MiB of new memory on a link of 8 MiB/s could be stopped after 10 s of copying, where 30 are allowed. Requests were then refused until the rest had landed, against `drain`. Nothing was lost.

## Cause

The copying ended as soon as little memory was unsaved since its last round, without asking whether the whole rest would fit the pause.

## Fix

It now ends only if both hold, or if what the guest gave weighs under half of what may be left.

## Test

`a_sigterm_goes_on_copying_though_the_guest_has_rewritten_some_pages` runs 40 schedules, of which some failed without the fix.
