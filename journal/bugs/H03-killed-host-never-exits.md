# H3. A host that was killed during a Linux machine's cold wake never exited

**State:** fixed

**Found by:** the directed faults that were aimed at `8c13f9e`.

**Attacked:** by reading

## How it showed

20 s after `kill -9` the host was still there, with its ports, and could not be started again.

## Cause

The host writes a waking guest's mailbox through `/proc/PID/mem`, and the kernel asks the host's own FUSE server for that
page. No signal ends that wait. Closing `/dev/fuse` would, but a process's descriptors are closed only when its last
thread has exited. Storing pages in the kernel's cache, and dropping them, can wait in the same way behind a read.

## Fix

Each such call is made on a thread that first gives up the process's descriptors (`crates/vm/qemu/src/memory/apart.rs`).
When the host is killed its other threads exit, its ports and its FUSE descriptor close, and the kernel fails the reads
that were waiting. Stores use a clone of that descriptor. FUSE's reads in the background are turned off, since one that
the server had not yet seen would keep its pages locked for as long as the clone was open.

A process that aborts the connections when the host dies was considered. It would be killed together with the host by a
supervisor that ends a whole group, and it needs a privilege or `fusectl`.

## Tests

`linux::trouble::a_host_that_is_killed_while_it_waits_for_its_own_guests_page_exits` waited for 90 s in vain without the
fix. It covers the mailbox. The waits of stores go through the same function, and were not staged.

## Cost

A thread is started for each batch of up to 4 MiB that is installed, and for each use of the mailbox. Each guest takes one
more of the host's descriptors. The time was not measured.
