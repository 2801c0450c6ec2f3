# L43. A reboot, a restore or a delete lost the files of requests that were answered during its sync

**State:** fixed

**Found by:** a tester of the core, with no fault.

**Attacked:** yes

## How it showed

Five commands were running when a reboot came, whose sync took 5 s. Each wrote a file to both disks in that time, and exited with 0 at its client. Afterwards all ten files were gone.
A restore and a delete lost the volume's five. That broke `linux-reboot`.

## Cause

[L8](L08-saves-lack-files.md)'s fix kept new requests out during that sync, but those inside carried on, and their answers left. A sync does not cover what is written after it has begun.

## Fix

The requests inside get a quarter of a second to finish. All answers are then held back, before the sync begins (`crates/core/node/src/machine/gate/mod.rs`). They leave if the call is refused.
If it goes ahead they get 502, as any request does that such a call cuts off. A second sync, as a sleep makes, would have needed both to fit into one attempt, which a slow guest with a
lasting connection might never manage.

## Test

`a_request_that_ends_during_the_sync_is_answered_only_if_the_guest_carries_on` failed without the fix. With a real guest, none of the five commands now exits with 0, for any of the three calls.

## Cost

Those calls take a quarter of a second longer if a request is in the guest. An answer waits during the sync.
What a guest sends on connections of its own is not held back, since its sync may need them. As before, a background process's write during the sync may be lost.

## A refused call cut streams off

**Found by:** a tester of this fix

A reboot, a restore or a delete got 503, yet a WebSocket and a streamed answer that were 4 s old were cut off 5 s into it. An older WebSocket was cut if the call was repeated at once.
That broke `refusal-no-effect`. A held piece waited only until its request's own deadline, which comes before the refusal of any later call. And it looked at the hold every 20 ms, so it
missed a release that the next hold followed at once.

A held piece now waits to be told that the gate has reopened, or that the guest has ended. It leaves even if another hold has begun by then, since that sync covers what the guest had written.
Only the start of an answer has a limit, of 9 s from when it is held, so that `answer-in-time` holds. That outlasts any call which is refused at its deadline. A call that is refused later,
after its sync has moved data, can still cost such a request a 502. A stream stands still for as long as the sync lasts.

`a_stream_outlasts_refused_calls_and_gets_a_piece_out_after_each` and `a_stream_gets_a_piece_out_between_two_holds_however_close` failed without this. So did
`a_held_answer_leaves_when_the_call_is_refused_after_its_requests_deadline`.
