# P3011. A call that named a life which its machine's name had not reached got 503 for ever

**State:** fixed

**Found by:** the stage `openapi`, before any release had either header.

## How it showed

`Roost-If-Life` with a made-up number, or with that of a machine which a restore had lost, was told to try again. An empty `Roost-Attempt` got 400.

## Cause

An owner checks that header as it does a token, and a token may be for a machine that is still to be made.

## Fix

The host that reads the header answers 404. A client has a life only from a status, so the machine before it had stopped answering by then. An owner that is not being deleted refuses at once: at first each such call was tried again for 9 s, and the stage never ended.
An empty `Roost-Attempt` counts as none.

## Tests

`crates/server/cli/tests/e2e/conditions.rs`, and the stage `openapi`, whose first kept seed showed both.

## Cost

None is known.
