# P382. A boot could leave a Linux machine's commands far too little memory

**State:** fixed

**Found by:** the mix `linux-with-backup` of [the check from outside](../runs/outside-checks.md#4f9b157d).

## How it showed

A server with a heap of 24 MiB died at each of three allocations of 24 MB, and no more after its machine's next boot. Six clients then booted
machines and read the limit. In 1 of 156, `machine/memory.max` was 51,261,440 in place of 179,187,712. The difference is exactly 61 blocks of 2 MiB.

## Cause

Init works the limit out from `MemAvailable`. While the kernel reports free pages to the host, they are off its free lists and do not count.

## Fix

Init adds the memory that the kernel counts as neither free nor allocated. In a guest of 512 MiB that had just freed 300 MiB, that was 44, 122 or 128 MiB
in 39 of 3,824 readings, and 0 in the others. The sum was the same in all, to within 4 MiB.

## Test

`memory_that_is_being_reported_to_the_host_counts_as_available` checks the sum. No test makes a boot meet a report.

## Cost

Init reads two more files at a boot. An image keeps its init, so older images must be made again.
