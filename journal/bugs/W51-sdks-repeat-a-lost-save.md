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

A program now sees errors that its SDK used to hide, even when nothing was lost. An SDK still repeats a call that got 503, and so had no effect.

## What that left: a pause whose connection broke

**Found by:** a tester of this fix

Behind a TCP load balancer, the SDK's connection may go to the sandbox's owner. If that dies during a pause, no host is left to send the 500. JavaScript's SDK sends the pause again, another host
serves it, and it succeeds though a file that was written and synced is gone. Python's SDK, and JavaScript's with `retries: 0`, fail with a
connection error. By reading, an HTTP balancer's own 502 makes both SDKs repeat a save in the same way.

No host can tell that repeat from a new call. Take two runs. In one, the owner gets a pause and dies before anything of it has left the host. In the other it dies at the same moment, and the program
calls `pause` for the first time just afterwards. The SDK's `withRetry` sends a clone of the first request, with no key and no count of attempts, so the second host gets the same bytes in both. The bucket and
the gossip are the same too. Having the owner record each pause first would only narrow the gap, since it can die before the record lands.

So a host fails both. The machine's record [says that it may have gone back](../decisions/telling-of-a-loss.md), and E2B's saves are refused until a client can have learnt of that.

The tests are `linux::e2b_control::after_a_crash_no_save_of_a_sandbox_succeeds_until_a_client_has_connected_to_it`, both SDKs' scripts of crashes, and in the simulator
`the_first_save_after_a_loss_is_told_of_it_however_late_it_comes` and its neighbours.
