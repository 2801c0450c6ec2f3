# P1860. A busy fleet stays swamped long after an outage or a surge

**State:** open

**Harm:** high

**Found by:** a separate test of `51536816`, on real processes. [The simulator](../decisions/simulated-cpu.md#the-peak-load) shows it too.

## Cause

Each guest was handed up to 128 requests at once, and then worked for clients that had gone. [A limit that adapts](../decisions/adaptive-concurrency.md) has ended that, as
`a_surge_waits_in_the_hosts_so_that_guests_seldom_work_for_clients_that_have_gone` shows. What is left is the backlog of retries. The most popular guests work it off last, since they get no more CPU than the others.

## Known issue

If the hosts' cores are 60% busy, requests can be slow, and a few can go unserved, for half a minute or more after an outage of the bucket or a surge has ended.
`known_bug_a_busy_fleet_is_as_usual_15_s_after_an_outage_of_the_bucket` and `known_bug_a_busy_fleet_is_as_usual_10_s_after_a_surge` show it.
