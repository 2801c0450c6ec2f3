# P841. A pull was not tried again if its registry refused connections for a moment

**State:** fixed

**Found by:** a separate test of the fixes.

**Reproduction:** promised/registry-restart-fails-a-pull

## How it showed

A registry that restarted for 1 s failed the build.

## Cause

Every complaint of the pull's proxy counted as final. A registry that was down was also taken to lack TLS, and the download of an `ADD` was never tried again.

## Fix

A server that cannot be found or reached, or gives no answer, is tried again. That holds for the test for TLS and for `ADD` too.

## Test

`a_registry_that_refuses_connections_is_tried_again_and_is_not_taken_to_lack_tls` and `a_download_outlasts_one_busy_cut_or_missing_answer`.

## Cost

A wrong address fails 3.5 s later.
