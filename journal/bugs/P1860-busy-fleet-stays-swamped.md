# P1860. A busy fleet stays swamped long after an outage or a surge

**State:** open

**Found by:** a separate test of `51536816`, on real processes. [The simulator](../decisions/simulated-cpu.md#the-peak-load) shows it too.

## Cause

Each guest is handed up to 128 requests at once. They count as delivered, so no deadline covers them, and few are refused. The guests probably then work for clients that have gone. No fix has been tried.

## Known issue

If the hosts' cores are 60% busy, requests can be slow or go unserved for over a minute after an outage of the bucket or a surge has ended.
`known_bug_a_busy_fleet_is_as_usual_15_s_after_an_outage_of_the_bucket` and `known_bug_a_busy_fleet_is_as_usual_10_s_after_a_surge` show it.
