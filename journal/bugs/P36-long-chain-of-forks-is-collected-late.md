# P36. A long chain of deleted forks outlasted the five minutes of garbage collection

**State:** assumed

**Found by:** a tester of the core.

**Attacked:** yes

## How it showed

A machine wrote a page, was forked and was deleted, and so was each fork in turn. Then the last was deleted, on a bucket of 10 and 20 ms. A chain of 1,759 took 330 s
to collect. Of a chain of 3,300, 16 MB of 73 were left after 300 s.

## Cause

A collection followed at most 1,000 ancestors. The next one was known to be pinned, and so nobody looked at it for up to 120 s.

## Fix

A task of its own follows the rest of the chain, so that it holds up no scan of the index.

## Tests

`a_chain_of_thousands_of_deleted_forks_is_collected_in_time` failed without the fix.

## Cost

None is known.

## What is left

An ancestor is let go only once its fork has removed its pin, which takes about five bucket calls in a row. At the 12 ancestors a second that the tester saw, a chain of
over about 3,500 still outlasts the five minutes, and so does a shorter one on a slower bucket. Nothing is left behind in the end.
`known_bug_a_chain_of_deleted_forks_is_collected_in_time_however_long` shows it. A fix would have to judge many ancestors at once, which changes the rule
by which packs are deleted. That has not been tried.

## What no system can do

Each ancestor takes ten calls in a row. A chain of deleted forks is collected one ancestor at a time, at about 12 a second on a bucket of 10 to 20 ms. So a
chain of over about 3,500 takes longer than the promised 5 minutes.

Each deleted ancestor is found through the one after it, so no fixed time holds for chains of every length. So this is among [the assumptions](../../docs/promises.md#assumptions).

The expected failures that are named above have given way to tests of what does hold: `a_chain_of_deleted_forks_on_a_slow_bucket_is_collected_at_the_stated_rate`.
