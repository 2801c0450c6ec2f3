# S3293. A host behind a translated address, as on EC2, starts without TLS

**State:** open

**Harm:** high

**Found by:** a separate review of `a353ee4d`.

## Cause

A host asks for TLS only if it sees a public address of its own. It should ask on any address but loopback.

## What was tried

No fix has been tried yet.

## Known issue

A host at a private address serves plain HTTP unless it is given a certificate. If a public address is translated to that one, tokens cross the internet in the clear.
Give every such host `--tls-cert`.
`testing/blackbox/known-bugs/run S3293` shows it.
