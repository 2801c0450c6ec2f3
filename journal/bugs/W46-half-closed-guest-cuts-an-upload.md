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

If a guest accepts a body and closes, and its client neither sends more nor hangs up, the machine stays awake for one to two minutes.
