# P940. After an outage, a living host's build could still be taken for dead

**State:** fixed

**Found by:** the seeded histories of builds, once overtaken builds ran to their ends.

## How it showed

A build failed with "the host that was making it has stopped", though the only fault was an outage of the bucket.

## Cause

A host wrote one heartbeat at a time, after the log, and none while it recorded the build's end. A call that the outage had swallowed kept it silent while other hosts could write again.

## Fix

A heartbeat begins every 3 s until the end is recorded, whatever has become of the earlier ones and of the log.

## Test

`no_outage_and_no_prune_fails_the_build_of_a_host_that_lives`.

## Cost

One more read and write every 3 s while a build's log grows.
