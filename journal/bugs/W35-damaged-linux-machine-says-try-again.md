# W35. A Linux machine with a damaged pack of memory was refused as unavailable, and not as damaged

**State:** fixed

**Found by:** a tester of the fix for P18, on `9576bf3d`.

**Attacked:** yes

## How it showed

Bits were flipped in the pack that held a sleeping Linux machine's memory. Every wake got 503 `unavailable`, which the API's reference says to
retry on any host, with the words "this host cannot run the guest". The reference has 503 `damaged` for what an operator must repair. The message did
name the pack, the reads were counted, and the machine woke once the pack was put back. A build from before `58775501` answered the same.

## Cause

[P18](P18-damaged-pack-looks-like-a-crash.md)'s fix covers a guest that has started and then ends. QEMU's driver fails before that, when it
fetches the working set. That `ReadError` becomes `GuestError::Unsupported`, and `cannot_start` gives every such error the code `unavailable`.

## Fix

A driver's own read of a damaged or missing pack is now `GuestError::Damaged`. A start could also fail for damage in the device state,
in the kernel, or in a page that the guest reads before it is up, and a driver sees only that its guest failed. So the owner asks all
the machine's spaces whether a read failed in that way during this start. In either case the wake gets 503 `damaged`, with the pack's name,
and the saved memory is kept. A host whose lease has lapsed still says `unavailable`, since the next owner may have collected the pack.

## Test

`a_start_that_fails_for_a_damaged_pack_is_refused_as_damaged_until_that_is_put_back`, in the simulator, failed without the fix, both for
memory and for a root disk. The script that showed the bug now holds.

## Cost

A start that fails because the bucket answered wrongly just once gets `damaged` too, which clients do not retry. The next wake tries again.
