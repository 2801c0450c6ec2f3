# L8. A save of a Linux machine lacked files that were written before it

**State:** fixed

**Found by:** the directed faults that were aimed at `8c13f9e`.

**Attacked:** yes

## How it showed

With no fault, a checkpoint, a fork, a suspend and a reboot of a machine with a busy volume each succeeded
without a file that had been written before the call. Four reproductions on real processes showed it, on a
bucket that took 8 to 20 MiB a second.

## Cause

The driver gave the guest's sync 2 s and then captured it anyway, since the cache is saved with the memory.
But a reboot drops that memory, and so do a fork of a machine with a volume and any later write to the
volume. A reboot gave the sync the same 2 s, even while the host itself was holding the guest's writes back.

## Fix

The sync has moved from the driver to the owner, `crates/core/node/src/machine/owner/sync.rs`, which sees
the disks. Every save and every reboot waits for it while data is moving, past the call's deadline if need
be, and is otherwise refused with 503. So a sleeping machine has nothing left for a flush to do, and the
order in which init syncs the two disks no longer matters.

- A guest counts as hung only by time in which its host was not holding it back. Only a reboot drops a hung
  guest's cache. Pages earn time only up to twice the guest's memory, or a guest whose sync never ends
  could put a reboot off for ever by writing.
- A call that outlasts its deadline is sent again. The owner remembers that its sync is done, and a reboot is
  carried out only for a caller who is still waiting, so there is one sync and one reboot.
- Init made a second sync for the host's repeats of one call. It now makes one.

To refuse to move a hung guest too would have let any tenant hold up a drain. So a move takes it as it is,
with its memory, and the next host starts it. A host that is resigning, or exiting with no peer, saves such a
guest too, after the 5 s that a reboot would give it. The alternative is that the host is killed, and the cache and
the memory both lost. The record then says that the guest has yet to sync (`DeviceState::UnsyncedInline` and
`UnsyncedPaged`). A suspend, a checkpoint, a fork, a flush or a reboot of such a machine first resumes the guest, and
goes on as for any that runs. If the host cannot resume it just now, the call is refused. A reboot goes ahead only if
that memory can never be resumed, or the guest has been free to come back for 5 s and has not.

A restore and a delete drop the memory too, and keep the volume. They give a guest that has one up to 5 s to sync,
and let no request in meanwhile. One that was saved unsynced is resumed within those 5 s, if its host can do so.
They do not wait longer, even for progress, since they are the way out of any trouble. What is not written by then
is lost, unless it had been fsynced.

As before, a write that a background process makes during the sync may be in the saved memory alone. A periodic
flush makes no sync, and that it left no mark either was [L39](L39-save-after-a-crash-lacks-files.md).

## Tests

In the simulator, `syncing::a_save_or_a_reboot_waits_for_a_sync_for_as_long_as_that_makes_progress`,
`a_guest_whose_sync_waits_for_the_bucket_is_neither_saved_nor_rebooted_and_answers_on`,
`a_suspend_syncs_again_for_a_request_that_was_answered_during_its_first_sync` and
`a_guest_that_never_syncs_is_refused_every_save_but_is_moved_awake_and_can_be_rebooted`. Without the fix the
saves succeeded with no sync done. `a_reboot_does_not_wait_for_ever_for_a_guest_that_writes_and_never_ends_its_sync`
guards against a fault that the fix could bring. With a real guest, e2e
`linux::reboot::a_guest_whose_volume_is_held_up_is_neither_saved_nor_rebooted_without_its_files`: without the
fix the reboot killed the guest and got 502. The four reproductions hold.

Two tests put to sleep a guest whose init could not run, which is now refused.
`a_wedged_machine_is_revived_with_its_disks` moves it instead, and
`a_guest_whose_init_is_held_up_at_a_thaw_has_its_clock_set_afterwards` holds init from its sync on. In two tests
of the simulator the setup raced with the call, and lost under the new schedules.
`a_flush_that_is_asked_for_succeeds_without_the_memory_of_a_busy_guest` now lets the guest become busy first,
and `a_call_that_had_effect_is_not_then_refused_as_if_it_had_none` cuts the network once the call has arrived.

## Cost

