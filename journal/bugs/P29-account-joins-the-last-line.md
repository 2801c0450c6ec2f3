# P29. An imported image whose `/etc/passwd` lacked its last newline had no `user`

**State:** fixed

**Found by:** a tester of the operator's tools, on `821b80c3`.

**Attacked:** by reading

## How it showed

The new account was joined to the file's last line, which spoilt both, and commands ran as root.

## Cause

Init appended to the account files without looking at how they ended.

## Fix

It ends their last line first. An image that was imported before keeps its spoilt line, and must be imported again.

## Tests

`an_account_gets_a_line_of_its_own` failed without the fix.

## Cost

None.
