# P706. With `ip_nonlocal_bind`, no guest or webhook reached anything

**State:** fixed

**Found by:** a separate test of outside specifications

**Reproduction:** promised/nonlocal-bind-shuts-every-guest-in

## How it showed

On a host with that setting, every address was refused.

## Cause

An address that could be bound was taken for the host's own.

## Fix

The socket is connected too, which sends nothing, and which the kernel allows only from an address of its own.

## Tests

`a_host_that_may_bind_any_address_refuses_guests_only_its_own`.

## Cost

None.
