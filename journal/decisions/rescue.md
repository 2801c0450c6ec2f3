# How soon a dead host's machines answer

## The problem

A killed host's machines waited 2.8 s at p99, a thousand times a warm wake. All but 0.3 s of that is the lease's term.

And that figure flattered us. It came from `kill -9`, after which the computer still refuses connections, so peers knew at
once where to look. A lost computer says nothing. We had never timed that. When we did, p99 was 4.08 s, past the target of 4.

So there are three deaths, and `roost bench --kill 1 --death HOW` has each:

| | what dies | peers see |
| --- | --- | --- |
| `crash` | the host's process: a panic, the kernel's OOM killer, `kill -9` | refused connections |
| `family` | the process and all its children, as when its container is killed | refused connections |
| `silence` | the computer. It is played by SIGSTOP | nothing |

The figures here are single runs of 8 hosts at 3× load, on a shared 32-core machine that was busy.
[journal/runs/performance.md](../runs/performance.md) has the final ones.

| the dead host's machines | p50 | p99 | 502s |
| --- | --- | --- | --- |
| `crash`, before (at 10× load, on a quiet machine) | | 2,800 ms | |
| with the coroner | 136 | 1,013 | 4 |
| and no pause after a 502 | 121 | 374 | 5 |
| `silence`, before | 1,665 | 4,076 | 75 |
| no pause after a 502, and nothing more sent to a peer that shows no life | 1,811 | 3,311 | 19 |

## The term cannot be cheated

To its peers a stalled host and a lost one are the same. So whatever gets a lost host's machines back sooner also makes a
shorter stall cost a living host its guests' memory. We considered three ways, and built none:

| | would save | why not |
| --- | --- | --- |
| a term of 1.5 s | 1 s | half as many lease writes again, some $4,400 a month; and the fleet would pause after a bucket outage of 1.4 s |
| tell three peers of each renewal, so that they count from it and not from their first look | about 0.8 s | a stall of 1.9 s could end a lease. It is a shorter term in disguise |
| look at the lease after 0.1 s without an answer, not 0.5 | 0.4 s | the same, and every slow request would cost bucket reads |

These savings are arithmetic.

## But a crash can be known

Only a lost computer needs the term. If the process alone has died, its kernel knows that for certain. That is the likely death,
too: Roost aborts on any panic.

So each host has a *coroner*, a child that waits on a pidfd for the host's last thread to exit. It then reads the lease and swaps it
to `ended`, as the host would have done had it left in good order. It gives up after a second. Nothing rests on it: if it is killed
too, the term is waited out. A stopped host has not exited, so it is given the term as before.

| how else to know | why not |
| --- | --- |
| peers take a refused connection as proof | a firewall can refuse for a living host |
| the restarted host ends its predecessor's lease | it cannot prove that the predecessor is dead: the name, the address and the cache may all have been copied |
| the coroner waits for a pipe to close | a bug could close the pipe in a living host. A pidfd cannot lie |
| the coroner writes without reading first | it saves 25 ms, but could bring back a lease that had been removed |

A watch on a lease looks every 0.8 s, which would have wasted most of the gain. A host that has just failed to reach a peer now
glances at its lease six times in half a second, within an allowance of one a second, so that a partition makes no herd.
Having the coroner tell the peers would save about 50 ms more, but it would need the cluster's key and the list of members.

Under systemd the unit needs `KillMode=process`, or the coroner is killed with the host. We ran the guide's unit
under systemd 252, as a user manager in namespaces of its own, and killed the host once in each mode. With `process` the lease
had ended 0.7 s later, and nothing of the host was left. With `mixed` it was still held, and the next request waited 2.5 s for it.

## A request that was sent to the dead

It may have reached the guest, so unless it is a GET it must get a 502. In silence that happens only when the lease has ended.
We then told the client `Retry-After: 1`, for no reason: its next try is held until it can be served anyway. A 502 now says 0.
A client that pauses regardless gets the earlier figures.

In silence, one in eight of the dead host's requests went that way, because peers kept sending until the lease had missed a
renewal. Now a peer that owes an answer and has been quiet for 20 ms is pinged, and requests wait for the pong
([peer-transport.md](peer-transport.md)). In a large fleet that helps less, since most requests are the first that their host sends.

## A mistake in the watch

Some 502s came at 3.57 s, half a second after the rest. Every watcher tries to end the lease, and all but one are refused. The losers
took that for a failure of the bucket and began again, and their waiting requests went back to sleep. They now read the lease at once.

## A round fewer

After the lease, a rescue was a listing, a read, a write, a listing and the cold wake's read, one after another. The last now runs beside
the write. It only fills the cache, which proves nothing, so it needs no right to the machine. At first we had left this, because in a mass
rescue it would fetch pages for machines whose takeover is then refused. So it is done only for a request that is waiting, and only while
neither takeovers nor cold wakes are queueing. The wake still says `cold`.

`crash`, with 8 hosts at 10× on a quiet machine, in turn. These are the dead host's machines, in ms:

| | p50 | p99 |
| --- | --- | --- |
| before, `cfc56d5` | 182, 166, 167 | 579, 488, 450 |
| **after**, `f27af27` | 136, 132, 144 | 495, 502, 475 |

The median gains about 35 ms. The tail does not move. We suppose that it is machines with a volume, which must claim that too, and then read its map.

The other rounds stay. The first listing finds the end of the log, which no row knows, since a sleep costs no row. The last is the fence's own
check that the claim is that end.
