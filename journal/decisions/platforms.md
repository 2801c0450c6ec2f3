# Hosts that are not alike

## The problem

Saved memory resumes only under the same minor version of QEMU, at the same rate of the counter and,
under KVM, on the same kind of processor. Only the driver knew that, and it found out after the takeover.
So in a fleet that was halfway through an upgrade of QEMU, half of a drained host's machines booted
and lost their processes, although hosts that could have resumed them had room.

## The options

These were compared by reading, and only the last was built.

| Option | Outcome |
| --- | --- |
| The taker reads the log, and declines | It needs no gossip. But a failover would cost a read for each unlike host that is tried, and a taker cannot know whether it is the last one left. |
| Prefer hosts that are like the last owner | It needs no change to a row. But a released machine has no owner, a restarted fleet has forgotten the dead, and one takeover by an unlike host would mislead every later one. |
| The platform in `Resume`, and so in the row | A flush of the root disk withdraws `Resume` and the next sleep brings it back, so a sleep would cost a row. |
| **The platform in `Snapshot`, and so in the row** | It changes at the first save after a boot, and otherwise only with the epoch. A probe's row grows by one byte, and a Linux machine's by five to nine. The replica keeps it in the part that rows share. |

Each host gossips its own platform. One function, `Platform::conflict`, now serves the ranking and the
driver, so they cannot disagree. The counter's rate is measured at each start and differs by tens of
kHz, so it is rounded to MHz, or no two hosts' rows could have shared it.

## What comes first

Keeping memory counts for more than room, because a shortage passes. A new machine is the exception:
its image's snapshot saves only a boot, and otherwise every new machine would crowd onto the hosts that
are like the image's builder. A guest that has booted and never been saved has no platform in its
row, so its owner supplies its own when it drains.

The first version only ordered the hosts. But a drain offers a machine to each host in turn, and an offer
also fails while the guest is busy. So a guest that was busy for 10 to 30 s used up the like hosts' turns,
and left for an unlike one. A drain now leaves unlike hosts out while any like host seems to have a slot.

## What is left

- It is a preference. When no like host has a free slot the machine boots elsewhere, and does not wait.
- A machine does not move for a restore. If the checkpoint is from another platform, it boots.
- Until its first boot has tried KVM, a host with `--accel auto` that may have it says that it has.

`testing/sim/tests/sim/platforms.rs` takes the machines of three old hosts, beside three new ones,
through forks, a drain and two deaths. `linux::trouble` does the same for a create and a drain with real guests.

## A named processor

A processor's identity was a hash of `/proc/cpuinfo`, whose flags follow the kernel and the microcode. So an upgrade of either could cost
every sleeping machine its memory. With `--cpu-model` it is a hash of the vendor and the model's name, and QEMU's `enforce` sees to it that a host
gives all of that model or does not run it.

| option | why not |
| --- | --- |
| hash what QEMU expands the model to | that needs a QEMU at each start of a host, and says no more than a versioned name with `enforce` does |
| keep the model in the fleet's record | a fleet of two vendors needs two, and a flag can be changed one host at a time |
| choose a model by default | hosts that chose for themselves would differ, and one that all can run would hide AVX-512 and most mitigations |
| have a host advertise every processor that it can resume | a row and a summary each have room for one, and this matters only while a mixed fleet takes up its model |

A new fleet has since come to [name a model by itself](fleet-processor.md).

An abort with `failed to set MSR` now counts as lasting, so that such a wake does not get 503 for ever. No test causes one.
