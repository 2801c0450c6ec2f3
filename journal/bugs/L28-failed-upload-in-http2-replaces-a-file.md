# L28. Over TLS, a failed upload from the JavaScript SDK replaced a file with its fragment

**State:** fixed

**Found by:** a tester of the clients.

**Attacked:** yes

## How it showed

`files.write` was given a stream whose source failed after 5,000 bytes. The call threw, and in 5 of 16 tries the old file had been
replaced by those bytes. Over HTTP/1.1 it never was.

## Cause

Node ends a broken body in HTTP/2 as it would a whole one, with END_STREAM, and resets the stream just afterwards. The host passed
the end on at once, and the agent committed the file unless the reset overtook it.

## Fix

The end of a body of no stated length, in HTTP/2 and to the agent's `/files`, is held back for two round trips of a PING. A client
may answer one PING ahead of a reset that it has queued, but not two in a row. If a reset has come by then, the agent sees a broken
body.

A hold of some milliseconds was the other choice, but a client that is stopped or a packet that is lost outlasts any such time. No
host can tell a whole body from one that a client ends and resets much later, and Node does not do that.

## Test

`an_upload_that_is_ended_and_then_reset_leaves_the_old_file` failed without the fix.

## Cost

Such an upload takes two more round trips, and its client must answer PINGs, as HTTP/2 requires. No other request is held.
