# Flushing memory

## The problem

Memory is resumed only with the very disks that it was saved with. A running Linux machine writes to
its root disk unasked, and the host flushed that disk alone, which voided the saved memory. So every
running machine booted after a crash, and lost its servers and its build. On three hosts with 20
machines each, the requests for a lost host's machines waited 14.4 s at the median, and 22.5 s at p99.

## The design

**A flush is a capture.** It uses the path of a checkpoint, and keeps no checkpoint. A probe's flush
is as before, since the interface says that a probe boots after a flush and a crash.

**Only a parked guest is saved.** A sleep saves a guest that has not parked, since the other choice is
to lose it. But a flushed guest runs on and hands out random numbers, and its copy must not draw the
same ones. So if it has not parked, the root disk goes alone.

**Quick requests finish first.** A request that is in the saved memory is served again after a crash.
So the gate closes, and the flush waits for each request inside until that is 250 ms old. Waiting
for all of them for a fixed time was the first plan. It would have cost the whole 250 ms at every
flush of a machine with a command attached, since that is a request too.

**Much memory is staged.** A machine's log has one writer, so an entry with a gibibyte of memory would
hold the root disk's flush up, and at 55 s the machine would stop answering.

| Option | Outcome |
| --- | --- |
| One entry, however large | Not built, for that reason. |
| Give up on any guest that has changed more than a limit | Not built. A server that once loads a large heap would never be saved again until it slept. |
| Upload steps into the saved memory's own manifest | Not built. It voids memory whose disks have not changed, against the interface. |
| **Upload steps of 64 MiB into a manifest of their own** | Chosen. The record keeps both until the capture. |

Steps are limited to 16 MiB a second, with a burst of 256 MiB. A guest that has had more staged than
it has memory is left alone for a minute. The root disk goes alone at 30 s, which leaves its commit
25 s, where a probe's has 31 to 35.

**The pause reads every private page,** because the host has [no record of which were written](paused.md#what-a-frozen-qemu-saves-and-keeps).
Four threads share that. A guest with over 256 MiB of such pages is rid of them after a flush, as a
frozen one is, so that the next pause reads only what has been written since.

## The service

It is in the machine's profile, which only its owner and its log hold. In the settings it would have been
simpler, but those are gossiped to every host in rows that must fit a datagram. A file on the root disk
would have needed a wake to set it, and a flush to keep it. The host tells init by a datagram, and saves
with the guest what it has told it, so an ordinary wake sends nothing.

Init supervises it, and not the agent, because an agent that is restarted forgets its commands.
