# A check of sharing and reaching machines

The new features were checked separately from their writing, against the documents, on real processes: 3 or 5 hosts, `roost bucket`,
and two projects or more. The builds were development builds, on 4 cores of an overloaded computer, and Linux guests were emulated.
So answers were judged, and timings were not. Servers and the resolver were in a network namespace. The scripts are not kept, and had no fixed seeds.

There were three builds: **A** of `3be02673`, **B** of about `786f63fc`, and **C** of about `2aa17d11`. Nothing later was checked.

## What was found

| Finding | How to see it | State |
| --- | --- | --- |
| **A project's server got the secret of a deleted project of the same name.** | Use a secret, delete the project, make it again, and name that secret in a rule. On B, only if the host that had used it was stopped during the delete. | [W270](../bugs/W270-namesake-project-uses-a-remembered-secret.md). Gone on C, also when the new project has its own secret of that name. |
| **A planned restart loses the events that wait for a webhook,** which is not told. | Answer 500 to a quarter of posts, at random, through three SIGUSR2 and a SIGTERM. Of 381 events 14 never arrived, and 6 of those were never tried. | Seen on B. Since fixed: [W420](../bugs/W420-planned-restart-drops-webhook-events.md). |
| A guest with 128 long polls takes no other request, and no document said so. | Of 200 polls of 25 s, 72 got 503, and so did 54 of 80 quick requests beside them. | Now in [the limits](../../docs/limits.md). |
| A directory's copy that broke off left part of a new file under its real name. | Suspend the machine during `roost cp vole:dir new`. | Gone on C. |
| MCP said that a tool may have had effect, when nothing had begun. | `run` with a missing `cwd`, `user` or machine. | Gone on C. |
| A create waited 9 s and blamed the bucket, while slots were kept for orphans. | Kill one of 3 hosts that have 20 slots each and 51 sleepers in all. | Gone on B. |
| Roost's own failures have misleading gRPC codes. | A stream that a move cuts is `INTERNAL`, not `UNAVAILABLE`. A missing machine is `UNIMPLEMENTED`, without Roost's message. | Seen on A. Since fixed: [W422](../bugs/W422-grpc-clients-misread-errors.md). |
| A directory's copy onto a full local disk names the wrong cause. | Copy over a file that exists. It says "No such file or directory", and keeps the old file. | Seen on C. At `4f9b157d` it said "No space left on device", for small and large files, on a tmpfs without room or without inodes. |
| Four small things | `roost cp` brings a directory of mode 555 out as 755, and makes a missing `dir/` only in a machine. `write_file` to `dir/` makes a file. The dashboard offers a project Delete on the operator's image, which the API refuses. | Seen on A, and not tried again. |

## What held

| Promise | What was done | Builds |
| --- | --- | --- |
| A fork's volume is of one moment of the call, shares no later write, and outlives its parent. | 4,889 forks of probes, some of forks, beside 23,615 writes and 69 faults: kills, wiped caches, SIGTERM, SIGSTOP, drains, lost zones and a killed bucket. All 8,344 reads of a whole copy were right. The last came after the parents were deleted, all hosts killed and all caches wiped. `roost fsck` was clean 8 times. | A, B, C |
| It is made with its fork or not at all. | Of 48 calls that failed after connecting, 15 made both and 33 neither, among them all 15 that got 503. Each of 40 races of three forks for a name had one winner. | races on A |
| The same with Linux | 6 forks of a guest that was writing to ext4, 2 of which then lost their host. No gap in the file, and no error of ext4. | A |
| Schedules outlive hosts and zones. | 8 machines with a period of 10 s, in each run of forks. The longest gap was 12 s. | A, B, C |
| Events are a project's own. | Two followers in those runs saw none of the other's, none twice, and none of a fork that was not made. All 541 posts to webhooks passed `standardwebhooks`. | webhooks on B |
| Short slots go to the orphans that need them. | Those with schedules were taken, and others when asked for. All had their memory once the host was back. | A, B |
| A restart in place loses nothing. | 24 of them, 3 at once, and 6 followed by SIGTERM, SIGSTOP or SIGKILL. All 870 answers of 3 Linux guests counted on by one in memory, on the root disk and on the volume. A truncated binary left the host running. Then B was upgraded to C. | B |
| A tunnel's break never looks like its end. | Four tunnels and an SSH session, through each of 15 disturbances: drains, suspends, a checkpoint, a reboot, revocations, a killed proxy, and signals to the owner or the relay. | A, C |
| `roost cp` replaces a file only with a whole one. | Three copies of 40 MB in each of those. Odd names, links, full disks, and files in the place of directories. | A, partly C |
| SSH and gRPC | `scp`, pipes, `-L` and `-R`. With `grpcio`, 1,200 calls beside 3 suspends, trailers, and 4 cut streams, of which none looked complete. | A |
| A link opens one port, while it lasts. | Other ports, machines and origins, use as a token, expiry, revocation (on A also while a host was stopped), and a reused name. The guest saw no cookie of Roost's, and no forged `X-Forwarded-For`. | A, C |
| Slow requests work, and a 503 has no effect. | 1,510 POSTs of up to 25 s. The guest saw each of the 1,336 that were answered once, and none of the 174 that were refused. 48 of those were of a burst of 300 that took 2 s each. | A |
| `sleep_while_waiting` | 25 echoes on one tunnel, 12 of them to a paused guest. Its own request outlived a pause with a checkpoint, a fork, a flush or a `PATCH`. A narrower rule, a drain, SIGTERM and a kill each reset it and woke the guest. | A |
| Egress rules and secrets | No forbidden request or look-up reached the servers, after a fork or a restore either. Two projects' secrets of one name stayed apart, and each change held at the next request. On A, a search of the bucket, caches and logs found no value. | A, C |
| Guests' limits | 400 MiB were written at 75 MiB/s, which fits 64 with its burst. A guest that held the awake lock under a cap of 10 s slept after 11. | A |
| MCP | Some 50 calls, with bad input and another project's token. A command ran once, with all its output, through a drain. One call went through `roost mcp`. | A, partly C |
| `COPY --from` and `ADD` | 16 steps in a file with a BOM and CRLF: owners, modes, links, four kinds of archive and a URL. Cut archives, missing sources and another project's image fail. | A |
| The dashboard | In Chromium, a project saw nothing of the operator who had signed out, or of another project. HTML in labels, files, the console and the terminal stayed text. | A |

## What was not checked

KVM, control groups and shares of the processor, the rates of reading and of the network, partitions between hosts, a zone's loss with a long
`--ride-out-s`, more than 10,000 orphans, forks with `count` under faults, a full collection after forks, TLS on hosts, `--trusted-proxies`,
`--linger-s`, links in a real browser, exports, E2B's calls, and a fleet with hosts or data of format 5.
