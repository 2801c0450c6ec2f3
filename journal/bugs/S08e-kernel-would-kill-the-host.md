# S8e. When memory ran out, the kernel would have killed the host and not a guest

**State:** fixed

**Found by:** the directed faults that were aimed at `8c13f9e`.

**Attacked:** by reading

## How it showed

A host that had booted three kinds of machine was larger than its largest guest, and so first in the kernel's ranking. And
the suspend of a probe that had written 1.5 GiB put as much into the host's own memory.

## Cause

Nothing set `oom_score_adj`. And a capture copies all that a guest has changed, whether or not there is room for that.

## Fix

Each QEMU and each probe gets an `oom_score_adj` of 1000, so every guest goes before the host, the largest first.

Before a sleep, a move, a checkpoint or a fork, the owner compares what the guest has changed with half of the memory
that is available. If it does not fit, it is staged in the bucket in steps that do, while the guest runs on
(`crates/core/node/src/machine/owner/staging.rs`). Probes can now be staged, as Linux guests could. A host that has the
room copies as before.

A guest that changes memory faster than it is staged is captured anyway, after twice its size.
Many captures at one moment may each count on the same room. In those cases the kernel may still kill
a guest, and never the host first.

## Tests

`linux::trouble::when_memory_runs_out_the_kernel_would_kill_any_guest_before_its_host`, and in the simulator
`paused::a_host_with_no_memory_for_a_copy_of_a_guest_saves_it_in_steps`. Both failed without the fix.
`memory::a_capture_leaves_out_what_was_copied_ahead_and_not_written_since` stages a real probe.

By hand, a host was shown 490 MiB of available memory and suspended a probe that had written 1.5 GiB. Its peak size fell from
2,157 MiB to 635 MiB, and the probe's memory was whole afterwards. So was a Linux guest's, with 900 MiB in a file in memory.

## Cost

Guests are killed before any other program on the computer. On a host that is short of memory a large save takes longer, and
gets 503 while the bucket takes nothing.
