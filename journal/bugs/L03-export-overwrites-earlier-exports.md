# L3. A later export overwrote the packs of earlier exports

**State:** fixed

**Found by:** the directed faults that were aimed at `8c13f9e`.

**Attacked:** yes

## How it showed

After a fleet's bucket had been put back from a copy, or a lost log had been imported again, the
next export exited with 0 and left one or both exports impossible to import. `roost fsck` advises
both recoveries.

## Cause

A backup kept each pack under its key in the fleet, and took the key for the contents. An entry's
key is only a position, and both recoveries write other bytes there. The export then either trusted
the old copy unread, or found it wrong and replaced it. A copy of a fleet under another prefix
collided in the same way.

## Fix

- A backup replaces nothing any more: every write is conditional on the key being free.
- An entry's copy has a tag that is made from its ETag, the store's name for its contents. A side
  pack keeps its key, since its tag is random. The catalog's records name the copies.
- A copy that fails verification stays, and the next copy of that pack takes the next name in a
  sequence. None is made if the fleet still has the very same bytes.
- The export trusted whole parts of packs that the export before had used, on the ground that a
  chunk in use now was in use then. That too is untrue of a bucket that was put back. It now trusts
  exactly the chunks that the earlier map names.

Naming copies by a hash of their bytes was weighed. An export that was interrupted would then have
to read every pack from the fleet again.

## Tests

`recoveries::exports_from_before_and_after_the_bucket_was_put_back_are_both_whole` and
`recoveries::exports_from_before_and_after_a_log_was_lost_are_both_whole`. Without the fix each said
that a pack "is missing or damaged". Both reproductions on real processes now hold.

Two tests in `backups` knew the keys of copies, and were changed. One now looks for calls on the
fleet's side packs by name, and the other damages the copy that the last export uses.

## Cost

No encoding changed, and earlier backups are read as before. An export makes one small read in the
fleet for each entry that holds pages, and reads the earlier map of each space that has changed. The
first export to an earlier backup copies those entries again, as does one after a copy of the bucket
that changed their ETags. If the fleet has lost such an entry, the export now fails for that
machine, where it used to take the backup's copy. An export no longer mends a damaged pack of an
earlier one.

## Attempts to break it

Made separately from the fix, on real processes. A bucket was put back from one copy three times,
with writes to a machine, its volume and its forks, and two exports each time, all to one file. Each
of the seven exports was then imported into a new fleet, had the right pages, and passed `roost
fsck`. Reading the copier and what an export trusts found nothing either.

Both changed tests are as strict as they were. `interrupted_runs_go_on_…` still forbids every call
on a side pack that the first export copied: the old check took any key with a dot for one, and
copies of new entries now have a dot too. `bad_input_gets_an_error_…` damages the copy that the
export uses, and now also requires that exactly one copy was added.
