# L15. A host took its own commit for another's takeover, and killed the guest

**State:** fixed

**Found by:** the directed faults that were aimed at `8c13f9e`.

**Attacked:** yes

## How it showed

A change of settings landed, and its host lost the bucket and then its lease before it heard so. Another
host read the log and gossiped the row. The owner killed its guest, though nobody had claimed the machine.

## Cause

Any row that was later than the owner's last acknowledged record counted as a takeover.

## Fix

A later row counts only if it names another owner, or none. Such a row is of an entry that this host did
not write, so the fence has already decided. In every other case the host makes its second claim, and the
bucket accepts or refuses that. Routing and leaving ask the same question, and so are mended too.

## Tests

In `a_host_does_not_take_the_row_of_its_own_commit_for_a_takeover` the simulator said "the guest of m0 was
killed for nothing". The reproduction on real processes holds.

## Cost

None.

## Attempts to break it

Made separately from the fix, by reading. If a second claim is in doubt while its lease ends too, its row
names neither the record's owner nor the present incarnation, and `Machines::owns` said no until the answer
came. So the host sent its own clients' requests to a peer, which took the machine. A machine now remembers
the incarnation that its latest second claim named, and
`a_host_does_not_take_the_row_of_a_second_claim_that_is_in_doubt_for_a_takeover` failed without that.
The reproduction on real processes holds on a later build.
