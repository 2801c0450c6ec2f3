# W18. After a change of cluster key, a large fleet that started afresh gave good tokens 401

**State:** fixed

**Found by:** a tester of the operator's tools, on `6a99c521`.

**Attacked:** yes

## How it showed

With 16,000 tokens, a new key and a restart of every host, healthy hosts refused 9 good tokens of 100 for some seconds. A client does not repeat a 401.

## Cause

A token that the replica lacks is looked up only if its tag is good, and the tag was made with the cluster key.

## Fix

The tag is made with the fleet's identity, which is random, is kept only in the bucket and never changes. The tag still grants nothing.

## Tests

`a_token_keeps_its_tag_when_every_secret_of_its_fleet_is_changed` failed without the fix.

`calls_that_wait_for_their_token_to_be_looked_up_end_when_their_client_hangs_up` needs a token with a good tag that is on no
record. It now takes that from a fleet in format 2, and demands what it did.

## Cost

This is part of format 3. A token that was made in an older format keeps the old weakness until it expires.
