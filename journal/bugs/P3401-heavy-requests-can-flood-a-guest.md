# P3401. An overloaded server with very heavy requests can be given its whole backlog

**State:** open

**Found by:** a model of the guests' limit, while that was designed again.

## Cause

Four requests that compute for 4.5 s with no answer look just like long polls beside a build, which must not be kept from the request that releases them. So [the limit](../decisions/adaptive-concurrency.md) doubles.
Beside a real build, 0.5 s of silence is enough.

## What was tried

Each rule that held such a server down had more waiting requests refused, as in [P3400](P3400-waits-that-begin-with-a-build-are-refused.md). The same remedy would serve both.

## Known issue

An overloaded server can be given all 128 requests, and so work for clients that have gone, if each costs over a second of CPU. Beside other work, such as a build, a fifth of a second or very uneven costs are enough.
`known_bug_a_backlog_of_very_heavy_requests_stays_in_the_host` shows it.
