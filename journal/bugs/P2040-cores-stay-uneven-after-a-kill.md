# P2040. Hosts' cores can still be over 20 points apart 30 s after a fault

**State:** open

**Harm:** low

**Found by:** the simulator, at the peak load. It has not been measured on real processes.

## Cause

A host [sheds machines](../decisions/paced-moves.md#pressure) only once its pressure has been over 60, and it 20 points busier than another for 9 s, and one round closes about half of the gap.
At 15 points the cores were evener, but machines moved with no fault too, and each move holds requests up for a second. To go on shedding at a smaller gap, once it has begun, has not been tried.

## Known issue

30 s after a host of a busy fleet is killed, the busiest and the idlest cores are 23 to 33 points apart. The target is 20.
`known_bug_the_cores_are_within_20_points_of_each_other_30_s_after_a_host_is_killed` shows it.
