# S10a. Every boot opened /volume to all accounts again

**State:** fixed

**Found by:** the directed faults that were aimed at `8c13f9e`.

**Attacked:** yes

## How it showed

After `chmod 700 /volume` and a reboot, its mode was 1777.

## Cause

Init set the mode after every mount, and not only after a format.

## Fix

Init sets it after a format. A crash may come between the two, so it also does so for a filesystem like
its own whose top directory is root's, has the mode 755, and has not changed since it was made. Any
`chmod`, even to 755, counts as a change.

## Tests

`linux::volumes::a_new_volume_is_open_to_all_and_then_keeps_the_mode_that_it_is_given`. Without the fix
it read 1777 where 755 had been set. The reproduction on real processes now reads 700.

## Cost

A machine keeps the init of its image, so images must be made again to get the fix.

## Attempts to break it

These were made separately from the fix. It changed no existing test, and its reproduction on real processes
still holds.

Staged: the mode 700 survived a power cut. By reading, no other step of a boot sets a mode on either disk, once the
image is built. Nothing broke.
