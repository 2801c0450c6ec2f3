# W132. A snapshot could be changed after it was taken

**State:** fixed

**Found by:** a trial of Roost as a user of E2B would make it, on `90e4309c`.

## How it showed

After `create_snapshot(name="golden")` and `roost exec golden -- touch oops`, the next sandbox from `golden` had that file.

## Cause

A snapshot was a fork that E2B's API did not wake. Roost's own API and the machine's address took it for any other machine.

## Fix

Its owner [seals it](../decisions/sealed-snapshots.md).

## Tests

`linux::e2b_control::nothing_runs_or_changes_a_snapshot_before_or_after_its_host_has_crashed`.

## Cost

A program that ran commands in a snapshot gets 422. It must make a sandbox from the snapshot, and take another.
