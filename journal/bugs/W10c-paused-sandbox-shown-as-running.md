# W10c. A host that had paused a sandbox called it running

**State:** fixed

## How it showed

A host answered a pause with 204, and was then cut off from the sandbox's owner. It showed the
sandbox as running, and left it out of the list of paused ones.

## Cause

E2B has no word for a state that is not known, so Roost said `running`.

## Fix

A sandbox whose owner cannot be asked is called running only while the bucket shows that it has time
left, which a pause removes. Otherwise the call gets 503, and so does a list that would include it.

## Tests

`a_sandbox_whose_owner_cannot_be_asked_is_called_running_only_while_it_has_time_left`, in
`crates/server/host`. It was written with the fix, against a function that the fix made; the
reproduction on real processes is what was seen to fail and then to hold.

## Cost

E2B's info and lists can be refused during a partition, until the smaller side has resigned.
