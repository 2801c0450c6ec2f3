# P2102. The API's `files` took a part of a file for the whole, and a path that was not UTF-8 for another

**State:** fixed

**Found by:** a separate test of the API, before any release had these calls.

## How it showed

A PUT with `Content-Range` replaced the file by that part. `?path=bad%FF` wrote a file whose name had U+FFFD. A plain `exec` whose host was killed left no audit line.

## Cause

The header was ignored, the query was decoded lossily, and the line was written with the answer.

## Fix

The first two get 400. The line is written when the command has begun.

## Tests

`a_bad_call_on_commands_or_files_gets_a_clear_error_and_runs_nothing`, `a_command_is_in_the_audit_log_once_from_when_it_begins`

## Cost

That line says `ok` even if the call later fails.
