# S981. The operator's template could be a project's snapshot

**State:** fixed

**Found by:** a separate test of the operator's tools.

**Reproduction:** security/operators-template-is-built-from-a-projects-snapshot

**Reproduction:** lost/operators-template-delete-takes-a-projects-snapshot

## How it showed

A project had a snapshot `dev`, and the operator an image `dev`. The operator's `from_template("dev")` built on the snapshot,
whose files every project could then read. Its `Template.delete("dev")` deleted the snapshot.

## Cause

Templates were looked up among all the machines that the caller can see, and the operator sees every project's.

## Fix

Creates, builds, deletes, `exists` and the list of snapshots go by the caller's own snapshots. A project's snapshot comes before
the operator's image. An image and a snapshot of one owner get 409 in builds and deletes, as in creates. `FROM`, tags and imports
already kept to one owner.

## Test

`a_projects_snapshot_is_never_one_of_the_operators_templates`

## Cost

The operator reaches a project's snapshot only as a machine, with `roost fork` and `roost rm`.
