# Waking on a schedule

## The problem

A sleeping guest runs nothing, so cron missed every job. `wake_every_s` has to hold when the machine's host is drained, restarted or lost, and a wake
must still cost neither a write nor a row.

## When

| Option | Outcome |
| --- | --- |
| a period after the last sleep | It drifts, and each move would have to carry the count. |
| at multiples of the period | Every hourly machine of the fleet wakes in the same second. |
| anywhere in the period, by the name's hash | The load is even, but a nightly job may run at noon. |
| **at a multiple, plus up to a minute by the name's hash** | Jobs find their time come, and 100,000 hourly machines are 1,700 wakes a second. |

## For how long

The idle timeout may be 2 s, which is of no use to cron. The monotonic clock stands still during a sleep, so cron looks at the date only once in each minute
for which the guest has run. A fixed minute would keep a machine with a period of 5 s awake for ever. So the stay is a quarter of the period, up to 65 s.

## Through a failover

A new owner could wake every such machine that it takes, but a rolling restart would then wake all the nightly ones. It could wake none, and lose an alarm
that came during the failover. Instead the entry of each sleep says up to when the schedule has been kept, which costs no write of its own.

The period is in the row, so a rescuer knows when an orphan's alarm comes. That ends the 20 s for which the orphan is left to its host, but [only if that host is gone](absent-hosts.md).
