# Within 10 s of arriving, or never

## The problem

A client that has waited 10 s may send its request again, or decide that it failed. If the first copy
reaches the guest after that, a write appears out of nowhere. A request can be held up for any length
of time in three places:

1. in the kernel of the host that the client reached, while that host is stopped;
2. between two hosts: in a partition, or in the socket buffer of a stopped owner;
3. at the owner, waiting for a wake, a lease or a busy guest.

No wall clock may decide anything, and two hosts' steady clocks have unrelated origins. The choices
below were made by reasoning about these cases, not by measurement.

## Between hosts

| option | what is wrong with it |
| --- | --- |
| send the wall-clock time of the deadline | a clock that is wrong or jumps breaks the promise silently |
| send the time left, as gRPC does | time under way is not counted, and that is the very case |
| have the owner ask "still wanted?" before it acts | a second round trip on every request |
| close the connection on giving up | the bytes may be in the receiver's buffer already |
| send the deadline on the *receiver's* clock | the sender must know that clock |

We took the last. The sender needs only a lower bound, and that is cheap. The receiver puts a reading
of its clock in its greeting and in every answer. If reading R was in hand at our time L, then at our
time D its clock has reached at least R + 0.99 (D − L), given that rates differ by under 1%. Delay in
the reading only makes the deadline earlier. The receiver refuses what has expired, and says so. A
third host that passes a request on translates the deadline once more.

The bound belongs to a connection, because no connection outlives a reboot. Three details keep it from
being uselessly low:

- It loses 1% of its age. An idle connection is pinged every 90 s, so it gives up 0.9 s at most. If even
  that is over a quarter of the time that a call has, the ping comes first.
- An answer that we read after being stopped for 20 s carries a reading 20 s old. So the better of the old
  bound and the new one is kept.
- A refusal carries a reading too. If our own deadline has not passed, the request is offered again.

`a_call_held_up_past_its_deadline_is_never_acted_on` holds a call in a relay until its sender has given
up, between hosts whose clocks are nine days apart.

## In the first host's kernel

A stopped process still has its connections accepted and its bytes acknowledged. When it runs again
they look new. The promise needs a time before which a request cannot have arrived.

| option | what is wrong with it |
| --- | --- |
| the kernel's receive timestamps | they are on the wall clock, and TCP keeps the latest when it joins segments |
| `TCP_INFO` | it gives the age of the *last* bytes, so one HTTP/2 ping makes every older request look new |
| a timer that notices stalls, and a guess at how long the backlog takes to drain | see below |
| remember when each socket was last known to be empty | it needs to know how far the runtime's polling has got |

The third came first. What was read within three beats of 200 ms after a stall was dated from that stall's start.
A host that was stopped for 0.8 s in every 1.15 s never had three such beats, so after 9 s it refused everything. A
shorter guess would only have moved the mistake to the unsafe side.

We now take the last. A socket is empty when a read finds nothing, and stays so until the runtime wakes its reader.
Five times a second the host makes a socket of its own readable and waits to be told. epoll reports sockets in the order
in which they became ready, so whatever was readable before has been reported by then. When a reader is woken, its
bytes are newer than the last such round. A new connection inherits its listener's bound, which is kept in the same way.
A socket that is too busy ever to be found empty is asked how much it holds, and its bound advances once that much is read.

A request that may have waited under 700 ms counts as new. One that was sent during a stall is dated from the start
of that stall, so after a stall of 9 s some that were fresh enough get a 503 too. That is retryable, and the other mistake
is not. The API's reads are answered however old they are.

## At the owner

The deadline is 9 s. The spare second covers stalls too short to be noticed. It is checked once more
just before the write to the guest. At most 128 requests are inside a guest without having begun their
answers; the rest wait in the host, where their deadlines still count.

## At the host that waits for the owner

A request that has reached its guest may take as long as it likes, and one that has not must fail within 10 s.
The host that forwarded it could not tell the two apart. It relied on the owner to refuse in time, and waited for as long as
the owner answered pings. A lossy link or a starved owner does answer pings, slowly. A check that was made separately saw 502 and
503 after 10.3 to 12.1 s with 35% of packets lost, and on 400 hosts 4,125 refusals were held for over 10 s, the longest for 16.5 s.
The simulator never showed it, because its entry host asks the oracle whether the guest has the request.

