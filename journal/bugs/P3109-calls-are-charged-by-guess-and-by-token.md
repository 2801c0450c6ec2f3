# P3109. Calls were charged by a guess, twice, or by token alone

**State:** fixed

**Found by:** a separate test of `a353ee4d`.

## How it showed

200 noisy commands with a token each took all the room for answers from other projects. A command that was sent in chunks cost 2 MiB, so a token could run seven.
A token at its limit could not follow its own command through a move. 1.5 MB of input at 1 Mbit/s got 503 at every try.

## Cause

The room for answers was shared out by token. A body of no stated length was charged as the longest. The status that a follower asks for was charged as a new call. A body had 9 s in all.

## Fix

Both rooms are shared by project and then by token. A body is charged as it comes. A call that a host makes for another is paid for already. A long body may take
120 s if it never pauses for 9, and its call's deadline counts from its end.

## Tests

`a_project_with_many_tokens_leaves_room_for_another_projects_longest_message`,
`short_commands_in_chunks_are_charged_for_what_they_hold_and_name_the_host_that_they_end_on` and `a_long_body_may_come_slowly_but_may_neither_stall_nor_trickle_for_ever`.
