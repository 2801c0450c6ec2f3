# W3307. The dashboard strikes out living machines, tokens and volumes after a burst of new ones

**State:** open

**Found by:** a separate test of `a353ee4d`.

## Cause

By reading: `Pages.read` asks for only 15 rows more than it had, and `redrawRows` takes a row that is missing for gone.

## What was tried

No fix has been tried yet.

## Known issue

If over 15 new items sort before a row that the dashboard shows, that row can be struck out as if it were deleted. Press Refresh.
`testing/blackbox/known-bugs/run W3307` shows it.
