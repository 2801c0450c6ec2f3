# H2. A fleet that was short of CPU collapsed at a fault

**State:** limit. The collapse is gone. Some answers, and the ends of some streams, are still late while the CPU is short.

**Found by:** the directed faults that were aimed at `8c13f9e`.

**Attacked:** yes

## How it showed

In `scripts/test overloaded`, a fifth of the load was served 40 s after the cut had healed, and
24,000 requests never were. Three reproductions on real processes showed parts of it.

- Sixteen idle hosts whose tasks waited 600 ms called the bucket six to eight times as often.
- A slow host held one request for 41 s, while it refused others in 1 s.
- A host with under 1% of a core answered late or never, since its kernel went on taking connections.

## Cause

- **A host held its own lateness against its peers.** SWIM, suspicions and dials had fixed timeouts. So
  living hosts were declared dead, their leases were read at high priority, and handshakes were made again.
- The router's way from one lookup to the next looked at neither the deadline nor the host's pace.
- With one serving thread, tokio gave tasks that other threads had woken one poll in 31.
- An accept queue that was never found empty was taken to hold 4,097 connections, so new ones looked old.

## Fix

A host's *lag* is the longest that a task has waited to run in the last 2 s. `Env::stretch` is 1, and 1 more
for each 50 ms of lag, up to 9. Leases and witnesses do not use it.

- SWIM's clock runs that many times as slowly. The failure detector's waits are as many times as long, and
  those of a dial and a search up to four times.
- A host that lags takes no duty as a backup observer. This replaces `NO_BACKUP_DUTY_AFTER` of
  [L22](L22-starved-host-loses-its-lease.md). It also paces its rescues, checks of rows and balancing.
