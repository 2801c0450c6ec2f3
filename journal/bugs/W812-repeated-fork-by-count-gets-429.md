# W812. The repeat of a fork by `count` could get 429 though its forks existed

**State:** fixed

**Found by:** a separate test of ownership.

**Reproduction:** wrong/repeated-fork-by-count-gets-429

## How it showed

Three forks were made, and their parent was given more memory. The repeat got a final 429.

## Cause

Room was reserved for every name, at the parent's present size, before anything looked for a repeat.

## Fix

A repeat first finds what exists. It reserves room only for the rest, at the size that their siblings were born with.

## Test

`a_repeat_needs_room_only_for_what_is_missing_and_at_the_size_of_its_moment`, in `testing/sim/tests/sim/fork_sets.rs`

## Cost

A repeat reads the log of each fork that exists, within the creates' share of the bucket.
