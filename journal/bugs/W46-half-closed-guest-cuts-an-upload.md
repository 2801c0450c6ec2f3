# W46. An upload was cut short under a 2xx if its guest answered early and shut down its sending half

**State:** partly fixed

**Found by:** a tester of the clients, on `f9b1cd6e`.

**Attacked:** yes

## How it showed

The client sent 1,000,000 bytes with no error and got 202. The guest, which went on reading, got about 210,000. That broke `streams`, as [W21](W21-early-answer-cuts-an-upload.md) did.

## Cause

The end of the guest's output was taken for a hang-up. And an answer that was ended by that shutdown never counted as complete.

## Fix

The upload goes on after the end of the guest's output. A guest that has really closed answers the next byte with a reset, which ends it.

## Tests

`a_guest_that_accepts_an_upload_before_reading_it_gets_all_of_it` has two more ways to answer, and failed with them without the fix.

## Cost

If a guest accepts a body and closes, and its client neither sends more nor hangs up, the machine stays awake for 2 to 4 s more.

## A guest that had really closed held up the end of its answer

**Found by:** a tester of this fix

A guest answered 2xx and closed, and its client sent no more and waited. The host waited a minute or two for the client's next byte. So an answer that only the close can end came 60 s late,
a suspend took 3.4 s, and the owner's SIGTERM took 50 s.

Once the guest's output has ended, the upload now ends after 2 to 4 s in which the client has sent nothing and nothing is queued for the guest. A guest that leaves bytes queued has not
closed, so one that reads slowly has as long as before. `a_guest_that_has_ended_its_output_does_not_wait_long_for_a_silent_client` failed without that, and
`a_guest_that_has_ended_its_output_gets_an_upload_that_keeps_moving` guards the first fix.

## What is left

If the guest has only shut down its sending half, and the client pauses for over 2 s, the upload can still be cut short under a 2xx.
`known_bug_a_guest_that_has_ended_its_output_gets_an_upload_that_pauses` shows that. TCP shows a close and a shutdown alike until the guest is sent another byte, and the host has none to send.
Waiting longer was the first fix, and cost what is told above. It might do to wait while shutting down the host's own sending half after a connection's last answer, and to let no such wait hold
up a move. That has not been tried.

## Known issue

If a guest accepts an upload with a 2xx and shuts down its sending half before it has the body, and the client then
pauses for over 2 s, the rest of the body can be dropped. The host cannot tell that guest from one that has closed.

Shown by `known_bug_a_guest_that_has_ended_its_output_gets_an_upload_that_pauses`.
