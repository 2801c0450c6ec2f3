# H20. In HTTP/2, a body in many small pieces ended its connection

**State:** fixed

**Found by:** a tester of the clients, on `6a99c521`.

**Attacked:** yes

## How it showed

An upload of 400 kB from a source that gave a line at a time failed with a broken pipe. A command in another sandbox, on
the same connection, lost its output and its exit code.

## Cause

The `h2` crate counts each unread frame as at least 256 bytes, and ends a connection whose small frames count for more than
half of its window. That was some 2,200 frames, and a body is not read while its machine wakes.

## Fix

With the window of [H19](H19-unread-upload-takes-the-window.md), that takes 4 million frames. The host's own limit on memory
comes first, and `crates/server/host/src/tuning.rs` asserts so. A stream's whole window may wait in frames of one byte.

## Tests

`a_body_may_wait_unread_in_frames_of_one_byte` failed without the fix. The tester's upload and command now both end.

## Cost

An unread frame is charged 512 bytes or more. So a connection is still cut if it fills the host's 640 MiB, which takes the
windows of five streams in frames of one byte, or of about 90 in frames of 20 bytes. It takes fewer if other streams' frames
come between them.
