# S1152. A change of only a sandbox's headers can undo a change of its lists

**State:** open

**Found by:** a separate test of the fix of S1026.

**Reproduction:** security/new-headers-undo-a-narrowed-allow-out

## Known issue

If an `update_network` that has only `rules` overlaps one that narrows what the sandbox may reach, both get 204, and the sandbox can have its old, wider lists again.
Make such calls one after the other, or send the lists with the `rules`. `testing/blackbox/known-bugs/run S1152` shows it.

## Cause

The host that gets the call reads the lists, and writes them back with the new headers whether or not they have changed. Before the fix of S1026, such a call removed the lists every time.

## What has been tried

These were weighed. None was built, since the bug was found too late to test a change of the protocol.

| option | outcome |
| --- | --- |
| Make the write depend on the machine's epoch. | An update does not change the epoch. |
| Hold a lock in the host that gets the call. | The other call can come through another host. |
| Read the lists again after the write. | The other call's lists are gone by then. |
| Have the owner merge the headers, in `apply_update`. | This is the fix. It needs a new field in `Update`, and an answer for an owner that runs 4f9b157d. |
