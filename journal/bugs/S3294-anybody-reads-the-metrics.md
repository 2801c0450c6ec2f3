# S3294. By default, anybody can read `/metrics`

**State:** open

**Harm:** low

**Found by:** a separate review of `a353ee4d`.

## Cause

Without `--admin-listen`, the metrics are served at the main port, with no check. They should need the operator's token there, except from loopback.

## What was tried

No fix has been tried yet.

## Known issue

Whoever reaches a host can read its metrics, which name no machine. Give it `--admin-listen`, at a private address.
`testing/blackbox/known-bugs/run S3294` shows it.
