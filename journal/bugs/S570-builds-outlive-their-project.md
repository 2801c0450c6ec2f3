# S570. The next project of a name got the last one's builds

**State:** fixed

**Found by:** a separate test of projects.

**Reproduction:** security/build-outlives-its-project

**Reproduction:** security/next-team-gets-a-deleted-projects-build

## How it showed

A project was deleted under a build, whose image went to the next project. That also got cached steps with a private key, and a failed build's log.

## Cause

A project's delete knew nothing of builds.

## Fix

A build under way refuses the delete, and checks its project once it can be seen. The delete clears the scope's steps, uploads and names. A record says which life of the project it is of.

## Test

`a_project_is_in_use_while_it_builds_and_clearing_it_leaves_its_name_nothing`.

## Cost

A project's order, start and read of a build each read the project's record.
