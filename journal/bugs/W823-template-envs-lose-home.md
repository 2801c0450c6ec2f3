# W823. `$HOME` was empty in a template's `set_envs`

**State:** fixed

**Found by:** a separate test of the clients.

**Reproduction:** wrong/template-envs-lose-home

## How it showed

`$HOME/.cargo` became `/.cargo`. Two backslashes became one.

## Cause

A value was read as a Dockerfile's word. E2B expands it in a shell of root's.

## Fix

A template's words know root's `HOME`, `USER`, `LOGNAME`, `PWD` and `SHELL`, and keep two backslashes.

## Test

`templates_get_the_settings_and_files_that_they_were_written_for`.

## Cost

None.
