# P2100. A program that pip had installed was not found

**State:** fixed

**Found by:** a separate test, which used Roost as a platform engineer would.

**Reproduction:** gaps/installed-tool-is-not-found

## How it showed

In `base`, `pip install pytest && pytest` ended with 127. `npm install -g` got EACCES.

## Cause

As `user`, pip puts programs in `~/.local/bin`, which was on no `PATH`: the home has no `.profile`. Debian's npm installs in `/usr/local`, which is root's.

## Fix

An account under `/home` has `~/.local/bin` and `~/.npm-global/bin` on its `PATH`. In `base`, `/etc/npmrc` makes the latter npm's prefix, and root's is a link to `/usr/local`.

To let `user` write in `/usr/local` would give it root in an image that has removed its `sudo`. A prefix in `~/.npmrc` or in the environment makes nvm refuse to work.

## Tests

`a_program_is_found_where_pip_or_npm_puts_it_and_not_by_root`, and `test_base.py` for npm itself.

## Cost

A machine gets the `PATH` at its next boot. npm's part needs a new `base`, from a new download of Debian's packages.
