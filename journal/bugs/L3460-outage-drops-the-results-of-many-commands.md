# L3460. Commands that ended in an outage of the bucket lost their results

**State:** fixed

**Found by:** the fix of [L3282](L3282-outage-drops-a-commands-output.md).

## How it showed

Forty commands ended during an outage of 55 s, while other clients kept asking the machine for more. After it, 24 of the calls got 502, "no command has the tag".

## Cause

The owner took each end from the agent, could not release it, and gave it up. The agent counted those ends as heard, and the first new command made it forget all but the last 16.

## Fix

The agent cannot see an outage, but it sees that no command is started in one. After 9 s with no start, it keeps all that have ended meanwhile for 30 s more (`commands/lull.rs`).
A running guest gets this with its next reboot.

The owner could have held each end for the whole outage, which would serve older agents too. But a client of a host that alone is cut off would then wait for over a minute, where it now learns of the break in 10 s.

## Test

`results_that_were_sent_while_no_call_came_are_kept_until_their_readers_could_come_back`.

## Cost

A machine may keep up to 256 more results for 30 s.
