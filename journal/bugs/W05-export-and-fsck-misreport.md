# W5. An export and `roost fsck` reported the wrong outcome

**State:** fixed

**Found by:** the directed faults that were aimed at `8c13f9e`.

**Attacked:** yes

## How it showed

- An export left out a machine whose log was lost, and exited with 0.
- An export to a file that was complete exited with 1, if its last sync took 3 s.
- `roost fsck` said that nothing was missing while a busy volume lacked a pack.

## Cause

- An export took an empty log for a creation that was cut short, without reading its intent record.
  By reading, it also left out a machine whose intent record was lost.
- A write to a file had the bucket's timeout.
- A problem counted only if the next look found the same text, and that had the number of lost
  chunks in it.

## Fix

- An export fails for a log that ends before a birth which the index has noted. It also lists the
  logs themselves, and takes any that holds more than tombstones.
- A write to a file has no timeout. In a bucket, a catalog's write that gets no clear answer is
  repeated, and knows its own work.
- A problem is the same if it is about the same pack. If a log could not be checked, `roost fsck` no
  longer says that nothing is missing.

## Tests

`recoveries::an_export_fails_for_a_lost_log_and_finds_a_machine_that_the_index_has_lost` saw the
export succeed without the fix. `an_export_whose_catalog_is_slow_to_be_written_succeeds_once`, in
`roost-backup`, said "timed out after 3s".
`fsck::a_missing_pack_is_reported_while_its_pages_are_being_overwritten` found no problem reported.
All three reproductions on real processes now hold.

## Cost

An export of everything makes one more listing for each 1,000 objects in the fleet.

## Attempts to break it

Made separately from the fix. Seven exports of a running fleet, and `roost fsck` of what they
became, raised no false alarm on real processes. Reading found no way for a missing pack to pass.

`roost fsck` still exits with 0 if a log changed too fast to be checked, and says that it was not.
That was left, since it promises 0 beside a running fleet unless something is missing or damaged.
