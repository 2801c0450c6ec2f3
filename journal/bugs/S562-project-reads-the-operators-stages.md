# S562. A project was served the operator's cached stages

**State:** fixed

**Found by:** a separate test of projects.

**Reproduction:** security/project-reads-the-operators-build-stages

## How it showed

A project built the first stage of the operator's Dockerfile, and got a key that was in none of the operator's images.

## Cause

Every project looked in the operator's cache after its own.

## Fix

A scope takes steps only from its own cache. The operator's images still lend the chunks that a pull has itself.

## Test

`the_cache_drops_the_steps_used_least_recently_and_in_the_end_everything_expires`.

## Cost

A project runs and stores a step itself, even if the operator has run it.
