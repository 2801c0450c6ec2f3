# W38. A save whose owner died under it was repeated on the machine that had gone back, and succeeded

**State:** fixed

**Found by:** a tester of the clients, on `821b80c3`.

**Attacked:** yes

## How it showed

A page was written and acknowledged. `roost flush` began, and the owner was killed while its upload was on its way. The command said that the
root disk was in the bucket, and the page was gone. A suspend and a checkpoint did the same, and so did one plain call of the API: 9 runs of 9.
The answer named the new epoch, but the command line prints none and E2B's SDKs have none.

## Cause

A save does no harm if it is repeated, so the entry host sent it again to the next owner, and the command line sent it again to the next host.
Neither asked whether the repeat's answer could stand for the first attempt.

## Fix

The entry host remembers the epoch of the first attempt that may have reached the owner and did not finish: one that went unanswered, was told
to go on waiting, or was told to try later. If a later epoch is then saved, it reads the log's fence entries. The call succeeds only if the machine
was released in every epoch between, as it is in a move. Otherwise it gets 502. A checkpoint that the first attempt made is of the first epoch, so
it is still given. This covers a flush, a suspend, a pause, a checkpoint, and a fork from the present, which E2B's snapshots are too.
No write and no encoding has changed.

The command line reads the machine's epoch first. If the machine may be running, each repeat carries `Roost-If-Epoch`, and the command fails if
that is refused or if the answer names a later epoch.

An owner that was already gone when the call came is another matter. That save succeeds as before, and only `Roost-If-Epoch` rules it out.

## Tests

In the simulator, `a_save_whose_owner_is_lost_under_it_does_not_succeed_on_what_is_left` and
`a_save_that_waits_for_an_owner_cut_off_from_the_bucket_does_not_succeed_on_what_is_left` failed without the fix.
`a_save_that_an_exiting_owner_never_answers_follows_its_machine` fails if the log is not consulted, and
`a_checkpoint_that_landed_before_its_owner_died_is_given_to_its_repeat` guards the first answer.
`command_line::a_save_whose_owner_dies_under_it_says_that_its_writes_may_be_lost` fails without either half of the fix. The script that showed the bug now holds.

No test has a save that is still in the owner's mailbox when its lease ends. That one is now told to try later, so that it counts as unfinished.

## Cost

- A save can fail though nothing was lost: if it had landed, if the machine was asleep, or if the machine was saved but not released, as when
  its host resigns or claims it again under a new lease.
- A checkpoint that gets this 502 exists, in the later epoch, and a repeat with its key is given it with that epoch.
- The command line makes one more call for each save.

## A host that had left with everything saved

**Found by:** the simulator, in seed 245390430506728

A host exited on SIGTERM with a machine that it had saved but not handed over. A checkpoint reached it just after it had ended its lease, was told to wait, and
then got 502 because the log showed no release. Such a host has lost nothing, so it now only sends the save on.
`a_save_that_meets_a_host_which_has_left_with_everything_saved_succeeds` failed without that.

## The first fix took a move for a crash

A tester of this fix found that a drain or a SIGTERM made `roost fork` and `roost suspend` fail with "lost its latest writes", though nothing was
lost. It happened to 2 of 45 forks that waited behind an upload of 17 s. There were two causes.

A save that got its turn at the very end of an attempt was begun with its time already past, and a healthy guest was said to be busy. That is
older than this fix, and the command line's repeat used to hide it. Now a client's save that has waited while data moved is left in the mailbox
if it has under 1.5 s left. Its caller is told to send it again, with a new deadline.

The command line also held every repeat to the first epoch, which a move raises. Now, when the epoch has changed, it reads the machine's status with
`Roost-Moved-From`. The host reads the log, and gives in `Roost-Moved-To` the latest epoch that was reached by releases alone. The save is
repeated in that epoch, and fails only if there is no such later epoch. An attempt that was never sent no longer holds the next to any epoch. One that
got 503 still does, because it may have waited for an owner that was then lost.

`a_save_that_waits_behind_another_is_not_begun_with_its_time_already_past` in the simulator, and
`command_line::a_save_that_is_repeated_follows_a_machine_that_has_only_moved`, each fail without their half.

A save may wait up to 1.5 s longer. The API has two more headers, and no encoding has changed. An older host does not give `Roost-Moved-To`,
so through one the command line still takes a move for a crash.
