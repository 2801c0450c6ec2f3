# P3016. A quiet tunnel is reset if new connections to its host are dropped

**State:** open

**Harm:** low

**Found by:** a separate test of the fix of H3252, which caused it. That bug hung a tunnel for ever, so the fix stays.

## Cause

`Tunnel::carry` believes its probe of the host, though the tunnel's own keep-alives are answered.

## What was tried

No further fix has been tried yet.

## Known issue

If a firewall or a full NAT drops new connections to a host for some 20 s, `roost proxy` and `roost ssh` reset their quiet tunnels to it.
`testing/blackbox/known-bugs/run P3016` shows it.
