# W958. A fork ran POSTs that its parent had answered

**State:** fixed

**Found by:** a separate test of the record of requests.

**Reproduction:** wrong/fork-runs-its-parents-posts

## How it showed

A Linux machine was forked while it served POSTs of 20 ms. The fork read the same POSTs from its sockets, and ran them too.

## Cause

A checkpoint or a fork captured its guest with the gate open. E2B's snapshots take the same path.

## Fix

They close the gate as a flush does, and let each request finish unless it is 2 s old.

## Test

`a_checkpoint_or_a_fork_lets_a_short_request_finish_first_and_waits_for_no_long_one`

## Cost

The call and new requests wait for up to 2 s. A longer request is still part of the memory, like any other work of the guest's. To wait
for it would refuse the fork of a machine that has a command attached, or that forks itself.