- A request's deadline comes earlier by three times its host's lag, up to 2 s (now 5 s: see [below](#api-calls-and-streams)).
- The router checks the deadline and the pace at every step.
- Tasks from other threads get every second poll, and the kernel is asked how long the accept queue is.

Passing over takers that the router had missed was tried too. In the simulator it made a hand-over no faster at
any lag from 60 to 300 ms, so it was left out.

## What is left

**A host that cannot even refuse in time.** A refusal costs CPU and waits its turn, while the kernel makes connections
for nothing. So a host is late once a turn takes some seconds, or requests come faster than it can refuse
them. No deadline can mend that.

Shortening the accept queue to 16 while the host sheds was tried, and undone. Of 6,000 requests to a host with 0.4% of
a core, it left only 13 and 77 late in two runs, but some of those were *served*, after 13 or 27 s. Those are the
times at which TCP sends again. So the kernel had probably answered a burst of SYNs and then had no room, and their requests
arrived late and looked new. Keeping the queue short for longer made over 1,200 late. A late refusal is the lesser
harm. A filter that drops only SYNs avoids that, but only moves the wait. It was tried on plain sockets, not in a host, with 2,000 requests at 200 a second
for a server that answers 40. Without it 1,517 took over 10 s. With it none did once connected, but 1,291 did from their first SYN, and 284 had no connection after 45 s. It would also
keep out health checks and quiet machines' clients, so it was not built.

**The stage still demands only `safety`,** because it did not meet `limits` every time. The hosts take most of their two
cores before any fault, and the kernel shares those equally, so the hosts of popular machines fall behind.
These are all its runs. The computer was busy with other work, and most had a compiler or the simulator on the
cores of the load and the bucket. Every one met `safety`. One more was stopped in its first seconds, to change the build.

| build | calm CPU | refusals held over 10 s | the longest | never served |
| --- | ---: | ---: | ---: | ---: |
| before the fix | 73% | 3,352 | 29.9 s | 24,003 |
| without the earlier deadline and the pacing | 82% | 10 | 10.5 s | 11 |
| the same | 92% | 7 | 10.5 s | 21 |
| with those, the short queue, and passing over takers | 87% | 1 | 10.2 s | 4 |
| with the short queue | 83% | 6 | 14.2 s | 49 |
| the same | 88% | 0 | | 0 |
| the same | 95% | 1 | 10.2 s | 10 |
| the same | 85% | 0 | | 0 |
| with the queue short for longer | 85% | 0 | | 0 |
| the same | 93% | 0 | | 0 |

The machines of cut-off hosts mostly answer from the other side in 5 to 6 s, but the slowest take over 30 s.

## Tests

Each of these was seen to fail with its part of the fix taken out.

| test | without it |
| --- | --- |
| `hosts_that_lag_do_not_hunt_each_other` | 1,172 calls on leases, and not 374 |
| `hosts_that_lag_leave_a_missing_peers_lease_to_a_few_observers` | 1,465 reads, and not 1,121 |
| `hosts_that_lag_rescue_unwanted_orphans_slowly_but_surely` | all within 2 s |
| `lookups_that_follow_each_other_end_at_the_deadline_or_when_the_host_is_short_of_cpu` | |
| `one_serving_thread_gives_tasks_from_other_threads_an_equal_turn` | |
| `a_listener_that_is_never_empty_does_not_grow_old` | |
| `a_host_that_lags_leaves_itself_more_time_to_refuse` | |
| `a_host_that_lags_gives_a_handshake_longer` | |
| `with_privilege_it_has_the_priority_and_the_usual_slice`, for L22's last change | |

The reproduction stuck/slow-host-holds-a-request-for-ever slows a host's main thread. Since `9c728c13`, which `4f9b157d` has, that thread only starts guests, so the owner is not slow and rightly does not resign.
With the serving thread slowed instead, the owner resigns, and the request is refused after 2.7 s.
`lookups_that_follow_each_other_end_at_the_deadline_or_when_the_host_is_short_of_cpu` stands in for it. It drives the same loop, and allows 10 s where that allowed 20.

The rest of `lagging.rs` guards the failovers, and passes without the fix too. With every host lagging by 100 ms, a dead
host's lease ends within 3 s, and the machines of a dead or cut-off host answer within 10 s.

## Cost

These apply only to a host that lags.

- When 12 of 16 hosts die at once, some with all their observers, their machines answer after 13.5 to 14.6 s
  at a lag of 100 ms. It was 11.5 to 12.5 s.
- Gossip takes up to nine times as long to miss a dead host. Sixty orphans that nobody asked for were rescued in 18 s, and not 4 s.
- A request is held for as little as 7 s, and now 4 s.

## API calls and streams

The check from outside found these on `821b80c3`, with the mixes `short-of-cpu` and `all-short-of-cpu`. Starved hosts answered API calls
after up to 16.4 s, and broke off WebSockets 12 to 15 s after a partition began. Their tasks waited 2 to 10 s for a turn.

### Cause

Deadlines already counted from a call's arrival in the kernel. The time went after the deadline, in the turns that an answer takes.

- API calls had no margin for the host's lag. That of other requests ended at 2 s, which is less than one such turn.
- Every call went to a task of its own and back, which is two more turns, even if it was refused at once.
- A stream ended after five missed pings. They are counted, so that a stall is not held against the peer, and each took a turn.

### Fix

- API calls and requests share one margin, `time_to_refuse`, of three times the lag and up to 5 s. Each step of a call takes it anew.
- A call got a task only once it had to wait, which was [undone](#a-part-that-was-undone). A host that lags refuses a GET whose time is up, whatever step it has reached.
- A connection with streams also ends when the kernel has heard nothing for 5 s and has retransmitted four times. No stall can cause that.
  Timing the pings instead would cut the streams of a peer that is only as starved as this host.

Each of these failed with its part taken out: `a_host_that_lags_answers_in_time_a_call_that_the_bucket_holds_up`,
`a_call_that_reads_is_refused_in_time_though_the_lag_began_after_it_arrived` and
`a_starved_host_ends_its_streams_to_a_peer_that_is_cut_off_but_not_to_a_slow_one`.

One host with 1% of a core was sent 6,000 requests. Six took over 10.5 s before, and none over 5 s after, in one run each.

These are all the runs of the mixes, on a busy computer. **Every one still broke `answer-in-time`.** The columns of breaks are the judge's. It excuses some
slow saves, which the column of API calls includes.

| mix | build | runs | API calls over 10.5 s | breaks of `answer-in-time` | of `stream-ends` | served while starved |
| --- | --- | ---: | --- | --- | --- | --- |
| `all-short-of-cpu` | before | 5 | 23 to 39 | 13 to 24 | 5 in all | 15 to 17% |
| `all-short-of-cpu` | after | 3 | 3, 5, 4 | 6, 2, 2 | 2 in all | 10 to 11% |
| `short-of-cpu` | before | 2 | 29, 32 | 50, 66 | 0 | 67%, 60% |
| `short-of-cpu` | after | 2 | 8, 5 | 58, 1 | 0 | 56%, 68% |

### What is still late

- **What comes as the starving begins.** Of the 25 API calls that were still late, 23 were sent within 3 s of that moment. The host had not yet
  measured its lag, and had given an owner the full deadline. To answer before then would let a write land after its client had moved on.
- **What meets one very long turn.** In the run with 58 breaks, a host did not run for 10.2 s at once.
- **Streams.** The kernel's word takes some turns to reach the client. Two WebSockets still ended 11.4 and 14.5 s after the partition began, so the runs do not show that this part helps.
  And the kernel of a
  peer that has only stopped goes on answering, so five pings are still counted.

### Cost

A host that lags by 1.7 s or more gives a request or a call only 4 s. So a fleet that was starved throughout served a third less meanwhile.

## A part that was undone

To save two turns, an API call was at first polled once before it got a task of its own. A flood of calls whose clients hung up then took twice the memory, and
`calls_that_wait_for_their_token_to_be_looked_up_end_when_their_client_hangs_up` failed in about half its runs. That poll is gone, with its test, so every call has
its own task again. The figures above for API calls were measured with it, and have not been measured since.

## The latest sightings

On `6fecece0` a tester of the core saw a starved host answer after 18.8 s. On `00a83900` the check from outside saw one refusal after 16.8 s.

## Untried

The host of a late stream does run, so it could time its pings, while sparing a peer whose heartbeats arrive.

## Why the rest is a limit

A host whose tasks wait seconds for their turn can answer requests and API calls late (up to 19 s was seen), mostly
those that came just as it began to starve. It can be as late to break off a WebSocket or another stream whose owner has
stopped or been cut off, and a cut-off host's machines can move late. A host with too little CPU even to refuse what it is sent, such as 200 requests a second on
under 1% of a core, answers late or never.

A refusal needs CPU too, and the kernel accepts connections regardless, so a process that does not run meets no deadline. Timing the pings could shorten one of these waits, but not bound it.
Nothing is lost, and no answer is wrong.

## What holds

A late request gets a retryable refusal once its host runs: `a_host_that_lags_beyond_the_deadline_gives_a_retryable_refusal_once_it_runs`.
A stream ends after as many of its host's turns as ever: `a_starved_host_ends_its_streams_to_a_stopped_peer_after_as_many_turns_as_any_host`.
