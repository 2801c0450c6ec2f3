# H572. One project's builds held up everyone's

**State:** fixed

**Found by:** a separate test of bad input.

**Reproduction:** stuck/one-projects-builds-hold-up-everyones

## How it showed

Four endless builds kept all others on their host waiting, and with 128 even the operator's tags got 503.

## Cause

Both limits were plain semaphores.

## Fix

Both are shared by project, with a reserve for projects that have little.

## Test

`a_project_with_all_the_builds_that_it_may_have_leaves_another_a_place_and_a_turn`.

## Cost

A host may run eight builds at once, where it ran four.
