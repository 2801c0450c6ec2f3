# W3288. A script's `exit` under `set -e` gives 1 in an account that has Debian's `.bash_logout`

**State:** open

**Harm:** high

**Found by:** a separate test of `a353ee4d`.

## Cause

`Program::of_script` runs `bash -l -c`, so `exit` runs `~/.bash_logout`. Debian's calls `clear_console`, which fails.

## What was tried

No fix has been tried yet.

## Known issue

In an account that `useradd -m` has made, a `script` that calls `exit` under `set -e` gets the exit code 1, whatever it gave. That is against `x-exec-result`. Delete the
account's `.bash_logout`.
`testing/blackbox/known-bugs/run W3288` shows it.
