# W1510. A crash could leave a webhook's figures saying that nothing was lost

**State:** fixed

**Found by:** a review of issue 55, as part of [W1353](W1353-events-after-the-last-tally.md).

## How it showed

A host crashed just after an event that a webhook had not taken. That webhook showed 0 `pending`, 0 `given_up` and no error, for ever.

## Cause

Only a tally told of a crash, and a host writes one only once a webhook has fallen behind.

## Fix

A webhook's `delivery` has `gap_unix_ms`, which is when a host was last lost. Every process already has a lease before it serves, so the lease is the evidence.

- Whoever ends a lease writes the date in it.
- A host that exits sees to its events first, and then ends its lease and says there that it owes none. Any other end is a gap, as it is in a stream.
- A reader takes the latest gap among the ended leases. Whoever removes one first puts its date in the operator's record of tallies.

A count of crashes was weighed too. Each removal would have to write the one record, and to remember that it had. A date is only ever raised, so few of many removals write at all.
To add 1 to `given_up` for each crash would count events that never were.

## Test

`a_webhook_shows_a_crash_that_no_tally_tells_of_even_once_its_lease_is_gone`, `an_exit_shows_as_a_gap_only_if_it_could_not_see_to_its_events` and
`a_webhook_shows_a_gap_after_a_crash_and_none_after_an_exit_or_a_restart_in_place`

## Cost

A wake costs no more. Reading a webhook lists the leases, reads those of silent hosts, and reads one more record. Removing a lost host's lease takes one more listing, and if there are webhooks a read and perhaps a write.
An exit and a restart in place end the lease after the events have been left, and no longer before or meanwhile. A host that only lost its lease, or resigned, shows as a gap though it lost nothing.
A lease that `4f9b157d` ends or removes shows no gap.
