# W2. `roost cp` exited with 0 with files missing

**State:** fixed

**Found by:** the directed faults that were aimed at `8c13f9e`.

**Attacked:** yes

## How it showed

A host crashed between two files of an upload, and half the tree was gone. `cp /dev/stdin` copied nothing and exited
with 0. A directory named `~` spilt into the home.

## Cause

Nothing tied one call of a copy to the next. A pipe was skipped as a special file. An empty path joined with `~` means the home.

## Fix

Each call says how many before it have succeeded. The agent keeps that count in the guest's memory, which goes back
whenever the root disk does, and refuses a call that is ahead of it (`crates/guest/agent/src/files/copies.rs`). An upload asks
once more after its last file. Downloads are checked alike, so a tree is from one history. That makes it safe to
repeat a call that was cut off, and `cp` now does. A pipe is read into a temporary file first. The home is spelt `.`.

Two siblings were found by reading, and have no test: a listing left out entries that it could not read, and a file of
over 8 MiB that does not know its length was cut short. Both now fail.

## Tests

- `linux::interruptions::cp_follows_a_move_and_fails_if_the_machine_goes_back` and `cp_sends_again_a_file_that_was_cut_off`
- `linux::working::cp_copies_a_pipe` and `cp_takes_any_name_as_it_is`

The first reproduction, wrong/cp-succeeds-with-files-missing, waits for the 50th call to `/files`, and small files now go in batches.
`linux::interruptions::cp_fails_if_the_host_crashes_between_two_of_its_calls` stands in for it, with the same crash between two batches and the same demand.

## Cost

An upload takes one more call. It fails after a boot even if its files were on a volume and are all there. With the agent of an
older image, a copy fails at any change of epoch. `cp` does not flush, so a later crash can undo it like any write to the root disk.

## A lost answer hid that the machine had gone back

**Found by:** a tester of the fix for W2

The answer to the call that made a directory was lost. The machine was saved, took the directory's one file, and
went back. `cp` exited with 0, and the directory was empty.

The agent had counted the first try. The repeat was refused, since the directory was there, so `cp` counted
neither. The file's upload then left the agent's count as it was. After a repeat that is refused, `cp` now makes
a call that changes nothing, which brings the two counts level. That costs one call, and only then. The test is
`linux::interruptions::a_lost_answer_does_not_hide_from_cp_that_the_machine_has_gone_back`.
