# W10c. A host that had paused a sandbox called it running

**State:** fixed

**Found by:** the directed faults that were aimed at `8c13f9e`.

**Attacked:** yes

## How it showed

A host answered a pause with 204, and was then cut off from the sandbox's owner. It showed the
sandbox as running, and left it out of the list of paused ones.

## Cause

E2B has no word for a state that is not known, so Roost said `running`.

## Fix

A sandbox that is between owners is called running only while the bucket shows that it has time
left, which a pause removes. Otherwise, and whenever its owner is alive and does not answer, the call
gets 503, and so does a list that would include it.

## Tests

`a_sandbox_whose_owner_cannot_be_asked_is_not_called_running_on_a_guess`, in
`crates/server/host`. It was written with the fix, against a function that the fix made; the
reproduction on real processes fails on `8c13f9e`, and holds on a release build of `925f5a7`.

## Cost

E2B's info and lists can be refused during a partition, until the smaller side has resigned.

## Attempts to break it

Made separately from the fix, on real processes. `roost suspend` leaves the timeout, and only the
owner knows of it. So the host that had answered one was cut off, and called the sandbox running
while another called it paused. A status now says when it cannot know, and E2B's calls are then
refused; `is_running` waits for the owner.
`outages::a_host_that_is_cut_off_from_a_living_owner_does_not_deny_a_suspend`, in the simulator,
fails without that.
