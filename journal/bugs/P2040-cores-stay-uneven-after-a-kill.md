# P2040. Hosts' cores can still be over 20 points apart 30 s after a fault

**State:** open

**Harm:** low

**Found by:** the simulator, at the peak load. It has not been measured on real processes.

## Cause

A dead host's machines are placed by hashing, whatever their load, and no running machine moves because its host is busy.

## What was tried

[Shedding by pressure](../decisions/paced-moves.md#pressure) left the cores 23 to 33 points apart. But it made the fleet's recovery later in five seeds of six, moved machines in a calm fleet, and [fought the balancer](P3298-machines-move-to-and-fro.md), so it was deleted.

## Known issue

30 s after a host of a busy fleet is killed, the busiest and the idlest cores can be 50 points apart. The target is 20.
`known_bug_the_cores_are_within_20_points_of_each_other_30_s_after_a_host_is_killed` shows it.
