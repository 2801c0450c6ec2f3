# P851. A failover is late if the bucket or the survivors are too small for it

**State:** open

**Found by:** [runs on 400 hosts](../runs/faults-at-peak.md) and [of a Linux fleet](../runs/linux-fleet.md).

Their faults were [run again on one computer](../runs/faults-at-peak.md#again-on-one-computer). The collapse after a wipe was [P1200](P1200-small-wakes-swamp-a-bucket.md).

## Known issue

If every host is lost at the peak, and the bucket cannot send all that the cold wakes need, machines answer late and some requests are refused for over 30 s.
Emulated Linux machines take 22 s to answer at p99 if the survivors were already half busy.
`known_bug_after_every_host_is_wiped_at_the_peak_machines_answer_within_ten_seconds` and
`known_bug_lost_linux_machines_answer_within_ten_seconds_on_half_busy_survivors` show these. The runs on 400 hosts have not been repeated.
