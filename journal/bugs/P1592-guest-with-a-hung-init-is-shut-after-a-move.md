# P1592. A guest whose init is hung answers nothing after a move

**State:** limit

**Found by:** a separate test of the clients.

## How it showed

A guest's init was held with ptrace while its server answered well. After a SIGTERM of its host, the machine answered nothing for 76 s. Most requests got 502 and
"the host of machine m is not answering", from that very host. Before the fix of [W1064](W1064-crash-resumes-unparked-memory-again.md) it was 24 s, with only 503s.

## Cause

That fix withholds a guest's answers for as long as a crash could resume memory that was saved unparked. If init stays hung, that ends only when the memory expires, after 52 s of running.

## Why it is not fixed

An answer may carry random numbers, which a second run from the same memory would draw again. So before the first answer, one of these must hold.

- *The memory has been saved again, parked.* That needs init. Another unparked save has the same flaw as the first.
- *A second run reseeds before any program runs.* That needs init too.
- *The memory has been given up.* To do so at once was built for W1064, and broke `memory-resumed`: a crash would boot a machine whose saved memory is still young. Any shorter expiry does the same.

So a fix has to weaken `memory-resumed`, bring W1064 back, or reseed the kernel without init. The last might be done with a device that tells the kernel of a resume, if the kernel acts on it before
any program runs. That was not tried, and would no longer help: a guest whose init has hung can neither sync nor be captured, so [its recovery point](../decisions/recovery-point.md)
stops its answers within a minute, moved or not. Nothing that was confirmed is lost, and `roost reboot --force` revives it.

The 502 now says that the machine cannot be saved, and no longer blames its host. Its status is right for a request that has reached the guest.

## What holds

No answer leaves while a crash could repeat the guest's random numbers. A guest that parks again answers at once, and one that only syncs answers once its old memory is gone:
`a_guest_that_a_move_took_unparked_answers_only_once_no_crash_could_resume_that_memory`.
