# P3299. A waiting request can run seconds after its client has closed

**State:** fixed

**Found by:** a separate test of `a353ee4d`.

## How it showed

A host notices up to 4 s late that a client of HTTP/1.1 has closed, and may give the guest its request meanwhile, against `x-backlog`. So an overloaded guest works for
clients that have gone. A reset is noticed at once.

## Cause

`HalfClosable` probed a closed connection only after 2 s, and looked for the reset 2 s later. While a body was unread, hyper did not read the socket, so nothing saw a close or a reset at all.

## Fix

The probe goes out as soon as the end is seen, and the host looks for the reset after 2 ms, and then ever less often. While a body is unread, the socket's state is read four times a second.

## Tests

`a_request_is_dropped_soon_after_its_client_has_closed_even_with_an_unread_body`

## Cost

A client that shuts down its sending half over 0.25 s after its request gets the first byte of its response at once, and no longer after 2 s. One that closes sooner is still presumed to be there.
A close that waits behind more of a body than the sockets hold cannot be seen.
