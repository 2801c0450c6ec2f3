# P28. A damaged pack of a root disk or a volume was reported as a crashing guest, or not at all

**State:** fixed

**Found by:** the check from outside and a tester of the operator's tools, on `821b80c3`.

**Attacked:** by reading

## How it showed

One bit was flipped in a pack of a probe's root disk or volume. One GET of that page ended some 65 guests, each counted as `crashed`, and got a 502
that blamed the host. For a Linux machine, no line of the host's log named the pack.

## Cause

[P18](P18-damaged-pack-looks-like-a-crash.md)'s fix asked only the memory why a guest had ended, so each repeat of the GET got a new guest.
A failed read was logged only by whatever had asked for it, and a Linux guest's disks log none.

## Fix

The owner asks all the machine's spaces. A guest that ends after such a read is counted as `damaged`, and for 10 s wakes get 503 `damaged`, with the
pack's name. If the pack is a disk's, that holds for a boot too. A restore or a reboot ends it at once. A space logs each damaged or missing pack
that it meets, up to 16 of them. [W35](W35-damaged-linux-machine-says-try-again.md)'s fix covers a boot that fails.

## Test

`a_damaged_pack_of_a_root_disk_or_a_volume_ends_one_guest_and_is_named` failed without the fix.

## Cost

Requests that need no damaged page are refused for those 10 s too. The request that ends the guest still gets 502, since it may have had effect, but
its message names the pack. A Linux guest that outlives a failed read, and later crashes for another reason, is counted as `damaged`.
A GET that crashes its guest where nothing is damaged is still sent again until its deadline.
