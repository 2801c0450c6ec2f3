# L3283. Polling a command's output can fail its `exec` in a move

**State:** open

**Found by:** a separate test of `a353ee4d`.

## Cause

Every reader of the API attaches by `Attach::at`, which `Commands::attach` takes for the successor of the command's starter. So a poll that reaches the new host first
ends the wait for the `exec`.

## What was tried

No fix has been tried yet.

## Known issue

If another client polls `…/output` while the machine moves, the `exec` of a command that prints much can get 502, with no output and no exit code. That is against
`exec-follows`.
`testing/blackbox/known-bugs/run L3283` shows it.
