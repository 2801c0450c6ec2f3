# Overload

## The problem

Every queue in the first version had a bound, and that was not enough. The bounds were sized for a
herd, so a host with twice the load that it could serve took everything in and served it all late.

`scripts/overload` confines one host and its guests to one core, and offers it more and more of the
reference load with no retries. It can serve about 150 wakes a second with their other requests. These
runs were on a shared 32-core machine, so read them for their shape. Quiet figures are in
[docs/performance.md](../docs/performance.md).

| version | offered a second | served | refusals, p50 | running machines, p50 | peak memory |
| --- | --- | --- | --- | --- | --- |
| `baseline` | 6,000 | 1,871 | 9.5 s | never served | 471 MiB |
| 16 starts at once | 3,000 | 2,799 | 104 ms | 192 ms | 119 MiB |
| | 6,000 | 4,388 | 146 ms | 573 ms | 385 MiB |
| 2 starts for each core, at most 8 | 1,500 | 1,504 | none | 1.3 ms | 96 MiB |
| | 3,000 | 2,867 | 1.7 ms | 3.1 ms | 98 MiB |
| | 6,000 | 5,556 | 2.6 ms | 4.7 ms | 123 MiB |

No run lost a lease or gave a wrong answer. The last version also had the first speed-ups of the wake,
and commits on a thread of their own, so not all of its gain is the queue's.

## What to refuse

A wake and its sleep cost some thirty times what a request to a running machine does. So refusing
wakes sheds nearly all the cost and only a tenth of the requests. A machine that is awake is never
refused for its neighbours' sake.

## How to know

| signal | why not |
| --- | --- |
| the host's CPU use | guests, the bucket or a quota may be the limit instead |
| how long wakes take | a Linux guest rightly takes a hundred times as long as a probe |
| how many are waiting | a herd of 1,000 is served in a second or so, and must not be refused |
| **how long the queue has gone without emptying** | this is CoDel's idea |

Only the last was built. A few guests start at once and the rest queue. Once the queue has stood for
1.5 s, a wake that finds the oldest waiter over 50 ms old is refused at once. A start that has to read the
bucket gives its turn up, or a stampede of cold wakes would look like overload and hold up warm ones.

## What we guessed wrong

That the number of turns hardly mattered. With 16 on one core, the queue moved into the scheduler:
every request waited behind sixteen starts at each step, and so did every refusal.

## Not done

Requests to running machines have only the bounds on how many are held. So when they alone fill the
core, wakes get no share at all: at three times what one core could carry, none was served. Cold wakes
give up their turn, and so are not refused early.
