# L1027. A late `set_timeout` destroyed a paused sandbox

**State:** fixed

**Found by:** a separate test of the clients.

**Reproduction:** lost/set-timeout-destroys-a-paused-sandbox

## How it showed

A sandbox that was to be killed at its timeout was paused. One more `set_timeout` got 204, and the sandbox was deleted while it was shown as paused. A `connect` that could not wake it left such a timeout too.

## Cause

A timeout was set whatever the state of its machine.

## Fix

Such a sandbox lacks a timeout only after a pause, so the record shows that across moves. While it does not run, its owner refuses a new timeout with 422. `connect` wakes it before it gives it one.

A first try went by the machine's status, which says that it is awake until the pause has been committed. The test lost the machine so.

## Test

`a_paused_machine_gets_no_timeout_that_kills_until_it_is_woken`, `a_connect_that_cannot_wake_a_paused_sandbox_gives_it_no_timeout_that_kills`

## Cost

A `connect` to such a sandbox writes its timeout after the wake, and no longer beside it.
