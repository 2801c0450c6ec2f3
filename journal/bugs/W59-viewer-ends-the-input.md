# W59. `roost exec` exited with 0 though its input was lost, if another client had attached

**State:** partly fixed

**Found by:** a tester of the clients, on `6fecece0`.

**Attacked:** yes

## How it showed

A pipe that was slow to begin fed `cat > dump`. Before its first byte a script looked at the command with `roost exec --attach`, whose own input was `/dev/null`.
The file stayed empty, and the first `exec` exited with 0.

## Cause

Every `exec` sends the end of its input, and the agent closed the pipe at the first that came. The fix for W1 told the other client so only if that had given a byte already.

## Fix

The agent now knows the `exec` that started a command, which names it by its tag where every other names it by its process id. Another `exec`'s end of input takes effect only once that one
has said that it is leaving, or has had no stream for 30 s. An `--attach` with `--offset`, as after a suspend, takes its place at once if it has no stream (`crates/guest/agent/src/commands/mod.rs`).

Input that finds the pipe closed by any client but the one that started the command now fails with `data_loss`, even at its first byte. An SDK's `close_stdin` still closes the pipe at once.
If the command then exits with 0, the `exec` that started it gets `data_loss` in place of that end. No message has changed.

## Tests

In `roost-agent`:

- `a_viewer_ends_the_input_only_once_the_starter_has_gone_and_that_is_told`
- `the_input_ends_at_once_for_the_starter_or_if_that_has_left_or_is_replaced`
- `the_starter_is_told_of_no_success_if_an_sdk_has_closed_the_input_before_it`

## Cost

It needs a new image. After an `exec` that was killed, the end of an `--attach`'s input can be up to 30 s late. While the first `exec` is attached with its input open, as on a terminal, an `--attach` cannot end the input.

If another client does close the input first, the first `exec` fails, even if it had no more to give.

## What the fix broke, and what it missed

A tester of the fix, on `ead9dcb8`, found that a viewer's end of input still took effect long after that viewer had gone:

- The first `exec` was stopped for over 30 s during a move. It then failed, though its command had succeeded and had never read its input.
- After a suspend, the `--attach --offset` that `exec` advised set off the viewer's end of input. It exited with 0, and the command had got nothing.

An end of input that is put off now lapses with the streams that other clients had when it came, and an `exec` sends it again with each new stream. It also lapses when an `--attach --offset` takes the first `exec`'s place,
and the input then ends with that client's. The agent cannot tell which stream is whose, so if two viewers were attached at the time, it holds until both have gone.

The tests are `a_viewer_that_has_gone_ends_the_input_only_if_it_comes_back_and_asks_again` and `the_input_stays_open_for_the_starters_successor_whatever_a_viewer_asked_before`.
The viewer in the first of the earlier tests now has a stream, as a real one has.

A tester of this correction found a hang. An `--attach` had given the command all its input, and a look with `--offset` then cancelled the end of that for good. A successor now cancels it only if its client gave no input.
`but_it_ends_for_a_client_that_has_fed_the_command_and_is_still_there` failed without that. This last change has not been attacked.

## What is left

A client that feeds a command through `--attach` has no such protection. If another client closes the input, and the command ends before the next byte, it exits as the command did.
`testing/blackbox/known-bugs/W59-sdk-ends-the-input.py` shows it.

The agent cannot tell that client's stream from the stream of the one that closed the input. That would need a new field in a message, or one more call after every command whose input is still open. Neither has been tried.

## Known issue

`roost exec --attach` can exit as its command does, though its input was lost, if another client closes that input and
the command ends before the next byte. The `exec` that started the command fails in that case.

Shown by `testing/blackbox/known-bugs/W59-sdk-ends-the-input.py`.
