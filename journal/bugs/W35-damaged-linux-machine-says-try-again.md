# W35. A Linux machine with a damaged pack of memory was refused as unavailable, and not as damaged

**State:** open

**Found by:** a tester of the fix for P18, on `9576bf3d`.

## How it showed

Bits were flipped in the pack that held a sleeping Linux machine's memory. Every wake got 503 `unavailable`, which the API's reference says to
retry on any host, with the words "this host cannot run the guest". The reference has 503 `damaged` for what an operator must repair. The message did
name the pack, the reads were counted, and the machine woke once the pack was put back. A build from before `58775501` answered the same.

## Cause

[P18](P18-damaged-pack-looks-like-a-crash.md)'s fix covers a guest that has started and then ends. QEMU's driver fails before that, when it
fetches the working set. That `ReadError` becomes `GuestError::Unsupported`, and `cannot_start` gives every such error the code `unavailable`.

## Fix

None was tried. `GuestError` could keep damage apart from its other causes.

## Test

`testing/blackbox/known-bugs/W35-damaged-linux-machine-says-try-again.py` is expected to fail.
