# P1223. A leaving host can stop a guest while most of its memory is still to upload

**State:** open

**Found by:** a scenario of the simulator, under other schedules. It has not been shown on real processes.

## Known issue

After a SIGTERM, a guest with 200 MiB of new memory on a link of 8 MiB/s can be stopped after 10 s of copying, where 30 are allowed. Requests are then refused until the rest has landed, against `drain`. Nothing is lost.
`known_bug_a_sigterm_refuses_requests_under_some_schedules` shows it.

## Cause

The move began 85 ms after the second round of copying had been queued. What ended the wait has not been found, and no fix has been tried.
