# P851. A failover is late if the bucket or the survivors are too small for it

**State:** open

**Harm:** high

**Found by:** [runs on 400 hosts](../runs/faults-at-peak.md) and [of a Linux fleet](../runs/linux-fleet.md).

Their faults were [run again on one computer](../runs/faults-at-peak.md#again-on-one-computer). The collapse after a wipe was [P1200](P1200-small-wakes-swamp-a-bucket.md).

Emulated Linux machines took 22 s to answer at p99 if the survivors were half busy. Idle sleeps now [give way to a rescue](../decisions/cpu-scheduler.md), and that is 8 to 15 s in the simulator:
`half_busy_survivors_serve_a_lost_hosts_linux_machines_and_keep_their_own_wakes_quick`. [What is left](../decisions/cpu-scheduler.md#what-is-a-true-limit) is mostly the CPU that the restores need.

Takeovers now [prefetch whenever the bucket has room](../decisions/large-failovers.md). After a wipe at 1.4 times the peak, that took the simulator's p99 from 15.3 to 12.6 s, and its refusals from 5,366 to 1,758.
That entry also counts what a lost zone of 200 hosts asks of the bucket: some 500,000 calls for its backlog, which the fleet made at up to 93,000 a second.

## Known issue

If every host is lost at the peak, and the bucket cannot send all that the cold wakes need, machines answer late and some requests are refused for over 30 s.
Emulated Linux machines can miss `failover` on busy survivors. In the simulator their p99 is 8 to 15 s if one host is lost while the cores are half busy, and 14 to 17 s if a zone is lost at 60%.
Real hosts of one core each [do worse](../runs/peak-in-turn.md), and worse than with the release before: the loss of one in six at the peak left 28 to 262 of about 1,400 calls unserved.
`known_bug_after_every_host_is_wiped_at_the_peak_machines_answer_within_ten_seconds`,
`known_bug_lost_linux_machines_answer_within_ten_seconds_on_half_busy_survivors` and
`known_bug_a_silent_zones_emulated_machines_answer_within_ten_seconds_in_a_busy_fleet` show these. The runs on 400 hosts have not been repeated.
