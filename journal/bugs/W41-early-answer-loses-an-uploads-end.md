# W41. An upload that a Linux guest answered early lost its last bytes

**State:** fixed

**Found by:** a tester of the clients, on `821b80c3`.

**Attacked:** yes

## How it showed

A server answered 202, and then read a body of 400,000 bytes at 10 kB/s. Three of four such uploads lacked their last 11 to 21 kB.
With an idle timeout of 1 s, the machine went to sleep while it was reading, and they lacked up to 89 kB. No client saw an error.

## Cause

The fix for [W21](W21-early-answer-cuts-an-upload.md) took an upload for done once its last byte was in the host's buffer for the guest, which holds 128 KiB.
The request then gave up its permit and its connection. That buffer is dropped at a sleep, and 10 s after its connection is let go.

## Fix

The body is owed until the guest's kernel has acknowledged all of it, even one that was written whole with its head. A buffer that
shrinks counts as progress. A suspend or a move still cuts the upload off, as it does any request.

## Tests

`a_machine_stays_awake_until_it_has_taken_the_end_of_an_upload_that_it_accepted` failed without the fix: 42,016 of 50,000 bytes were missing.

## Cost

A guest that accepts a body, and neither reads it nor hangs up, stays awake for one to two minutes. That was so only for larger bodies.
