# S3065. A host that had been cut off sent a secret that had been deleted

**State:** fixed

**Found by:** a separate test of `a353ee4d`.

## How it showed

A machine's host was cut off from its peers and the bucket for 15 s, and a delete of its secret got 204 meanwhile. Requests that the guest made 2 to 8 s later
reached the server with that secret, once the host had claimed the machine again.

## Cause

A host whose lease has ended is not told of a change. But its guest runs on, and its requests were given their headers from the cache at once. Only the finished bytes waited for the gate.

## Fix

A request waits for the gate first, and gets its headers afterwards. Bytes can still be caught between the two. So a connection that has had to wait sets its last headers
again, and is reset unless they come out the same. That covers a replaced secret and changed rules too.

A stamp of the cache's count of changes would have been cheaper. But it changes with every new lease, and so would have reset connections whose secrets were as before.

## Test

`a_request_that_is_made_while_the_gate_is_shut_gets_the_secret_as_it_is_afterwards` and `bytes_that_have_waited_leave_only_if_their_headers_would_still_be_set`.
They call a method that came with the fix, so only the test on real hosts was seen to fail without it.

## Cost

A connection keeps a copy of the headers that were set on it. One that is held back after they have changed is reset, even if they had left before.
