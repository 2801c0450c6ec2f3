# L1822. Audit lines were dropped for other lines' sake

**State:** fixed

**Found by:** reading.

## How it showed

The packaged unit logs to the journal's socket. Once 4,096 lines of any kind were unread, every further line was dropped, audit lines and errors too, and nothing counted them.

## Cause

All lines shared one queue. Reading found two more ways to the same loss. A restart in place ran the new binary without waiting for that queue, and the
journal by default drops a service's lines past 10,000 in 30 s.

## Fix

The lines still keep their order, but audit lines and errors each have a bound of their own, of 16 MiB. Other lines are taken only while less than 1 MiB of all kinds is
waiting, so a reader that is slow spends its time on the first two. `tracing-appender` has one bound for each thread that it starts, so a queue for each kind would have mixed up the order.

A restart in place waits for the reader as an exit does. The unit turns the journal's limit off. Dropped lines are counted by kind.

## Tests

`no_flood_of_other_lines_costs_an_audit_line_or_an_error_while_nobody_reads` and
`each_kind_of_line_is_bounded_and_a_flood_of_errors_leaves_room_for_audit_lines`. The restart in place and the unit's setting have no test.

A real host at `roost=debug`, whose pipe nobody read, was sent 12,000 requests and 600 audited calls. `51536816` kept 205 of the audit lines, and this build all 600.

## Cost

A host whose reader has stopped keeps up to 33 MiB of lines, and takes 2 s to exit where it took 1 s. It still drops audit lines past their own bound, since it promises never to wait for that reader.
