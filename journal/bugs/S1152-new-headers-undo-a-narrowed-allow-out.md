# S1152. A change of only a sandbox's headers could undo a change of its lists

**State:** fixed

**Found by:** a separate test of the fix of S1026.

**Reproduction:** security/new-headers-undo-a-narrowed-allow-out

## How it showed

An `update_network` that had only `rules` overlapped one that narrowed what the sandbox could reach. Both got 204, and the sandbox had its old, wider lists again.

## Cause

The host that got the call read the lists, and wrote them back with the new headers. `roost egress set --header` did the same in the client.

## Fix

`Update::egress_headers` carries only the headers, and the owner's log writer merges them. The API's `PATCH` has that field too, for the client.
The field is required, so an owner that runs 4f9b157d refuses the call with 503 and no effect.

| option | why not |
| --- | --- |
| Make the write depend on the machine's epoch. | An update does not change the epoch. |
| Hold a lock in the host that gets the call. | The other call can come through another host. |
| Read the lists again after the write. | The other call's lists are gone by then. |
| Go back to reading and writing for an earlier owner. | That is the bug, and a refusal never widens anything. |

## Test

e2e `egress::new_headers_do_not_undo_a_narrowing_that_they_overlap` for the command line, `linux::headers::e2bs_new_rules_do_not_undo_a_narrowing_that_they_overlap` for E2B's call,
and a test beside `4f9b157d`, which went when that build could no longer join a fleet.

## Cost

While a machine's owner runs an earlier build, its headers can be changed only together with its lists.
