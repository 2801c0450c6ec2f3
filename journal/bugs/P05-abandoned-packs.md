# P5. The packs of a commit that was begun again were not collected

**State:** fixed

**Found by:** the directed faults that were aimed at `8c13f9e`.

**Attacked:** yes

## How it showed

The bucket failed one pack of a suspend twice. The host began again under new keys, and the first
try's packs stayed for as long as it owned the machine. By reading, a pin that came after its share had
closed stayed too.

## Cause

A draft that failed forgot its side packs. Nobody looks at the pins of a share that is gone.

## Fix

A side pack is now sent again until it lands (H1). A draft that fails for a read instead waits for its
uploads, and hands their keys to the delete queue. A host whose pin came too late looks at that share's
pins every 30 s for ten minutes, which removes the pin once the fork's birth has been aborted. It cannot
remove it at once, since another attempt at the same birth may have come in time. If that host dies first,
one empty object stays.

## Tests

`a_draft_that_keeps_trying_stores_each_pack_once` failed its draft without the fix, and
`a_pin_that_came_too_late_is_removed_once_its_fork_cannot_be_born` still found the pin.
`a_draft_that_is_given_up_names_every_pack_that_it_has_stored` covers the keys. The reproduction on real
processes now holds.

## Cost

None.

## Attempts to break it

These were made separately from the fix.

- By reading, a discarded pack cannot be in use. Its key has a random tag of one draft, which is used up
  in giving it up, and only a commit that has landed moves a space to a new manifest.
- On real processes, the cache was deleted and reads failed for 4 s during a suspend, so that drafts
  failed after their uploads. Of 24 large writes, 8 s later no garbage was left, and `roost fsck` passed.
  After a power cut the page last written to the disk was there. No test in the project covers the node's
  part in this.
- The change to the simulator's oracle was checked. It only adds objects that must be collected, so it is
  stricter.
