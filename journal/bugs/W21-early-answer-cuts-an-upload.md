# W21. An upload was cut short, under a 2xx, if its guest answered before it had read all

**State:** fixed

**Found by:** a tester of the clients.

**Attacked:** yes

## How it showed

A server answered 202 at once and stored the body as it came. The client sent 200,000 bytes with no error, and the guest got 50,000.

## Cause

The connection to the guest, and the exchange with a peer, ended when the response did. That aborted the upload.

## Fix

After a 2xx the upload goes on, and keeps its permit. The owner marks the response's end with an empty piece, and ends its stream only
when the upload has ended. The client's host ends the response at that mark, or at its stated length, and keeps the stream in a task.
A body of stated length now ends at its last byte, because hyper follows that with an error if the response has ended first.

The upload is still dropped after any other status, when the guest hangs up, and when no byte of it has moved for one to two minutes.
Otherwise a guest that never reads would be kept awake for ever.

## Test

`a_guest_that_accepts_an_upload_before_reading_it_gets_all_of_it` failed without the fix. It goes through the owner and through a peer.
`an_upload_in_http_2_that_is_accepted_early_reaches_its_guest_whole` does the same in HTTP/2, with a client that hangs up once it has sent all.

## Cost

A streamed 2xx to a request with a body ends in one more short task. No encoding changes. A host of an earlier build does not know the
mark, so through it a response of no stated length ends only when the upload does, and any other still cuts the upload short.

## A body that outlived its response was not charged

**Found by:** a tester of the fix for H19

A public machine answered four uploads at once, and read none. A client with no token went on sending them in HTTP/2, in frames
of one byte. The host grew to 2 GiB in 4 s, where the attack stopped, and the connection was never cut.

The meter ended a stream's charge with its response, which had been the end of its body too. A connection now counts the bodies
that are still kept when their responses begin. While it has any, a stream is charged until its request has ended as well.
What is unread stays in memory even then, and hyper does not say which body is whose. So for each kept body, one of the ended
streams that had the most unread stays charged.

The cost is that such a connection may be charged for more than it holds, until it next reads or writes after those bodies are
gone. `a_body_that_outlives_its_response_is_charged_for_as_long_as_it_is_kept` failed without the fix. The same attack is
now cut off, with the host at under 700 MiB.

That fix still let bodies outlive their connections. [H25](H25-unread-bodies-outlive-their-connection.md) has its correction.
