# P2222. One command left an audit line for each half MiB of its output

**State:** fixed

**Found by:** a separate test of the audit log, before any release audited commands.

## How it showed

A `roost exec` that wrote 5 MB left 13 lines. The guide says that each command leaves one.

## Cause

The agent's `Acknowledge` was missing from the calls that are too frequent to audit.

## Fix

`Acknowledge` is among those calls.

## Tests

`a_command_is_audited_once_however_much_it_writes`

## Cost

None.
