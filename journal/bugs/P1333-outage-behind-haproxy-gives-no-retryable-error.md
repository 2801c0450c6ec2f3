# P1333. Behind the guide's HAProxy, an outage of the bucket gave no error to retry

**State:** fixed

**Found by:** a separate test of the operator's tools.

**Reproduction:** promised/outage-behind-haproxy-gives-no-retryable-error

## How it showed

Every new connection was closed in its handshake, and commands failed at once with "tls handshake eof".

## Cause

Every host's `/healthz` was 503, so HAProxy had no server. The command line took a dropped connection for a wrong URL.

## Fix

While no host is healthy, the guide's settings use any that answers. The command line tries a connection again that was dropped in its handshake.

## Test

`haproxy_with_the_guides_settings_passes_on_the_503_when_no_host_is_healthy`,
`a_connection_that_is_dropped_in_its_handshake_is_tried_again`

## Cost

HAProxy checks each host twice as often. A wrong URL at which connections are dropped fails only after `--retry-s`.
