# H25. Unread bodies outlived their connection, and a stranger filled a host's memory with them

**State:** open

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

None was tried. A cut could end the uploads that the connection has left behind. A connection that ends by itself could stay charged, and
liable to be cut, until `KeptBodies` counts none. Its uploads must not simply be dropped, since a client may hang up once it has sent a whole body.

## Test

`testing/blackbox/known-bugs/H25-unread-bodies-outlive-their-connection.py` is expected to fail.
