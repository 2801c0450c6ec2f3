# Reaching a machine with everyday tools

A private port could be reached only with a header, so a browser could not open a preview. A server
behind a host with a certificate redirected its clients to `http://`, since nothing told it otherwise.
There was no SSH and no raw TCP, a gRPC server got HTTP/1.1, and `roost cp` took 31 s for 2,000 small files.

Unless it says otherwise, each figure is a median from a release build of `64df306b`, with an emulated guest, through two
hosts. The client, the fleet and the guest shared three cores of a computer whose load average was 40 to 70. So only
the ratios mean much, and the things compared were run in turn.

## Links

| Option | Outcome |
| --- | --- |
| A machine token in a cookie | It opens every port and the agent, and each one is a row on every host and two writes to the bucket. |
| The secret stays in every URL | Pages ask for their scripts without it, and the guest reads it. |
| **A signed claim, traded for a cookie by a redirect** | Chosen. It costs no write and no row. It names the token that made it, so revocation needs nothing new. |

The claim has the form of a token, though it counts as none. So the code that keeps tokens from guests
removes the cookie, and a `Referer` that holds a link, on public ports too.

`SameSite` does not keep one machine's pages from using another's cookie: unless the domain is on the
Public Suffix List, all machines are one site. So the host reads `Sec-Fetch-Site`, or else `Origin` or
`Referer`. Over plain HTTP a page can withhold all three from a GET, whose answer it then cannot read
unless that is a script or an image. Frames on other sites would need a partitioned cookie, and were left
out, since a page that can frame a preview can also trick its user into clicking in it.

## Forwarding headers

Appending to whatever a client sends, as nginx is usually set up to do, lets any client choose the first
address, which is the one that most frameworks read. Trusting private ranges by default fails in a fleet
whose clients are in such a range. So nobody is believed unless `--trusted-proxies` names it.

They cost nothing that shows. With `scripts/against-nginx` on one core, six runs of each in turn, requests for each
CPU second were 0.97 of nginx's before (0.76 to 1.13) and 1.09 after (0.69 to 1.29). On three cores they were 1.18
(0.80 to 1.55) and 0.81 (0.55 to 1.35), but there nginx's own median rose from 16,400 to 23,200 between the two, and Roost's
went from 20,500 to 19,200. A quiet computer would have to settle that.

## Tunnels

| Option | Outcome |
| --- | --- |
| A command's streams | A command's output came at 10 MB/s in a debug build, and it needs a program such as `socat` in the image. |
| `CONNECT`, or an upgrade of our own | Load balancers pass neither, and turn a half-close into a close. |
| **A WebSocket to any host, and from there an ordinary forwarded request** | Chosen. Waking, fencing, limits and revocation come with that. |

`scripts/time-tunnels`, two runs:

| | HTTP at the machine's address | a tunnel | SSH |
| --- | --- | --- | --- |
| into the guest, MB/s | 98, 113 | 86, 115 | 15, 20 |
| out of it, MB/s | 90, 100 | 68, 112 | 19, 16 |
| a new connection and one request, ms | 5.9, 6.9 | 8.8, 8.3 | |

`select 1` in `pgbench` took 1.6 ms through a tunnel, and 1.9 ms on the guest's own loopback, where the client is emulated too.

## SSH

The server is in the guest's one static program, which it took from 3.3 to 4.9 MB. Each connection has its own process,
since a channel's window of 2 MiB would not fit in the agent's reserve. An older agent is sent that program, and runs it as a command.

Bulk data goes at a fifth of a tunnel's rate, because the cipher is emulated. AES-GCM was five times slower than ChaCha20, on
a processor with no instructions for it. Ending SSH in the client's proxy would avoid that, but needs a second protocol for
sessions, signals and listening ports, to gain what KVM should gain anyway. It was not built.

The cipher later proved to be only part of the cause. In an emulated guest `ring`'s ChaCha20 does 61 MB/s with SSSE3 and 199 with scalar code, so we tried
linking the guest's program to the scalar one. That was not kept, since it leans on `ring`'s private names. A processor with AVX2 uses neither. These are three runs of `scripts/time-tunnels` for each, in turn, with
development builds of the hosts, on a computer so busy that HTTP's own rate ranged from 48 to 126 MB/s:

| SSH, MB/s | SSSE3 | scalar |
| --- | --- | --- |
| into the guest | 14, 23, 13 | 19, 18, 18 |
| out of it | 15, 14, 20 | 19, 16, 23 |

**That is about 0.3 of HTTP's rate, and still not half.** The guest's one processor also carries the network and copies each byte through a pipe: for 64 MiB, the
server spent 0.7 to 1.3 s in its own code and 0.5 to 1.2 s in the kernel. Pipes and socket buffers of 256 KiB and 1 MiB, packets of 64 KiB, and a heap that is
never trimmed were each tried twice. None gained what could be told from noise, and none was kept.

`roost ssh m true` first took 2.2 to 2.3 times as long as `roost exec m true`, in a debug build. It starts a server and a shell where that
starts one program. With a spare server, started when the last one ends, it took 1.6 and 1.9 times (121 against 76 ms, and 139
against 72). A machine's first login has no spare. OpenSSH's own `ControlPersist` was rejected, since it would keep the machine
awake. OpenSSH's server on loopback was not timed.

## gRPC

The owner speaks HTTP/2, with one call at a time on each pooled connection. HTTP/2 over a tunnel from the first host would have cost
each call two handshakes. A shared connection would need its own limits, and one client that reads nothing could stall it. It was checked with
Python's `grpcio` at both ends: all of a stream of 5,000 one-byte messages to a late reader, 3 MiB each way, cancellation, binary trailers, and
1,000 calls from 50 threads.

Roost's own errors first kept their HTTP status and their JSON, which gRPC clients [misread](../bugs/W422-grpc-clients-misread-errors.md).

## `roost cp`

Each file cost a call and two syncs. Small files, links and directories now go in batches, with one sync of the disk for each, or
two if any file is replaced. One tar stream was rejected, since it could not carry on after a move. For 2,000 files of 2 KB in 40 directories, three runs:

| seconds | `roost cp` | tar through `exec` |
| --- | --- | --- |
| in | 1.5 | 1.5 |
| in, over the same files | 2.5 | 2.0 |
| out | 0.4 | 0.9 |

An older agent has no batches, and takes as long as before.
