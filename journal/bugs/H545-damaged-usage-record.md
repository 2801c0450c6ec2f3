# H545. One damaged usage record kept every project from reading its usage

**State:** fixed

**Found by:** a separate test of projects.

**Reproduction:** stuck/damaged-usage-record-stops-every-projects-creates

## How it showed

While any host's record under `usage/` was damaged, `GET /v1/usage` got 503 for every project.

## Cause

Nothing else said whose times the record held, and a bill without them would have been too low with no sign of it.

## Fix

A host writes a copy with each write of its record. A damaged record is read from its copy, and its host's next write mends it. One host copies the
records of the last release every 15 s. A reading is refused only if a damaged record has no sound copy.

## Test

`damaged_records_change_no_figure_and_a_living_host_mends_its_own`

## Cost

One more write for each write of a record.
