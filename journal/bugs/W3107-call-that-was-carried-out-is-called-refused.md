# W3107. A call that had been carried out was called refused

**State:** fixed

**Found by:** a separate test of `a353ee4d`.

## How it showed

A client hung up on a command, which ran. Its only audit line said 503. A delete that failed midway got 422. A change whose host was killed before its answer had no line.

## Cause

`while_attended` and `error_of` defaulted to a refusal, and a line was written only once there was an outcome.

## Fix

A call that is cut short is logged as `abandoned`. The agent's `internal` is 502 for a change, but for a full disk and for a command that did not start. A line of intent
is written before a change is sent to a guest. See [the decision](../decisions/verified-callers.md).

## Tests

`a_change_is_logged_before_its_guest_has_it_and_is_not_called_refused_if_its_client_leaves` and
`a_change_that_has_failed_in_the_guest_is_in_doubt_unless_the_agent_has_refused_it`.
