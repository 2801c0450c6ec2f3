# S3293. A host behind a translated address, as on EC2, starts without TLS

**State:** fixed

**Found by:** a separate review of `a353ee4d`.

## Cause

A host asks for TLS only if it sees a public address of its own. It should ask on any address but loopback.

## Fix

On any address but loopback, a host needs `--tls-cert` or `--encrypted-elsewhere`. The table of private ranges is gone, and so is the listing of the computer's addresses.
The chart refuses to render with neither, so that an upgrade fails before it has restarted a host.

## Test

`neither_it_nor_a_host_accepts_plain_http_from_other_computers_unless_told`

## Cost

Hosts that serve plain HTTP on a private network need `ROOST_ENCRYPTED_ELSEWHERE=true` before they are upgraded.
