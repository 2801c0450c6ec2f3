# L16b. The first hosts of a restarted fleet kept machines that only others could resume

**State:** fixed

**Found by:** the directed faults that were aimed at `8c13f9e`.

**Attacked:** yes

## How it showed

A fleet with two kinds of host was restarted, and one kind was up 5 s sooner. It took every machine. Half
a minute later a request booted a machine there, though hosts that could resume it had room.

## Cause

A host's fitness for a machine was judged when it took the machine, and never again.

## Fix

A host judges it again at the wake, which is when memory would be lost. If it cannot resume the memory,
and a host with a free slot can, it offers the machine as a drain does, and the request is held. After
eight offers that fail it boots the machine, so that a host which never takes it cannot silence it.

A machine that is asked for while no host that can resume it is up still boots, as the guide says.

## Tests

In `a_machine_goes_to_a_host_that_can_resume_it_though_an_unlike_one_started_first`, none of 36 machines
went back. The reproduction on real processes holds.

## Cost

Such a machine's first request waits for a move.

## Attempts to break it

Made separately from the fix, by reading. An offer that had failed counted until the next wake, however much
later that was, and that wake booted the machine. It now counts for 30 s, and
`an_offer_that_failed_long_ago_does_not_cost_a_machine_its_memory` found it woken on the unlike host without that.

A taker that is listed as live but never answers can make each of the eight offers take 9 s, during which
requests get 503. That is kept, since to give up sooner would lose the memory.
The reproduction on real processes holds on a later build.
