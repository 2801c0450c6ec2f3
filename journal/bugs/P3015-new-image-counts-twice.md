# P3015. A new image counts twice against its project's quota for a moment

**State:** open

**Harm:** low

**Found by:** a separate test of the fix of P3226, which caused it. That bug let a project pass its quota several times over, so the fix stays.

## Cause

From its naming until `release_room`, an image counts by itself and by its reservation.

## What was tried

No further fix has been tried yet.

## Known issue

Just as a build ends, a project whose quota has no room for that image twice can get 429 for a create. Repeat the call.
`testing/blackbox/known-bugs/run P3015` shows it.
