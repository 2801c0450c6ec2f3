# W1760. After a sleep, a guest was refused an address that it had looked up

**State:** fixed

**Attacked:** by reading

**Found by:** a separate test of egress rules, on `51536816`.

## How it showed

A guest looked up an allowed name whose answers vary, as a load balancer's do, and kept the address. After a suspend, a move, a restore, a restart in place or a fork, a
connection to that address was refused. So it was after a pause of over a minute.

## Cause

The host kept the addresses that it had seen with the guest's process, and aged them by its own clock. The guest keeps them in its memory, and ages them by a clock that stands still in a sleep.

## Fix

The addresses are saved in the guest's device state, and age only while it runs. They are facts about names, and each connection is still judged by the rules of that moment.
The field is ignorable, so hosts of format 6 read it. [The decision](../decisions/state-beside-a-guest.md) lists the other state that was examined.

## Test

`an_address_that_a_guest_has_looked_up_goes_with_its_memory_for_as_long_as_its_rules_allow`, with emulated guests, and
`an_address_ages_only_while_its_guest_runs_in_this_process_or_the_next`.

## Cost

Some 30 bytes of device state for each address, of 4,096 at most. A machine that has slept for long may reach an address that its name has since lost, for up to an hour of its running.
