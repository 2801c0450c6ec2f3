# W13. A forwarded request's deadline drifted without bound

**State:** fixed

**Found by:** the directed faults that were aimed at `8c13f9e`.

**Attacked:** yes

## How it showed

By reading, and then in a unit test. With this host's clock 1% fast and its peer's 1% slow, a
request that was forwarded after an hour could be acted on for 44 s.

## Cause

`PeerClock` keeps a lower bound on a peer's clock, and ignores a reading that is below the bound, as
one that was delayed. The bound allowed for 1% between the two clocks, though each may be 2% from
the true rate. So it ran ahead of the peer's clock, and from then on every reading was ignored.

## Fix

The bound allows for one part in 24, which covers the fastest clock against the slowest. A constant
assertion ties the two.

## Tests

`a_deadline_is_not_late_after_an_hour_of_the_fastest_clock_against_the_slowest`, in
`crates/server/peer`, failed without the fix. So did `a_translated_deadline_is_never_later`, once it
drew both rates from the whole assumed range. `a_late_reading_does_not_spoil_a_good_one` has new
figures for the new margin.

## Cost

A forwarded request gives up 375 ms of its 9 s to drift, where it gave up 90. An idle connection
between hosts is pinged every 22 s, where it was every 90.

## Attempts to break it

Made separately from the fix, by reading only. The bound cannot pass the peer's clock at any rates
within 2%.

Both changed tests are at least as strict. The property draws rates from a range that includes the
old one, and asserts the same. `a_late_reading_does_not_spoil_a_good_one` still requires exact
figures, which were worked out again by hand for one part in 24.
