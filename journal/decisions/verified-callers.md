# Limits and the audit log take only what has been checked

## The problem

Lanes, budgets and audit lines believed three things that nobody had checked: the token as it was sent, the length that a guest announced, and that a call which
ended in an error had done nothing ([S3103](../bugs/S3103-agent-fills-its-hosts-memory-and-log.md) to [W3107](../bugs/W3107-call-that-was-carried-out-is-called-refused.md)).

## Who

`Verified` is a caller whose token has been checked, and `Standing` says whether that token is good for the machine at hand. Budgets and audit lines take the first, and a
machine's limits the second. Neither takes a token or a credential any more, so the mistake does not compile.

## How much

| Option | Why not |
| --- | --- |
| A smaller limit on a stream's messages | An honest error may quote an argument of 2 MiB, and a thousand streams would still multiply any limit. |
| Charge each stream from its first byte | A project that had filled its room with output would have its commands broken off midway. |
| Give room back after each message | The buffer that held it keeps its size. |
| **Charge the longest message above 96 KiB, until the call ends** | |

A piece of output is at most 44 KiB as JSON, so an honest stream is never charged. A hostile one can keep 96 KiB for nothing, which is less than its connection costs.
An image's build reads its own agent directly. It is bounded by one message of 16 MiB for each build that a host runs at a time.

## What happened

`x-audit-lines` promises one line with a status, and a host that is killed has no status to give. A second audit line would break every count of them. Lines that the
crash monitor wrote for a dead host would be lost with the computer. So the line that is written ahead has a target of its own, `roost::intent`, and the same place in the
log's queue. It doubles the lines of commands and of changes to files.

An agent of `a353ee4d` says `permission_denied` or `failed_precondition` for some removals that fail midway. A host cannot tell those from refusals, so they are 422 until the guest is rebooted.
