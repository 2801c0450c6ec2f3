# Who a command keeps its output for

## The problem

An agent keeps 1 MiB of a command's output, and makes the command wait for each reader that is attached or has been within 30 s. Eight bugs lost output or misreported an end
([L3280](../bugs/L3280-restart-drops-a-slow-readers-output.md) to [W3287](../bugs/W3287-timed-out-command-is-said-not-to-be.md)). In each, the agent or the host inferred something that nobody had said:
that an attach acknowledges, that a viewer succeeds the starter, that a reader which is away has left, or that the host's clock is the guest's.

A guest keeps its agent until it reboots, which may be months away. So wherever a host can say the right thing in words that every agent knows, it does.

## The options

| Question | Option | Verdict |
| --- | --- | --- |
| An attach frees output | A new field for what is acknowledged | It mends no running guest, and a host does not know what its client has acknowledged through another host. |
| | **Attach at the oldest byte that is kept, and skip** | Chosen. It costs up to 1 MiB for each stream at each break. The agent's rule is mended too, for hosts of the last release. |
| A poll is a reader | A new kind of reading | An older agent would refuse the message. |
| | Read as E2B's SDKs do | The agent would count what was polled as received, and skip it for the next such client. |
| | **One client's number for all polls** | Chosen. An older agent keeps one record for it, and this one keeps none. |
| A paused client hides a break | Ask for the machine's epoch every few seconds | It misses a break within an epoch. |
| | Discard what does not fit, and attach again for it | A slow reader would have each byte sent many times. |
| | **Read ahead, and acknowledge only what the client has taken** | Chosen. The agent's own limit bounds the buffer, at about 1 MiB. |
| An outage counts against a reader | Tell the agent of outages | A new call to every guest, at the worst time, that an older agent lacks. |
| | Wait for a reader until some call arrives | A command whose client was killed would stop for ever. |
| | **The owner keeps the connection open until it can answer** | Chosen. It needs nothing of the agent. |
| Two clocks time a command | Have the host's kill say why | The host's clock would still count a sleep. |
| | **Only the agent's** | Chosen. A missed keepalive now ends the wait for a guest that has hung. |

## What it gained

The guests were emulated, the computer was busy, and each figure is from one run with the new agent. The first three cases gave the same with the agent from before these changes. The figures from before are those of the bugs' reports.

| Case | Before | After |
| --- | --- | --- |
| A slow reader, and a SIGTERM of its host | 0.8 MB missing | all 8 MB |
| A reader that pauses for 65 s, and a move | `error` after a sixth | all 20 MB |
| An outage of 65 s | over half missing | all 12 MB |
| An `exec` beside polls, in six moves | 502 | followed each |
| 40 commands beside 450 callers, and a drain | some got 502 | none lost, while 781 short ones ran |

## What was guessed wrong

- The first version held a connection only if the host was confirming its output, as it does for E2B's SDKs. The API's own streams are not confirmed, so it held none of them. The record in `linux::sdk` showed that at its first run.
- Holding the connection keeps the output of a command that runs, but not the result of one that ends. That was [L3460](../bugs/L3460-outage-drops-the-results-of-many-commands.md).

## What is left

A reader whose connection broke shortly before an outage has its 30 s run on in it ([L3461](../bugs/L3461-outage-after-a-break-drops-output.md)). A host that has no room left for answers stops reading ahead. In both cases the reader is told of any gap.
