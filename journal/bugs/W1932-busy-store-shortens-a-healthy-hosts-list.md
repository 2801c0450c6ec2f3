# W1932. A host whose store was only busy became healthy with a short list

**State:** fixed

**Found by:** a separate test of the fix for [H1375](H1375-one-throttled-object-keeps-hosts-unready.md), which caused it. No release had it.

## How it showed

A fleet was wiped before its shards had snapshots, and the store then served two reads of logs a second. Every object was sound. A real host became healthy after 330 s, and listed 357 of its 500 machines.

## Cause

One clock measured the throttling of all a host's reads. After two minutes any read that ended as busy was passed over, even one that the host's own limiter had shed and never sent.
Throttling takes that limiter down to two calls a second, and a rebuild has 64 lookups waiting for it, so most of them are shed.

## Fix

The two minutes begin again whenever an object that was throttled or shed is read after all, since that shows a store which is only busy. Each object counts once, so a host still becomes healthy if some never can be read.

## Test

`a_host_whose_store_is_only_busy_for_many_minutes_lists_every_machine_once_it_is_ready`. Without the fix its host lists 83 of 401 machines, after 250 s.

## Cost

That host is now healthy only after 1,400 s, at four calls a second for everything.

Logs that are throttled for ever still use up the limiter's calls, so a sound one can be shed for two minutes and be passed over with them. With 100 such logs and 100 sound ones, a host listed 78 when it became healthy.
Its list lacks the throttled ones in any case, a request looks its own machine up, and a scan adds the rest. To send each read once would take another half second for every throttled log, which was not built.
