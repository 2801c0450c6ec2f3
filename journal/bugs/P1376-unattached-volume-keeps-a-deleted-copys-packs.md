# P1376. A volume that is not attached keeps the packs of its deleted copies

**State:** open

**Harm:** low

**Found by:** trying [the stated limits](../decisions/stated-limits.md).

## How it showed

In the simulator, a volume was copied by a fork and then detached. It still had the share 5 minutes after the copy was deleted.

## Cause

Only a volume's writer closes a share, and an unattached volume has none.

## Why it stays

No fix was tried. Whoever collects the copy could claim the volume to close the share. That is a new kind of writer, so the model comes first.

## Known issue

A volume that is not attached keeps the packs of its deleted copies until it is attached or deleted, against `collected`. Only space is lost.
`known_bug_an_unattached_volume_keeps_what_it_kept_for_a_deleted_copy` shows it.
