# P507. A busy project erased others' events from the operator's list

**State:** fixed

**Found by:** a separate test of bad input.

**Reproduction:** promised/busy-project-erases-the-operators-events

## How it showed

A project forked a machine with 16 KB of labels 600 times. The operator's list then lacked the events of its own machine and of a quiet project's.

## Cause

The operator's feed had every event, and was trimmed by age alone. The operator's own machines had no other.

## Fix

The operator's machines have a feed of their own, as each project has. What the operator reads is just what all those feeds keep.

## Tests

`the_operator_reads_just_what_is_kept_for_each_project_and_for_itself`.

## Cost

Dropping a project's oldest events also takes them out of the middle of the operator's feed.
