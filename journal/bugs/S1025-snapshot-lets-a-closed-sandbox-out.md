# S1025. A sandbox from a closed sandbox's snapshot reached the internet

**State:** fixed

**Found by:** a separate test of the clients.

**Reproduction:** security/snapshot-lets-a-closed-sandbox-out

## How it showed

The first sandbox had `allow_internet_access=False`, and the second was made with no word on its network. One that was given only `rules` also lost its snapshot's `allow_out`.

## Cause

The default of `allow_internet_access` replaced the snapshot's `outbound`, and headers replaced all of its rules.

## Fix

Only `allow_internet_access=True` or an `allow_out` turns a snapshot's `outbound` on. Headers alone replace only its headers.

## Test

`test_nothing_widens_what_a_sandbox_reaches_unless_it_is_told_to`

## Cost

A program that counted on the default must now pass `True`. A client that sends `True` as its own default cannot be told from one that means it.
