# P8a. `/dev/stdin` was denied, an odd name stopped `roost cp`, and edits of `/etc/hosts` vanished

**State:** fixed

**Found by:** the directed faults that were aimed at `8c13f9e`.

**Attacked:** yes

## How it showed

`cat /dev/stdin` was refused to `user`. A name that is not UTF-8 aborted a copy. A line added to `/etc/hosts` was gone after a reboot, and in a fork.

## Cause

The pipe belonged to root. The agent's messages hold paths as text. `/etc/hosts` is in memory, and init wrote it anew at each boot and each new name.

## Fix

The pipe belongs to the command's user. A name or a path that is not UTF-8 also travels as bytes, in both directions. Init changes only
the machine's name in `/etc/hosts`, and copies an edited file to the root disk when it is closed and before each sync (`crates/guest/init/src/hosts.rs`).

## Tests

`linux::working::input_may_be_opened_by_name_and_ends_only_at_its_end`, `cp_takes_any_name_as_it_is` and
`edits_of_the_hosts_file_outlast_a_reboot_and_a_fork`.

## Cost

Init has one more thread. Images must be made again.
