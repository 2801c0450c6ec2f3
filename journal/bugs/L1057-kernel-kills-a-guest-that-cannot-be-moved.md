# L1057. One guest's growth can have another killed, if none can be moved in time

**State:** open

**Found by:** a separate review of the limits in the documents.

## Known issue

A host's running guests may together grow past its memory. If no other host has room, or they use up the reserve before a move has ended, the kernel kills the largest. That machine goes back as after its own crash.
A move also waits for long requests. `known_bug_guests_are_left_to_the_kernel_if_no_host_has_memory_for_one` shows that nothing else is done.

## Why it stays

[Moving guests](L1056-short-host-keeps-its-running-guests.md) was built, and is not enough. The reserve is at most 2 GiB, which a guest touches in seconds, and any save takes as long as its upload.

Putting the largest guest to sleep when no host has room was built too, and not kept. In the simulator, a host of 16 GiB had three running machines, which got 600 requests. Today it refuses none.

| free memory | with that change |
| --- | --- |
| none, and each sleep frees 1 GiB | One machine sleeps, and 199 requests are refused. |
| 500 MiB, and each sleep frees 1 GiB | Each sleep makes room for its own wake: 52 of them, and 101 refusals. |
| 900 MiB, and other programs take what is freed | All three sleep, and 588 are refused, though nothing would have been killed. |

A host cannot tell whether a shortage will end in a kill.

Two remedies could be complete, and neither has been tried. To count each guest's whole `memory_mib` would refuse wakes that succeed today, since most guests use little. To hold up a guest's page faults while the host is short
would also hold up the sync and the parking by which that guest is saved. So a fix exists, since counting each guest's whole `memory_mib` costs only capacity.
