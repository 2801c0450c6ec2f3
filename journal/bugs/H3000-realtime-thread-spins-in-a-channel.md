# H3000. A healthy guest hung for ever at a sync, or when its service was set

**State:** fixed

**Found by:** a separate test of `a353ee4d`.

## How it showed

One fork of the README's rollout of 100 spun at 100% of a core, with no fault. It never answered or slept again, and only a forced reboot revived it.
With a forced stall, setting a service did the same.

## Cause

Init's thread that answers the host is realtime, and throttling is off. It sent on the standard library's channels, which spin while the other side is between two
instructions. If it had preempted that side there, on a guest's only processor, that side never ran again. The freeze, the thaw and the start script used such channels too.

## Fix

Init's threads hand each other work only through a pair of datagram sockets (`queue.rs`), so every wait is in the kernel. A full queue refuses a sync or a service, and the host repeats its call.
The other things that the thread shares were read for the same fault. A mutex, the allocator's among them, spins for a bounded time and then sleeps. Parking waits only for other realtime
threads and for the host, each for at most a second. A holder's loop has no limit, but holds only its own processor, which the answering thread never needs.

## Tests

`crates/guest/init/clippy.toml` bans the channels, `spin_loop` and `yield_now`, so the old code fails the stage `lint`. A test that stalls a thread at one instruction would pass whenever it missed.
`a_sender_is_refused_and_not_held_up_by_a_receiver_that_never_runs` tests the queue.

## Cost

Three more system calls in the guest for each sync. A guest keeps its init until it boots, so it needs a reboot, and an image needs making again.
