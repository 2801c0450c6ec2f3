# How a record is checked

**The problem.** A client that loses an answer cannot know whether the request was handled. After a crash it cannot know
how far the machine went back. A checker that guesses raises false alarms, and one that gives up sees nothing in the
very seconds that matter.

**Options.** Only the last was built; the reasons against the others are arguments, not measurements.

- *A general linearizability checker.* A machine is not linearizable: it may lawfully go back, by different amounts for
  memory, root disk and volume. The model would hold all the difficulty, and the verdict would not name a promise.
- *Each page as a register.* Right for volumes, which never go back. It cannot say "from one moment" or "memory with
  the disks it was saved with", which tie pages together.
- *Three looks at one record,* each as exact as its traffic allows. Chosen.

**The three looks.**

1. *Every machine.* The guest's counter gives the order in which it handled requests, however many clients it has. Each
   step must be some request's doing, once. That covers at-most-once, the 10 s of delivery, and that a 503 had no effect.
   Memory is rebuilt in that order and every digest compared, except over pages that a lost request may have written.
2. *Volumes.* `mix` can be undone, so a page's first word gives the seed that wrote it. Every write has its own seed. A
   read therefore names the write that it saw, and the record keeps 8 bytes of a page in place of 4,096.
3. *Witnesses.* Eight machines a host have one client each, which does one thing at a time and reads everything at every
   request. The checker keeps every state that such a machine may be in, and each answer rules some out. It keeps
   unlawful states too, each marked with the promise that it would break. When only those are left, the mark is the verdict.
   A witness stops writing while two of its requests are in doubt, which keeps the states few. If there are ever too
   many, the report names the machine; no run so far has.

A record of 54,329 requests is read and checked in 2.0 s, on a shared 32-core machine.

**Testing the tester.** Each check has a hand-made history that must break that promise and no other, and a lawful one
as like it as possible that must break none. Builds with a safeguard taken out must fail on real processes.

The fence was the hard one to expose, because the lease hides it. With a dead host's writes held in a proxy and let go
after its rescue, a build without the fence lost no data that a client could see. Only two machines given one volume
showed it. An even split during rival creates was then added, and the next run also showed two owners of one name and two
hosts in one epoch. So the trial catches a missing fence through races; we have no evidence that it would through late
writes alone.

**Checks that were wrong.** Each was corrected from the documents, after it had raised an alarm.

- `minority` blamed a host on the small side for taking a machine from another on the small side. The majority had
  revoked that host, and a revoked host owns nothing. Now the small side may take nothing from the majority, and in an even
  split nobody may take anything. It also became stricter: it follows every change of owner, and looks again after the healing.
- `suspend-sleeps` demanded a wake after a suspend even if the machine had moved meanwhile. Nothing forbids a new owner to
  start a guest early. Now it applies within an epoch, where it later caught a real bug.
- `failover` counted from the kill even when every host was dead. The promise holds while a host is up. The run that
  showed this still fails the corrected check.

**A second look at those three,** made separately from the writing of them and of the hosts.

- `minority` is as strict as a client can be. It cannot see who revoked a host, so in an uneven split it would miss a
  host of the small side that wrongly revoked its neighbour. The even split, where nothing may move, covers that.
- `suspend-sleeps` had become weaker than the documents: a rescue moves only ownership, and a move must not undo a suspend.
  It applies across epochs again, unless a fault overlaps the next request, which may then have woken the machine on one host
  and been served on the next. So a SIGTERM that undoes a suspend is still seen only once it is over; an end-to-end test covers that.
- `failover` is right to count only while a host is up. But it could raise a false alarm, and did when the record of seed
  1511811170 was checked again. Six requests, first sent after the 10 s were up, were refused because the bucket had just been
  throttled to 60 calls a second. Now such a late request counts only if no new fault began within its first second.
  The real miss, seed 2392561025, still fails. This correction has since been reviewed separately, and accepted.

**Checks that were too weak.**

- The first `lazy-rescue` compared totals, and would have let 250 KiB a machine through. Now it counts the bytes read for
  each machine that nobody asked for: 2,030, against a limit of 32,768.
- A wrong 507 was noticed only when it happened to answer a repeated key. Now `slots` checks every create.
- In a random schedule a kill nearly always overlaps something that excuses a slow failover. Now each ends with a lone kill.

**`PUT`, WebSockets, HTTPS and Linux** were added later, separately and without sight of the hosts' code.

- A `PUT` does not step the counter, and writing the same bytes twice leaves no trace. So two clients overwrite one span of
  pages, each time with a new seed. A seed that was seen, then seen replaced, and is seen again was delivered twice. A second
  delivery with no other write in between still cannot be seen.
- A message on a WebSocket carries no epoch, so it is given that of the socket's opening. One socket of each pair enters
  at the owner, because only there does it outlive a partition. A build without the lease check broke `stream-fenced` at its first run.
- For Linux we could have written new checks, of counters in memory and in files. Instead 70 lines of Python answer as a probe does,
  from the process's memory and two synced files, and the replay of witnesses applies as it is. It needed one allowance: Linux
  writes to its disks unasked, so no client can say that memory had to be resumed. That leaves a needless boot after a crash unseen.
- A host's children can now tell of its death, so a kill has three forms: the process alone, the whole family, and the process while
  its children are stopped until it is back. Children are also killed under a running host, and under a stopped one.

**Four gaps** were found by a fresh list of the promises. None of the new checks has found a bug.

- A restore that got 404 was excused, so a lost checkpoint went unseen. Now `checkpoint-kept` follows each one, and witnesses list them.
- A status of `asleep` says that the state is in the bucket. The replay now counts it as a save, unless the guest may have crashed.
- A host's status must show the epoch of its own restore.
- An answer that says `boot` must not come from a boot that had answered before. `warm` and `cold` cannot be told apart in a record.

**When a request arrives.** A request may reach its guest for 10 s after it *arrives*, and a client does not see that. The load's checker
used to assume that a request arrives before its client gives up, or never. On 400 hosts that gave [1,001 verdicts](../runs/wrong-digests.md)
which could be neither upheld nor cleared. There were three ways to learn the arrival.

- *Allow a longer time.* That silences the verdicts, and hides a host that delivers late.
- *Capture packets at every computer.* That is exact, but it needs root and gigabytes, and the verdicts could not be given as the load runs.
- *Ask the client's own kernel.* Chosen. The host's kernel acknowledges bytes whatever Roost does, and `TCP_INFO` says when it last did. So a
  client that gives up keeps its socket until the request has been acknowledged or the connection reset, and the 10 s count from then.

This is looser only for a request that was demonstrably still in the network. For one that was acknowledged at once and never answered it is
stricter: such a request had 40 s, and now has 10.5 s. Reading the hosts' dating of arrivals with this in mind found a
real breach, over HTTPS, which is in [bugs.md](../bugs.md).

**What a trial does not see.** Clients speak only HTTP/1.1, and send their bodies at once. Every page is incompressible, and every
machine small. One client makes, tries and revokes machine tokens, but lets none expire. Clocks neither jump nor drift. Unsynced
writes are dropped only by a power cut from outside. Linux machines are not forked, restored or partitioned. While a fault touches a host, any loss of
that host's unsaved state is excused, so a needless takeover is caught only by the scenarios that forbid one.
