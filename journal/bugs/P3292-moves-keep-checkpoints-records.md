# P3292. Each move keeps the records of all a machine's checkpoints until the machine is deleted

**State:** open

**Harm:** low

**Found by:** a separate test of `a353ee4d`.

## Cause

A release and a claim are fence entries, which have no `Base` and are never deleted. So each repeats every checkpoint's manifests.

## What was tried

No fix has been tried yet.

## Known issue

Each move of a machine with 200 checkpoints leaves about 320 KiB in the bucket until the machine is deleted, against `collected`. Only space is lost.
`testing/blackbox/known-bugs/run P3292` shows it.
