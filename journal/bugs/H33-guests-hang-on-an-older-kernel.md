# H33. Linux guests hung on a host that ran Linux 6.18

**State:** fixed

**Found by:** timing the build against `8c13f9e`, on a computer with that kernel.

**Attacked:** yes

## How it showed

`roost image build` never ended, or said that the agent does not answer, with next to no CPU in use. That happened in 6 runs of 6, and in none of `8c13f9e`.
The same build worked on Linux 7.3, where every other test of these fixes had run.

## Cause

[H3](H03-killed-host-never-exits.md)'s fix turned off FUSE's reads in the background. When the kernel reads ahead, it locks all the pages first, and now asks for them
one request after another. The host answers a guest that sweeps through its memory only after it has stored the next pages too, and a store waits for a page that is
locked. So each waited for the other.

The host turns reading ahead off. By reading, older kernels do it all the same for memory that QEMU has advised to use huge pages, 2 MiB or more at a time.

## Fix

A read of more than one page is answered before anything is stored.

## Tests

`a_sweep_is_served_while_the_kernel_has_locked_the_pages_ahead`, in `crates/vm/qemu/src/memory/fuse.rs`, mounts the files with reading ahead on and with requests of
two or three pages, so that a newer kernel also locks more than it asks for. A process then reads the memory in order. On Linux 7.3 it passed in 20 runs of 20, and
without the fix it hung in 3 of 3. It needs root. The fix was also [attacked separately](../reviews.md#the-fix-for-h33).

With the fix, all three runs on Linux 6.18 ended.

## Cost

Where the kernel reads ahead, a guest may fault on pages that are about to be stored.
