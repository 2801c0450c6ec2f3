# L100. The notes that show a lost log were dropped in a burst of creates

**State:** fixed

**Found by:** a separate run at scale, on `90e4309c`.

## How it showed

After 900 creates a second on each host, 346 of 1,000 sampled intent records were still empty. Had the log of such a machine been lost, hosts would have taken it for a create that was cut short, and said nothing.

## Cause

Each note was a task of its own, which gave up after eight tries. In a burst they all met the limiter at once, and it shed them. Progress marks and the notes in pins were written in the same way.
Nothing ever came back to a note that had been dropped, or whose host had died first.

## Fix

Such writes take turns, 64 at a time, and being shed no longer counts as a failure (`crates/core/fence/src/evidence.rs`).
The scan of the index sees each record's size in its listing anyway. It now writes the notes that two scans in turn find missing, once the log has shown that the birth landed. That also mends what earlier builds have dropped.

## Tests

`every_birth_of_a_burst_is_noted_however_long_the_bucket_turns_the_notes_away` and, in the simulator, `a_birth_is_noted_in_the_index_though_its_creator_died_before_it_could_do_that`.
