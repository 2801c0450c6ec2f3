# P12. The machines of a host that had resigned stood still for 21 s

**State:** fixed

**Found by:** the outside check of the promises, on `6a99c521`.

**Attacked:** yes

## How it showed

A host was cut off, saved its machines and ended its lease. One that had to stay awake was `orphaned` for 21 s.

## Cause

Every ended lease got the 20 s in which a host that was only stopped may claim its machines again
([L17](L17-newcomer-claims-without-the-delay.md)). A host that has resigned never does.

## Fix

The write with which a host resigns sets `is_handed_over` in its lease. A host that has orphans to rescue reads
their owner's lease, and does not wait if that is set. A lease that was ended by another host or after a revocation lacks
it. So does that of a host which exits with machines that nobody could take: when a whole fleet restarts, the
first host to return should not take everything.

## Tests

`the_machines_of_a_host_that_resigns_do_not_wait_for_it_to_return` failed without the fix. The reproduction on
real processes holds.

## Cost

A lease has one more field, which older builds ignore. The read is the one that a takeover made later anyway.
