# Guests that outgrow their host

## The problem

Hosts overcommit memory, and the kernel's answer to a shortage is to kill the largest process. So a guest that grew could end a larger one of another tenant
([L1057](../bugs/L1057-kernel-kills-a-guest-that-cannot-be-moved.md)). A host moved guests away, but the reserve is at most 2 GiB, and a move lasts as long as its upload.

## What had been tried

Putting the largest guest to sleep was built first. In the simulator, a host of 16 GiB had three running machines, which got 600 requests.

| free memory | with that change |
| --- | --- |
| none, and each sleep frees 1 GiB | One machine sleeps, and 199 requests are refused. |
| 500 MiB, and each sleep frees 1 GiB | Each sleep makes room for its own wake: 52 of them, and 101 refusals. |
| 900 MiB, and other programs take what is freed | All three sleep, and 588 are refused, though nothing would have been killed. |

Counting each guest's whole `memory_mib` was built next. A host of 16 GiB then ran 7 of 45 machines of 2 GiB, and 60 of 100 machines of 256 MiB. It also missed hosts that
share a computer, QEMU's own memory and other programs.

## What was built

Growth is stopped first, which takes no time, and room is made afterwards.

- **Who is halted.** While the host is in its reserve, a guest may grow by half of what is left, divided by the number of guests. The share shrinks with what is left, so all of
  them together stay within about half of the reserve. The driver lists every guest, so those of builds and those that are still starting count too.
- **How soon.** The next reading is due before 16 GiB a second could use up what is left: after 500 ms with 8 GiB free, 125 ms with 2 GiB, and 20 ms at the least. A fixed 50 ms
  within the reserve would not do, since a small host's whole reserve can go between two readings outside it.
- **Saving it.** To the owner, a halted guest is one that has hung, which a move and an exit already take: staged in steps that fit, with no sync and no parking. So the owner has no new phase.
- **The 52 cycles** end because the wake waits for the machine's last size. The third row ends because a guest that does not grow sleeps only once half of the reserve is gone.
- **A machine that fits nowhere** would never wake again by that rule. So it may wake on a host that runs no other, and to sync before a reboot or a delete.

| Option | Why not |
| --- | --- |
| SIGSTOP, in place of QMP's `stop` | It also stops QEMU's monitor, so a capture that is under way would hang, and the next would need the guest to run. |
| Let a halted guest run to sync and park | It would grow meanwhile, for as long as it chose. The price of not doing so is that its first answer after the wake waits for a flush, and a fork for the wake. |
| `memory.high` on the guests' control group | It slows every guest and drops the pages that they have mapped, which the halt is meant to spare them. It also needs a delegated group. Not built. |
| Hold up the guest's page faults | A write to a page that is in the kernel's cache makes a private copy without asking the host. Not built. |
| Save the last size in the machine's record | A host that lacks it only lets the machine grow and halts it again, so that is no reason for a field. |

## What the tests corrected

- The first run with a real limit, of 2 GiB, ended in the kernel's kill **as the halted guest was saved**. A step of staging was at least 64 MiB, which was about all that was left.
  Every step of a sleep, a move or a flush now takes at most a quarter of what is available.
- In the simulator, a host took back the machine that it had just released, since the room which that left made it the first choice again. A host now offers no more room while a machine gives way.

## With a real limit

`scripts/emulated-host linux::shortage::a_guest_that_grows` gives a guest 100 MiB before the reserve, and has it write 300 MiB beside a larger neighbour. With `51536816` the kernel killed
both guests, the neighbour first. With the halt, the grower was put to sleep, and went on in the same epoch once there was room.

One more run, on cores that were overloaded, did not end. The guest was halted twice, nothing was killed, and it wrote all 300 MiB, so the test waited for a sleep that was never needed.
The test had set its limit from what the host used at one moment, which probably included buffers that were freed later. It now flushes both guests, takes the least of 15 samples, writes 350 MiB
and has a deadline. It passed its one run in that form, with the `Stager`.

## What it does not cover

A probe cannot be halted, and nor can another program. For those the host moves machines or puts them to sleep, which may be too slow.
