# P828. A drain cut a scheduled wake short

**State:** fixed

**Found by:** a separate test of ownership.

**Reproduction:** promised/drain-cuts-a-scheduled-wake-short

## How it showed

A machine was drained 11 s into a scheduled wake of 30 s, and slept until its next period.

## Cause

A sleep's entry guessed from the date whether the alarm had had its time, and left the idle timeout out.

## Fix

An alarm is [a reason to run](../decisions/reasons-to-run.md), and the owner tells the entry which alarms have been kept.

## Test

`a_scheduled_wake_lasts_through_every_move_restart_and_crash`

## Cost

The next owner begins the wake's time afresh.
