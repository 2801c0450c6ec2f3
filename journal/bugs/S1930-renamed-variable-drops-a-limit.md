# S1930. A script that gave a limit in a variable ran without that limit

**State:** fixed

**Found by:** a separate test of the fix for [S1821](S1821-hosts-setting-opens-a-proxy.md), which caused it. No release had it.

## How it showed

With `ROOST_ALLOW=a.test`, `roost create NAME --outbound` made a machine that could reach everything, where `51536816` made one that could reach `a.test`. Likewise a project got no quota,
and `roost ls` listed every project's machines. Each command printed a warning, and exited with 0.

## Cause

The variables had been renamed, and nobody reads a script's warnings.

## Fix

A command refuses to run if such a variable is set for a flag that takes a value, unless the flag or its new variable is given too. A switch such as `ROOST_FORCE` still gets a warning, since a call does less without it.

## Test

`a_call_is_refused_rather_than_made_without_the_limit_in_an_unread_variable`

## Cost

A script that has not renamed its variables stops with an error that gives the new name.
