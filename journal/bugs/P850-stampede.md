# P850. A mass rescue slows other machines' wakes where cores are few

**State:** open

**Found by:** the trial `stampede`.

Survivors now [pace their takeovers and starts](../decisions/stampede.md#a-pace-with-deadlines), which removed the bursts. The test of that is
`a_stampede_on_few_survivors_leaves_their_own_wakes_the_cpu_and_still_ends_in_time`.

The pace [now follows the waits for a thread](../decisions/cpu-scheduler.md#the-pace-of-takeovers), so a survivor with time to spare is no longer held to 50 machines a second.
On two cores no pace can help: in the simulator 1,000 rescues need about 11 s of CPU, and have 7 s in which to end. Only a lower priority for a rescue's work on the host's threads could, and that was not tried.
There the other wakes' p99 goes from 8 ms to 750 or 840, by the schedule. The bucket is not what they wait for: [prefetching sooner](../decisions/large-failovers.md) did not help them.

## Known issue

If four survivors share six cores, a rescue of 1,000 machines makes other warm wakes two or three times as slow at p99, where twice is allowed.
With other work filling those cores it was 17 times.
So `roost-test trial --scenario stampede` [passes only now and then](../decisions/stampede.md#a-pace-with-deadlines) there. And if over about 100 machines
for each busy survivor are asked for at once, the last can miss the 5 s of `quick-failover`.
`known_bug_a_stampede_leaves_other_wakes_the_cpu_where_four_survivors_share_two_cores` shows the first.
