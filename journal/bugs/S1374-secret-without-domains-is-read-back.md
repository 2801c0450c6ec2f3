# S1374. A secret that has no `domains` can be read back through a server that echoes it

**State:** open

**Found by:** trying [the stated limits](../decisions/stated-limits.md).

## How it showed

A second token of the project set a rule that sent the secret to a server of its own, and the guest printed the value.

## Cause

By default a secret may go to any domain that a rule names.

## Why it stays

No fix was tried. Requiring `domains` would refuse programs that follow the documents, and E2B's own calls. Filtering answers cannot help, since the server has the value by then.
The likeliest fix is to bind such a secret to the domains of the first rule that uses it. That breaks a program which later sends it to another.

## Known issue

Whoever may set a project's egress rules can learn any of its secrets that has no `domains`, and so can the guest, against `secret-values`. Give every secret its domains.
`testing/blackbox/known-bugs/run S1374` shows it.
