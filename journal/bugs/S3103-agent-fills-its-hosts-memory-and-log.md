# S3103. Root in a guest could fill its host's memory and its log

**State:** fixed

**Found by:** a separate test of `a353ee4d`.

## How it showed

A program in the agent's place left a message of 16 MiB unfinished for each of 100 commands, and took its host from 17 to 1,667 MiB. With errors of
1 MB, 70 calls added over 400 MB to the log.

## Cause

Only answers of one message were charged, and only in the API's calls. Streams, errors and MCP's tools were not. The log limited the number of lines, and not their length.

## Fix

All that the API and MCP gather from an agent passes `agent-client/src/intake.rs`, which asks the call's account for room as the bytes come, and cuts
an error to 2 KiB. The log keeps 512 bytes of any error or path, whichever way the request came. See [the decision](../decisions/verified-callers.md).

## Tests

`an_agents_long_messages_are_charged_and_its_long_errors_are_cut_short`, and `a_stream_may_be_endless_but_none_of_its_messages_may_outgrow_its_room`.
