# P917. `roost exec` took 30 s to say that a variable could not be decrypted

**State:** fixed

**Found by:** a separate test of sandboxes' variables.

## How it showed

The message came only once the time for retries had passed.

## Cause

The command line and MCP's tools repeated every 503, and so `damaged` too, which lasts until an operator acts.

## Fix

They report `damaged` at once.

## Test

`linux::headers::a_sandboxs_environment_is_encrypted_and_a_fleet_without_its_key_loses_only_that`, with hours for retries.

## Cost

None.
