# P633. A pack that landed during a takeover was never collected

**State:** fixed

**Found by:** seed 16801272235944 of the simulator with `--large`, on `4f9b157d`.

## How it showed

A killed host's side pack was still in the bucket 5 minutes after the last fault.

## Cause

A new owner deletes what its listing shows, and the pack landed after that listing.

## Fix

If the listing shows part of a commit that was cut short, the log is swept again later.

## Test

`a_dead_hosts_pack_that_lands_after_the_takeovers_listing_is_collected`.

## Cost

Such a takeover costs a few listings more.
