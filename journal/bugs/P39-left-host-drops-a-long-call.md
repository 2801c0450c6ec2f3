# P39. A long save got 502 if the host that forwarded it was restarted

**State:** fixed

**Found by:** a tester of the core, on `7ef4810f`.

**Attacked:** yes

## How it showed

A suspend of 40 MiB at 3 MiB/s went through a host that was not the owner, and that host got SIGTERM. After 12 s the client was told that the owner could not be reached,
though it was well and the save landed. A checkpoint, a fork and a flush did the same.

## Cause

A long call is routed again every 8 s. A host that has left doubts its peers and pings them first, and that ping was a task of its incarnation, which had ended.

## Fix

The ping is a task of the host (`crates/core/node/src/routing/search.rs`).

## Test

`a_host_that_has_left_still_finishes_a_long_call_that_it_is_forwarding`, in the simulator, failed without the fix.

## Cost

None.
