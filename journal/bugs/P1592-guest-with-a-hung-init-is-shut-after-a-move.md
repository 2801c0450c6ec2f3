# P1592. A guest whose init is hung answers nothing for over a minute after a move

**State:** open

**Found by:** a separate test of the clients.

**Reproduction:** promised/guest-with-a-hung-init-is-shut-after-a-move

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
any program runs. That was not tried. Nor was a better text for the 502. Its status is right for a request that has reached the guest.

## Known issue

If a Linux guest's init is hung when its machine moves, and stays so, the machine answers nothing for about 76 s, even if its server is well. Requests get 502 or 503, with a message that wrongly blames the host.
That is against `drain`. `known_bug_a_guest_that_never_parks_answers_soon_after_a_move` shows it.
