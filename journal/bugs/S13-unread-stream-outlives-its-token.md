# S13. A revoked token's stream went on holding its machine while its client read nothing

**State:** fixed

**Found by:** a tester of the clients, on `f9b1cd6e`.

**Attacked:** yes

## How it showed

A tenant attached to a command and stopped reading. After its token was revoked the command stayed blocked and the machine awake, for the 90 s that were watched.
No new data reached the client. That broke `token-scope`.

## Cause

The token was checked only when the stream was polled, and a stream whose client has no room is not.

## Fix

A task checks it apart from the polling, and drops the stream once the access has ended.

## Tests

`streams::a_download_that_is_not_being_read_ends_with_its_token` failed without the fix.

## Cost

One more small task for each stream that came with a machine token or with none.
