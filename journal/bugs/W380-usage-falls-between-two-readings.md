# W380. A project's usage can fall between two readings

**State:** open

**Found by:** the mix `projects` of [the check from outside](../runs/outside-checks.md#4f9b157d).

## Known issue

A reading of `awake_seconds` can be lower than one that another host gave up to 5 s before, though the times are said only to rise.
No usage is lost. Take readings further apart, or from one host.
`testing/blackbox/known-bugs/run W380` shows it.

## What has been tried

It needs no fault: one host said 29 s, and the next 14 s. No host's own readings fell. Each seems to keep its answer for about 5 s.
A first test asked all hosts in step, and missed it in 3 of 5 tries. With their first readings 1.5 s apart it showed in 3 of 3.
