# S530. A project could be deleted in use, and the next of its name got what it had

**State:** fixed

**Found by:** a separate test of projects.

**Reproduction:** wrong/project-is-deleted-under-a-create

**Reproduction:** security/deleted-projects-machine-goes-to-the-next-team

## How it showed

A create and its project's delete both succeeded, in 30 tries of 30. A host that was cut off deleted a project with a machine and a volume, and the next team read that volume.

## Cause

The delete looked once, before it closed the project, and only at its replica.

## Fix

[The delete marks the record and lists the index](../decisions/projects.md#a-projects-life), and a create takes the mark off.

## Test

`of_a_create_and_its_projects_delete_exactly_one_succeeds_even_on_hosts_that_are_cut_off`,
`seeds_with_projects_delete_some_and_break_no_promise`

## Cost

A create in a project makes one more read, which a burst shares. A delete lists the whole index.
