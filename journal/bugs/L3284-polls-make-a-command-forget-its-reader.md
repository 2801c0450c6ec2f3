# L3284. Many polls make a command forget a reader that is away

**State:** open

**Found by:** a separate test of `a353ee4d`.

## Cause

A command remembers 64 absent clients, and each poll is one. `Clients::depart` drops the oldest, and keeps those that have said that they are leaving.

## What was tried

No fix has been tried yet.

## Known issue

If others poll `…/output` over 64 times while a `reader` is away, the command no longer keeps that reader's output for 30 s, against `x-exec-events`.
`testing/blackbox/known-bugs/run L3284` shows it.
