# The cost of a request through two hosts

## The problem

The targets are a median within 1.25× of two nginx hops, and 0.8× their throughput per core. The first
version had about 1.35× and 0.35×. `scripts/against-nginx` measures them, and
[journal/runs/performance.md](../runs/performance.md) has the latest figures.

The profile was flat. With both hosts on one thread each, half was the kernel, and the largest function
outside it was `memmove`, at 3%. Two small things gave little. Requests per CPU second over nginx's, on a
shared 32-core machine, each figure a run:

| | two threads | one thread |
| --- | --- | --- |
| the first version | 0.31 to 0.40 | 0.47 to 0.56 |
| mimalloc | 0.38, 0.38, 0.52 | 0.52, 0.52, 0.62 |
| that, and each of hyper's connections driven by the task that sends on it (b0c0c42; taken out) | 0.38, 0.40 | 0.51, 0.43 |

We stopped there at first, since what seemed to be left was our own HTTP server. That was wrong. A flat
profile meant that whole steps had to go, and the server was not among them.

## What went

A request and its answer were each parsed into a header map, and written out of one, at both hosts.
Each hop had a connection, a task and a channel of hyper's. Now (0a5d134):

- **hyper still reads what clients send.** That is where smuggling lives. The first host then writes the
  head once, just as the guest is to see it, and only that code says how the body is framed.
- **Between hosts it is bytes in a frame,** on [one shared connection](peer-transport.md). The owner writes
  them to the guest unread.
- **The request's own task talks to the guest.** It uses `httparse` to find where the answer ends, and
  checks the lease as before. The head goes back as the guest wrote it. The first host turns it into a map,
  drops what a guest may not say, and adds Roost's headers.

| on a shared 32-core machine | two threads | one thread |
| --- | --- | --- |
| before (56ce428) | 0.57, 0.39, 0.49 | not run |
| after | 0.86, 0.81, 0.86 | 1.38, 1.39, 1.34 |

One request alone makes 12 system calls in the two hosts: a wait, a read and a write, four times. A proxy
on epoll can hardly make fewer. Under load, requests share the calls between the hosts.

`strace` showed two more for a POST, both `futex`. hyper passes a body through a channel within one task,
which so wakes itself, and tokio then wakes an idle thread to steal it. `stir.rs` polls again on the spot
instead. That, and letting ready tasks add to a busy connection's write (6833d58), took POSTs from 20,700 and
20,000 a CPU second to 21,800 and 22,000, and GETs from about 20,500 to 23,500, in turn on the shared machine.

## One thread or two

One serving thread carries nearly twice as much for each CPU second. With two, tokio wakes the second
whenever two tasks are ready, and a request's state then moves between cores. But a wake computes on the
serving threads, and with one of them everything else waits. On a quiet 32-core machine, 8 hosts at 10×
load, with commits on a thread of their own in both, in turn:

| | two threads | one thread |
| --- | --- | --- |
| warm wake, p99 in ms | 4.21, 4.12, 4.51 | 4.92, 4.80, 5.29 |
| running machines during a herd, p90 in ms | 7.5, 10.3 | 29.5, 25.4 |

The wake's wait matters most, so the default stays at two. `--threads 1` suits a host that mostly proxies.
A thread for the proxy alone might have both. It would cost each wake two hand-overs between threads, and
was not built.

## Is the comparison fair?

| in nginx's favour | in Roost's |
| --- | --- |
| no TLS between its hops | its backend is on TCP, and a guest on a Unix socket |
| no token, no lease check, no headers added | 64 requests between one pair of hosts share writes; in a fleet of 400 they would not |
| one thread for each hop | its configuration is the plain one, with only keep-alive set and the log off |

Neither side's backend is counted in the CPU, and both are in the median. With nginx's backend on a Unix
socket too, the ratios were 0.85, 0.72 and 0.92 with two threads and 1.77, 1.21 and 1.55 with one: no change
that shows. So read the throughput as that of a busy pair of hosts. For a request that travels alone, the
median is the figure.

That median is noisy. nginx's own was 39 µs in some runs and 260 in others, we think by whether the kernel
put the four processes on cores that were awake.
