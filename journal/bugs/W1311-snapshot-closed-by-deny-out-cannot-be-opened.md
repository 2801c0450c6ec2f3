# W1311. A sandbox from a snapshot that `deny_out` had closed could not be opened

**State:** fixed

**Found by:** a separate test of the clients.

**Reproduction:** wrong/snapshot-closed-by-deny-out-cannot-be-opened

## How it showed

It was given `allow_internet_access=True`. Its details said so, and it reached nothing.

## Cause

The denial of `0.0.0.0/0` is stored as a list, and as `outbound`. The call turned on only the second.

## Fix

It also takes that range out of the inherited list. Other ranges stay denied.

## Test

`test_a_snapshot_that_denies_all_is_opened_on_request_and_keeps_its_other_denials`

## Cost

None.
