# H25. Unread bodies outlived their connection, and a stranger filled a host's memory with them

**State:** fixed

**Found by:** a tester of the fix for W21, on `9576bf3d`.

## How it showed

A public machine answered uploads at once, and read none. A client with no token sent 32,000 frames of one byte on each of its connections in
HTTP/2, and hung up. The host grew by 260 MiB for each, and reached 2.1 GiB within seconds, where the attack stopped. It also grew when the client
stayed and the host cut its connections off, and when the host was not the machine's owner. The memory came back after one to two minutes.
If the guest did not answer, the host stayed near 700 MiB. That breaks `floods`.

## Cause

Since [W21](W21-early-answer-cuts-an-upload.md), an upload that has had a 2xx goes on in a task of its own. While that waits for the guest it
does not poll the body, so it does not learn that the connection has ended. The body keeps all of its unread frames. But `serve_http` closes the
connection's account when it returns, so they are no longer charged, and to cut a connection off frees none of them.

## Fix

W21's fix is undone for HTTP/2, since this bug is the worse one. There an upload ends with its response again. In HTTP/1 what is unread stays in the socket, which is bounded.

A better fix would keep a connection charged, and liable to be cut, until `KeptBodies` counts none. That has not been tried.

## Test

`only_an_upload_that_may_go_on_is_kept_after_its_response` failed without the fix. The reproduction on real processes now holds. It is in the history, as the script for H25 of `edffb8ea`.

## Cost

W21 is open again for clients that speak HTTP/2.
