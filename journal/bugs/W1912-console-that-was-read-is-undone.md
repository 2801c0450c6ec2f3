# W1912. A restore that nobody asked for undid what a client had read on the console

**State:** fixed

**Found by:** a [separate test](../runs/breaking-superseded-guests.md) of superseded guests, on `7bcaa2f5`.

## How it showed

An emulated guest's service printed each line that it added to a file. After a failover, `roost logs` showed such a line. The old host then returned, its guest was taken back, and the file lacked the line.

## Cause

A reading of the console passes neither the request gate nor the actor, which were the only places that noted a first effect.

## Fix

A reading of a console that has anything on it counts as having seen the machine. The console also gets a line when a guest is taken back.

## Test

`a_guest_is_only_kept_once_a_client_has_read_what_the_next_one_printed`.

## Cost

Whoever reads the new guest's output during an outage has to restore the checkpoint by hand.
