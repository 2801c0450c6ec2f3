# H1375. One object that the store throttles for ever keeps a restarted fleet unhealthy

**State:** fixed

**Found by:** trying [the stated limits](../decisions/stated-limits.md).

**Attacked:** yes

A store that was only busy broke it (W1932).

## How it showed

A store answered `SlowDown` to every read of one machine's objects. A lone host that was started on it was not healthy after 60 s.
Its lists got 503, though it gave another machine's status.

## Cause

`Fence::unless_store_fails_it` passes over an object that keeps failing, but takes `SlowDown` for a busy store. That is what H9b left.

## Fix

A store throttles by prefix, so after a wipe many sound logs look the same for up to a minute, and passing over them would make hosts healthy with short lists.
So `SlowDown` stays an error until none of the reads that met it has worked for two minutes. From then on an object is passed over if it is throttled through all the tries of a call. A store that throttles everything fails the listing that names it.

A clock for each object was tried first. With 199 throttled logs, two hosts were still not ready after 200 s, since each began on the other's shards only when it had given up on its own.
Reads of the fleet record, as a control, failed too: the limiter had slowed down so far that it shed them.

## Test

`objects_that_the_store_throttles_keep_hosts_unready_for_only_a_few_minutes`

## Cost

If the store throttles a machine's log for longer than that, hosts become healthy without it in their lists. A scan adds it once it can be read.
Many such logs can make a host lack sound ones too, for a while: see [W1932](W1932-busy-store-shortens-a-healthy-hosts-list.md).
