# L1057. One guest's growth could have another killed, if none could be moved in time

**State:** fixed

**Attacked:** yes

It was tried in the simulator, which found [L1892](L1892-large-guest-is-copied-at-once-in-a-shortage.md).

**Found by:** a separate review of the limits in the documents.

## How it showed

A host's running guests could together grow past its memory. If no other host had room, or they used up the reserve before a move had ended, the kernel
killed the largest, whoever's that was. That machine went back as after its own crash.

## Cause

[Moving guests](L1056-short-host-keeps-its-running-guests.md) takes as long as an upload, and a guest touches the whole reserve in seconds. Nothing slowed it down meanwhile.

## Fix

A host that is into its reserve halts the guests that go on growing. It then moves each, or saves it in steps and puts it to sleep, and refuses its wake until its
last size is free. [The decision](../decisions/shortage.md) has the options.

## Test

The simulator's scenarios `growth`, and `a_host_that_is_running_out_of_memory_puts_guests_to_sleep_if_no_host_has_room_for_one`.
`linux::shortage::a_guest_that_grows_past_its_hosts_memory_is_put_to_sleep_and_its_neighbour_runs_on` has a real limit on memory, on the emulated computer.

## Cost

The machine that grew refuses requests while it is halted and while it waits for room, and loses its connections.
