# L3192. One damaged pack kept a backup's projects from being restored

**State:** fixed

**Found by:** a separate reading of `a353ee4d`.

## How it showed

A whole import writes nothing if a pack is damaged or a name is taken, and an import with names brings no project, token or secret. So those could not be had at all.

## Cause

There was no way to ask for everything but one item.

## Fix

`roost import --except NAME`.

## Test

`a_whole_import_can_leave_out_a_machine_that_stands_in_its_way`

## Cost

One flag.
