# P3296. Silent connections stall the admin port

**State:** open

**Harm:** low

**Found by:** a separate review of `a353ee4d`.

## Cause

`admin::serve` serves 16 connections at once, and gives each 9 s to send its request.

## What was tried

No fix has been tried yet.

## Known issue

Sixteen connections to `--admin-listen` that send nothing hold up its `/healthz`, `/settled` and `/metrics` for 9 s.
`testing/blackbox/known-bugs/run P3296` shows it.
