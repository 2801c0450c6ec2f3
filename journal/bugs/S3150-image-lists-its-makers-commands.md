# S3150. An image told every project of its maker's commands

**State:** fixed

**Found by:** a separate test of `a353ee4d`.

## How it showed

A project's new machine listed the operator's ended commands, with their output and their variables.

## Cause

The agent's records were saved with the guest.

## Fix

The builder has the agent forget its keys and its ended commands before each capture.

## Test

`a_later_machine_of_a_name_has_its_own_keys_and_an_image_has_no_ended_commands`

## Cost

Earlier images must be made again. The agent of an earlier release cannot forget, so such a machine must be rebooted before its commit, as the build's log says.
