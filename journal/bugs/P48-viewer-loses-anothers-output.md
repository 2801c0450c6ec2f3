# P48. After another client had attached and left, `roost exec` lost output in a move

**State:** partly fixed

**Found by:** a tester of the clients, on `6fecece0`.

**Attacked:** yes

## How it showed

Somebody looked at a command with `roost exec --attach PID | head -1`. Later the machine moved while the first `exec` was stopped, and the command wrote 3 MB.
That `exec` failed with "that part of the command's output is not kept".

## Cause

A command had one record for all its clients. When one said that it was leaving, the command waited for no other whose stream broke, however much later. One client's acknowledgement also counted for all.

## Fix

The `exec` that started the command has a record of its own: what it has acknowledged, and until when it is expected back (`crates/guest/agent/src/commands/output_log.rs`).
[W59](W59-viewer-ends-the-input.md) says how the agent knows it. Among the other clients, one's leaving covers only a stream that ends within 2 s.

## Tests

In `roost-agent`:

- `output_is_kept_for_the_starter_whatever_a_viewer_has_said`
- `output_is_kept_for_a_viewer_though_another_has_left_earlier`

## Cost

It needs a new image. After an `exec` that was killed, a command that writes over 1 MiB waits out the 30 s for it, even if an `--attach` is reading. With `--offset` it does not.

## What is left

Clients of `--attach` still share one record, since an acknowledgement does not say whose it is, and to add that would change a message. So the slower of two can fail when its stream breaks, and so can one
whose stream breaks just as another leaves. It is told. `known_bug_output_is_kept_for_a_viewer_that_is_behind_another` shows the first.

## Known issue

Two clients of `roost exec --attach` on one command share one count of the output that has arrived. The slower can fail
when its stream breaks, and is told that its output is not kept. The `exec` that started the command has a count of its
own.

Shown by `known_bug_output_is_kept_for_a_viewer_that_is_behind_another`.
