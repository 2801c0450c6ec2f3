# W25. A repeat of E2B's create or fork woke a sandbox that had been paused since

**State:** fixed

**Found by:** a tester who followed up what earlier testers had suspected, on `dec3641f`.

**Attacked:** by reading

## How it showed

A sandbox was made with an `Idempotency-Key`, and paused. The same call was sent again, and the sandbox ran.

## Cause

Every create and fork ended with a wake, whether or not it had made the sandbox.

## Fix

A call with a key wakes the sandbox only if that counts as running: its timeout has not come, and nobody has paused it.
A pause that lands between that look and the wake is still undone, as it would be by any request that overlaps it.

## Test

`linux::e2b_control::a_repeat_does_not_wake_a_sandbox_that_has_been_paused_since`

## Cost

A call with a key asks the owner one more question.
