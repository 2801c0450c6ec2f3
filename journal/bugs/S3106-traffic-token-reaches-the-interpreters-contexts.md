# S3106. A traffic token could restart or delete the code interpreter's contexts

**State:** fixed

**Found by:** a separate test of `a353ee4d`.

## How it showed

It was let through to `/contexts`, with the sandbox's variables. Only `/execute` was closed to it.

## Cause

The paths that got the variables and the paths that were closed were two lists.

## Fix

Both are `interpreter::has_path`. A link reaches none of them either.

## Tests

`linux::projects` sends a traffic token to `/contexts/a/restart`.
