# W1064. A crash just after the move of a hung guest could repeat its random numbers

**State:** fixed

**Found by:** a separate review of the limits in the documents.

## How it showed

A move or an exit takes a Linux guest even if its init does not answer within 2 s. If the machine then crashed before its memory was saved again, that memory was resumed a second time.
The numbers that its programs drew before init reseeded the kernel could then be seen twice.

## Cause

Only the guest can reseed its kernel, and nothing recorded that such memory must be seen to run only once.

## Fix

`Resume::is_unparked` records it. No answer and no traffic of a guest that runs from such memory leaves its host while a crash could resume that memory. The owner flushes the guest at once, which needs it to park.
So a second run may draw the same numbers, but nobody has seen those of the first.

Giving the memory up at once, if the guest still did not park, was built too. It spared the wait, but the simulator's oracle found that it broke `memory-resumed`.

## Test

`a_guest_that_a_move_took_unparked_answers_only_once_no_crash_could_resume_that_memory`

## Cost

After such a move, the first answer waits for one flush. If init stays hung, the machine answers nothing until a flush of its root disk voids the memory, or that expires after 52 s of running. That is [P1592](P1592-guest-with-a-hung-init-is-shut-after-a-move.md).
An earlier build neither sets the field nor acts on it.
