# P3306. A PROXY header that is `LOCAL`, and has a family but no addresses, is refused

**State:** open

**Harm:** low

**Found by:** a separate test of `a353ee4d`.

## Cause

`read_client` parses the addresses before it looks at the command.

## What was tried

No fix has been tried yet.

## Known issue

With `--proxy-protocol-from`, a host drops a balancer's own check if its `LOCAL` header names a family and has no addresses. No balancer is known to send that.
`testing/blackbox/known-bugs/run P3306` shows it.
