# Why the guessing of what E2B's SDKs have read is frozen

## The problem

E2B's SDKs acknowledge no output, and their `connect` has no offset. So the agent and the hosts guess from TCP what a client has read. Five bugs led to some 900 lines for that
([W3](../bugs/W03-attaching-skips-output.md), [W19](../bugs/W19-crashed-entry-host-skips-output.md), [W55](../bugs/W55-output-that-waits-for-a-window-is-confirmed.md),
[W56](../bugs/W56-disconnect-skips-output-on-its-way.md) and [P17](../bugs/P17-steady-output-comes-again.md)), and a client can still miss output or get it twice. In one run, 30 lines were missed by one client and 7 repeated for another.

## No guess can be right

Two programs are each sent two lines in one packet, disconnect, and attach again. One has taken both lines from its SDK, and the other only the first. The same bytes have crossed the network at the same times.
The first must not get the second line again, and the other must. A proxy only moves the place where that line was dropped unseen.

## The options

| Option | What is wrong with it |
| --- | --- |
| Send all that is kept, from its start, at every `connect` | Nothing is skipped, and the 900 lines go. But programs written for E2B append what they get after `connect`, so every one of them would be wrong every time. |
| Send only what is written after `connect` | Every pause and every move would lose what was written meanwhile. |
| Go on mending the guess | The fix for P17 caused a case of W3, and the fix for W56 made repeats common. Each rule is also a protocol that stored guests speak for ever. |
| Keep the guess, and stop | It is right when a client leaves a quiet command or a fault cuts its stream, and wrong only in the cases that [the reference](../../docs/reference/e2b.md#commands) lists. |

The last was chosen. The guess is in one module of the agent, `crates/guest/agent/src/guessing`, and one of the host, `crates/server/listener/src/connection/guessing`. W3 stays a known issue. The rest of W56 was later fixed with a PING, which is no guess: it shows whether a piece or its stream's reset came first.
`roost exec` acknowledges what it has written and names its offset, so it gets each byte once or fails.
