# S703. A host without KVM ran guests with no isolation, by default

**State:** fixed

**Found by:** reading SECURITY.md beside the defaults

## How it showed

SECURITY.md says that emulation isolates nothing, and a host with no `--accel` fell back on it.

## Cause

The default was `auto`.

## Fix

A host emulates only with `auto` or `tcg`, even for memory that was saved under emulation. With no flag it tries KVM as `auto` does, and
offers no Linux while that fails. A create that finds no host names the flag. Before a restart in place, the new binary looks for an
emulating QEMU among the old one's children, and refuses if it would not run it.

## Tests

`a_host_without_kvm_emulates_nothing_unless_it_is_told_to` and
`a_restart_in_place_is_refused_if_the_new_binary_would_not_emulate_the_guests`. No test has a KVM that opens and then fails its trial.

## Cost

Hosts that are to emulate need the flag. Without it, a host with KVM keeps emulated memory as a checkpoint, and boots the machine.
