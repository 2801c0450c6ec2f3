# S560. A project could give the steps of another's template

**State:** fixed

**Found by:** a separate test of images.

**Reproduction:** security/project-fills-anothers-template

## How it showed

With a build's id, another project's steps got 202, and were built under the owner's name.

## Cause

Handlers got a confined `Node` but all of `Builds`, and one of them used the read that had no scope.

## Fix

A handler gets `Builds` only as confined to its caller, and every read of a record goes by that.

## Test

`a_projects_handle_finds_no_build_of_another_project_or_of_the_operator`.

## Cost

None.
