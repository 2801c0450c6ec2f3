# W54. A volume whose first claim failed stayed unfenced, and its old owner's write was read back

**State:** fixed

**Found by:** a tester of the core.

**Attacked:** yes

## How it showed

A host was cut off with a volume write on its way. A suspend had another host take the machine, while that host's listing of the volume's log got 500
for 0.3 s. The suspend got 200 in the new epoch. Five seconds later the old owner's write, whose client had got 502, landed. The new owner then read it.

## Cause

A taker ignored a failure of its claim of the volume. Only the next wake tried again, and commands were answered meanwhile.

## Fix

The owner remembers that the volume is unfenced (`crates/core/node/src/machine/owner/fence_volume.rs`). A client's command that would change or save the
machine first claims the volume, and gets 503 if that fails. The owner also tries again unasked, after pauses that grow from 1 s to 30 s. Those retries
take turns, so a host begins at most 50 in a second however many machines it has taken.

Moves and a host's own suspends go ahead, since the next owner makes its own claim. A volume that is damaged, or that has passed to another machine or a later
owner, is not tried again and holds nothing up. A delete goes ahead after a minute, or at once if the machine is damaged. Its garbage collection fences the volume.

## Tests

`a_volume_whose_first_claim_fails_is_fenced_unasked` and `until_it_is_fenced_a_suspend_is_refused_and_so_for_a_minute_is_a_delete` failed
without the fix. The tester's script waits for a suspend to succeed while the fault lasts, which it no longer does. With a fault that ends after 2 s, it broke
before the fix and holds after it.

## Cost

While the bucket fails a volume's log after a takeover, those commands get 503, where they used to succeed. As before, the machine's status shows the new epoch
as soon as its own log is claimed. A write of the old owner that lands before the volume's claim is kept, as one that came just before the takeover would be.
