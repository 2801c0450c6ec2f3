# P36. A long chain of deleted forks outlasted the five minutes of garbage collection

**State:** fixed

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

## A longer chain, or a slower bucket

An ancestor was let go only once its fork had removed its pin. So a chain of over about 3,500 still outlasted the five minutes, and so did one of 500 at 250 ms a call.

A host now finds the rest of a long chain in a listing of all pins, and [collects 256 ancestors at a time](../decisions/long-chains.md). The same goes for a chain whose living end
has only come to need less. The tests are `a_chain_of_thousands_of_deleted_forks_is_collected_in_time_on_a_slow_bucket_too` and
`a_long_chain_keeps_just_what_a_branch_from_its_middle_reads`.

## Cost

A chain of over some 16 ancestors costs a listing of all pins, with memory for each fork in the fleet meanwhile, and about six more calls for each ancestor.
Like any large delete, a chain still takes time in proportion to its size: about 20 ms for each ancestor at 250 ms a call.
