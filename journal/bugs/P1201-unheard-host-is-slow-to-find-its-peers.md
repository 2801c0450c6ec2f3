# P1201. A host that could not be heard took up to 19 s to find its peers again

**State:** fixed

**Found by:** `a_member_that_seems_dead_does_not_hear_from_the_whole_fleet_in_every_round`, with other seeds.

## How it showed

One host of 100 could receive and not send. Once that had healed, all saw all alive after 6, 9, 11 and 19 s.

## Cause

A host that misses few members of many skips most rounds, and leaves those members to the others. But no other host missed them.

## Fix

A member that seems dead, and that a peer calls alive, is contacted in the next round. The same seeds now take 2.2 to 3.2 s.

## Test

`a_host_that_could_not_be_heard_soon_finds_all_that_it_took_for_dead`

## Cost

Up to 12 more small datagrams in a round, while views differ.
