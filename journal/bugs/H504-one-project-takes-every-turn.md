# H504. One project's slow calls shut every other project out of a host

**State:** fixed

**Found by:** a separate test of bad input.

**Reproduction:** stuck/one-projects-uploads-hang-everyones

**Reproduction:** promised/stalled-mcp-bodies-shut-every-project-out

## How it showed

While one project sent eight slow uploads, nobody else's got an answer. With some 100 silent calls to `/mcp`, each with another machine token, a project
made all other tenants' calls fail with 503 for as long as it liked.

## Cause

Uploads shared one semaphore, with no deadline. The room for calls was shared out by token, and a project can make tokens. Nothing timed a body sent to `/mcp`.

## Fix

Each of these limits is a `FairLimit` by project ([the decision](../decisions/containment.md)). An upload waits for its turn until the call's deadline. A project's tokens
together get 48 MiB of the room for calls. A body sent to `/mcp` may pause for no longer than a call's deadline, and may take two minutes.

## Tests

`one_projects_slow_uploads_hold_up_nobody_elses`, `a_project_gets_no_more_room_for_calls_by_making_more_tokens`,
`a_message_may_come_slowly_but_may_neither_stall_nor_trickle_for_ever` and `a_holder_waits_for_one_turn_of_each_other_however_long_their_queues_are`.

## Cost

An upload that finds no turn within 10 s gets 503, where it used to wait. A separate test found that this failed a template of ten `copy` steps on a slow link,
so an upload now waits on behind its own project's: `an_upload_waits_past_its_deadline_behind_its_own_projects`.

**Reproduction:** promised/template-of-ten-copies-fails-to-upload
