# S3220. A commit that waited copied a later machine of the name

**State:** fixed

**Found by:** a separate test of `a353ee4d`.

## How it showed

The operator's commit waited behind four builds. Its machine was deleted, and a project took the name. The operator's image then had
that project's files and memory, and every project could start from it.

## Cause

A recipe held only the machine's name, which the build looked up when its turn came.

## Fix

The recipe holds the machine's life too, and the owner checks that as it does a token's. The build fails with "has been deleted".
The same goes for a template that is built on a snapshot, and for the look at the machine's egress rules.

## Test

`a_commit_that_has_waited_does_not_copy_a_later_machine_of_the_name`
