# L19b. A wall clock that was 20 minutes out cost a host its lease

**State:** fixed

**Found by:** the directed faults that were aimed at `8c13f9e`.

**Attacked:** yes

## How it showed

One host's wall clock jumped 20 minutes ahead. The bucket refused all its calls, and its running
machine went back to saved state on another host.

## Cause

`object_store` dates each signature by the wall clock, and S3 refuses one that is 15 minutes out.

## Fix

The client remembers the last date that the bucket accepted, and carries it forward on the steady
clock. When the wall clock is over a minute from that, `crates/core/store/src/s3/signing.rs` signs
the call again with it, so a jump costs no call. A call that is denied with a `Date` far from its own
is sent once more with that date, which covers a clock that was wrong from the start, in the
commands too. The date is kept only if that works, so a gateway with a wrong clock does no harm.

The library has no way to set the date, which is why the signature is written by hand.

## Tests

`a_host_whose_clock_is_wrong_signs_with_the_buckets_time` failed with the bucket's 403.
`a_gateways_wrong_date_does_not_spoil_good_signatures` and
`a_call_signed_again_with_the_same_date_has_the_librarys_signature` guard the fix itself. The
reproduction on real processes now holds.

## Cost

None while the clock is right. A clock that is out by more than a certificate's life still fails TLS.

## Attempts to break it

Separately from the fix, and by reading only: a clock that creeps away in small steps, one that jumps
back again, and a steady clock that stops in a suspend each cost one denied call, which is sent again
with the bucket's date. Nothing was found.