| option | what is wrong with it |
| --- | --- |
| give up on every request at its deadline | a guest may think for as long as it likes |
| acknowledge every delivery | one more frame for each request |
| ask the owner, shortly before the deadline | two crossings of a link that is losing packets, and state to keep for every request |
| take a pong from after the deadline, with no refusal ahead of it, as proof | a starved owner's connection may run before the request's task does, and a relay knows nothing |
| the owner sends a receipt, for slow requests only | one more timer for each forwarded request |

We took the last, by reasoning, and have not measured the timer. The owner sends the receipt 4.5 s before the deadline, or as soon after
that as the guest has read the request, which leaves TCP time to send it again. A relay passes it on. With no receipt and no answer,
the requester gives up 250 ms after the deadline, with 502. The same run with lost packets had 13 late answers before, and none afterwards.

The price is that a slow request whose receipt is held up for over 4.5 s gets 502, though its guest would have answered. Some
refusals that would have come late as 503 now come in time as 502.

## After the answer has begun

An answer has no deadline, and may be quiet for hours. But when its owner was stopped it stayed open for ever, since
the owner's kernel went on acknowledging. Two things now end it.

- A connection between hosts that carries a stream pings a peer that has said nothing for a second, and ends after five
  silent seconds. That is longer than a lease's term. Each hop does this for itself, so it covers a stopped relay and a cut between just
  two hosts, where the owner's lease lives on. Gossip's verdict would have missed those, and it also calls healthy hosts dead.
- The host that the client reached breaks a quiet answer off when it hears that the owner's lease has ended. That covers an owner
  that has lost only the bucket: it answers pings, and cannot read its own lease.

The price is that a stream between two hosts no longer outlasts a partition of more than five seconds. It used to have a minute.

## Checking the promise

On 400 hosts, after the bucket had been frozen for 90 s, the load's checker reported 21 times that a counter had risen by one more than
lawful deliveries explain. The 19 reports that were kept each named a request that had got 502 some tens of seconds earlier. Reading every place where a request can wait
showed no way for those to have been delivered so late.

The run's records showed something else. One computer's network had built up a queue, so that connecting to it took up to 21 s, and requests that
entered there were served up to 30 s after they were sent, having spent milliseconds in the host. Some were given up first, and arrived all the same.
Nearly all the reports date from the five seconds in which that queue drained.

The checker must match each unexplained step of a counter with one failed request. It took the oldest. That is right only if the oldest
also expires first, but under load a request counts until 10 s after its client has given up. So a slow request was spent on the
step that a quick 502 had taken, the 502 expired unused, and nothing was left when the slow one arrived. The checker now takes the request whose
deadline comes first, which finds a match whenever there is one. No deadline has changed. A report now names the failed requests that were too late and
those that explain other steps, up to 16 of each.

To test that explanation, we ran 12 hosts of the same build with both rules judging the same answers, and disturbed one computer's network.

| disturbance | answers | undecided | old rule | new rule |
| --- | --- | --- | --- | --- |
| 45 to 60% of incoming TCP packets lost | 51,045 | 132 | 0 | 0 |
| a queue of 14 to 24 s on outgoing packets | 71,259 | 1,853 | 0 | 0 |
| clients' packets dropped for 23 s and then answers for 14 s, while answers to peers are twice dropped for 3.5 s | 62,127 | 58 | 1 | 0 |

The first two were our first guesses. They leave many failed requests that were never delivered, and any of those excuses a step. The third gave a
report just like the 21. The large run's history was not kept, so those cannot be judged again, and that none of them was real is an inference.

Two limits remain. The load's checker cannot see when a request arrives, so one that spends over 10 s in the network after its client has given up would
still be reported, as `timed out` and too late. And it forgets refusals, so a 503 that had an effect would be reported but not named.

## What is left

- A host that is stopped in the microseconds between that last check and the write delivers late.
- A receipt for a Linux guest is sent even if the host's network stack still holds the request, because that guest is stalled. The owner
  refuses it at the deadline, but if the link is lossy too, that refusal may be late.
- For a streamed body, the promise is about the request's head. The client sets the pace of the rest,
  and may pause for up to 60 s.
- A request that a probe has not read by its deadline is taken back, and gets 502. One that a Linux guest's kernel has
  accepted has reached it, and when its server reads it is up to the guest.
