# P3010. During an upgrade, a command that enters a full host waits 24 s for a failover

**State:** open

**Harm:** low

**Found by:** a separate test of the fix of L3100, which caused it. That bug lost memory, so the fix stays.

## Cause

A host of format 7 would wake a machine for a request that it then refuses for its epoch. So until the format has risen, the host that such a request enters takes the orphan itself
(`spare_from_older_host`), and a full one cannot.

## What was tried

No fix has been tried yet.

## Known issue

While a fleet is still at format 7, a command or a file call with `Roost-If-Epoch` that enters a host with no free slot gets 503 for a dead host's machine, until that is rescued after some 20 s. Any other host serves it in time.
`testing/blackbox/known-bugs/run P3010` shows it.
