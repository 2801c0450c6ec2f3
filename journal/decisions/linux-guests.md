# Linux guests

All figures are from a shared 32-core virtual machine at a load average of 45 to 150, with QEMU 10.0
under software emulation and a 256 MiB guest. Take times as ±30%. docs/guide/harness.md has the benchmark.

## The problem

A microVM's memory must come lazily from chunks, and only what changed may go back. QEMU offers neither.
And under emulation a resumed guest has no translated code: its first HTTP answer took 262 to 331 ms in
a bare QEMU, and its second 17 to 24 ms. So every code path that a wake touches in the guest is costly.

## Memory

| option | what we knew |
| --- | --- |
| A FUSE file, mapped shared | Worked in an earlier experiment. But the kernel writes dirty pages back when it likes, so the host must keep a second copy of each until the capture. [Built later, and lost](paused-memory.md#mapped-privately-or-shared) |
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
file and disks not yet tied to any machine.

## The working set

We took a page that `pagemap` shows present for one that was used. But on a fault the kernel also maps up
to 15 neighbours that are in the page cache. So every installed neighbour seemed used, and the probe's
habit of guessing at neighbours added more. A server that needs fewer than 2,000 pages had a set of 7,500.
Installing that took 45 to 65 ms on one thread, in a race with the guest, and a cold wake read all of it.

Only a page that is left out gives a true sign. So a sixteenth of the set is left out at each wake, and
nothing is guessed. The set fell to 1,800 pages in 16 wakes, and four threads install it in 3 to 5 ms.
The price is that about 115 pages a wake come by FUSE. It was about 175, from the race.

Our first rule dropped a page as soon as it went unused twice. Cold wakes then missed pages that the
kernel's timers use now and then. Such a page is now still fetched for up to 16 wakes, but not installed.
So a machine whose wakes are of two very different kinds reads the other kind's pages by FUSE.

Even so every cold wake missed one to three pages, one after another: Linux hands out memory that it
has not used lately. The second miss started a fetch of the whole memory anyway. It now starts with the
guest. In runs that were not side by side, the benchmark's cold wake fell from 500 ms to 415 and 371.
That only won back what the smaller set had lost: the old, swollen one missed less. Against it, a cold wake
is now a tenth faster on a quiet machine and no faster on a busy one, and takes more CPU on both.

## Where a warm wake goes

Loading the device state takes 1 to 4 ms. Nearly all the rest is the guest's one thread, and 74% of
QEMU's samples were in QEMU itself, mostly translating; 3% were in translated code. With `-d in_asm` one
answer took 10,400 blocks: 5,500 of Python and its libraries, and the rest the kernel's.

| tried | result |
| --- | --- |
| Touching 8 MiB of the spare's buffer for code | Kept. Clearing those pages had been 8% of the samples |
| No datagram for the clock (below) | Kept. Some 800 blocks less, by a reading of the trace |
| `psi=0 apparmor=0`, and five more switches of the kernel's | Nothing that we could tell from noise. We kept those two, which the trace shows |
| `arat` in the processor's flags | No faster, but the kernel now stops its tick: an idle guest takes 8 ms of CPU a second, where it took 34 to 39 |
| Loading a machine into a QEMU that has already translated the kernel | Not built. QEMU drops its code when it loads state, and code kept by a trick could be stale. At best it saves the kernel's half |

Together these took 4 to 15% off a warm wake. Under emulation it is not far from its floor. What the host adds would matter under KVM.

## A new machine's first command

It took 450 to 500 ms of the guest's thread, and 65 in a guest that had run one before. We guessed
that the login shell's `/etc/profile` was the cost, and emptying it changed nothing.

No snapshot keeps translated code, but a process does. Once a machine has started from an image, the
host wakes another copy with no disk, has it run a command, and parks it. The next machine of that
image carries on from this understudy: 55 ms of the guest's thread, and the rest is the create's bucket calls.

It costs half a second of CPU after each create, and 55 MiB for each of two images. Creates that follow
each other faster than that find no understudy ready, and wait as before. The first version was never
used at all: QEMU flushes its disk when it stops a guest, and waited for the disk that was not there.

## Booting

A rescue after a crash usually boots. The guest's thread needs about 1 s to unpack and enter the kernel,
1.1 s in the kernel, and 1 s more to reach `/etc/rc.local`. A small Python server then takes 3 s of its own.

| tried | result |
| --- | --- |
| The builder notes what a boot reads from the disk, and the host fetches that while the kernel starts | Kept. A cold boot and a command took 5.3 to 5.6 s, and now 3.7, as a warm one does |
| 128 MiB for translated code, not 64 | Kept. A boot fills 90, and had been starting again. 4.4 s of CPU became 4.0 |
| An unpacked kernel | 0.4 s less in a bare QEMU, of which unpacking on the host would take back a third by our estimate; and no randomised addresses. Not kept |
| Skipping eight of the kernel's initialisers; `nokaslr` | No gain |

**That is not enough on an overloaded host.** With these changes but the second, the trial `linux` with seed
2793056780 broke `failover` three times again, at a load average of 130 to 150 on 32 cores. The machines
were taken over within 3 s and answered after 15.5 to 17.1 s. Their first requests were refused after 9 s, as
promised. A snapshot of the kernel from before it touches a disk would save about 2 s. It was [built later](flushing-memory.md#boots-that-are-still-needed).

**Priority helps when the load is the host's own guests.** We held a host to two cores of a shared 32-core machine, kept six guests
spinning, and timed a boot and the start of Python:

| the six | seconds |
| --- | --- |
| absent | 4.6 to 6.3 |
| at the same priority | 14.4, 20.0 |
| **nicer by 5** | 7.5, 8.9 by hand; 8.6 to 9.8 as built |
| nicer by 10 | 5.2, 5.9 |

So a QEMU that has used 10 s of CPU becomes nicer by 5, until its machine next sleeps. We did not take 10: such a guest must still
pause within seconds when it is told to, or it is taken for hung and loses its memory. Raising the booting guest instead needs a privilege,
and would put it ahead of the lease. None of this helps against other programs on the computer, which is what the trial had, nor when many boot at once.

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

## A request that arrives late

A request must reach the guest within 10 s or never. With QEMU stopped for 12 s, one that had been
written to a kept connection was served when it ran again.

| option | |
| --- | --- |
| Take unread frames back out of the socket | Does nothing for a guest that is waiting for a page, while QEMU goes on filling its ring |
| Send a reset after the request | Linux still lets the server read what came before it |
| Kill a guest that is late | Loses its memory for a stall |
| **Write nothing until the guest has just shown life** | Chosen |

On a new connection the handshake shows it. On a kept one the host first sends a segment that belongs
to no connection, and the guest's kernel answers with a reset. A request that is not acknowledged by its
deadline is never sent again. Requests on a kept connection took 3.3 ms, against 3.0 before.

## Clock and randomness

Emulation has no paravirtual clock. At first init took one UDP datagram with the time, a seed and the
name, and no request was let in until it had answered. But other processes could run first. With a
real-time process drawing random bytes, three restores of one checkpoint repeated 150 and 450 draws.

QEMU's `vmgenid` tells the guest by an ACPI event, which a worker thread handles: the same race. Freezing
all processes would make every wake run them all. Instead init *parks* before a capture. It spins at the
highest real-time priority on the guest's only processor, and watches one page. So every copy wakes in that
loop. The host writes the time and the seed straight into the page, and init reseeds before it yields.
No draw has been repeated since. Only a move or an exit saves a guest that has not parked within 2 s, and that guest gets the datagram
([W1055](../bugs/W1055-copies-of-an-unparked-guest-repeat-numbers.md)).

An emulated guest reads the host's time-stamp counter, at a rate it was told at boot. On a host with
another rate its clock would drift, so that counts as memory that cannot be resumed.

## Images

An image is a log like a machine's, and a new machine is a fork of it. So deletion and collection needed
no new rule. A ready image never changes, so a pin is checked with one read, of where its grave would be.

The kernel lies in a hidden first part of the root disk. A machine can then boot anywhere with nothing
but its own chunks. It is the compressed one: 14 MB against 53.

Init and the agent are `roost` itself, with its libraries beside it. A separate static binary would be
smaller, but needs a second build inside the first. Only the pages that are used are ever read.

The builder wakes its machine twice and runs a command each time, so that the snapshot has a working set.

## What failed

- The first builder spun for ever on its second run. Keys under `images/` were not recognised, so the log
  read as empty and every claim was refused. The loop had no bound. Now it has.
- Without root, QEMU could not open its memory: FUSE named an owner from outside the user namespace. Every
  test had run as root. The test of outbound traffic now runs its hosts without it.
- Building an image without root worked at the first try, with a range in `/etc/subuid`. Without one,
  `mmdebstrap` fell back on `fakechroot` and said only "tar failed: 32512". Now the error says what is missing.
- In two of three benchmark runs a new machine's first sleep stored 21 MiB, though 1.5 MiB had changed. In
  the other it stored 3.7. Compaction gathers a scattered working set, and could take the image's own
  well-packed pages along. It now leaves an ancestor's pages alone where one read brings 64 or more. It then
  stored 3.7 MiB every time. The rest was the guessed neighbours, gathered likewise; without them it is 2.0, and 0.6 compressed.
- Medians hid that about one sleep in fifteen gathers the whole working set. Over 30 sleeps that each
  changed 1.1 MiB, the mean upload was 3.2 MiB. It is now 0.95 MiB, but mostly by compression.
