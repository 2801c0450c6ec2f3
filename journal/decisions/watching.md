# What an operator can see

## The console

The problem: `roost logs` is wanted most when a guest has crashed or will not boot. By then the guest
is gone, or its machine's actor is busy waiting for it.

These were weighed, and only the last was built.

| where it is kept | against it |
| --- | --- |
| in the bucket, with each commit | A crash commits nothing, so the lines that matter are the ones lost. Every sleep grows. |
| in the guest's process | It goes with the crash, and with every sleep. |
| in the owner's memory, beside the actor | It does not follow a move, or survive the host. |

It is the last 32 KiB. A full host of 1,000 talkative machines so holds 32 MiB. A quiet one holds a
line. Reading it goes round the actor, as reading a status does. It is cleared when the machine
leaves, since the next machine of that name may be a stranger's. A wake and a sleep write nothing to
it. A probe prints nothing, so its console has only the host's lines: boots, and how it ended.
`roost logs` spells out control characters, because a guest is not to be trusted with a terminal.

## Request ids

A request for an address carries its id in its ticket. An API call's id is a task-local value, which
`node` copies into each call on another host. A parameter would have touched every call, for the sake
of one log line. Work that a call starts in another task does not carry the id.

A line for every request would be 30,000 a second in a full fleet, so those are `debug`. But nobody
can turn on `debug` after the fact. So Roost's own 5xx answers, and wakes of more than a second, are
`info` on the host that the client reached, at up to 10 a second.

## Alerts

Writing them showed that the counters of rare events, such as a lost lease, did not exist until the
first event. Prometheus's `increase` cannot see a rise from nothing, so the first would have raised no
alert. They now start at zero, and a test reads the alerts and asks a new host for every series.
There was no metric for readiness, for slots, or for orphans that no host can take. Now there is.

`promtool` tests the rules on a healthy fleet and on one with every trouble. At first the healthy
test passed for the wrong reason: with no `interval`, no alert fired in either. The other test showed
that. The thresholds are guesses. None has been tried on a real fleet.

## The OpenAPI document

The document is made from the routes, so we expected it to be right. The first run of schemathesis
(1,432 requests, 11 s) found 7 failures, of 4 kinds. None was a crash.

| what it found | what changed |
| --- | --- |
| `after` and a token's `machines` were described as any strings | the document gives the pattern |
| an optional body was described as one that may be `null` | the document |
| `1136.0` is an integer to JSON Schema, but the host refused it | the host takes it |
| (second run) `limit` was described as signed, and 2^63 was taken | the document |
| (2 of 8 later seeds) so was `expires_in_s`, and 2^31 was taken | the document |
| (1 of those 8) a body of one space counted as none, and made a machine | the host refuses it |

The document now promises `Roost-Epoch`, `Roost-Error`, `Roost-Request-Id` and `Retry-After`, so these
are checked too. Two of its expectations are widened: a valid request may get 422 (no such image) or
413 (too many names for a token). Its fleet has no image, and it seldom gets as far as a restore, so
those calls are mostly checked on their errors. E2B's routes are not in the document.
