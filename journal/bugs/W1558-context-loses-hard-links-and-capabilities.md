# W1558. `COPY` from the context dropped hard links and capabilities

**State:** fixed

**Found by:** a separate test of image builds.

**Reproduction:** wrong/context-loses-hard-links-and-capabilities

## How it showed

Hard links became separate files, and capabilities and other extended attributes were gone, with no warning.

## Cause

The client did not send them.

## Fix

It sends hard links, capabilities and the attributes in `user.*`. Access lists and security labels stay behind, as owners do: they name the accounts and the policy of the client's computer.

## Test

`a_copy_from_the_context_keeps_hard_links_and_capabilities`

## Cost

One more system call for each file. A copy of such files misses the cache once.
