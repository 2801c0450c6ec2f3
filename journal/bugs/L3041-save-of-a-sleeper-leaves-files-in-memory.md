# L3041. A save of a sleeper leaves its cached files in its memory

**State:** fixed

**Found by:** the fix of [L3040](L3040-save-wakes-a-sleeper.md). `a353ee4d` has it too.

## How it showed

A job was still writing as its machine fell asleep, so its last files were only in the saved memory. That takes a slow bucket, a job in a cgroup of its own, or an init from before format 7.
A flush, a checkpoint, a fork or a suspend of that sleeper left them there, against `linux-disks`. A fork or a restore that booted then lacked them.

## Cause

Only a guest that runs can sync, and a save [must not leave it running](L3040-save-wakes-a-sleeper.md).

## Fix

Such a save resumes the guest, has it sync, and puts it back to sleep or pauses it again. Only then is the save made, so its memory goes with its volume.
That happens once for each sleep. What a job writes during that run was written after the call, as in a save of a running machine, and `is_sync_put_off` keeps later saves from running it again.
[The decision](../decisions/ending-a-run.md#options) has the other options.

## Test

`every_save_of_a_sleeper_puts_its_cached_files_on_its_volume_and_leaves_it_as_it_was`, asleep and paused, and `a_request_that_comes_during_a_sleepers_sync_is_served_and_keeps_it_awake`.

## Cost

The sleeper's programs run for as long as that sync and a capture take, and the events show a wake and a sleep. The save needs a host that can resume the guest. If it is refused midway, the machine is left running.
