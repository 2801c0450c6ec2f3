# P1222. A late copy of an abandoned pack was not collected

**State:** fixed

**Found by:** seed 31525016481940 of the simulator with `--large`, on `9a3e77ea`.

## How it showed

Two side packs of a living machine were still in the bucket 5 minutes after the last fault.

## Cause

A save that cannot read what it builds on deletes its packs and begins again. Copies that had got no answer landed after that.

## Fix

The log is swept later, as it is after an entry that got no answer.

## Test

`late_copies_of_the_packs_of_an_abandoned_save_are_collected`.

## Cost

Two listings for such a save.
