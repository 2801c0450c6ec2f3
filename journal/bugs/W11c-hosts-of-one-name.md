# W11c. Live hosts of one name hid each other

**State:** fixed

**Found by:** the directed faults that were aimed at `8c13f9e`.

**Attacked:** yes

## How it showed

Three clones of one computer all took its name. The list of hosts showed one, a drain reached one, and one
was given every machine.

## Cause

The list, the drain and the ranking all took a name for one host, so that a host which restarts keeps its
place.

## Fix

Hosts of one name are told apart by their peer addresses. Each is listed, and each takes its share. A drain
goes to all of them, and succeeds only if all answer.

Refusing the second host was the other choice. But it cannot be told at once from a host that has come back
at a new address, and that must not wait.

## Tests

`lists::hosts_of_one_name_are_all_listed_share_the_machines_and_are_all_drained`, in the simulator, failed
without the fix. `lists::a_host_that_comes_back_at_another_address_is_listed_once` holds with and without.

## Cost

A host that crashes and comes back at another address is listed twice until its old lease has ended, and a
drain of it gets 502 meanwhile. `Roost-Host` and a machine's `host` still give only the name.
