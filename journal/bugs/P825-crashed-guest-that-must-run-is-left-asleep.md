# P825. A machine that had to keep running could be left asleep after a crash

**State:** fixed

**Found by:** a separate test of stated limits.

**Reproduction:** promised/crashed-guest-that-must-run-is-left-asleep

## How it showed

A machine with no idle timeout stayed asleep after its QEMU was killed. So did one whose host was killed just after a request had woken it.

## Cause

Going back to saved state cleared the mark. After a request's wake, the mark was written 1 to 4 s later.

## Fix

A lost guest's machine is woken if it has [a reason to run](../decisions/reasons-to-run.md). A request that wakes a Linux guest which is
never idle waited for the mark, which was [P1270](P1270-warm-wake-waited-for-the-bucket.md). The end of the host's lease now tells of that wake.

## Test

`testing/sim/tests/sim/reasons.rs` and `a_guest_cannot_pass_that_cap_by_crashing`

## Cost

See P1270. A probe's mark is still late.
