# L738. `cp` wrote through a link in the machine

**State:** fixed

**Found by:** a separate test of the clients.

**Reproduction:** lost/cp-writes-through-a-link-in-the-machine

## How it showed

A link in a project had become a file. The next copy overwrote what the link led to, outside the project.

## Cause

The agent follows links, as it should for a path that an SDK names.

## Fix

The client lists a destination that is there already, and removes the links in the way, so this holds with any agent. It refuses to put a
directory in place of a link to one, which would break an image whose `/lib` is a link.

## Test

`cp_follows_no_link_in_the_machine_that_was_not_named_and_keeps_directories_read_only`

## Cost

A copy into a directory takes one more call, unless it makes a new directory there.
One over an existing directory takes a listing too, or a call for each file if the listing is
too large.