A save or a reboot of a guest with much in its cache takes as long as the bucket needs for that, and may take
over 10 s. Requests wait during a reboot's sync, and during a sleep's second one. A hung Linux guest can no
longer be suspended, checkpointed or forked, and does not fall asleep. Its reboot takes 5 s and not 2, and
if it has a volume, so do its restore and its delete. A reboot gets
503 while the guest's writes wait for a bucket that is away. A machine that was saved unsynced costs a wake before its
next save or reboot, and format 3 has two more kinds of device state.

## Attempts to break it

These were made separately from the fix. Three succeeded, and are fixed. Each has a test in `syncing` that failed first.

- With a real guest, a file that had just been written to `/volume` was gone after a restore, and after a delete:
  `a_restore_or_a_delete_lets_the_guest_sync_its_volume_but_does_not_wait_for_long`.
- With a real guest that had hung, a lone host had not exited 40 s after SIGTERM. The fix had brought that:
  `a_guest_that_never_syncs_holds_up_neither_a_resignation_nor_the_exit_of_a_lone_host`.
- In the simulator, a drain whose sync outlasted one call left a machine that never sleeps asleep, because its taker
  had stopped listening for the order to wake it. The taker now asks again for as long as data moves:
  `a_machine_that_never_sleeps_runs_on_after_a_move_that_began_with_a_long_sync`.
- A real guest that wrote to both disks and fsynced in a loop fell asleep 3 s after it was given an idle timeout of 1 s.
- By reading, a tenant cannot put off a reboot or a move for ever, but can for long: a guest that holds its init and
  writes 2 MiB a second earns a second for each MiB of its memory. A delete cuts that short.
- By reading, a reboot that gets 503 because the bucket takes nothing could not have committed its new epoch either.

Each of the four changed tests is as strict as before. The two with real guests relied on a save without a sync, which
was the bug. They reach the same state by another way, and make the same assertions. The two in the simulator only
make sure of a precondition that they had left to the schedule. The oracle's `answer-in-time` had excused every
call during a sync. It now excuses only saves and reboots. The three new or changed tests with real guests have
passed 14 further rounds.

A third reading, of those repairs, found three more things.

- A kill at a sandbox's timeout did not let the guest sync its volume. It now does, for up to 5 s:
  `a_kill_at_a_timeout_lets_the_guest_sync_its_volume` failed without that.
- A guest that seemed hung to a host that was exiting or resigning was saved without a sync, and nothing said so. A
  reboot then dropped its unsynced files, and a save succeeded without them.
  `a_guest_that_was_saved_without_a_sync_is_resumed_before_any_save_or_reboot` failed without the mark in the record.
- A restore and a delete synced while requests were still let in, so a write that was answered meanwhile could be lost:
  `no_request_is_answered_during_the_last_sync_before_a_restore_or_a_delete`.

## A restore or a delete of a guest that was saved unsynced

**Found by:** a tester of the fix

A real guest wrote a file to `/volume` and was then kept from syncing for 7 s, while its lone host exited. At the next host a
restore or a delete succeeded in a quarter of a second, and the volume lacked the file. After a reboot or a suspend it had it.

Both synced only a guest that was running, and a delete also cut short a resume that was under way. They now resume such a
guest, or let its resume finish, within the 5 s that they give to a sync. So does a kill at a timeout. They still go ahead if
the host has no memory for the guest, if the machine is damaged, or if the time runs out.

`a_restore_or_a_delete_resumes_a_guest_that_owes_its_volume_a_sync_but_does_not_wait_for_long` failed without that, and the
real guest now keeps its file. The cost is up to 5 s, and a wake, for a restore or a delete of such a machine.

## An import of such a guest into a fleet of an older format

**Found by:** a tester of the fix, by reading

An import copied the mark into a fleet of any format, though only format 3 has it. A host of an older release could not have read that
machine's record. The import now leaves the mark out there, as that fleet's own hosts do. The memory is kept, and with it the files.
`an_import_marks_a_guest_as_unsynced_only_in_a_fleet_whose_hosts_can_read_that` failed without that. It was not run with an older release.

## A reboot of a guest that was kept from a core

**Found by:** a tester of the fix

A healthy guest wrote 600 files, and then shared its core with 50 busy processes. Its reboot got 200, and 74 of the files were left. With
100 such processes none was, and with 25 all were. That broke `linux-reboot`. The guest's wait for a core had counted towards its 5 s.

