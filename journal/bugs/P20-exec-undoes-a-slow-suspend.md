# P20. An attached `roost exec` undid a suspend that took over 10 s

**State:** fixed

**Found by:** a tester who followed up what earlier testers had suspected, on `dec3641f`.

**Attacked:** by reading

## How it showed

The bucket held a suspend's writes for 16 s. The machine then ran again, with `exec` still attached.

## Cause

A machine is shown as running until its state is uploaded. After 10 s of that, `exec` took the broken stream for an
accident, and attached again.

## Fix

It first asks `/health`, which wakes nothing and waits for a suspend that is under way.

## Test

`linux::interruptions::exec_does_not_undo_a_slow_suspend`

## Cost

One more call when a stream breaks and its machine runs on.
