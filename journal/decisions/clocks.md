# Dates, and whose clock tells them

## The problem

Nothing about ownership uses a wall clock. But a sandbox's timeout and a token's expiry are dates: one host writes them,
and another may act on them days later. Each host used its own wall clock for both. So a host that was an hour ahead
deleted every sandbox with a shorter timeout as soon as it came to own it, and collected its share of the whole fleet's tokens.
One that was behind wrote dates that had already passed. This was found by reading. The simulator already made
wall clocks jump, but none of its machines had a timeout.

## Options

Only the last was built. The others were weighed on paper.

| option | what is wrong with it |
| --- | --- |
| store the time that is left, and count it on steady clocks | each takeover starts the count again, unless it is written down all the time; a token has no owner to count for it |
| the median of the peers' clocks | more gossip, and no answer for a fleet of one or two |
| `LastModified` of the host's lease | a write's answer does not carry it, so it costs a read |
| the `Date` on the bucket's answers alone | it has whole seconds, so even a host with a right clock would end things up to a second early |
| the host's wall clock, kept within what `Date` allows | it trusts the bucket's clock |

## The choice

Every renewal of the lease brings a `Date`, at no cost. When the answer arrives, the bucket's clock is between that
date and one second plus the round trip later. The host carries both bounds forward on its steady clock, and clamps its
wall clock to them. A right clock is left alone, to the millisecond. A wrong one is out by at most the width of the bounds.
A call that took over a second is ignored, unless it is the first, because the host may have been paused during it. So the width is
at most 2 s. While the bucket is away, the steady clock's own error is added.

## What is left

- A bucket whose clock jumps ahead ends things early for the whole fleet. The bucket is trusted with everything else too.
- A store that sends no `Date` leaves each host with its own clock.
- A Linux guest's clock is still set from its host's.
- S3 refuses a signature that is 15 minutes out, so a host that is so wrong [signs with the bucket's time](../bugs/L19b-wrong-clock-spoils-signatures.md).
