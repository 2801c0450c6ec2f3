# H15. On a throttling bucket, a dead host's machine never answered once its rescue had begun

**State:** fixed

**Found by:** a tester of the core, on `6a99c521`.

**Attacked:** by reading

## How it showed

A host began to take a dead host's machine over in the background, and then volume writes came to use all of the bucket's
100 calls a second. Every request for that machine got 503 for as long as the load lasted, which was 92 s.

## Cause

A rescue chose `Background` if no message was waiting at that moment. Its reads, its claim and the claim of its volume kept
that class, which got no turn, while the requests that came later waited in the mailbox.

## Fix

`Background` has a share ([L26](L26-busy-volumes-starve-flushes.md)), but a request should not depend on so small a one. A
rescue's read is now dropped as soon as a message arrives, and made again as `Waiting`. A claim cannot be dropped, so the
claims of a machine and of its volume are always `Waiting`.

## Tests

`a_request_is_not_held_up_by_a_claim_that_began_in_the_background` and
`a_request_is_not_held_up_by_the_reads_of_a_takeover_in_the_background` failed without the fix. The share alone is enough
to pass them, since few background calls queue there.

## Cost

A rescue's claims compete with requests. A host has at most 32 rescues under way, begins none while takeovers or cold wakes
are queueing, and gets to a claim only at the pace of its background reads.
