# P18. A damaged pack was reported as a crashing guest, and was not counted

**State:** fixed

**Found by:** a tester of the operator's tools.

**Attacked:** yes

## How it showed

One bit of a sleeping machine's memory was flipped in the bucket. Every request started a guest, raised the epoch and got 502.
`roost_unreadable_objects_total` stayed at 0, and `roost_guests_lost_total{why="crashed"}` rose. Also, that counter had no series for
`taken` until the first takeover, which an alert on its increase therefore missed.

## Cause

Only damaged records were counted, and an owner did not ask why its guest had ended.

## Fix

A space counts and remembers a read that finds a pack damaged or missing. A guest that ends after such a read of its memory is counted
as `damaged`, and for 10 s wakes get 503 `damaged`, with the pack's name. A restore or a reboot ends that at once. Every `why` is there
from the start.

## Test

`a_damaged_pack_of_memory_is_counted_and_named_until_it_is_put_back` failed without the fix.

## Cost

A pack that is put back is noticed up to 10 s later. The request that is in the guest when it ends still gets 502, since it may have
had effect. A host that has lost a machine unawares, and reads a pack that the next owner has collected, counts that read too.

## A sound machine was refused as damaged

**Found by:** a tester of the fix for P18, on `a3ad8b9a`.

The bucket answered one read ahead of a wake with a 404, or two with wrong bytes. The next read was sound, and the guest ran well. When it later
crashed for another reason, it was counted as `damaged`, and wakes got 503 `damaged` for 10 s, though nothing was.

A space remembered any failed read for as long as it was open. It now remembers only a guest's own, and forgets that once a guest has read
one of its pages. Every failed read is still counted. `damage_is_remembered_only_while_a_guest_has_not_had_its_page` failed without that.
A guest that such a passing error does end is still refused for 10 s, since its host cannot tell that from damage.
