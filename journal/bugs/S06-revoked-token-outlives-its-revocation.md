# S6. A revoked token went on working, through a host without the bucket and in open streams

**State:** fixed

## How it showed

A host that had lost only the bucket accepted a token for as long as that lasted, 78 s after its
revocation in the reproduction. And no revocation, expiry or turning `public` off ended a stream
that was open.

## Cause

A host whose lease has ended hears no gossip and does not scan the index, but it went on believing
its replica, and owners take its word. A request was checked only when it began.

## Fix

- A host believes its replica about tokens only until its lease has not been live for 20 s, and
  again once it has had a live one for 20 s. In between it asks the bucket about each token,
  believes the answer for 20 s, and answers 503 if there is none. A host that has a lease and no
  peers already found revocations by scanning the index.
- The host that a client came to checks each stream, in both directions, once a second, and breaks
  it off if its token has ended and its port is not public. While it cannot tell, it lets nothing
  through. The owner also ends a response that was let in only because its port was public, since
  the first host's replica may lag.

## Tests

`tokens::a_host_that_is_cut_off_in_any_way_accepts_a_revoked_token_for_under_a_minute`, in the
simulator, found the token good on a host without the bucket.
`streams::a_websocket_ends_with_whatever_let_it_in` waited in vain for the first socket to close.
The reproduction on real processes now holds.

## Cost

A host that has been without a lease for 20 s, and cannot reach the bucket, answers 503 to good
machine tokens too, where it used to forward their requests. Its `/healthz` already fails. After
such a time a host reads each token in use from the bucket once or twice more. A stream ends when
its token expires, so a long one needs a token that lasts. Each request with a machine token parses
it twice, and each such or public stream has a timer.
