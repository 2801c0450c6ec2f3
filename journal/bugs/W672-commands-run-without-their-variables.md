# W672. Commands ran without the variables that could not be decrypted

**State:** fixed

**Found by:** a separate test of stated limits.

**Reproduction:** wrong/commands-run-without-their-envs

## How it showed

After an import into a fleet with another cluster key, `echo $WORK/` printed `/` and exited with 0.

## Cause

Such variables were left out by design, with a line in the host's log.

## Fix

The command is refused with `damaged`, and the message says how to mend it.

## Test

`variables_whose_key_is_lost_are_refused_until_a_running_host_puts_it_back`, in `crates/server/host/src/secrets/keyring/tests.rs`.

## Cost

A sandbox whose key is gone for good runs no command until it is copied with new variables.
