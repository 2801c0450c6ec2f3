# W982. An export failed over a build's hidden image

**State:** fixed

**Found by:** a separate test of the operator's tools.

**Reproduction:** wrong/export-fails-over-a-hidden-image

## How it showed

Beside builds or moves of tags, 3 of 25 whole exports exited with 1, and were noted as incomplete.

## Cause

Every build forks its last hidden image and deletes it. The check for forks that outrun an export counted that, though no hidden
image is ever exported.

## Fix

An export's listings leave hidden images out.

## Test

`an_export_fails_if_forks_outrun_it_but_not_if_machines_only_come_and_go_or_builds_end`

## Cost

None.
