# P3108. The packaged unit did not lift the journal's limit on lines

**State:** fixed

**Found by:** a separate test of `a353ee4d`.

## How it showed

With that limit lowered to 100, the journal kept 175 of 2,000 audit lines.

## Cause

In a unit, systemd takes `LogRateLimitIntervalSec=0` to mean that nothing is set.

## Fix

The unit says `1us`, so that each interval is over before a burst can fill it.

## Tests

With the unit's line, systemd and journald in a Linux machine kept all 2,000. The repository has no such test.
