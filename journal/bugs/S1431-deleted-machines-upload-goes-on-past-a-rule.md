# S1431. A deleted machine's upload went on past a new rule

**State:** fixed

**Found by:** a separate test of the fix for S1312.

**Reproduction:** security/deleted-machines-upload-goes-on-past-a-rule

## How it showed

A guest closed an upload to a slow server, and moved. That server was forbidden, and the machine was deleted at once. The server then read all of the upload.

## Cause

The former host kept the last rules that it knew if a read failed, or found the machine gone.

## Fix

After such a read the rules allow nothing. Only the host that deletes a machine keeps its rules, since it has seen the last commit.

## Test

`a_host_that_cannot_read_the_rules_allows_nothing_unless_it_deleted_the_machine`

## Cost

A stalled upload is reset if its machine is deleted after it has moved or become dormant. So is one whose former host cannot read the bucket.
The host's kernel still sends what it holds while a read waits for the bucket.
