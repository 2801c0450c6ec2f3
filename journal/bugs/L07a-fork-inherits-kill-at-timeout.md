# L7a. A fork inherited being killed at its timeout, unseen

**State:** fixed

**Found by:** the directed faults that were aimed at `8c13f9e`.

**Attacked:** yes

## How it showed

`roost fork` of a sandbox that was to be killed at its timeout gave a machine with no timeout. The
first `connect` or `set_timeout` through E2B's API gave it one, and it was then deleted.

## Cause

A fork dropped its parent's timeout, and kept what the parent does at it.

## Fix

A fork inherits that only if it is made with a timeout, as E2B's forks are, which show it as their
`lifecycle`. Any other goes to sleep.

## Tests

`a_fork_is_deleted_at_its_timeout_only_if_it_is_made_with_one`, in `roost-node`, found `Delete`
without the fix. The reproduction on real processes now holds.

## Cost

None. Forks that earlier builds made keep what they inherited.

## Attempts to break it

Made separately from the fix, by reading only. Snapshots and E2B's creates say what happens at a
timeout themselves, and E2B's forks show what they inherit. Nothing broke.
