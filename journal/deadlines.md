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
they look new. Kernel receive timestamps are on the wall clock, and `TCP_INFO` gives only the age of the
*last* bytes. So the host watches its own pulse: a timer every 200 ms. A gap over 700 ms is a stall. What
is read before the late beat, or in the three beats after it, counts as having arrived when the stall
began. After a stall of 9 s or more, then, some fresh requests get a 503 too, for about 0.6 s. That is
retryable, and the other mistake is not. At first this refused the API's reads too, while `/healthz` said
200, and a test that waited for a thawed host to be ready tripped over it. Now reads are answered, and
`/healthz` says 503 for as long as requests are being refused.

## At the owner

The deadline is 9 s. The spare second covers stalls too short to be noticed. It is checked once more
just before the write to the guest. At most 128 requests are inside a guest without having begun their
answers; the rest wait in the host, where their deadlines still count.

## What is left

- A host that is stopped in the microseconds between that last check and the write delivers late.
- For a streamed body, the promise is about the request's head. The client sets the pace of the rest,
  and may pause for up to 60 s.
- A request that a probe has not read by its deadline is taken back, and gets 502. One that a Linux guest's kernel has
  accepted has reached it, and when its server reads it is up to the guest.
