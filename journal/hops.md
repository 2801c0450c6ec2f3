# The cost of a request through two hosts

## The problem

The targets are a median within 1.25× of two nginx hops, and 0.8× their throughput per core. The first
version had about 1.35× and 0.35×. **Both are still missed**; the latest figures are in
[docs/performance.md](../docs/performance.md). `scripts/against-nginx` measures them.

## The profile

Both hosts on one thread each, 64 connections, on a shared 32-core machine:

| where | share |
| --- | --- |
| the kernel: sockets and wake-ups | 50% |
| Roost, hyper, tokio and rustls | 43% |
| libc and the clock | 7% |

The largest function outside the kernel is `memmove`, at 3%. The cipher is under 2%. In that run nginx's
two hops took 62% of our time in all, and they make the same system calls. So reaching 0.8× means
halving everything that we do outside the kernel, and nothing there stands out.

## What was tried

Requests per CPU second over nginx's, each figure a run:

| | two threads | one thread |
| --- | --- | --- |
| the first version | 0.31 to 0.40 | 0.47 to 0.56 |
| mimalloc | 0.38, 0.38, 0.52 | 0.52, 0.52, 0.62 |
| that, and each connection driven by the task that sends on it (b0c0c42) | 0.38, 0.40 | 0.51, 0.43 |

hyper gives a client connection a task of its own, so each request and answer is handed over through a
channel. We expected a tenth from doing that work inline. It gave nothing that showed above the noise,
and with two threads the median was worse (67 and 121 µs, against 52 and 55). It was taken out.

A second thread costs a quarter of the throughput. `--threads 1` is the better choice for a host that
mostly proxies.

## Why we stopped

What is left is to write our own HTTP/1.1 server and client, without header maps. That is the code in
which request smuggling lives, and it would save perhaps 15 µs of a wake that takes 2,000. At the
brief's peak a host's 75 requests a second cost it 0.4% of a core.
