# S3294. By default, anybody can read `/metrics`

**State:** fixed

**Found by:** a separate review of `a353ee4d`.

## Cause

Without `--admin-listen`, the metrics are served at the main port, with no check. They should need the operator's token there, except from loopback.

## Fix

They need that token now, unless the connection is from a loopback address that is no trusted proxy, and the request has no header that a proxy adds.
The check needs no lease and no look-up, so a host in trouble still shows its metrics.

## Test

`metrics_need_the_operators_token_unless_they_are_read_on_the_hosts_own_computer`

## Cost

A scraper on another computer needs `--admin-listen` or the token, so the promise `health` is narrower than it was.
A proxy on the host's own computer that passes TCP on looks like a local client, unless it is named in `--trusted-proxies` or `--proxy-protocol-from`.
