# W816. A login shell overwrote the `PATH` in a sandbox's `envs`

**State:** fixed

**Found by:** a separate test of public reports.

**Reproduction:** reported/sandbox-path-is-overwritten

## How it showed

E2B's SDKs run every command in a login shell, which had Debian's `PATH`.

## Cause

The script that brings a `PATH` past `/etc/profile` was written only for an image that had a `PATH` of its own.

## Fix

Every image gets the script, and every command with its own `PATH` gets `ROOST_PATH`.

## Test

`linux::commands::a_login_shell_keeps_the_path_of_its_sandbox_or_its_command`

## Cost

A `PATH` that lacks the system's directories now has effect too. Images must be made again to get the fix.
