# L3530. An outage that begins in a move drops a slow reader's output

**State:** open

**Found by:** a separate test of `3b5dbbb0`. The bucket went away for 42 s, 0.2 to 1 s after `POST …/move`, and 13 of 24 slow readers lost output.

## Cause

The move gives up, and wakes the guest again with its streams broken (`machine/owner/end_run.rs`). Attaching again starts with a `GET` of the machine (`agent-client/src/command.rs`),
which gets 503 until the outage ends. So the agent's 30 s for that reader run out, although its client is still connected.

## What was tried

No fix has been tried yet. The root is that of [L3461](L3461-outage-after-a-break-drops-output.md): the agent counts an outage against a reader that is away.

## Known issue

If an outage of the bucket begins while a machine is being moved, and lasts over 30 s, a slow reader of a command can lose output though it stays connected. Its stream then ends with an error that says so.
`testing/blackbox/known-bugs/run L3530` shows it.
