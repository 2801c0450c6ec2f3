# L1961. The agent kept the memory of each long listing

**State:** fixed

**Found by:** a separate test of [the stated limits](../decisions/stated-limits.md), as K8.

## How it showed

In an emulated guest of 256 MiB, a directory of 49,000 names of 245 bytes was listed three times at once. The listings were whole, but afterwards the agent
still had 45 MB, against a reserve of 14. Nothing was killed in that run. The agent has eight threads for files, and each can keep a listing's worth.

## Cause

Only one listing at a time may hold many names, but the C library keeps freed memory for the thread that had it.

## Fix

A long listing gives its memory back to the kernel before the next has its turn (`crates/guest/agent/src/files/mod.rs`).

## Tests

None is in the suite, since the three listings take minutes under emulation. Outside a guest, the agent's code listed such a directory on four threads in turn.
The process was left with 78 MiB without the fix, and with 5 MiB with it. The fix has not been run in a guest.

## Cost

One listing's names, up to about 20 MB, are still not counted while it runs.
