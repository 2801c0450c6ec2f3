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
