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

Counting each guest's whole `memory_mib` was built next, and not kept. A start was refused if the running guests' sizes and the reserve would pass the computer's memory.
In the simulator, a host of 16 GiB with 14,000 MiB free was asked to run these machines. Today it runs them all.

| machines | `memory_mib` | run with that change |
| --- | --- | --- |
| 45, the brief's average for a host | 512 | 30 |
| 45 | 2,048 | 7 |
| 100, a tenth of a host's slots | 256, an image's default | 60 |
| 1 | 16,384 | 0, ever |

- The documents say that a host's guests may add up to more than it has, so fleets have been sized by use. After an upgrade they would refuse wakes for as long as the others stay awake.
  `failover`, `herds` and `settings` ask only for a free slot, and each would need a new condition.
- It is not complete. Hosts that share a computer, as the brief's tests have them do, would each count all its memory. QEMU may take twice `memory_mib` and 512 MiB, a thaw would have
  to be refused too, and other programs are not counted. The test above still failed with the change, since it takes the memory away without any guest's passing its size.

So this remedy does prevent the kill on a computer that has one host and nothing else, if it counts QEMU's bound. That is 1 GiB for a guest of 256 MiB, or 15 guests in 16 GiB. It was judged worse than the bug as a default,
and a setting for it would be a new feature. Nothing was run on real processes.

To hold up a guest's page faults while the host is short has not been tried. It would also hold up the sync and the parking by which that guest is saved.
