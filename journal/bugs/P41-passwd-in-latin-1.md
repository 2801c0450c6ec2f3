# P41. One byte of Latin-1 in an image's /etc/passwd gave `user` another account's id

**State:** fixed

**Found by:** a tester of the operator's tools, on `7ef4810f`.

**Attacked:** yes

## How it showed

An imported archive had an account with the id 1000 and a name in Latin-1. Commands ran as that account, `sudo` asked for a password, and `/etc/passwd` had a second `root`.

## Cause

Init took a file that is not UTF-8 for an empty one.

## Fix

It reads the file whatever its encoding (`crates/guest/init/src/setup.rs`).

## Test

`accounts_are_read_though_a_name_is_not_in_utf_8` failed without the fix.

## Cost

None. Such an image has to be imported again.