The driver now says how long the guest has run, and how long it has waited for a core. While it mostly waits, and has had less than 1 s
beyond what its writes earn, a reboot gets 503 and the sync goes on (`crates/core/node/src/machine/owner/starvation.rs`). That time is
counted over all the attempts, and ends after a minute, so a guest that really is hung is still rebooted. To hold the call instead was
tried, and broke `answer-in-time`.

`a_reboot_is_refused_while_the_guest_gets_next_to_no_core_but_not_for_ever` failed without that. The real guest now keeps all its files,
and was rebooted after 14 to 16 s beside 50 processes, and after 34 s beside 100.

The cost is that a hung guest with less than a fifth of a core takes longer to reboot, and may need several calls. A guest that cannot
sync in a minute still loses its cache. So does one on a kernel that keeps no `schedstat`.

## A restore or a delete during a long sync, and a guest that is starved while it resumes

**Found by:** a tester of the fix

A restore, a delete and a kill at a timeout gave up on a sync after 5 s even while it made progress, so the volume lacked files. A guest that
was saved unsynced also counted as hung after 5 s of its resume, however little of a core it had had.

All three now make the same sync as a reboot, with the same bounds (`crates/core/node/src/machine/owner/last_sync.rs`). That replaces the 5 s
that the sections above give them.

| The sync | A restore or a delete |
| --- | --- |
| Moves data. | It waits, and is carried out once, for a caller who is still waiting. Pages earn time only up to twice the guest's memory. |
| Is hung. | It goes ahead after 5 s. |
| Is kept from a core, or waits for the bucket. | It gets 503, and goes ahead once the attempts have lasted a minute. |

A kill at a timeout makes those attempts by itself. A resume is judged like a sync, by what its process has had of a core, and the time before
it has a process does not count against it. The minute runs over all the attempts to resume it.

The tests are the six of `last_sync` in the simulator. All failed without the fix, except
`a_guest_that_writes_and_never_ends_its_sync_cannot_put_them_off_for_ever`, which guards against a fault that the fix could bring. The oracle's
`answer-in-time` now counts a restore's or a delete's 10 s from the last write of its guest's sync, as it does a reboot's. A real guest
with 140 MiB in its cache, on a bucket that took 10 MiB a second, lost its files to a delete before the fix and keeps them now.

The cost falls only on machines with a volume. Their restore or delete can take over 10 s, or get 503 for a minute, and a kill can come that
much after its timeout. A guest that holds its init and writes 2 MiB a second puts them off by a second for each MiB of its memory, as it does
a reboot. No request reaches it meanwhile. A delete that waits for a slow resume can get 502.

## What that left

A guest that cannot sync within a minute, for want of a core or of the bucket, loses its cache to a restore or a delete, and in the first
case to a reboot too. The host cannot tell a starved guest from one that is hung, and to wait for ever would leave no way out. That was wrong for a starved guest,
as a later section says. A restore and a delete also go ahead if a guest that was saved unsynced cannot be resumed, and a
delete does not get 503 from a host that has no slot for the machine.

## Attempts that are far apart, and a minute that went on progress

**Found by:** a tester of the fix

Both showed with real guests, and each has a test in `last_sync` that failed without its fix.

- A delete that was tried every 70 s was refused for ever, because attempts of over a minute ago were forgotten. The wait had brought that. They are now
  forgotten only when a sync ends: `attempts_that_are_over_a_minute_apart_are_not_refused_for_ever`.
- A sync had moved data for a minute when the bucket paused for 10 s, and the delete went ahead without two thirds of the files. Time in which data moves is
  no longer part of the minute: `the_time_in_which_a_sync_moves_data_is_no_part_of_its_minute`.

The tester also showed what the wait costs. A guest of 1 GiB, with its init stopped and a program writing 3 MiB a second, had not been deleted after 200 s. Its
pages now count over all the attempts, so even one that outlasts the longest call is deleted in the end. To count only the volume's pages would lose files,
since the guest may sync its root disk first. The wait was kept, because it only delays a way out, and the old bug lost data. No test covers that count.

A tester of that correction lost files with it. A delete was refused in a pause of the bucket, the sync then moved data for 54 s while nobody waited, and a second
delete met a second pause and went ahead. What has moved between two attempts now counts too: `nor_is_the_time_in_which_it_does_so_between_two_attempts` failed
without that.

## A logger puts off a delete while the bucket refuses the volume

**Found by:** a tester of the fix. The wait caused it, and the section after the next has its fix.

