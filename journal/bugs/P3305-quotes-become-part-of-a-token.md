# P3305. Quotes in a container's `--env-file` become part of the operator's token

**State:** open

**Harm:** low

**Found by:** a separate test of `a353ee4d`.

## Cause

systemd takes quotes off a value, and Podman and Docker keep them. `tidied` takes them for part of the token.

## What was tried

No fix has been tried yet.

## Known issue

With `ROOST_TOKEN="…"` in an `--env-file`, a host is healthy and gives the operator 401. Leave the quotes out.
`testing/blackbox/known-bugs/run P3305` shows it.
