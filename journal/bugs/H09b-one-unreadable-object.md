# H9b. One object that could not be read stopped hosts

**State:** fixed

**Found by:** the directed faults that were aimed at `8c13f9e`.

**Attacked:** yes

## How it showed

The store answered 500 to every read of one machine's entries. After a restart of the whole fleet, no
host became healthy. With junk in `fleet.json`, a running host exited when it next needed a lease.

## Cause

A rebuild of the replica began again after any failed read, since it took each for an outage. Reading
the leases and the shards' snapshots did the same. A running host treated a spoilt fleet record as a
refusal.

## Fix

`Fence::unless_store_fails_it` tells the two apart. If a read fails four times in a row, and eight
reads of the fleet record succeed after each, the host warns of that object and goes on, as it does for
damage. Later scans try it again. A host that has joined goes by the fleet record that it last read
while the record is junk, since nobody can change its keys or its format then.

While the store fails every read of `fleet.json`, a host that needs a new lease lists it instead. If
the ETag is the one that it last read, nothing has changed, and it goes on. Otherwise it waits, since
it cannot know whether its key or its format is still the fleet's. For the same reason no host starts
without reading the record, as `one-fleet` promises.

## Tests

`one_entry_or_lease_that_the_store_fails_keeps_no_host_from_becoming_ready` found no host ready after
30 s without the fix, and `junk_in_the_record_does_not_stop_a_host_that_has_joined` got a refusal. The
reproduction on real processes now holds.

## Cost

A rebuild that meets such an object takes about a second longer. Its machine is missing from lists until
it can be read.

## Attempts to break it

These were made separately from the fix.

- On real processes, with every read of `fleet.json` failing, a host that had been stopped for 9 s was
  not healthy 30 s later. The listing was added for that, and it now takes a lease within 3 s.
  `a_record_that_the_store_fails_admits_a_host_only_if_it_is_known_not_to_have_changed` failed without it.
- An unreadable snapshot had no test. It now has
  `a_shard_snapshot_that_the_store_fails_keeps_no_host_from_listing_every_machine`, which passed at once.
- By reading, a store that asks the host to slow down for one object, for ever, is still taken for a busy
  store. That was not staged.