The bucket refused one volume's data, and a program wrote a line a second to the root disk. A delete had no answer after 300 s, where it took 60 s without that program,
and 5 s before the wait. Any page of either disk counts as progress, and the minute is consulted only for a sync that has stalled.

## Writes between two attempts used up the second one's pages

**Found by:** a tester of the fix

A delete was refused, and a program then rewrote twice the guest's memory on the root disk. Those pages were counted against the next delete, whose progress so earned no
time, and a short pause of the bucket cost a third of the files. They now have a bound of their own: `what_is_written_between_two_attempts_leaves_the_second_its_pages`.
As much rewriting while a call waited still had that effect.

## The volume is judged by itself, and a starved guest by its own time

**Found by:** testers of the fix

Four faults had two causes. The pages of both disks were one count, so the root disk could stand in for a volume that was not moving, or use up the pages of one that was.
And a starved guest's minute was on the clock, which says nothing about the guest.

| With a real guest | Before | Now |
| --- | --- | --- |
| The bucket refuses the volume, and a program logs to the root disk. | A delete had no answer after 300 s. | It goes ahead after 60 s. |
| Init is stopped, and a program writes 3 MiB a second to the root disk of a guest of 1 GiB. | A delete had not ended after 200 s. | It goes ahead after 61 s, and the volume has the 300 files that were written just before. |
| A program rewrites twice the guest's memory on the root disk while a delete waits, and the bucket then pauses for 18 s. | The volume had 184 of 260 MiB. | It has them all. |
| The guest has under a thousandth of a core for 85 s, and is rebooted. | None of 300 files was left. | All were kept. |

- **The volume has bounds of its own.** Within them any write to it is progress, and the minute begins again whenever the bucket takes a pack of it. A restore or a delete goes
  ahead once the bucket has taken nothing of the volume's commit for a minute, or once the guest has been free for a minute and has written next to nothing there. A sync may
  wait for the root disk first, but Linux writes each disk back by itself, as the second row shows with no sync at all. Time in which either disk is held back is not counted.
- **A starved guest has no minute.** A hung guest that waits for a core gets its 1 s of one in the end, and one that does not wait is not excused. The kernel counts a wait only when
  it is over, so a thread that is runnable just now counts too. Pages earn such time only up to twice the guest's memory. A resume keeps its minute, since each start has a new process.
  A first version of this lost files in 2 runs of 11. In the one that was watched, the load had ended and the guest spent its 1 s before its sync was done. A guest now has the usual 5 s from
  when it was last seen to be starved.

Each of these tests failed with its part of the fix taken out.

- In `last_sync`, `a_logger_does_not_put_them_off_while_the_bucket_refuses_the_volume`, which replaces the script,
  `a_hung_guest_that_writes_its_root_disk_puts_off_a_restore_or_a_delete_for_a_minute`, `a_program_that_rewrites_the_root_disk_takes_nothing_from_the_volumes_sync` and
  `the_time_in_which_a_guest_is_starved_is_no_part_of_the_minute_that_the_bucket_has`.
- `a_guest_that_is_starved_for_over_a_minute_keeps_its_files`, which was expected to fail, and the unit tests of `crates/core/node/src/machine/owner/starvation.rs`. Two of those are for the
  pages that count between attempts, and had not been seen to fail before.
- `they_wait_for_a_long_sync_of_the_volume_alone_whether_it_is_slow_or_fast` has the workload of the first expected failure, 100 small writes to the volume in 10 s. A reviewer had found
  its replacement milder, and rightly: that workload still lost its files.

Four tests demanded that a hung guest with a thousandth of a core be ended after a minute. For 100 s a host sees the same of that guest as of the healthy one in the expected failure, so
they demanded the loss. Three now demand its end soon after it has had 1 s of a core, as was already so for larger shares, and two of them have a further hung guest, with a fiftieth, that must end within about a minute.
`attempts_that_are_over_a_minute_apart_are_not_refused_for_ever` gives its guest a sixtieth, and
`attempts_that_are_far_apart_are_not_refused_for_ever_for_want_of_the_bucket` keeps its check of the minute.

The cost is availability. A hung guest with a thousandth of a core holds a reboot, a restore, a delete or a kill off for 17 minutes, unless the load ends sooner. A hung guest that logs to its
volume does so for a minute, where it was 5 s: `a_hung_guest_that_logs_to_its_volume_puts_them_off_for_a_minute`.

## A hung guest that logs to its volume held one call open

