# P3152. The SDKs took a slow upload for a silent host, and stayed with a silent one

**State:** fixed

**Found by:** a separate test of `a353ee4d`.

## How it showed

Thirty uploads on a slow link were cut and begun again for minutes. One after a move never heard its 409. A host that stalled in a stream cost 40 s.

## Cause

The time limit was on a whole upload. Only a failure before the answer's head turned the client to another host.

## Fix

One function owns each try to its end, and times silence: see [the decision](../decisions/late-tries-and-lives.md). After an upload that got no answer the epoch is checked.

## Test

`python_keeps_each_object_to_one_history_and_voids_the_tries_that_it_gives_up` and `typescript_keeps_each_object_to_one_history_and_voids_the_tries_that_it_gives_up`

## Cost

Node.js asked for the host's health every 5 s while an upload was unanswered, until [P3162](P3162-upload-waits-for-a-frozen-host.md).
