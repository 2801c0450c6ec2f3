# L6. An import that stalled took the volume from a living machine

**State:** fixed

**Found by:** the directed faults that were aimed at `8c13f9e`.

**Attacked:** yes

## How it showed

One import stalled, and another run brought the machine meanwhile. The first then reserved the
volume for a birth that could never land, and exited with 0. The machine never started again, and
its volume could be deleted.

## Cause

An import took a holder for its own earlier work if that was a birth of the same item at any
position, and replaced it without asking whether it lived.

## Fix

A volume is reserved only if it has no holder, or the bucket shows that its holder is deleted or can
never be born. Otherwise another run has gone on to a later position, and this one looks at the
machine's log again. It does the same if the volume has changed and the machine's log has moved on,
where it used to advise deleting the volume of a living machine.

## Tests

`an_import_that_stalled_leaves_a_volume_with_the_machine_that_another_run_brought`, in
`roost-backup`. Without the fix the volume's holder was the aborted birth. Both reproductions on
real processes now hold.

## Cost

None.

## Attempts to break it

Made separately from the fix. On real processes, three imports of one export ran at once, for each
of seven exports. All succeeded, and the machine had its volume. By reading, a run that stalls while
the machine is imported and deleted leaves only a holder that is over, and then imports the machine
again. Nothing broke.