**Found by:** a tester of this fix

With init stopped and a line a second written to the volume, a delete had no answer for 61 s, and E2B's `kill` timed out. At 1.5 MB a second a reboot had none for 215 s. They had taken
5 s and 17 s. Any page of the volume counted as data that was moving, so the call was kept past its deadline. That broke `answer-in-time`.

A host cannot tell that guest from a healthy one whose sync is as slow, so the guest is ended no sooner than before. But the call now gets 503 once the guest has fallen 5 s behind
256 KiB a second, and has rested for half a second between two writes. The next attempt carries the volume's minute on, and time between attempts is not counted. A host that has no slot
for the machine cannot refuse, and waits as before. The cost is that a client must repeat the call, also for a healthy guest whose sync is that slow, and E2B's `kill` raises an error meanwhile.
With a real guest each call got 503 after 7.3 s. A reboot went ahead after 63 s, and a delete after 93 s on a busy computer, where a guest that seems starved is given a new minute.
A hung guest with a new volume was deleted by the second call, after 13 s.
Refusing everything under 2 MiB a second was tried too. A healthy sync of 1.5 MB a second then had a call that took 17 s when the bucket paused, so the reboot of 215 s remains.

`each_call_in_that_minute_is_answered_in_time` failed without this, and `a_sync_that_writes_as_seldom_as_that_logger_keeps_its_files` shows that the refusals lose nothing. The same tester found
`attempts_that_are_far_apart_are_not_refused_for_ever_for_want_of_the_bucket` milder than the check that it took over. It now has a restore too, and demands that the second call succeeds.

## What that left

In the first five a host sees the same of a guest that will sync as of one that never will, up to whatever bound is chosen. A larger bound loses fewer files and delays the way out
for longer, and no bound does neither.

- A restore or a delete drops the cache after a minute without the bucket, or without a resume:
  `known_bug_a_delete_keeps_the_files_of_a_guest_whose_bucket_is_away_for_over_a_minute`.
- A program that rewrites twice the guest's memory during the sync uses up the pages of the disk that it writes to:
  `known_bug_a_reboot_keeps_the_files_of_a_guest_that_rewrites_twice_its_memory_meanwhile`.
- A hung guest that writes 2 MiB a second to a disk that the call keeps is waited for until it has written that much:
  `known_bug_a_hung_guest_that_keeps_writing_its_volume_is_deleted_within_about_a_minute`. By reading, a restore or a delete waits as long for one whose root disk the bucket holds back.
- A hung guest that logs to its volume without a rest, or writes over 256 KiB a second there, looks like a healthy sync, and holds one call open for a minute or more:
  `known_bug_a_delete_of_a_hung_guest_that_logs_to_its_volume_without_a_rest_is_answered_in_time`.
- A hung guest with next to no CPU puts the calls off until it has had 1 s of a core: `known_bug_a_hung_guest_that_gets_next_to_no_core_is_deleted_within_about_a_minute`.
- A sync counts as moving for 6 s after its last page, so a call that waits behind it is given a second attempt, and failed after 18 s when the bucket paused. Nothing is lost:
  `known_bug_a_delete_that_waits_behind_another_is_refused_in_time_when_the_bucket_pauses`. By reading it is as old as the wait. No fix has been tried.

## The caller decides

All of those came of guessing whether a guest would ever sync. [The guessing has gone](../decisions/force.md): a reboot, a restore or a delete is refused until the sync has ended,
unless its caller says `force`. Many of the tests that are named above went with it. The six expected failures are now these, in the simulator's `last_sync`:

| What was left | Test |
| --- | --- |
| A minute without the bucket, or without a resume | `a_guest_whose_bucket_takes_no_write_for_minutes_keeps_its_files`, `a_guest_that_was_saved_unsynced_and_cannot_be_resumed_needs_force` |
| A program that rewrites twice the memory | `a_sync_that_outlasts_any_number_of_calls_keeps_its_files` |
| A hung guest that keeps writing | `force_does_not_wait_behind_a_call_that_waits_for_the_sync`, `a_kill_waits_for_the_sync_for_a_minute_and_no_longer` |
| One that logs without a rest, or has next to no CPU | `a_guest_that_never_syncs_is_refused_in_time_for_ever_and_is_ended_at_once_by_force` |
| A call that waits behind another | `a_delete_that_waits_behind_another_is_refused_in_time_when_the_bucket_pauses` |
