# Telling a command's clients apart

## The problem

Several `roost exec` may be attached to one command. The agent inferred which was which from how each named the command: the one that had started it used its tag, and all others
its process id. So those others shared one count of the output that had arrived ([P48](../bugs/P48-viewer-loses-anothers-output.md)), and nothing said whose stream belonged to the client that had ended the input
([W59](../bugs/W59-viewer-ends-the-input.md)). Three fixes in a row had each added a rule, and testers broke the first two: a viewer that had long gone ended the input, and then a look with `--offset` cancelled a feeder's end for good.

## What was chosen

Each `exec` already chose a random number, to count its input. It now gives that number in every call, and a command keeps one record for each (`crates/guest/agent/src/commands/clients.rs`).
Output is kept from the least offset that any has acknowledged. The input ends when a client asks for that and no other writer is attached or expected back. The advice after a suspend
names the client to replace.

| Option | Why not |
| --- | --- |
| Close the input when its last writer lapses, as a pipe does | The command would take input that was cut short for whole, and nobody could attach later to give the rest. Some client must ask. |
| Let the starter's end close the input at once, and tell the other writers | Nothing is lost unseen, but no command could be fed through `--attach` once its starter had `/dev/null`. |
| Count every `--attach` as a writer | One on a terminal would keep every command from its end of input. Such a client becomes a writer at its first byte. |
| Let a successor use its predecessor's number | The agent would take its input for a repeat, and drop it. |

## Older clients and agents

The new fields are optional, and an older agent ignores them. An older `roost` gives no number, so its starter gets one fixed name and its other clients share a second. Those still share one count.

## What it costs

A viewer that is killed now holds a command up for 30 s, once that has written 1 MiB, since the starter's acknowledgements no longer count for it.
A viewer that inherits a pipe which never ends holds the input open, and needs `</dev/null`.
