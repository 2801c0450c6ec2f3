# W59. `roost exec` exited with 0 though its input was lost, if another client had attached

**State:** fixed

**Found by:** a tester of the clients, on `6fecece0`.

## How it showed

A pipe that was slow to begin fed `cat > dump`. Before its first byte a script looked at the command with `roost exec --attach`, whose own input was `/dev/null`.
The file stayed empty, and the first `exec` exited with 0.

## Cause

Every `exec` sends the end of its input, and the agent closed the pipe at the first that came. The fix for W1 told the other client so only if that had given a byte already.

## Fix

[Every `roost exec` has a name](../decisions/named-clients.md). A command's input is a pipe with several writers, and ends with the last of them. An SDK's `close_stdin` still closes it at once.
If the command then exits with 0, each writer that had not ended gets `data_loss` in place of that end.

## Tests

- `linux::working::an_attached_pipe_holds_the_input_open_and_is_told_if_an_sdk_closes_that`, which replaces the script that showed the bug
- `no_writer_is_told_of_a_success_if_an_sdk_has_closed_the_input_before_it` and `the_input_ends_with_its_last_writer_whichever_that_is`, in `roost-agent`
- `a_viewer_ends_the_input_only_once_the_starter_has_gone_and_that_is_told`, `a_viewer_that_has_gone_ends_the_input_only_if_it_comes_back_and_asks_again` and
  `the_input_stays_open_for_the_starters_successor_whatever_a_viewer_asked_before`, in `roost-agent`, with clients that give their names and with older ones

## Cost

It needs a new image and a new `roost`. An `--attach` whose input is a pipe that never ends keeps the command's input open for as long as it is attached.
