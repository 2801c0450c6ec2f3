# L147. Saved memory that no host could resume was thrown away

**State:** fixed

## How it showed

After an upgrade of QEMU a request booted the machine. Its processes were gone for good, though an old host could still have resumed them.

## Cause

The entry that began the boot's epoch dropped the memory.

## Fix

That entry first keeps it as a checkpoint, `unresumed-<epoch>`, which the machine's status names. It is an ordinary checkpoint, so it needs no new format, and a fork of it goes to a host that can resume it. An image's snapshot is not kept, since the machine has put nothing in it.

## Tests

`memory_from_another_qemu_is_kept_as_a_checkpoint_and_the_machine_boots_in_a_new_epoch`.
