# P1315. A restarted service lacked the variables for the fleet's certificate

**State:** fixed

**Found by:** a separate test of the clients.

**Reproduction:** promised/restarted-service-lacks-the-trust-variables

## How it showed

A machine with a service was given a header. The service was started again, and had no `NODE_EXTRA_CA_CERTS` until a boot.

## Cause

The variables went into the command only if the machine had headers when that was declared.

## Fix

Otherwise the command now begins with a test for `/run/roost/trusted`, which the host writes after the certificate. So each start decides anew, with any init.
To declare the command again would have stopped a running service at a change of headers.

## Test

e2e `a_service_has_the_trust_variables_from_its_first_start_after_its_machine_got_headers`

## Cost

`ps` shows that test in the service's shell. A service that an earlier build declared gets it at `service rm` and `service set`, or at a boot.
