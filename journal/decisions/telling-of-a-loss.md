# Telling clients that a machine may have gone back

## The problem

Two wrong answers were thought to have no fix. An SDK [repeats a pause](../bugs/W51-sdks-repeat-a-lost-save.md) whose owner died under it, and the repeat succeeds without the
files. And a machine that was [woken just before a crash](../bugs/W08f-living-sandbox-called-killed.md) is said to be killed. Each bug's file has a proof, which is sound, that no
host can know the right answer. But a host that does not know can refuse.

## The options

| Option | What it gave |
| --- | --- |
| Hints: the last owner's load report, sent at once at each Linux wake, and each host's memory of calls that were cut off. | They left a gap of 38 ms with three hosts and 5 s with 400, and did nothing for saves. They came with "Answer E2B's lists and is_running truly after a snapshot, a kill, a crash or a broken link, and give joiners more running machines", and are now deleted. |
| Refuse only the first save after a loss. | That answer can be lost too, and its repeat would succeed. Not built. |
| Refuse saves for a fixed time after the loss. | It stops repeats. But a client that pauses five minutes after a crash is never told. Not built. |
| Refuse saves until a client has connected, or until 120 s after the first refusal. | A client that only repeats its call [outlasted that](../bugs/L622-retried-snapshot-saves-the-older-state.md). |
| Refuse E2B's saves until a client has connected. Tell Roost's own for 120 s after the first. | Chosen. |

## How it works

A claim sets `went_back` in the machine's record, unless the machine was released or its owner ended its lease with everything saved. So does a roll-back after a lost guest. Both
entries are written anyway. A second claim, a move and a reboot leave it as it is, a restore clears it, and a fork does not inherit it.

- E2B's pause, snapshot and fork fail while it is set. The pause is carried out all the same, or a timeout could destroy what is left. It is checked before the 409 for "paused
  already", which the SDKs return as a plain `false`.
- For 60 s `/health` says 503 where it would have said 502, unless a client has suspended the machine since.
- Roost's own saves succeed, and have the header `Roost-Went-Back`, of which the command line warns. Their clients can name an epoch if they want a refusal. A refusal by default
  would break every program that saves after a failover.

`connect` clears it with a command of its own, and only after a loss. It could have ridden on the entry for the new timeout. But a machine that came through Roost's API gets no
timeout, and the command names the loss that it accepts, so it cannot clear a later one.

A flush is told, but does not start the 120 s. It may have no entry to write, and to be told again costs a flush nothing.

The first version noted the telling in an entry after the sleep's own. The simulator's test that a sleep is one entry caught that, and the note now rides on the capture.

## What it costs

No host knows whether a sleeping machine was woken, so a crash marks all the machines of its host. A sandbox that lost nothing then fails a pause, a snapshot or a fork until it
has been connected to, and `is_running` fails for a minute for those that were paused. The first save of a sleeping machine after a loss writes an entry, where it had
nothing to write.

Format 5 cannot store the mark. While a fleet still has hosts of that format, neither protection holds. Nor is a machine marked that is taken from a host of format 5, since that ended
its lease alike at a crash and at a SIGTERM. At first it was, and a separate check found that every pause failed after a stopped fleet had been upgraded.
