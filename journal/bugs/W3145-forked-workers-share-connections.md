# W3145. Forked Python workers read each other's answers

**State:** fixed

**Found by:** a separate test of `a353ee4d`.

## How it showed

A worker of a process pool was given another machine's file.

## Cause

Each child wrote to the idle connection that it had inherited.

## Fix

Each process makes a pool of its own.

## Test

`python_keeps_each_object_to_one_history_and_voids_the_tries_that_it_gives_up`

## Cost

None.
