# L3285. A flood of new commands keeps running ones from following a move

**State:** open

**Found by:** a separate test of `a353ee4d`.

## Cause

Inferred: attaching again shares a lane with the starts of new commands (`GuestPool::lane`), and is refused as they are until `RETURN_TIMEOUT` is over.

## What was tried

No fix has been tried yet.

## Known issue

If a machine moves while hundreds of callers ask it for commands, some that had begun get 502 with no output or exit code, against `exec-follows`. The SDKs raise
`NotFound`.
`testing/blackbox/known-bugs/run L3285` shows it.
