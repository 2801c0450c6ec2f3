# P1450. By default, most requests' ids are in no log

**State:** open

**Harm:** low

**Found by:** reading, in a check of [the documents' contradictions](../decisions/contradictions.md) (CT11).

## Cause

Most requests are logged only at the level `debug`. A line for each by default would have pushed out errors, until those got [room of their own](L1822-audit-lines-are-dropped-for-others.md).

## What was considered

The promise was reworded, and then restored. It could now be kept for a reader that keeps up. But that costs each request a line on two hosts, and lets anybody fill a host's disk with
requests that are refused. That cost has not been measured.

## Known issue

By default only the first host logs a request, and only if it was in trouble. So most answers' `Roost-Request-Id` is in no log, against `request-id`.
At the level `debug` every host logs it. `testing/blackbox/known-bugs/run P1450` shows it.
