# H595. A host that was cut off gave up machines which the others could not run

**State:** fixed

**Found by:** a separate test of leads.

**Reproduction:** stuck/host-resigns-to-peers-without-qemu

**Reproduction:** promised/host-resigns-ten-machines-for-one-slot

## How it showed

The only host with QEMU resigned, and its Linux machine did not run for as long as the partition lasted. Another gave up ten machines to peers with one free slot, and
nobody served nine of them for 13 s.

## Cause

A group was shown in its caller's lease if it had one free slot of any kind.

## Fix

The lease now says how many slots the group has free, and how many of those can run Linux. A host heeds only a group with room for all its machines, after those of the
hosts on its own side that have lower addresses. A caller of an earlier build gives no numbers, and is heeded as before.

## Test

`a_host_that_is_cut_off_keeps_its_machines_unless_the_others_have_room_for_them_all` and `a_group_without_qemu_has_room_for_probes_and_for_no_linux_machine`.

## Cost

If the others have room for only some of its machines, the host keeps them all. Only the clients that reach it are then served, as when the others are full.

`a_request_for_an_orphan_in_a_minority_is_told_the_cause` made its orphan by way of this bug. It now withdraws a slot once the host has decided to resign, and demands the same message, and that the other slot is filled. It no longer says which machine fills it.
