# S1026. `update_network` with only `rules` opened a closed sandbox

**State:** fixed

**Found by:** a separate test of the clients.

## How it showed

A call that was meant to add a key gave the sandbox the whole internet.

## Cause

As in E2B, the call reset every field that it left out.

## Fix

A call that has only `rules` keeps `outbound` and both lists, as `roost egress set --header` does. An empty call still clears everything.

## Test

`test_nothing_widens_what_a_sandbox_reaches_unless_it_is_told_to`

## Cost

This differs from E2B. The lists were read and then written, which gave [S1152](S1152-new-headers-undo-a-narrowed-allow-out.md).
