# W51. E2B's SDKs repeated a save whose owner had died under it, and so it succeeded without the files

**State:** fixed

**Found by:** a tester of the clients, on `f9b1cd6e`.

## How it showed

A file was written and synced, a pause began, and the owner was killed. The host gave the 502 of [W38](W38-repeated-save-hides-lost-writes.md), the SDK sent the call again by itself, and the
program saw no error. The file was gone. Both SDKs did so for a pause, and JavaScript's for a snapshot too.

## Cause

`Should-Retry: false` was not sent for a pause. JavaScript's SDK does not read that header at all, and repeats every 502. By reading, its `create` could so make two sandboxes.

## Fix

The header is sent for a pause, a fork and a snapshot, and for a create with no key. To a client that says `lang: js`, those errors have the status 500, which it does not repeat.

## Tests

`neither_sdk_is_left_to_repeat_a_call_whose_repeat_would_mislead`, in `roost-host`, failed without the status.

## Cost

A program now sees errors that its SDK used to hide, even when nothing was lost. An SDK still repeats a call that got 503, and so had no effect, and JavaScript's may repeat one whose
connection broke. No host can tell such a repeat from a new call, so it succeeds as any save does that comes after a crash.
