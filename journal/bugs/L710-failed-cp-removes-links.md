# L710. A `cp` that failed had removed the links in its way

**State:** fixed

**Found by:** a separate test of the fix of L738.

**Reproduction:** lost/failed-cp-removes-links

## How it showed

A large file was to replace a link in the machine, and the copy was interrupted. The machine then had neither.

## Cause

The client removed every link in the way before it sent the first byte.

## Fix

A file is sent under another name beside its link, and then renamed over it. A link that a directory replaces is removed by the call
before the one that makes the directory. Agents rename only paths that are UTF-8, so a file over a link at any other path is refused
before anything changes.

## Test

`a_cp_that_fails_keeps_the_links_that_it_has_not_replaced`

## Cost

What replaces a link travels in no batch. A client that is killed between the upload and the rename leaves a file `.roost-cp-*`.
