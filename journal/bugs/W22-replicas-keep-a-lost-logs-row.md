# W22. Replicas kept the row of a lost log, and a token whose log was lost could not be revoked

**State:** limit

**Found by:** a tester of the operator's tools.

**Attacked:** yes

## How it showed

The bucket of a running fleet lost a token's log and a machine's. Revoking the token got 404, and it still opened its machine on every
host. After the operator had deleted the intent records, a new machine of that name was listed with the lost one's settings, and
refused requests without a token though it was public.

## Cause

Of two rows, a replica keeps the one from further along the log. A new life in an empty log began at the first position, and so lost.
Nothing withdrew a row whose log was empty.

## Fix

- Revoking a token that has no log writes its tombstone, if the replica or the index shows that it was made. It stays revoked if its
  log is put back.
- Before a machine or a volume is born, tombstones are added until the log has passed the replica's row. Each is an ordinary claim.
- The reconciler withdraws a row that is ahead of its log, unless the machine has a live owner or an intent record still shows the
  loss. It writes nothing to the bucket, since a tombstone would destroy a log that was put back later.

## Tests

`a_token_whose_log_is_lost_can_be_revoked`, `what_is_made_in_place_of_a_lost_log_is_listed_as_it_is` and
`a_machine_that_the_bucket_has_no_trace_of_leaves_the_list` failed without the fix.

## Cost

Revoking a token that never existed takes one more listing. The first create after a loss takes one write for each generation that the
lost log had.

## An import, and a log that loses only its end

**Found by:** a tester of the fix for W22, on `a3ad8b9a`. The fix above caused the second.

`roost import` talks only to the bucket, so it cannot know how far a lost log had got. What it made was missing from lists until the
replicas had forgotten the withdrawn row, which took five minutes, and a public machine needed a token meanwhile.

So was a machine whose log had lost its last generations, and whose host had died. The log still held it, but ended before its row, so the
row was withdrawn. The machine ran and answered, but its new rows came from before the withdrawn one, and lost.

