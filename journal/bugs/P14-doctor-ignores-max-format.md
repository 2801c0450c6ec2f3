# P14. `roost doctor` passed a host whose `ROOST_MAX_FORMAT` kept it from starting

**State:** fixed

**Found by:** a tester of the operator's tools, on `6a99c521`.

**Attacked:** yes

## How it showed

The fleet was in format 3, and the host's environment still had `ROOST_MAX_FORMAT=2` from an upgrade. The doctor exited with 0, and the host with 1.

## Cause

The doctor did not read that setting.

## Fix

It does, and checks the fleet's record by it.

## Test

`it_fails_a_host_that_is_held_below_the_fleets_format` failed without the fix.

## Cost

None.

## Other settings that stop a host

**Found by:** a tester of the operator's tools, on `821b80c3`.

The doctor also passed a wildcard in `ROOST_DOMAIN`, a ride-out of 60 s, an outbound range with no length, one address for both ports, and a cache that was a link
to nowhere. It now gives the environment to the host's own parser, holds the first port while it tries the second, and does not look past a broken link.
`it_fails_whatever_else_in_the_environment_would_stop_a_host` failed without that.
