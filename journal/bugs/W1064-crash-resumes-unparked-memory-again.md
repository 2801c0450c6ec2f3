# W1064. A crash just after the move of a hung guest can repeat its random numbers

**State:** open

**Found by:** a separate review of the limits in the documents.

## Known issue

A move or an exit takes a Linux guest even if its init does not answer within 2 s. If the machine then crashes before its memory is saved again, which is within a minute of running, that memory is resumed a second time.
The numbers that its programs drew before init reseeded the kernel can then repeat. So they can in copies of what an earlier build saved in that state.
`known_bug_a_crash_resumes_again_the_memory_that_a_move_took_unparked` shows the second resume.

## Why it stays

Only the guest can reseed its kernel, and QEMU's `vmgenid` [has the same race](../decisions/linux-guests.md#clock-and-randomness). So such memory must either not be saved, or not be resumed twice. The first lets one guest hold up a drain
for ever. The second breaks `memory-resumed`, and loses every process and the files that the guest had not synced. Both are worse, and neither was built.
