# P1450. By default, most requests' ids are in no log

**State:** open

**Found by:** reading, in a check of [the documents' contradictions](../decisions/contradictions.md) (CT11).

## Cause

Most requests are logged only at the level `debug`. A line for each by default would fill the 4,096 that `log-reader` allows, and push out errors.

## What was considered

The promise was reworded, and then restored. It could be kept for a reader that keeps up, if errors had a queue of their own. That is untried.

## Known issue

By default only the first host logs a request, and only if it was in trouble. So most answers' `Roost-Request-Id` is in no log, against `request-id`.
At the level `debug` every host logs it. `testing/blackbox/known-bugs/run P1450` shows it.
