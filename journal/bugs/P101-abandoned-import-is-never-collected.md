# P101. What an abandoned import had uploaded stayed in the bucket for ever

**State:** fixed

**Found by:** a separate reading of the guides, on `90e4309c`.

## Cause

An import uploads a machine's packs before it writes anything else, so no intent record leads to them. Only a rerun deleted them. That breaks `collected`.

## Fix

The pass over all the logs notices side packs that no entry follows. Once none has been added for an hour, and 10 s for each pack, it puts a tombstone where their birth would go, and the next pass deletes them.
The tombstone comes first, so an import that is only slow cannot be born without its packs. It uploads them again.

A listing gives no dates, so the hour is counted by the host that makes the pass, and begins again if another takes that over.

## Tests

`an_import_is_collected_once_it_has_stalled_for_long_and_can_then_no_longer_be_born` and `the_packs_of_an_import_that_was_born_are_never_collected_though_its_entry_is_lost`.
