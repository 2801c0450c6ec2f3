# P144. Guests could look up no name while the host's first name server was down

**State:** fixed

## How it showed

The host found a name at once through its second server. Every look-up of every guest failed, after 10 to 20 s.

## Cause

The host read one server from `/etc/resolv.conf`, once.

## Fix

The file is read for each look-up. Each server is asked when the one before it has failed, has said that it cannot help, or has been silent for 1 s. The order is kept, since a private first server may know names that a public second one denies.

## Tests

Those of `crates/vm/qemu/src/net/names.rs`.
