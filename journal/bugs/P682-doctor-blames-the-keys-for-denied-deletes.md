# P682. `roost doctor` blamed the endpoint and the keys when only deletes were denied

**State:** fixed

**Found by:** a separate test of the operator's tools.

## How it showed

With a policy that lacked `s3:DeleteObject`, it said to check the bucket's name, region and keys.

## Cause

Any call that failed in the test of conditional writes got that advice.

## Fix

The doctor then tries a write and a delete, and names the permission.

## Test

`it_names_the_permission_if_only_deletes_are_denied`, an end-to-end test.

## Cost

None.
