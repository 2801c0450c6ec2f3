# W120. A fork had its parent's name in an `/etc/hosts` that `sed -i` had edited

**State:** fixed

**Found by:** a check from outside, on `90e4309c`.

## How it showed

The fork could not resolve its own name, and every `sudo` complained.

## Cause

`sed -i` puts a plain file in the place of init's link, and init looked only at the file that the link had pointed to.

## Fix

Before each sync, and so before each fork, init looks whether `/etc/hosts` is a plain file, and notes on the disk which name it has. A rename then changes that name in it, at a resume or at a boot.
A machine whose link is still there reads and writes nothing more than before.

To put the link back was considered, but that races with an editor's next change. A bind mount makes `sed -i` fail.

It takes a new image, since a machine keeps its init.

## Tests

`reboot::forks_have_their_own_names_in_a_hosts_file_that_an_editor_has_replaced`.
