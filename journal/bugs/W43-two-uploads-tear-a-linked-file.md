# W43. Two uploads at once tore a file that has a hard link, and an upload dropped set-id bits

**State:** fixed

**Found by:** a tester of the clients, on `821b80c3`.

**Attacked:** yes

## How it showed

Two uploads to one such file both got 200. In 23 of 300 rounds the file was then a mixture of both, with zeros in it.
Apart from that, a file of mode 6755 had mode 755 after its owner had uploaded to it.

## Cause

A file that must keep its inode is overwritten in place, and nothing ordered two such copies. A download during one was a mixture too.
The bits were cleared by `fchown`, which does so even if the owner stays the same.

## Fix

The agent has a lock for each inode that it is transferring. Overwrites take turns, and a download begins between them. A download
that an overwrite overtakes breaks off, short of its stated length. Making the upload wait instead would let a client that does not read block it for ever.

The owner is changed only if it differs. An upload that does change it still clears the bits, since it would otherwise make a
program run as someone else.

## Tests

`two_uploads_that_overwrite_one_file_take_turns`, `a_download_gives_one_version_of_a_file_or_fails` and
`an_upload_by_a_files_owner_keeps_its_set_id_bits` all failed without the fix.

## Cost

A download that is overtaken must be repeated. Images must be made again.
