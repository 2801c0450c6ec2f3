# P382. A boot can leave a Linux machine's commands far too little memory

**State:** open

**Found by:** the mix `linux-with-backup` of [the check from outside](../runs/outside-checks.md#4f9b157d).

## Known issue

Rarely, a boot limits the commands of a 256 MiB machine to 35 MiB in place of 157, so that programs which should fit are killed.
`/sys/fs/cgroup/machine/commands/memory.max` has the limit. Reboot the machine if it is too low.
It has no test that always shows it.

## What has been tried

A server with a heap of 24 MiB died at each of three allocations of 24 MB, on two hosts, and no more after its machine's next boot. That guest's limit
was not read, so it is an inference that this bug was the cause. Three shorter runs with the same seed did not show it.

Six clients then created machines with volumes, so that each had to boot, and read the limit. In 1 of 156, `machine/memory.max` was 51,261,440
in place of 179,187,712, while `MemAvailable` was as usual. The difference is exactly 61 blocks of 2 MiB. A guess, made without sight of the code:
the limit is worked out from the free memory of a moment at which free page reporting has taken its batch off the kernel's free lists.
