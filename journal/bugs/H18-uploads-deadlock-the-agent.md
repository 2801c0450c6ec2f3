# H18. Eight uploads to one machine could stop all its file calls

**State:** fixed

**Found by:** a tester of the clients, on `6a99c521`.

**Attacked:** yes

## How it showed

Of 16 uploads at once over HTTP/2, none ended. Nor did 8 whose bodies were downloads from the same machine. Meanwhile
another client's read of a small file got no answer.

## Cause

An upload kept one of the agent's 8 threads for files from its first byte to its last, also while it waited for the
network. Its bytes could be waiting for a call that needed a thread: a download, or another upload that had taken the
connection's window ([H19](H19-unread-upload-takes-the-window.md)).

## Fix

An upload takes a thread only to open its file, to write the pieces that have come, and to commit or discard them. No other
work on those threads waits for a client.

## Tests

`uploads_that_wait_for_their_bodies_leave_the_threads_to_other_calls` deadlocked without the fix.
`a_compressed_upload_may_come_in_any_pieces` covers the decoder, which now moves between threads. Both of the tester's
cases now end.

## Cost

An upload goes to a thread and back for every one to four pieces, which was not timed. The fix is in the agent, so a
machine needs a new image.
