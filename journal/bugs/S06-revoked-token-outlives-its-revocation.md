# S6. A revoked token went on working, through a host without the bucket and in open streams

**State:** fixed

**Found by:** the directed faults that were aimed at `8c13f9e`.

**Attacked:** by reading

## How it showed

A host that had lost only the bucket accepted a token for as long as that lasted, 78 s after its
revocation in the reproduction. And no revocation, expiry or turning `public` off ended a stream
that was open.

## Cause

A host whose lease has ended hears no gossip and does not scan the index, but it went on believing
its replica, and owners take its word. A request was checked only when it began.

## Fix

- A host believes its replica about tokens only until its lease has not been live for 20 s, and
  again once it has had a live one for 20 s. In between it answers 503 while it has no lease. With
  one, it asks the bucket about each token, and believes the answer for 20 s. A host that has a
  lease and no peers already found revocations by scanning the index.
- It never reads a token twice, as `token-expiry` says. A host that kept its lease through an outage,
  and heard most of the fleet all along, has missed no gossip and believes its replica again at once.
  Any other holds a request whose token it has read before, until the 20 s are over or gossip brings
  the revocation.
- The host that a client came to checks each stream, in both directions, once a second, and breaks
  it off if its token has ended or, if it had none, its port is no longer public. While it cannot
  tell, it lets nothing through. The owner also ends a response that was let in only because its
  port was public, since the first host's replica may lag.

## Tests

`tokens::a_host_that_is_cut_off_in_any_way_accepts_a_revoked_token_for_under_a_minute`, in the
simulator, found the token good on a host without the bucket.
`streams::a_websocket_ends_with_whatever_let_it_in` waited in vain for the first socket to close.
`tokens::a_host_does_not_read_a_token_again_after_each_long_outage` and
`tokens::a_host_that_loses_its_lease_twice_reads_a_token_once_and_misses_no_revocation` needed the
bucket a second time. The reproduction on real processes now holds.

## Cost

A host that has been without a lease for 20 s answers 503 to good machine tokens too, where it used
to forward their requests. Its `/healthz` already fails. If it lost that lease, or its peers too, a token that it had read before gets 503
there for up to 20 s more. It remembers 65,536 such tokens, and then begins again. A
stream ends when its token expires, so a long one needs a token that lasts. Each request with a
machine token parses it twice, and each such or public stream has a timer.

## Attempts to break it

Made separately from the fix. Three things broke, and were mended.

- A WebSocket was opened with a token on a public machine, through a host that then lost the bucket.
  The machine was made private and the token revoked, and the socket still echoed after 56 s. That
  host's replica said `public`, and the owner had seen a token. A stream that came with a token now
  ends with it, on a public port too.
  `streams::a_websocket_that_came_with_a_token_ends_with_it_though_the_machine_seems_public` waited
  in vain without that.
- A request that was waiting for its answer was not cut. It now gets 502, as it does if its host
  cannot tell. `streams::a_request_that_waits_for_its_answer_ends_with_whatever_let_it_in` ran to
  the deadline without that.
- The fix had brought a bug. In a long outage a request with a machine token waited 9 s for the
  bucket, where it had been refused at once. A host with no lease now asks nothing.
  `tokens::a_token_is_refused_at_once_in_a_long_outage_and_works_as_soon_as_that_ends`, in the
  simulator, was held for 10 s without that.

These held on real processes. The owner ended a socket with no token whose first host's replica was
frozen; the project has no test of that. A socket with a token outlived an outage of 43 s. A
revocation whose host was cut off, and was then destroyed, reached the others within 40 s.
