# P939. A host that was stopping began builds

**State:** fixed

**Found by:** a lead from a separate test of images.

## How it showed

The build was accepted, and failed when the host exited.

## Cause

Only the health check knew that the host was leaving.

## Fix

It answers with a retryable 503. A host that is only drained still builds, since balancers go on sending calls to it.

## Test

`a_host_that_is_stopping_begins_no_build`.

## Cost

None.
