# P384. A starting host leaves no audit line for a project's call

**State:** open

**Found by:** the mix `projects-moves` of [the check from outside](../runs/outside-checks.md#4f9b157d).

## Known issue

A project's call that gets 503 "this host is starting" is not in the audit log. Such a call has had no effect.
`testing/blackbox/known-bugs/run P384` shows it.

## What has been tried

The operator's calls did get their lines then, in 9 of 9 tries. The host probably cannot yet check a project's token.
