# W3224. An earlier build replaced an image that was made without a host

**State:** fixed

**Found by:** a separate test of `a353ee4d`.

## How it showed

A host was building a new name with `--replace`. `roost image import --bucket` of that name exited with 0, and the earlier build then took the name.

## Cause

Without `--replace`, the command neither read the name's bids nor changed them.

## Fix

It refuses a name that a build is at work on, as a host does. Before its image is ready it overtakes the other bids that it saw at its start:
those of builds that have no recipe yet, or have fallen silent. These then fail. A silent build must not block the command, since a new
fleet has no host to end one.

## Test

`an_import_with_no_host_is_refused_a_name_that_a_host_is_building`, `a_build_that_was_ordered_before_a_commands_own_image_and_starts_later_spares_that`
