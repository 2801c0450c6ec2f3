# P537. A name that was used again needed no room

**State:** fixed

**Found by:** a separate test of projects.

**Reproduction:** promised/name-used-again-passes-the-quota

## How it showed

A project made 20 machines under a quota of 2.

## Cause

A delete leaves its account, and accounts were checked only after a refusal.

## Fix

The account of a name that a call asks for is checked against its log first.

## Test

`names_that_are_used_again_count_against_a_quota_that_has_been_lowered`

## Cost

Such a call reads that log.
