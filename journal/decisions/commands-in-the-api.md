# Commands and files in the API, and the SDKs

## The problem

A harness that was written as a platform engineer would write it needed two clients: E2B's SDK for commands, and raw HTTP for checkpoints and forks.
The API had no call that ran anything, and a create refused `env`. E2B's SDK cannot say which output it has ([guessing](guessing-output.md)), and repeats nothing safely.

## Where the logic is

| Option | Verdict |
| --- | --- |
| A command of the machine's actor, which calls the agent | Not built. Output would need a second streaming path between hosts, with its own checks of the lease, its own limits and a new format. An owner of format 6 could not serve it. |
| Handlers that are clients of the agent, through this host's own ingress | **Chosen.** MCP's tools already were that. Their code became `roost-agent-client`, and both use it. Nothing new passes between hosts, and each request meets the checks that any client's does. |

`roost exec` keeps its own session, which has a terminal, signals and streamed input, and shares the protocol's messages. E2B's SDKs call the agent themselves.

## Where a key is remembered

| Option | Verdict |
| --- | --- |
| In the machine's log | A bucket write for each command, which a wake may not have. |
| On the owner | Lost at each move, though the command's effects are not. |
| **In the guest** | It is forgotten exactly when the effects are, and costs a line of 16 bytes. It outlives a move, which is more than the interface asks. |

A copy in `/run` outlives an agent that is killed. The key is hashed with the machine's name, since a fork has its parent's memory. The table is bounded at two generations of
25,000. A table on the root disk would need no bound, but each command would then change a block, and add it to the next sleep's upload.

An older agent ignores fields that it does not know, and would have run a repeat again. So a start with a key or with input has another name, `StartOnce`, which that agent refuses.

## Telling a move from a crash

A client sends `Roost-If-Epoch` with every call, and the owner checks it where it hands the request to the guest. After a 409 the client has to learn whether anything was lost.

- `Roost-Moved-From` was the first plan. It reads the log, on a budget of two reads a second for a whole token. After a rolling restart every machine of a project would have asked, and each
  wake would have waited for the bucket. It also takes a second claim for a loss.
- A counter in the agent would be exact, even for a machine that slept through its host's crash. But it says nothing of a checkpoint or a fork, and needs a place for each client.
- **The record has the run of epochs that is unbroken,** and the status shows its first. The run names its last epoch too, so any code or older build that begins an epoch without extending it
  ends the run. The error is then on the safe side.

A machine that slept through its host's crash still counts as having gone back, since [no host can know](telling-of-a-loss.md) that it slept.

## Who acknowledges output

If the host acknowledges what it has passed on, several MiB can be in sockets when that host dies, and the agent keeps only 1 MiB. To end each stream after 512 KiB, and take the next request
as the acknowledgement, would throw away what the guest had already encoded for the next window. So a client that gives a `reader` acknowledges for itself, when an event tells it to.
`curl` needs none of that.

## The SDKs

The calls are few and carry all the policy, so they are written by hand. Only the objects' types are generated, by `datamodel-code-generator` and `openapi-typescript`.
Python's client without asyncio is made from the other by `unasync`. npm installs only from the top of a git repository, so `package.json` is there.
The TypeScript package splits events into lines itself, and so needs no dependency.

## Measured

`scripts/bench clients --machines 4 --heap-mb 5 --seconds 15`, twice, on a debug build of `9b4f3128`. One host had 6 cores of a busy computer, and guests were emulated. Each
figure is a hot wake's p50 over that of `roost exec` or `roost cp`, whose time includes starting that program. The target is 1.1. Every answer was checked.

| Job | `roost`, ms | API | Python | TypeScript | Samples |
| --- | --- | --- | --- | --- | --- |
| A command | 94, 79 | 0.79, 0.79 | 0.83, 0.88 | 0.76, 0.79 | 17, 20 |
| … with 4 MiB of output | 712, 598 | 0.95, 0.99 | 1.03, 1.00 | 1.09, **1.11** | 6, 6 |
| Reading 4 KiB | 36, 32 | 0.46, 0.44 | 0.49, 0.45 | 0.46, 0.45 | 27, 27 |
| Reading 4 MiB | 203, 179 | 0.94, 0.88 | 0.96, 0.94 | 0.94, 0.89 | 19, 20 |
| Writing 4 KiB | 75, 73 | 0.59, 0.60 | 0.58, 0.62 | 0.57, 0.60 | 25, 24 |
| Writing 4 MiB | 475, 447 | 0.81, 0.93 | 0.86, 0.93 | 0.92, 0.96 | 9, 9 |

TypeScript missed once with large output, on six samples. The cause was not traced.

## What we guessed wrong

- The agent's 16 ended commands were taken to be the last 16. They are the 16 likeliest to be wanted by E2B's SDKs ([P2101](../bugs/P2101-result-of-a-key-is-dropped-at-once.md)).
- A client's old stream was taken to end when it attaches again. Behind a silent host it does not ([P2103](../bugs/P2103-command-waits-for-a-silent-host.md)).
