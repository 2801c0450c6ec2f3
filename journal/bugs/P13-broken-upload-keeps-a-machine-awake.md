# P13. An upload that its client broke off kept its machine awake for 2 s more

**State:** fixed

**Found by:** the check of the promises from outside, on `6a99c521`.

**Attacked:** by reading

## How it showed

A machine with an idle timeout of 2 s went to sleep 4 s after a client had closed its connection in the middle of a body.

## Cause

The end of a client's input is kept from hyper, so that a client that has only shut down its sending half gets its answer.
Whether a body had been cut short was looked at only every 2 s.

## Fix

The end is reported as soon as the body's reader has taken all that came and waits for more, unless the response has begun.
A client that stops sending because it has an early answer is given time to read that, as before.

## Tests

`a_body_that_is_cut_short_fails_at_once_and_a_whole_one_is_answered` failed without the fix. In the script that showed it, the
machine now sleeps within its idle timeout of the close.

## Cost

A guest no longer has 2 s in which to begin an answer to a request whose body was cut short.
