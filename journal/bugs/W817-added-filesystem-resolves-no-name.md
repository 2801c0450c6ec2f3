# W817. After `ADD rootfs.tar /`, an image resolved no name

**State:** fixed

**Found by:** a separate test of the clients.

**Reproduction:** wrong/added-filesystem-resolves-no-name

## How it showed

Not even `localhost` resolved. After a `COPY` of `etc/hosts`, a machine did not know its own name.

## Cause

Init makes `/etc/hosts`, `/etc/hostname` and `/etc/resolv.conf` once, and steps replaced them. Docker covers them at each start.

## Fix

They are put back after each step. The lines of a copied `/etc/hosts` are kept, after the machine's own.

## Test

`a_copy_describes_the_directories_that_it_lists_and_leaves_the_machine_its_names`.

## Cost

As in Docker, a Dockerfile's `COPY` no longer changes `/etc/resolv.conf`.
