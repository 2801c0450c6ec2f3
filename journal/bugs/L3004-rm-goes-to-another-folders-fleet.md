# L3004. `roost rm` deleted a machine of another folder's `roost dev`

**State:** fixed

**Found by:** a separate test of `a353ee4d`.

## How it showed

While one checkout's fleet was stopped, commands in its folder went to another checkout's, with no word.

## Cause

`only_dev` took the only fleet that was running, whatever the folder had.

## Fix

If the working directory, or one above it, has a fleet's `.roost`, only that fleet is taken, or one that has made the given token itself. Otherwise the command says which fleet is not running.
The first fix trusted any token, and a separate test got past it with one that both fleets had been started with.

## Tests

`a_folder_whose_fleet_is_stopped_does_not_get_another_folders`

## Cost

Below a folder with a stopped fleet, another fleet has to be named with `ROOST_URL`.
