# Keeping the agent within its memory

## The problem

Init kept a 64th of a guest's memory for the agent, which is 3.4 MiB of 256, and the idle agent already took 4.0. The agent's own budgets came to three eighths of the memory, and each call added to that.
Init then killed a command for what the agent had used. Four bugs were this one: [L51](../bugs/L51-uploads-and-input-fill-a-guest.md), [L55](../bugs/L55-long-listings-fill-a-guest.md),
[L58](../bugs/L58-unread-changes-fill-a-guest.md) and [P16](../bugs/P16-kept-output-fills-the-guest.md). Each fix had added a budget of its own.

## What was chosen

- **One reserve,** a 16th of the memory and at most 64 MiB, from which all of the agent's limits derive (`crates/guest/agent/src/tuning.rs`).
- **One kind of buffer.** Output, input, messages, listings and unread changes are all in spools (`crates/guest/agent/src/spool.rs`). A spool is in memory while its room has pages, and moves to a file with no name otherwise.
  Input is decoded as it comes. A compressed upload is expanded once it is whole, since a decoder takes 75 kB.
- **Narrow connections.** A connection's buffers in the kernel are 4 KiB, so TCP holds its data back in the host. A few connections at a time are wide (`crates/guest/agent/src/window.rs`). Nobody waits for a place.
- **A limit on transfers,** since even a narrow one takes about 40 KiB. Past it a call gets 429.
- **Init blames commands only for their own memory,** and for what the agent holds on the account of each.

The reserve alone holds about 90 transfers beside full rooms. The limit is about 400, because a host lets 384 uploads and calls with input through, and E2B's SDKs do not repeat a call that is refused. The rest borrow
from the page cache that init keeps for commands, a twelfth of their limit. So such a burst slows a program that is at its limit, and does not kill it. A reserve for all 400 would have cost the commands 12 MiB more, all the time.

## The other options

| Option | What is wrong with it |
| --- | --- |
| The host lets 24 transfers move at once, and the rest wait there | A request that has waited 10 s must be refused, and 128 uploads of 1 MiB take over 30 s under emulation. A stalled client would have to be cut off to free its place, and an upload that is fed by a download can wait for its own place. |
| Always keep output in a file | Every long output would change the root disk, and wait for it when the bucket is slow. |
| `memory.max` or `memory.high` on the agent's cgroup | The kernel would kill or stall the agent, and with it every command's output. |
| Smaller reads as calls grow many, which was the first fix for L51 | It left each connection 128 KiB in the kernel, and about 230 kB in all. |
| `TCP_WINDOW_CLAMP` alone | It limits what is in flight, and not what is queued. |

## The numbers

This is the peak of what the agent's cgroup cannot reclaim, in MiB, in an emulated guest of 256 MiB. The loads ran in this order in one guest, once each, so each row includes what the allocator had kept from those above.
"Before" is a release build, and "after" a debug build. The computer was busy, so no time is given.

| Load | Before | After | Mostly thanks to |
| --- | --- | --- | --- |
| Idle, after large transfers | 5.9 | 6.0 | |
| 32 uploads of 2 MiB | 11.7 | 7.9 | windows |
| 128 uploads of 1 MiB | 27.5 | 10.8 | windows |
| 128 compressed uploads | 33.0 | 11.2 | windows, and expanding late |
| One input of 11 MiB | 39.3 | 10.1 | decoding as it comes |
| 160 downloads that are not read | 41.8 | 12.9 | windows |
| 128 uploads, and 256 inputs that are not read | 50.8 | 22.5 | windows and spools |
| 100 commands that each keep 1 MiB | 70.9, with output dropped | 16.8 | spools |

The changes were not measured apart; the last column is from which memory fell, the sockets' or the heap's. A narrow upload alone moved 2.5 MB a second, and a wide one about 20.

## What was guessed wrong

An upload beside 160 unread downloads took 49 s for 4 MiB, which looked like one delayed acknowledgement for each window. It was the downloads, which were still filling the host's buffers and left it a 160th of the guest's processor.
Beside ten that had stalled, 512 KiB took 0.21 s with `TCP_QUICKACK` after each read and 0.23 s without, so that was taken out again.

## What is not counted

The kernel's one queue for all watchers, of 8 MiB at most ([L1962](../bugs/L1962-lagging-watchers-kill-a-program.md)), the paths that a recursive watcher knows, and the names of one long listing while it runs.
