# W46. An upload was cut short under a 2xx if its guest answered early and shut down its sending half

**State:** fixed

**Found by:** a tester of the clients, on `f9b1cd6e`.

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

Once the guest's output has ended, the upload then ended after 2 to 4 s in which the client has sent nothing and nothing is queued for the guest. A guest that leaves bytes queued has not
closed, so one that reads slowly has as long as before. A test of that wait failed without it, and
`a_guest_that_has_ended_its_output_gets_an_upload_that_keeps_moving` guards the first fix.

## That cut an upload whose client paused

TCP shows a close and a shutdown alike until the guest is sent another byte, and the host has none to send. So the second fix was a guess, and a client that paused for 9 s lost half of its body. It had no error, and the guest read an
orderly end.

The guess is gone, since nothing waits for the upload any more.

- The end of a connection's last answer is sent at once, by shutting down the host's sending half.
- An upload whose client has been silent for 2 s holds up no suspend and no move. It keeps its machine from falling asleep, and ends after 60 s without progress.
- Whatever cuts an upload short resets the guest's connection. If the client has had a 2xx and has more to send, its connection is reset too, once it has all of that answer.

`a_guest_that_has_ended_its_output_gets_an_upload_that_pauses` was an expected failure. `an_accepted_upload_may_pause_and_whatever_cuts_it_short_resets_both_sides` has the whole case, with a Linux guest.

HTTP/2 was left to [W1823](W1823-cut-upload-looks-complete-in-http-2.md). A client that has sent all of its body is told nothing, as over plain TCP.
