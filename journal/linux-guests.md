# Linux guests

All figures are from a shared 32-core virtual machine at a load average of 45 to 100, with QEMU 10.0
under software emulation and a 256 MiB guest. Take times as ±30%. docs/linux.md has the benchmark.

## The problem

A microVM's memory must come lazily from chunks, and only what changed may go back. QEMU offers neither.
And under emulation a resumed guest has no translated code: its first HTTP answer took 262 to 331 ms in
a bare QEMU, and its second 17 to 24 ms. So every code path that a wake touches in the guest is costly.

## Memory

| option | what we knew |
| --- | --- |
| A FUSE file, mapped shared | Worked in an earlier experiment. But the kernel writes dirty pages back when it likes, so the host must keep a second copy of each until the capture. Not built |
| A memfd and userfaultfd | The descriptor must be made inside QEMU, so it needs a preloaded library beside the one binary. Not built |
| **A FUSE file, mapped privately** | Chosen |

With a private mapping nothing is ever written back. A written page becomes QEMU's own, `pagemap` tells
those from the file's, and the host reads them from `/proc/PID/mem`. The working set goes into the page
cache while the guest already runs. That cannot touch a page that the guest has written.

The catch: `migrate` leaves memory out only if it is shared. `xen-save-devices-state` leaves it out
always, and needs no Xen. It took 2 ms and wrote 101,258 bytes, which lz4 makes 2.2 KB. We guessed that
`xen-load-devices-state` would read them back. It aborts QEMU 10.0 on an assertion. An ordinary
`migrate-incoming` reads them, once the configuration section and the description are switched off.

QEMU took 30 to 45 ms to start. It is now started ahead, one for each recent shape of machine, with its
file and disks not yet tied to any machine. That about pays for setting the clock (see below).

## Network

| option | why not |
| --- | --- |
| QEMU's user-mode network | No place to check the lease on outgoing bytes, or to refuse one address. An earlier experiment saw it stall connections for 6 s after a slow wake |
| Streams through the agent, over a serial port | Every wake would translate the agent too. A first command through the agent takes 180 to 220 ms to its first byte, most of it translation |
| A tap device | Needs root, and firewall rules to be right |
| **Frames on a socket, and smoltcp in the host** | Chosen |

Isolation is then the default: no packet reaches the host's kernel, and QEMU needs no network at all.

A saved guest believes in connections that are gone. A server with one thread would wait on one for
ever. So the host closes them before a sleep. For a fork or a restore it saves their addresses, and sends
each a segment that is out of place. The guest answers with the number it expects, and is reset with it.

We missed the other half. The host keeps idle connections, and a live idle one blocks that server just as
well. The fork test hung once, and by hand we could not make it hang again in 8 forks. We believe that
a request had opened a second connection just before the first came free. Idle connections to Linux
guests now close after 0.5 s, and a test sends such a server four requests at once.

## Clock and randomness

Emulation has no paravirtual clock. So init takes one UDP datagram with the time, a seed and the name,
and no request is let in until it has answered. From the start of a warm wake to that answer took 55 to
76 ms in most wakes. Other processes may run in that time, and two forks may then draw the same random
bytes. Freezing them all before a sleep would close the gap, and would make every wake run them all.

An emulated guest reads the host's time-stamp counter, at a rate it was told at boot. On a host with
another rate its clock would drift, so that counts as memory that cannot be resumed.

## Images

An image is a log like a machine's, and a new machine is a fork of it. So deletion and collection needed
no new rule. A ready image never changes, so a pin is checked with one read, of where its grave would be.

The kernel lies in a hidden first part of the root disk. A machine can then boot anywhere with nothing
but its own chunks. To the first process, the compressed kernel took 2.9 s and the unpacked one 2.7 s. We
kept the compressed one: 14 MB against 53.

Init and the agent are `roost` itself, with its libraries beside it. A separate static binary would be
smaller, but needs a second build inside the first. Only the pages that are used are ever read.

The builder wakes its machine twice and runs a command each time, so that the snapshot has a working set.

## What failed

- The first builder spun for ever on its second run. Keys under `images/` were not recognised, so the log
  read as empty and every claim was refused. The loop had no bound. Now it has.
- Without root, QEMU could not open its memory: FUSE named an owner from outside the user namespace. Every
  test had run as root. The test of outbound traffic now runs its hosts without it.
- Creating a machine and running a first command misses its target of two warm wakes. We guessed that
  the login shell's `/etc/profile` was the cost. Emptying it changed nothing that we could see (406 to
  597 ms before, 388 to 470 after). The same command takes 65 ms in a guest that has run it before. The
  rest is translation, which Roost cannot save, and the three bucket calls of a create.
- In two of three benchmark runs a new machine's first sleep stored 21 MiB, though 1.5 MiB had changed. In
  the other it stored 3.7. Compaction gathers a scattered working set, and could take the image's own
  well-packed pages along. It now leaves an ancestor's pages alone where one read brings 64 or more. Four
  runs since stored 3.6 to 3.8 MiB.
