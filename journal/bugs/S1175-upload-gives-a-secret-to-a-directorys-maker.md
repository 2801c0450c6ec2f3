# S1175. An upload gives a private file to the account that made its directory and its name

**State:** open

**Found by:** reading the fix of S1090.

## How it shows

`nobody` makes `/volume/keys`, and an empty file in it. `roost cp` of a file of mode 600 onto that name succeeds, and `nobody` can read the copy.
A copy to a new name there stays private, and on `4f9b157d` this one did too. The fix of W822 brought this, and it is what [S1090](S1090-cp-gives-a-secret-to-whoever-made-the-name.md) has left.

## Cause

Every account can make a directory at the top of `/volume`. But `may_be_planted` in `crates/guest/agent/src/files/transfer.rs` trusts the files in it, so the copy keeps their owner.

## Why it stays

Such a directory looks like a service's data, whose owner must stay (W822). `a_copy_gives_nothing_to_an_account_that_has_made_its_name` demands that of
`/volume/service/key`, so a fix must change that test too. None has been tried.

## Known issue

`roost cp` onto a file in another account's directory under `/volume` leaves that account as its owner, even if the source is private. Any account can make such a directory and file beforehand, and then read the copy.
`testing/blackbox/known-bugs/run S1175` shows it.
