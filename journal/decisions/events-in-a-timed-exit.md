# Webhooks' events in an exit with a deadline

## The problem

[L3250](../bugs/L3250-timed-exit-drops-events.md). Of 9 s, a slow request takes 4.5, and saving its machine on a bucket at 0.55 s a call takes about 2 more.
The host then wrote its usage, waited for clients, read its webhooks and only then wrote its events, one after the other, and gave up at 7.9 s.

## Options

These were reasoned about, and only the last was built.

| Option | Calls after the last machine | Why not |
| --- | --- | --- |
| Give the hand-over a larger share | those of the usage, and 2 | It takes time from guests' memory, and a slower bucket uses up any share. |
| Read the webhooks when the exit begins | 1 | It misses a webhook that is made during the exit, of which the host is not told. |
| Write a copy of the events when the exit begins | 1 | The last events still need a write, and the others are delivered twice. |
| Begin once the machines have gone, and read while writing | 1, or 2 for an unknown webhook | Chosen. |

Only machines make events, so the hand-over never needed to wait for clients. It may now run to the very end, since a lease that is not ended costs a false gap and some seconds, and events that are not left are lost.
The last counts stop at seven eighths, because the heir corrects them anyway.

## Cost

A second object, for a webhook that the host did not know. A host that lingers under a deadline leaves its deliveries to others meanwhile.
