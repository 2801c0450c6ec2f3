# L1962. Many watchers of a busy directory get a guest's program killed

**State:** fixed

**Found by:** a separate test of [the stated limits](../decisions/stated-limits.md), as K8. It is what [L58](L58-unread-changes-fill-a-guest.md) had left.

## How it shows

Each case ran once, in an emulated guest of 256 MiB with one processor. All the watchers were on one directory, and nobody polled them.

| Watchers | Files | Bytes in a name | The program's MiB | The agent's peak, in MiB | The program |
| --- | --- | --- | --- | --- | --- |
| 1 | 8,000, by `xargs touch` | 243 | 120 | not read | lived |
| 40 | 17,000, by `xargs touch` | 25 | 110 | 39 | lived |
| 61 | 8,000, by a shell's loop | 244 | 110 | 52 | lived |
| 61 | up to 17,000, by `xargs touch` | 245 | 110 | 163 | was killed |
| 64 | 1,250, by `xargs touch` | 243 | 120 | not read | was killed |

The agent lived, and the machine went on answering.

## Cause

The kernel queues up to 16,384 events for each watcher, and charges them to the agent. A program can make events faster than the agent takes in one copy
for each watcher. In the fourth case the kernel held 150 MB for it.

## What was considered

| Option | Why not |
| --- | --- |
| Lower `fs.inotify.max_queued_events`. | It binds the guest's own programs too, and one watcher alone would have gaps that it now has not. |
| Give the agent more of the processor. | It bounds nothing while the agent waits for the disk, and any transfer could then starve the commands. |
| Measure the queues, and empty the longest. | The bound would hold only while the agent runs, and one turn of a writer can queue tens of megabytes. |

## Fix

All watchers share one queue in the kernel, which takes 8 MiB at most (`crates/guest/agent/src/files/watch/queue.rs`). A directory has one
watch there for as long as any watcher needs it. One task takes the events in, for streams too.

## Test

`many_watchers_of_a_busy_directory_leave_a_program_its_memory`, end to end, and `the_kernel_keeps_one_copy_of_a_change_however_many_watchers_there_are`.

## Cost

If the agent falls 16,384 changes behind, every watcher is told of a gap, even one whose own directory was quiet. All watchers wait while one walks a large tree. A machine gets the fix at its next boot.
