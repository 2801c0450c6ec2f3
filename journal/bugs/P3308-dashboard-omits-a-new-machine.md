# P3308. A machine that is made in the dashboard gets no row after 100 others have come and gone

**State:** open

**Harm:** low

**Found by:** a separate test of `a353ee4d`.

## Cause

By reading: rows that are struck out use up the `room` of `redrawRows`.

## What was tried

No fix has been tried yet.

## Known issue

If a list has been open while over 100 machines came and went, a machine that you create there does not appear. It exists, so press Refresh and not Create.
`testing/blackbox/known-bugs/run P3308` shows it.
