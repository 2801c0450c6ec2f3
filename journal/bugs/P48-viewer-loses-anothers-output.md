# P48. After another client had attached and left, `roost exec` lost output in a move

**State:** fixed

**Found by:** a tester of the clients, on `6fecece0`.

## How it showed

Somebody looked at a command with `roost exec --attach PID | head -1`. Later the machine moved while the first `exec` was stopped, and the command wrote 3 MB.
That `exec` failed with "that part of the command's output is not kept".

## Cause

A command had one record for all its clients. When one said that it was leaving, the command waited for no other whose stream broke, however much later. One client's acknowledgement also counted for all.

## Fix

[Every `roost exec` has a name](../decisions/named-clients.md), and a command keeps a record for each. The first fix gave one only to the `exec` that had started the command.

## Tests

In `roost-agent`:

- `output_is_kept_for_a_viewer_that_is_behind_another`, which was the expected failure
- `output_is_kept_for_the_starter_whatever_a_viewer_has_said`
- `output_is_kept_for_a_viewer_though_another_has_left`
- `a_successor_takes_the_place_of_the_client_that_it_names_and_of_no_other`

## Cost

It needs a new image and a new `roost`. After any `exec` that was killed, a command that writes over 1 MiB waits out the 30 s for it, even if another is reading.
