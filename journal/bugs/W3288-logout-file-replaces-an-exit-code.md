# W3288. A script's `exit` under `set -e` gives 1 in an account that has Debian's `.bash_logout`

**State:** fixed

**Found by:** a separate test of `a353ee4d`.

## How it showed

In an account that `useradd -m` had made, `set -e; exit 0` and `set -e; exit 3` both gave 1.

## Cause

`Program::of_script` runs `bash -l -c`, so `exit` runs `~/.bash_logout`. At the first level of shells Debian's calls `clear_console`, which fails.

## Fix

The owner gives every command `SHLVL=1`, unless its machine or its call says otherwise. Its shell is then at the second level, where that file does nothing. This covers MCP, E2B's SDKs and older agents too.
SSH is left out, since bash reads `.bashrc` for a remote command only at the first level.

## Test

`a_scripts_exit_code_is_its_own_in_an_account_that_has_debians_logout_file`.