The fix has three parts. [The last section](#padding-hid-a-loss) takes them back for a log that has lost its end.

- The reconciler replaces a row that is ahead of its log with what the log says, and withdraws it only if that is nothing. It still writes
  nothing to the bucket. The machine is then listed as an orphan, and is rescued like any other. A volume's row is also replaced
  whenever the volume is read or deleted. A token's row is only ever withdrawn, so that none comes back from its revocation.
- A taker whose replica is ahead of the log first adds claims that leave the machine without an owner, until its own would land in a later
  generation than the row. They are ordinary claims: each needs the end of the last owner's lease, and no position is skipped. It refuses
  as `damaged` if an intent record shows that a later birth has been lost.
- If the log names an owner that is alive, the reconciler has that host release the machine and take it again. That is the case when the
  lost entries began with its release, or when a taker had not heard of the row.

The model has both kinds of padding now, in the worlds `padding_before_a_takeover`, `padding_under_a_lease` and `padding_before_a_birth`.
A single claim beyond the row would be quicker, and loses acknowledged writes there. The model does not lose entries itself.

The first four tests in `crates/server/cli/tests/e2e/lost_logs.rs` failed without the fix, and both scripts that showed the bug now hold.

Such a takeover takes one write for each generation that was lost. A log that has lost its end without a trace is now taken over 20 s after
its owner's lease has ended, like any orphan, where the withdrawal had left it alone for five minutes. Entries that are put back after
that are of no use. A running machine whose taker had not heard of the row is saved and put to sleep once, as in a move.

## A log that loses its living owner gave the machine two

**Found by:** the developer of the fix above, on `821b80c3`.

The bucket lost the generations in which a machine had reached its present owner, and another host was then cut off from that owner.
It looked the machine up, found an owner whose lease had ended, and took it. Both hosts answered for it, in epochs 2 and 5, since a
claim at the log's new end fences nobody.

A taker whose replica has a later row now reads the lease of that row's owner too, and leaves the machine to it while it lives.
`a_machine_whose_log_has_lost_its_living_owner_gets_no_second_one`, in the simulator, failed without that. A host that has never had the
row cannot know, and the promises assume a bucket that keeps what it has acknowledged.

## A volume that is imported before its row is withdrawn

Such a volume was listed with the lost one's size until it was read by name. Its intent record passed for the lost one's, and a volume has
no owner whose death puts its row in doubt, so nothing looked the row up.

An imported volume is now born after a tombstone, which gets an intent record too. A row explains only one of the two, so the next scan of the
index looks it up, and then collects the tombstone's record.
`a_volume_in_place_of_a_lost_one_is_listed_as_it_is_though_nobody_reads_it` failed without that.

Each imported volume takes up to two more writes, and one lookup. The import of a volume is refused while any intent record shows
that its log has been lost.

## Padding hid a loss

**Found by:** a tester of the fix for an import and for a log that loses only its end. That fix caused both.

- A machine's log lost its last generations, and its volume still named the lost epoch. The padding raised the machine's epoch past that,
  so it was served with its old root disk beside its new volume, and `fsck` stopped reporting the loss. The build before refused it.
- An operator put a lost log back over 30 s. A host rescued the machine from its first entries, and padded over the positions of the rest. A
  private machine was public again for good.

The cause of both is that a row from past the log's end was taken for a stale hint, when it is evidence of a loss.

- A taker, a lookup and the reconciler now all ask `Log::check_reaches`. It confirms the log's end with further listings, since a slow one
  can miss an entry, and then refuses the machine as `damaged`. Nothing is written, and the row stays.
- The operator can delete such a machine, like any other whose log is damaged. The tombstone takes the next position, and its epoch jumps past the
  row's.
- A log is still padded for a birth, for an import that has never had an owner, and by one entry for a log that was put back whole after its row had
  been withdrawn. The claims are the same as before, so the model is unchanged.
- A machine that a rescue found damaged is not rescued again for five minutes, unless it is asked for. A row shows nothing of the saves that
  followed it, and those may still be on their way back.

`a_machine_whose_log_has_lost_its_end_is_damaged_and_can_be_deleted`, `a_machine_whose_log_is_cut_back_to_an_owner_that_is_alive_is_damaged` and
`a_log_that_is_being_put_back_is_not_taken_over_half_way` failed without the fix, and both scripts now hold. The first two replace tests that required such a machine to be served.

The reconciler still has a live owner release a machine and take it again, if its log is put back just behind a row that says it is gone.
`a_log_that_is_put_back_behind_its_row_with_an_owner_that_is_alive_is_listed_again` fails without that step.

A damaged machine is now unavailable until an operator acts. So is an import that was first taken by a host that had never had the lost
row, for as long as other hosts keep that row. A sound log costs no more calls than before.

What stayed open was an imported machine with no volume whose log loses everything after its birth, or is put back only that far. A second import of
the same export writes the same birth, and a row does not say which life it is from, so the machine was taken for a new import.
[A later section](#an-import-that-loses-all-but-its-birth) fixes that.

## The next machine of a deleted name was called damaged

**Found by:** a tester of the fix

A machine that had lost its end was deleted, and its name was used again through a host that lacked the lost row. A host that still had that row, or the one that
withdrew it, then refused the new machine as damaged. The refusal had brought that. The delete now adds tombstones until the log has passed the row, at one write for
each lost generation. `a_machine_whose_log_has_lost_its_end_is_damaged_and_can_be_deleted` now demands that, and failed without it. If the deleting host crashes among
those writes, the log stays behind as before.

## An import that loses all but its birth

Nothing outside its log said that an imported machine had had an owner. Its first owner now writes `owned` in its intent record, where that said `born`. A row from
past the birth is then a loss, and the machine is refused as damaged. A second import is told from that, since it is refused until the lost life's intent record has
been deleted, and then writes a new one. Earlier builds ask only whether the record is empty, so the format has not changed.

`an_imported_machine_that_loses_all_but_its_birth_is_damaged`, which was an expected failure, now passes. It costs one read and one write for each imported machine,
in the background. If that write is lost too, or an earlier build was the first owner, the bucket is as after a second import.

## A loss that no row shows

**Found by:** the developer of the fix for W45.

A machine's log lost its last epoch, or was put back only that far, and every host was restarted. Its volume's log still named that epoch, and `roost fsck` said so.
A takeover used the epoch again, which the volume then accepted. The old root disk was served beside the new volume, and the claim took the place of the lost entries.

A taker now reads the volume's last entry beside the machine's. If that is from a later epoch, and the end of the machine's log is confirmed, it refuses the machine as
damaged and writes nothing. A delete still goes through. Only a read was added, so the model is unchanged.

`a_machine_that_is_behind_its_volume_is_not_taken_over_though_no_row_shows_the_loss` failed without the fix. The takeover of a machine with a volume takes one more listing and one more read. They add
to its time only if the taker has no row for it.

## Such an import, with no row

**Found by:** a tester of this fix

The intent record was read only if a row was ahead of the log. With no row, an import that had lost all but its birth was served as it was imported. With or without one,
`roost fsck` and `roost export` exited with 0.

A taker, `roost fsck` and `roost export` now read the intent record whenever the log ends as an import's does. It is damage only if that says `owned`, no entry since the birth
names an owner, and a listing made afterwards confirms the end. The note is written after the claim, so a sound log cannot look so. A delete still goes through.

`such_an_import_is_not_served_exported_or_passed_though_no_row_shows_the_loss` covers all three. The first takeover of an import takes one more read.

## What is left

A log that has lost its end, or is only partly back, is taken over as it stands if no row, progress mark, missing pack, intent record or volume shows the loss.
The rest of it is of no use afterwards.

No fix is possible. Take a machine that is saved, woken and saved again, after which its hosts crash and the bucket loses all that the second save wrote. Take another
whose hosts crash after the first save. The two buckets hold the same of the machine, and hosts keep nothing across a crash that they may trust. The second machine must be
served within 10 s, so the first is too. Any further evidence would be one more object, which can be lost or be put back last. A host that survives has only
the row, and a save writes none. The guide therefore says to put a log back in the reverse order of its keys, or while the hosts are stopped.

## Claims that pad a log count as releases

`Log::moved_to` takes each entry without an owner for a release, and so it does the claims that pad a log. That was checked by reading, and left as it is.

- It passes an epoch only if that very epoch has such an entry. A padding claim has an epoch of its own, so it never excuses an owner that crashed before it.
- No guest runs in a padding epoch, so nothing is lost in one. A save that names one, or the first epoch of an import, is rightly followed to the next owner.
- It can mislead only if a save names an epoch of a lost life, and is still being repeated once the operator has deleted the intent record and imported the machine.
  The new life then uses the lost one's epochs again, with or without padding, so `Roost-If-Epoch` is misled just the same.

## A test that failed now and then

`a_log_that_is_put_back_behind_its_row_with_an_owner_that_is_alive_is_listed_again` failed in 4 runs of 200. It deletes a machine, waits until that has been collected, and puts its log back.
A scan of the index in those 2 s began a second collection, which outlasted the first and deleted the log again. The system was right, since the machine had been deleted.

The test now holds scans back until the log is there again, and demands the same as before. It passed 400 runs of 400. The two tests of a volume in place of a lost one cannot do likewise, since only a scan collects a volume's delete.

## What holds

The machine is served whole, as of its remaining entries: `a_machine_whose_log_loses_its_end_without_a_trace_is_served_whole_as_of_the_rest`.
A loss that leaves any trace is refused as damage, as in `a_machine_that_is_behind_its_volume_is_not_taken_over_though_no_row_shows_the_loss`.

The test that expected a refusal has been removed. It and the first of these asked for opposite answers about the same bucket, so no build could pass both.
