# Reviews

A test that is changed after it has failed must be checked separately from that change. These are the verdicts. The first
review was made separately, from the tests and the documents, without sight of the hosts' code.

## Changes that nobody had checked

| change | verdict | now |
| --- | --- | --- |
| Four bounds in the chunks' cost tests were raised after measuring. | No document sets them, and the targets of the reference load were not touched. But the runs are seeded, and need no such margin: a cost could have grown by 11 to 27% unseen. | Just above the measure. Cold reads of a huge working set: 105 for 101 (was 128). Bytes written by one that jumps: 3.25 times for 3.14 (3.5). A volume's packs: 68 for 65 (79). A fork's growth: 3,328 KiB for 3,239 (3,584). Four bounds beside them were lowered too. |
| The race test has 4 racers on SeaweedFS, and 32 on `roost bucket`. | Weaker than it need be. It took 11 s with 4, 22 s with 8 and 72 s with 32, and passed each time. | 8. The test is of another's server, which the rest of that stage shares. |
| The start-up test has 3 racers, not 4. | Accepted. It is part of the host, and is held to catching each of three kinds of broken store. No small number is sure to catch a narrow race, and [its entry](decisions/bucket-budget.md) says so. | Unchanged. |
| The test of spare guests waits until they are ready. | Right for what it checks, but it dropped a case: a spare that is killed half made. | A new test kills a host's children in the middle of wakes. It passed 60 times of 60. |
| Schemathesis accepts 413 and 422 for a valid request. | Too wide. Each has a reason on one call, and was accepted on all 30. So were 401 and 403. | 422 only on creating a machine, 413 only on creating a token, and neither of the others. |
| `MAX_LASTING_DOUBTS` lets the checker give up on a witness. | The bound is needed, and applies only when the faults are unknown. But such a trial still ended with "every promise held". | A trial that gave up on any machine fails. A test holds the bound to unknown faults. |

## Changes since

Later changes to existing tests and checks were read, up to 7df43b4; of the tests that lie inside the hosts' source files, only the assertions that were changed or removed.
Most added cases, or followed a change of interface.

| change | verdict |
| --- | --- |
| The simulator excuses no 507, and overload only for the names concerned. | Stricter. |
| End-to-end tests destroy a host together with its children. | Needed. Killing the process alone has become the easier case. |
| A call that was held up past its deadline is judged after a later call on the same connection, which no longer closes. | As strict. The late call is 100 ms ahead. |
| The test of hedged reads allows 1.55 reads sent for each, not 1.2. | Accepted as the price of a new design: a hedge at the median sends half as many again. The gain that it demands rose too, from a p99 of 0.8 of the plain one to 0.65. |
| The test of a wipe during a wake overwrites 40 pages, not 8, and wipes one read's time later. | Accepted. It must lose more than one read brings back, and still demands exactly three reads. |
| The test that a parent is read once gained a case, and its bound went from 500 pages to 700. | **Too loose:** 700 would pass a parent that was read twice. The cases measure 493 and 520, and now have 500 and 540. |
| The generator's ledger skips its past when only a volume is in doubt. | As strict. Volumes never go back. |
| Four trials wait until a new fleet has stopped moving machines. | The change came out of this review, so it was checked separately, with knowledge of the hosts' code, and accepted. See [trials](runs/trials.md). |

A second review, also made separately and without sight of the hosts' code, covered the changes after 7df43b4.

| change | verdict |
| --- | --- |
| The end-to-end tests' relay copies bytes itself, so that it can hold them back. | As strict. It still tapes every byte sent to the host, and passes on a half close. |
| A new test shows that a failed upload is not written when its end arrives late. | It was written before the fix, separately from it, and the fix left it untouched. It waits 1 s for the late write, so on a very slow computer it could pass wrongly, but not fail wrongly. |
| The test of a guest that waits for a page shares its set-up with a new test. | As strict: the same steps, hold and assertion. The new one shows that a starved request is refused and costs no epoch, but not that this takes at most 10 s. |
| New tests of a slow upload through two hosts, and of a deleted volume whose deleter and auditor both die. | Additions. |
| New tests of a create that is in hand at a SIGTERM, and of `Roost-Wake` when a Linux server listens late. | Additions. The second accepts a refusal, so on a very slow computer it shows nothing. |
| A trial asks a descriptor, not a process id, whether a killed host's descendant lives. | The change came out of this review, so it was checked separately, with knowledge of the hosts' code: as strict, with the same 5 s, and an error counts as living. |
| In an even split, `minority` allows a machine to move within its side, and now demands that no host loses its lease. | Accepted. The old check called a handover a taking. A live host's machine is taken only by revoking its lease, and that is now counted, even if it had no machine. Lost: the trial no longer notices balancing within a side while hosts are missing. |

A third review covered the changes after 68cc300. It was made separately from those changes, but with sight of the hosts' code.

| change | verdict |
| --- | --- |
| Two gossip tests demanded that a superseded row vanish. They now demand that it is passed on no more, that the bucket is asked about it, and that it goes in the end. | Accepted: they asserted the very drop that was the bug. The deleted machine must still never come back on any other host. Lost: on the one host that knows only the old row, it stays listed until the bucket has answered. The change itself would have kept a revoked token good for that long; tokens are now left out of it. |
| The simulator's ingress gives a request up by the hosts' own rule, not by a copy, and a new scenario times the refusal of a starved one. | Stricter. It closes the gap noted above. |
| The test of a Linux server that listens late tries up to five times, and then fails. | Stricter. A refusal used to pass it, and the first answer still decides. |
| The test of a late upload waits for the relay's tape, and for the owner to let go of the request, not for 1 s each. | Stricter: it can no longer pass before the late end has been dealt with. But it then turned out that, in either form, it passes one time in four without the fix. A test in virtual time, in `crates/server/peer`, now holds that. |
| The simulator judges a repeated checkpoint by its first attempt, and demands the epoch that it was made in. | Right. The old check demanded the present epoch, against `idempotency`. The new one allows exactly one. |
| Each host of the test of bad settings has its own cache. | As strict. The hosts raced for one file, and the loser made another complaint than the one under test. |
| The checker also judges checkpoints, `Roost-Wake: boot`, a status of `asleep` and a host's own restores. A witness lists its checkpoints before it makes one. | Additions, each with a history that it must catch and one that it must pass. |
| The simulator no longer excuses a 507 because hosts are leaving. | Stricter. |
| The scenario of a starved request runs 40 schedules. That of a wiped fleet also deletes a machine that has a fork. | Stricter. |
| `scripts/scale box` runs its hosts at niceness 15, after it had failed with 400. | Since taken back, as not as strict. At first accepted, if the failure is reported beside any pass. The load, the faults and the checks are the same, and the hosts get less CPU than before. But it is easier in one way: the bucket is no longer starved along with them. The promises assume a bucket that is up. |
| `scripts/scale box` also counts the leases lost while volumes are read back. | Stricter. |
| The forged call in `peer_port` has the present version byte. | As strict. The same call must still work with the key, so the test cannot pass on a malformed one. |
| The test of reading a rescued machine's pages beside its claim has 24 machines. It hung 8 times in 80, when the rescue that nobody had asked for came first. | Accepted. That rescue reads no page, by design. Pages must still arrive while every claim is held, and every answer be cold. It shows this for at least one machine of the 24. |
| The load generator resets a connection that it gives up, after it had judged 10,616 answers wrong. | Accepted. The ledger's rules are the same, and this makes its assumption true. But the generator no longer sends hosts requests that arrive very late, and the change does not clear the run that failed. |

One more change was checked separately, in a fourth review. Past 16,384 requests in flight the generator dropped a request unsent and counted it as never served; it now queues.
The old test was wrong, and the cap, the patience and the checks are the same. But a long queue could use up the sleeping machines, and later requests would then go uncounted.
It was accepted on condition that `scripts/scale box` fails on those, which it now does once the warm-up is over.

The third review covered all of the system's changes too, and missed one fault that a test then found: a guest heard 2 s late that a stream's client had hung up.
Nor did it foresee the revocations after an even split of 400 hosts. The hearing that answers them was read in haste: it only adds conditions to a revocation,
so it cannot make a second owner. Its price is that a host that really is cut off keeps its machines up to 9 s and a census longer.

## As a new user

On `29a281d`, every command in the README but `scripts/test` was run from a clean clone, as root and as a new user without `sudo`, and worked.
Rust and Debian's packages were there already, so their installation was not tried. An earlier try had found one stumble: building an image
could log an error that meant nothing.

The operator's guide was followed on one computer, with `roost bucket` for S3: the unit and its environment as printed, HTTPS on port 443, `roost doctor`,
a Linux machine, a restart, a drain, `roost fsck`, a crash and a stop. systemd was a user manager in namespaces of its own, not the first process, so
`systemctl enable` was not tried. The guide had left out how to make the user, and how to run `roost doctor` with an environment that only root can read.

## The interface, line by line

A throwaway client went through every sentence of the public interface on real fleets, with input that is odd but lawful.
What already worked is held by `e2e/odd_clients.rs`. It found seven faults, of which six were fixed:

- A client that shut down its sending half got no answer from a machine.
- A cold guest read 250 MiB of memory in order at 3 MiB/s. It now takes 4 s in all.
- A host froze for good once 64 kB of its log lay unread in a pipe, and died if the reader had gone.
- A host would not start if a file had taken its cache's place.
- A checkpoint that was repeated with its key and its first `Roost-If-Epoch` got 409.
- A list refused an `after` that was not a whole name.
- A name such as `80-vole` is a DNS label, and is refused. **This one stays:** it is the address of a port.

These were seen and left, as the documents allow or do not decide them. A method that a path does not take gets 405. A head
that cannot be parsed gets a bare 400 or 431. A machine may have 256 checkpoints. An orphan that no host has a slot for cannot
be suspended. A request to a stopped guest waited without end, which has [since been fixed](bugs.md).

A second client compared every byte with a model through sleeps, forks, restores, drains, kills and damaged caches of 2 MiB and
up. Unlike a trial's, its pages were also zeros, duplicates and text, and its machines up to 2 GiB. In 34 runs of 90 s no byte was wrong.

## The tests that changed between `ebe6d54` and `18303d2`

Two reviews were made separately from the changes, each from the differences in the tests, the
checker and the simulator's oracle.

| Change | Verdict |
| --- | --- |
| The load's ledger and the trial's checker became one checker. | It catches every planted bug that either caught. It is looser than the ledger in three small ways, which were accepted. |
| Two tests were found too lenient. | Tightened in `249c130`. |
| The oracle excuses a 507 that overlooks a host which a listing left out. | Too wide. Since `e5bd1c2` the excuse holds only if gossip had not told of that host. |
| Four seeds that `scripts/test` pinned were removed in `22e4daa`. | They no longer replayed the runs that had lost a machine from a list. The gossip crate has a scripted test for each of the two conditions that they found. |
| The simulator's oracle no longer excuses a loss by a guest that hung, and the checker no longer excuses a false `asleep`. | Stricter. |

The same reviews read the fixes too, and found seven faults in them, all in [bugs.md](bugs.md): a
lock-out by any one token, a way round the check for damage, a wrong 409, two ways for a restore to
cut other work short, a second signal that cut uploads short, and a lookup that was dropped.

## The tests that changed after `18303d2`

This review was made separately from the changes. It began with the differences in the tests, the checker and the
simulator's oracle, and the code was read only afterwards. Several tests had been changed after they failed, and the table says which.

| Change | Verdict |
| --- | --- |
| The oracle's new `Starved` excused a lost lease and lost state, on any host. | **Wrong,** since a starved host is a living one. It hid a real fault: without it, 51 of seeds 0 to 2999 took a living host's lease. `766662f` mends the system and narrows the excuse, but not to nothing: see below. |
| With a long ride-out, any kill excused refusals for that much longer. | Too wide. The interface allows that only when a host dies with all its witnesses, and now so does the oracle. |
| `after_a_wipe_…` missed a guessed bound of 3 s by 0.08 s, and its bounds of 3 s and 5 s became 5 s and 7 s. | The guess was no promise, but the second bound had not failed. They are now 3.2 s and 5 s. The test also checks the "refused at once" of its name, which it did not. |
| The test of a fleet's restart runs with no ride-out, and has a twin with the default. The twin failed at 150 calls a host, and was allowed 400. | The first is as strict as it was. The twin's 7.8 s is a real price, within the promised 10 s. It makes 217 calls, and is now allowed 250. |
| `idle_guests_are_left_running_…` writes 4 MiB at each wake, and not one page. | The old load was wrong once small sleeps were deferred, and `outages::` covers those. But it let 40 guests sleep, where 25 do. It now allows 26. |
| Two tests give a takeover that nobody asked for 30 s, and not 10 s. | Right. The promise is of answers, and a stopped host should keep what nobody wants. The lease must still end in 10 s, and `second_claim::` has a request take over at once. |
| `a_busy_guest_…` failed, and was changed to time only requests that are sent 8 s after the cut. | Weaker, and the old test was not wrong. A client that begins at the cut is timed again. It waited up to 9.7 s of its 10 s, so there is little to spare. |
| `a_starved_host_resigns_unless_all_are_starved` failed, and was dropped. | It should have been replaced. `peak::` now demands both halves. The second failed at first: 6 of 12 starved hosts resigned. It passes since `766662f`. |
| A test of slow hosts after a split became two, and with the old fault 28 of 64 hosts resign. | Weaker in what it says of availability, but a host that hears no datagram cannot tell that from a cut. No lease is taken and no state is lost. Accepted. |
| `a_bucket_outage_of_a_minute_…` failed once requests were refused in a long lapse, and now retries. | Looser, but the interface allows a refusal, and the limit is still 3 s. It retries every 0.1 s, so a client that obeys `Retry-After` can wait longer. Accepted. |
| At the peak load, the simulated guest no longer blocks behind a write to its volume. That turned a missed target into a met one. | Accepted, since the reference load is the probe, and the real one behaves so. The figures do not hold for a guest with one thread. |
| The small model of the second claim was deleted. | None of the simulator's scenarios of second claims or volumes then failed if the volume was not claimed again. `only_the_machine_that_was_asked_for_…` now does. |
| The `fleet` stage runs on new scripts. | All twelve of its old rules are kept, and two are stricter. But it is now skipped where there are no network namespaces, and it no longer drains hosts. |
| Two tests of the router were replaced, and one set-up cuts more hosts apart. | Right: they held behaviour that has been removed. |
| The checker accepts `Roost-Wake: hot`. | Right: the interface names it. |
| In the simulator, a hiccup no longer holds a core idle, and an outage overrides one host's milder fault. Seven seeds had failed. | Both were errors of the simulator, and are accepted. But each makes some runs gentler, and all schedules shift, so those seeds' passing proves little. |
| The checker explains a counter's step by the failed request whose deadline comes first, and not the oldest. | Right. It accused lawful histories, and a new test shows that a late delivery is still caught. |
| `a_host_lists_what_it_created_…` failed on a new schedule, and runs with no ride-out where guests can be paused. | Right. It assumed that a lease ends in 3 s, and is now the test that it was. |
| A partition excuses no lost state, nor does an ended lease by itself, and an outage excuses no ended lease. | Stricter. |

**The oracle still excuses the worst starvation.** A host whose threads waited 225 ms for a core counted as stopped, which followed from the
model's bound on a write of the lease. That is less than the promise to a host that is never stopped for a whole term. It is now 625 ms, at which one write
can take a term, and seeds 0 to 1999 pass. A third of the starvations that seeds draw are worse than that, and may still cost a lease.

The same review read the leases, the watches, resigning, the second claim, deferred sleeps and the liveness datagrams, against the rules of
[the model](decisions/witnesses.md). It found no way to a stale answer, to two owners, or to a grant that counts wrongly. It found one way for a
living host to lose memory, which is fixed and in [bugs.md](bugs.md).

One risk remains. The liveness thread takes a few locks that other threads also hold for a moment: the roll call's state, the last listing of leases,
the present incarnation, and the runtime's queue. If a holder is descheduled just then, renewals wait for as long as it does. No test shows that, and the simulator cannot.

## The paused tier, receipts, and the last changes to tests

This review was made separately from the changes and from the review above, with sight of the code. It covers the changes up to `7d7f861`.

| Change | Verdict |
| --- | --- |
| A hiccup no longer holds a simulated core idle, and an outage overrides one host's milder fault (`766662f`). | Confirmed. No real scheduler leaves a core idle while threads wait for it. The second is also stricter: the milder fault had excused that host's lease during the outage. |
| A simulated host counts as draining if the call to stop that has failed (`2cd2b60`, after seed 3783). | The old rule was wrong: the host did go on draining, so its 507 was true. The new one is a little wider than need be. If the call to drain had failed too, the host's slots are excused for the rest of the run. Accepted. |
| The checker spends the failed request whose deadline comes first (`19be898`). | Confirmed. The same requests are eligible, and each still explains one step. Taking the earliest deadline finds a lawful matching whenever there is one, so only false accusations go. |
| `a_host_lists_what_it_created_…` runs with no ride-out. | Confirmed. It is a test of lists, and needs a lease that has ended after 3 s. Its assertions are the same. |
| The oracle and the checker hold `paused` to what they ask of `asleep`, and half the machines pause. | Stricter. A frozen guest's death excuses nothing, and `hot` after a suspend is a violation. |
| Tests of idle Linux machines wait for `paused`, and one passes `--pause false`. | Right, but for one line: "the busy machine is not paused" would also pass one that was asleep. It now demands `running`. |
| The test of a ping behind large requests gives its request a receipt. | Right. A request without one must now be given up, and a new test demands that. |
| The test of a replayed recording failed once, and now waits for its count of dropped handshakes. | As strict. The count is the same, and the host counts only after it has closed the connection. |

**The promises were weaker than the interface.** `back-only-on-crash` excused any lost lease, and "What is not promised" named a starved host. The interface
excuses only a host that is stopped, or kept from a bucket that others reach. [The promises](../docs/promises.md) now say so. The worst starvation, and a SIGTERM
while the bucket is away, are listed there as faults and no longer as exceptions. `no-false-takeover` was no weaker, since a host that resigns loses nothing.

The paused tier and the receipts were read for a stale answer, a lost write, a `paused` that is not saved, a thaw under a changed volume, and a late or second
delivery. None was found. Two narrow faults in thaws were, and are in [bugs.md](bugs.md). Two early forms of the second's test passed without the fix: one
stopped only one of init's threads, and the other seems never to have let init go. These were seen and left:

- A frozen guest is kept through a second claim, and so outlives an epoch, as a running one does. That claim proves that nobody else has had the machine.
- A Linux guest whose init is held up answers with its clock behind, until init runs.
- A Linux guest whose priority was once lowered keeps that through every later thaw. A resume gave it back.
- The simulator has no receipts: its oracle says whether a request has reached its guest. Only tests of real processes and sockets cover them.

## The Linux test of the second claim, `21af835`

It was checked separately from the change. The old test read a file that might not exist yet, and then
either looped for ever or passed without checking anything. The new one keeps the fault and the limits,
waits for the file first, and also demands that a line synced after the claim survives a power cut.
It is stricter.

## Flushes of memory, backups, and the tests that changed after `41861f6`

This review was made separately from the changes. It began with every difference in the tests, the checker, the oracle, the load
generator and the targets of `scripts/scale`, and the code was read afterwards. It covers the changes up to `20b8a6f`.

| Change | Verdict |
| --- | --- |
| The replay test plays only datagrams that the host had taken (`2fa07c3`). It had failed 17 times in 120. | The old test was wrong: a datagram that was never taken is no replay. The new one is stricter, with ten or more on each channel. |
| The trial's checker makes no world that the next reply would rule out (`a1bb086`). A trial had got no verdict. | Right. It only drops worlds, so it can accept no history that it rejected. |
| The load's checker dates an unanswered request by the kernel's acknowledgement (`8340e65`). | The old rule was wrong, since a client cannot recall what has left it. It is stricter for a request that was acknowledged at once, and looser only for one that was still in the network. If nothing is ever heard it assumes two minutes. The new indexes ask what the old loops did. |
| The load's retries have a bound of their own (`c562175`). | Harder on the fleet, with up to twice as many requests in flight. One that finds no place for its retry counts as never served. |
| A wait that began in the last second before a fault, and outlasted that second, counts as the fault's. | Accepted. It moves to another window, and is never dropped. |
| In a freeze, a request that wrote no volume and was never served counts as the slowest. A generator that is over 1 s late is a miss. | Stricter. |
| A comparison with the steady phase passed as "never against never". | **Wrong,** and so was any pass against a steady phase that was never served. Both are misses since `85afe32`. |
| Runs of Linux machines have no limit on a host's memory, and 6 s for a failover. | They are new runs. The probes' limits are the same. |
| The test of an unsaved exit signals twice, and the oracle excuses nothing for a host that is leaving (`50f4001`). | The old test held the fault in place. The oracle is stricter. |
| A frozen guest must end at a second claim, in the model, the oracle and the checker (`6fd7b70`). | Stricter. The old test demanded what the promise now forbids. |
| The test of a flush reboots its machine after the crash (`201ecbf`). | Needed, or the file could come from saved memory. It still fails when the flush is made to skip its sync. |
| The test of random bytes draws in several processes, forks too, and retries its request after a restore (`ea1442c`). | As good at its subject, which is not very: with parking taken out, the old and the new each failed 3 runs of 7. The retry is looser, but the interface allows a refusal. Accepted. |
| The checker holds Linux machines to resuming their memory (`d7523df`). | Stricter. Its one allowance narrows an excuse that was total. `--however-slow` excuses all of `linux-crash`, so a run with it shows nothing of that promise. |
| A third of the simulator's seeds have flushes that save memory, and its hosts dial one peer at a time. | Both follow the hosts. The oracle is the same. |
| The fuzzer may get 422 from a `PATCH` (`eaf61e7`). | Right: a disk may not shrink, and no schema can say so. It would now overlook another wrong 422 on that call. |
| The fault that stops a host and kills its children records that kill (`be6149c`), after seed 135542752 failed. | Right. The guests really are killed, so the old record was false. It excuses only that host's machines, as the plain kill does. |
| CI has a new trial of Linux machines, with `--however-slow` (`d89e6c0`). | It replaces nothing. It cannot fail for `failover`, `answer-in-time`, `all-answer` or `linux-crash`, and only reports them. |
| The forged call's version byte, the ports of `roost dev`, a test's clock, the router's names, and a forecast less its constant. | They follow the code, and demand what they did. |

The code was read for lost data, a stale or wrong answer, a second delivery and a way in for a stranger. That covered flushes and staging,
the ledger of changed pages, the pages that are given back, the volume's one flush, compaction, reads through a peer, export and import,
resigning, queued thaws, changes of settings, idle HTTP connections and the kernel's snapshot. It found two faults.

- A host that was leaving did not wait for a delete that had killed a guest. This is fixed, and in [bugs.md](bugs.md).
- Since `8146fde`, opening a connection to a Linux guest sends whatever its other connections have queued, without a look at their deadlines. So just after a host has been stopped, a request could reach its guest late. This is fixed too.

Two documents said too little, and now say this:

- A machine token can change its machine's settings, `outbound` and `public` among them, and the change outlasts the token. The interface gives it every call on its machines.
- If memory cannot be flushed and the root disk has not changed, a crash resumes memory that may be older than a minute, or than an acknowledged flush.

These were seen and left:

- The simulator's clients never change a setting or a service, so only scripted tests cover those under faults.
- Nothing checks that truncating a guest's memory file has dropped QEMU's private pages. Linux does so, and the tests of thaws and flushes would fail on a kernel that did not.
- Machines that boot from one snapshot of a kernel share its layout in memory, as the machines of one image already do.

## Tests that changed with the fixes to `8c13f9e`

Each changed test was checked by someone who had not written the change, and [each bug's file](bugs/README.md) has the verdict. A
last review, by reading, covered what those reviewers had changed themselves. It found these as strict or stricter: the simulator's
listings of logs, its excuse for `answer-in-time` during a sync, the test of old memory after a time without commits, the unit test
of a sandbox whose owner cannot be asked, and the shared code of the tests of the store and the fence. Two were weaker.

- The test of a panic over a guest's packet would have passed in a build that aborts. Such a build no longer compiles.
- After seed 138576924703193 failed, the simulator was made to excuse the loss of a lease's first version by a starved host without
  priority. That is narrower than the excuse of `8c13f9e`, but it was the oracle that changed, and not the system. The README lists
  what it excuses under L22.

Of the reproductions of open bugs that became `testing/blackbox/known-bugs`, two were changed and four left out.

- That of H7 made boots fail with 68 MiB of memory, which is now refused. It breaks init instead, and was found as strict.
- That of P7 was late by only a second, so it has five machines and not three.
- A starved host's late answers (H2) and a download that a refused suspend ends (W4) did not show in three tries each, though
  neither cause has been removed. A clock that a stalled wake sets back (W12b) showed in one try of two.
- Slow hosts that hunt each other (H2) showed in one run and not in the next, so H2 keeps only its other test.

## The fixes to guests, and to hosts that cannot serve

A tester who had not written them attacked the fixes for L8, H10, P8r and W14 on real hosts, and read those for S8e, W12b, H3, H7b, P8i
and P3. Three faults were found. They are fixed, and [L8's file](bugs/L08-saves-lack-files.md) has them.

| Attack | Verdict |
| --- | --- |
| A guest was kept from syncing while its lone host exited. It was then restored, or deleted. | **Its volume lacked a file.** |
| Such a machine is imported into a fleet of an older format (by reading). | **Its record has a mark that older hosts cannot read.** |
| It was instead woken, suspended, forked, rebooted, or exported, imported and rebooted. | It kept the file. |
| It had 2,000 files and 8 MiB in its cache, and was rebooted with reads of the bucket at 80, 200 and 400 ms. | It kept all, six times. The slowest reboot took 8.7 s. |
| A guest wrote 3,000 files and was rebooted, beside 40 busy loops, or beside three loops of `fsync` with writes at 420 ms. | It kept all. |
| A healthy guest wrote 600 files, and was rebooted while it shared its core with 10, 25, 50 or 100 busy processes. | **With 50 and 100 it lost most or all of them.** |
| TCP to one host's peer port was dropped for 1 or 3 s, on one link for 20 s, or 40% of it everywhere for 25 s. Each host was restarted. | Nobody resigned. |
| It was dropped for 15 s, or one host's own connections were reset for as long. | That host resigned, and came back. No memory was lost. |
| It was dropped between all three hosts for 20 s. | One host resigned to no purpose. No memory was lost. |
| All hosts, the bucket or a cache disk stood still for 55 s, or a commit thread for 33 s. | No lease and no memory was lost. |

These tests had not been seen to fail. Each now has been, with the change that is named.

| Test | Change |
| --- | --- |
| `no_request_is_answered_during_the_last_sync_before_a_restore_or_a_delete` | The gate stays open. |
| `a_reboot_waits_only_briefly_for_an_unsynced_guest_that_does_not_come_back` | The guest never counts as hung. |
| `requests_are_refused_in_time_while_a_failover_waits_for_a_slow_boot` | A boot is given up after 9 s. It was the oracle that objected. |
| `the_time_is_sent_again_after_each_stall_but_not_for_ever_to_a_slow_guest` | The time is sent again only once. |
| `a_capture_leaves_out_what_was_copied_ahead_and_not_written_since` | Pages that were copied are not protected. |
| `a_thread_that_is_apart_holds_no_other_descriptor_open` | The lower descriptors stay open. |
| `a_host_that_peers_hear_but_cannot_connect_to_hands_its_machines_over` | The roll call hears a blocked peer. |
| `a_peer_is_not_blocked_once_its_old_connection_is_heard_again` | The old connection clears nothing. |
| `a_host_whose_commit_threads_hang_stops_keeping_its_lease_and_an_idle_one_does_not` | The limit is 1,000 times as high. |
| `a_host_that_is_cut_off_keeps_its_machines_until_the_other_side_has_a_free_slot` | A full group is shown. |
| `repeats_count_towards_the_limit_on_ports`, `no_port_may_be_the_agents` | The fix is taken out. |

`a_request_for_an_orphan_in_a_minority_is_told_the_cause` is as strict as before. It still asks a host that has resigned for an orphan in a
full fleet, and demands the same word. It now also checks that the host has resigned, and that the other side has not taken the machine.
It failed when the host gave another cause.

The fuzzer's excuse for 422 is stricter than before. The seed of W14 passes with it, and it failed in all three phases once it was
made to expect another message, so the check does run.

These were seen by reading, and left:

- A guest's time in a read of the bucket counts towards its being hung if the reads are short, and so does its wait for a volume's commit
  of under 500 ms. The attacks above lost nothing by that.
- A free slot on the other side makes a host resign, even if that slot is on a host that cannot run its machines.

## Three errors of the simulator's oracle

Of 8,000 fresh seeds on `6a99c521`, 17 failed. Seven were [H13](bugs/H13-move-keeps-a-stuck-save-waiting.md), and one was a boot that
[H7a](bugs/H07a-failing-boots-starve-patch-and-drain.md) cut short. In the other nine the oracle demanded what is not promised.

| Seeds | What it demanded | What it demands now |
| --- | --- | --- |
| 157955150518490 and five more | One instant with no garbage in the bucket. Guests that keep running keep committing, and since P1 enough of them do for there to be none. | That, or that all garbage of 90 s ago is gone, and that what is newer belongs to living machines. |
| 157955150521993, 157955150523965 | That a save is answered within 10 s of its guest's last write, though its packs were landing. I9 allows a call that is moving data and making progress. | The same, within 10 s of that write or of the last pack of a commit that has several. Only the machine's own packs count. |
| 157955150518203 | That machines have live owners 72 s after the faults, with a ride-out of 55 s. It waited longer if a host had been killed with all its witnesses, but not if they had exited during an outage. | It waits as long for a lease that was left behind in either way. |

The boot that was cut short came again, in seed 168822476590237, and was a fourth error. The oracle was not told when a host drops a guest whose start it has given up,
which ends a real one. So it took the next boot for a second guest. It now forgets a guest that was dropped, if that had booted and had changed nothing.

## Claims without a clock, the scavenger, and longer waits for a lease

A tester who had not written them read `e4e07f05` and the five commits that end with `6a99c521`, and tried to break them on real processes.

| Attack | Outcome |
| --- | --- |
| Two writers, or a living thing deleted. Four hosts made, wrote, forked and deleted machines and volumes under reused names for 275 s. 3% of listings were slow and of no one instant, 1% of writes lost their answer and were sent again up to 100 s later, and a host was frozen for 4 s every 24 s. In a second run the index listed as empty, so that the scavenger took every living log for untended. | Both held, with 3,187 checks of data, 503 more checks of forks whose parent was deleted, and 90 second claims. No epoch had two hosts, and `fsck` found nothing missing. Each run had one pass of the scavenger. |
| The same by reading: a second claim as a base, a closing mark that is swept or lands late, a volume's deletes after a release, and a sweep of a log that is born during a pass. | No way was found. |
| A failover of a host without `CAP_SYS_NICE`, one run each. | It took 0.1 s after `kill -9`, 2.7 to 2.9 s after a power cut, and 2.6 s with a restart in its place. It took 6.8 s if that restart could not reach the bucket, and 7.3 to 7.6 s if the host was frozen. All are within `failover`. |
| A host loses only the bucket in a burst of uploads. | **Its machines were taken after 11 s and not 7.5 s.** That is fixed for a bucket that refuses calls, and [open](bugs/H01-narrow-bucket-never-saves.md) for one that falls silent. |
| A link turns narrow in a burst, in larger fleets, with joiners and with lost datagrams. | It held down to 1 MiB/s. The script of what is left fails for its stated reason: the lease is ended some 11 s in, before a pack has landed. |
| The reproductions of L1, of L14 with and without a partition, and of L22. | They hold. [L22's file](bugs/L22-starved-host-loses-its-lease.md) has the limit. |

The tests of the last five commits pass. With all the fixes taken out at once, the eight that are meant to fail did so, each at its own demand.
Two bugs' files had placeholders where their results belonged, and now have these runs.

| Changed test | Verdict |
| --- | --- |
| L1's known bug became three tests of a wrong clock. | They are stricter in demanding that the claim itself loses. The old test's writer went on collecting under no lease at all, and the first of the three has that case. A writer whose lease stands is no longer staged with a wrong clock, since nobody may claim its log. |
| The known bugs of S6, S9 and L14 became ordinary tests. | Each keeps its faults and its demand, and adds to them. S9's now calls the scavenger itself, and a scenario in the simulator shows that a host does. |
| L21's test demanded a boot, and now demands a resume of memory that is under 59 s old. | It is as strict about the promise, which allows either. It takes the memory's age from when the record changed, less a second or two, and not from the guest that is resumed. |
| S4's script makes its token before the machine. | It shows less, because less is left. The old script now holds, and an end-to-end test has its case. |
| H1's script narrows the link to 0.25 MiB/s and not 2. | The same. At 2 MiB/s it breaks on the build before and holds now, and an end-to-end test has that case. |
| The model's `KeptGuest` looks at the entry before, since a second claim is now a fence entry. | It is something that a search must reach, and no promise. It still needs an entry by which the owner itself names a new owner. |
| The oracle's `is_second_claim`. | It is stricter in that every change of owner needs a fence entry. It is milder in one corner: a second claim after a lease that its holder ended, of a machine whose guest has failed, is judged as a takeover, which excuses unsaved state. The old oracle gave that excuse to a takeover by the same host in the same state, and the log no longer tells the two apart. |
| The oracle's `collected` and `erased` no longer excuse what an ended host wrote. | They are stricter. |

## The time limit of the `awake` mix

After its first run, the `awake` mix of the check from outside allowed a machine 35 s to run again, and not 15 s, after any fault but
a drain or a SIGTERM. Someone who had not made that change judged it from [the frozen promises](promises.md) alone. It was partly justified.

| Fault | Verdict | Limit now |
| --- | --- | --- |
| `kill -9` | 15 s was wrong. F6 gives a second to end the lease and 20 s as an orphan, and B10 gives 10 s for a wake. But the 35 s began only once the host had been started again, up to 5 s later. | 31 s from the kill |
| A restart of the fleet | 15 s was wrong. No host is left to take the machines, and `back-only-on-crash` lets one that nobody asks for go unclaimed for 20 s. | 30 s from when the hosts are healthy |
| A partition | 35 s was not justified. F8 says that a host which is cut off hands its machines over, and F6's 20 s are for a host that dies. The description of the protocol does let every orphan wait, but that is not among the promises. | 19 s from its start: 4 s to notice it, and 15 s as after a drain |

The higher limit hid a bug: on `6a99c521`, a host that resigned left such a machine stopped for 21 s. Even 15 s from the partition's end
hid that when the partition was long. The verdict also looked only at the last status, which could come after the limit.
It now judges the time that was taken as well.

## The fixes to streams, planned moves, `exec` and `cp`

A tester who had not written them read `03cd1f7`, `5c93642`, `5264ff3`, `3205d4b` and `bedec99`, and attacked the release
build of `6a99c52` as separate processes.

| Attack | Verdict |
| --- | --- |
| A command closes its input, and its machine is restored to before that. | **Broken:** `exec` exited with 0, and the command had part of its input. [Fixed](bugs/W01-exec-loses-input.md). |
| The answer to a call of `cp` is lost, and the machine later goes back to just after that call. | **Broken:** `cp` exited with 0 with a file missing. [Fixed](bugs/W02-cp-succeeds-with-files-missing.md). |
| `--attach` to a command that has written over 1 MiB. | **Broken:** it hid the exit code, against A12. [Fixed](bugs/W03-attaching-skips-output.md). |
| A host joins, and every machine always has long requests. | **Broken:** none moves, against `fair-share`. Such machines also kept others from moving, and that is fixed. [The rest is open](bugs/P02-move-fails-a-slow-request.md#what-is-left), as is the 502 for a request that outlasts a drain's 45 s. |
| A SIGTERM under overlapping uploads of 5, 7 and 9 s. | Held. The host left after 16, 31 and 51 s. All 73 uploads and 3,421 short requests were served, the short ones exactly once, after up to 7.1 s. |
| `exec` with 3 MB each way, and `cp` of a tree, through a proxy that cuts connections at random, with a drain every 12 s or so. | Held. Every success was exact: 30 of `exec` and 57 of `cp`. The other 28 said that they had failed. Of those, 26 were downloads, which are not repeated once they have begun. |
| Pipelined reads and uploads, some with `Expect`, then a half-close, with slow readers and a guest that is frozen for up to 4.5 s. | Held on 435 connections. One ended in a proper 503, for a request that had waited behind others for too long. |
| The owner freezes, or a token is revoked, while a host that is leaving relays a quiet answer. | Held. The answer was broken off after 5 s and 1 s. |
| Outbound uploads of 0.1 to 3 MB to a server that has shut down its sending half and reads 14 s late. Others are cut by a suspend, a reboot, a drain, a kill of the host, and turning `outbound` off. | The first arrived whole, and the others ended in a reset. **Broken** only in that a quiet one outlived `outbound`. [Fixed](bugs/W04-cut-stream-looks-complete.md). |
| 130 `exec`s whose commands do not read their input. | The agent's 128 places fill, and other calls on it get 503. That is the documented limit, but acknowledgements of output now need a place too. Left as it is. |

These were only read, and nothing was found: the connections that are kept for tokens, the
check of a chain of certificates, and `/etc/hosts`. No call that starts a command or sends a signal is ever repeated. An upload
whose answer was lost is, so a program in the guest that takes files away may see one twice.

| Changed test | Verdict |
| --- | --- |
| The server in `linux::isolation` ignores a reset. | As strict. It records the same bytes, and a cut connection now rightly ends so. |
| `testing/blackbox/promises/streams.py` drops three excuses. | Stricter. |
| The unit tests of an upload that stalls and of the output log follow new signatures. | As strict. The first also checks the reason. |
| The scripts of the fixed bugs left `testing/blackbox/known-bugs`. | Each has an ordinary test in its place. |
| `front_door::slow_and_oversized_requests_are_cut_off_and_do_nothing` is unchanged, but takes 62 s of its 90. | It demands what it did. Those 62 s are two timers and no work, so only a stall of 28 s would fail it. |
| `linux::interruptions::input_that_is_pending_follows_a_move` waits out a drain's 45 s, of its 90. | That is a timer too. The whole test took 53 s on a busy computer. |

## The fixes to deadlines, machines that keep running, starts and lists

A tester who had written none of them read `17d1d05`, `925f5a7`, `e9af8e5`, `bc3ec68`, `d6f69d5`, `a86b2f8` and `540fc01`. The
reproductions that these commits had deleted were run again on real processes, but for the two of H2, and all 15 held. Four new
attacks broke something on real processes, and each held with its trigger left out. All four are fixed.

| Fix | Attack | Verdict |
| --- | --- | --- |
| H5b | A pause is tried again while the last step of a failed one is on its way. | Broken: [the paused sandbox was destroyed](bugs/W06b-paused-sandbox-killed-at-its-old-timeout.md). |
| H5b | A sandbox is paused while the wake that ends its making is on its way. | Broken: [it was woken](bugs/H05b-calls-outlast-their-deadline.md). |
| H7a | Commands keep coming after a boot was cut short. | Broken: [a sound machine never booted](bugs/H07a-failing-boots-starve-patch-and-drain.md). |
| P1 | The last request before a move starts a job. | Broken: [it was left asleep](bugs/P01-left-asleep.md). |
| P1 | The mark outlives a suspend, a reboot or a restore, or passes to a fork. | Nothing was found, by reading. |
| H5a, H5b, H2 | A command begins after its 503, or the router's new check of the time hides an attempt that may have acted. | Nothing was found, by reading. |
| S8b, S8c | A repeat that the replica has missed; a start that keeps a place. | Nothing was found beyond the recorded costs, by reading. |
| W10, W11, W8d, W8k, P8j | A hint or a row that was taken back brings a deleted machine back. | Nothing was found, by reading. |

The files of `17d1d05` say what its code does, except that H7a's understated its cost. Whether its tests fail without their fixes was
checked again only for H7a, with a new test. These were seen by reading, and left:

- A repeat of E2B's create or fork wakes the sandbox, even if that has been paused since. This is now W25.
- A guest that takes over 2 s to say whether it is busy counts as idle when its host leaves. This is now P21.
- A new host keeps its peer's hints for ten minutes from then on, so a stale one can last longer than it did.

The tests that these commits changed:

- The two in gossip's `deletion.rs` now let a retired author's row stay in view, which is the fix. They still demand that no older row
  returns and that the row is passed on no more, and they add that it is in doubt. They are as strict as that allows.
- `junk.rs` only admits a shorter message to its samples. `settle.rs` takes a refused list for a wrong one, within the same time, and
  skips only a host that ends meanwhile. Both are as strict.
- `upgrade.rs` ignores the third kind of footer only after the format has been raised. The test of a hung guest only lost its
  `should_panic`.
- The known bug of stranded machines had to show in only one of eight schedules. It is now an ordinary test that must pass in all.
- The reproduction of H7 was deleted with its fix, and only the simulator was left. A test with a real guest now has its load and limits.
- The tests in `deadlines` measure time, with 2 s or more to spare. They are the likeliest of the new ones to fail on a starved computer.

## A set-up that took a 502 for a machine

`a_host_lists_a_volume_with_the_machine_that_it_has_attached_and_then_with_none` failed once its schedule had changed. Its create was offered to the
host beyond the cut and got 502, and the test went on as if the machine had been made. It now repeats the create, with a key, until it gets 201. It demands the same of the lists.

## A lease that an exiting host never used

Seed 58439531088789 broke `no-false-takeover` on `b1316487`. A starved host had resigned, and got SIGTERM while it was asking for its next lease. It
exited, that lease's first version stayed behind, and a peer ended it. The promise is about taking a machine from a host that is only busy. The oracle now
excuses the end of a first version that no log names, if its holder has exited.

This was checked separately, by reading, and is sound. The new excuse needs all three: the process is gone, the lease was never renewed, and no
machine's entry has ever named it. So nothing can be taken from a living host under it. The peer must still have waited for the lease to run out.

## Nine leads that earlier testers had left

A tester staged each on real processes of `dec3641f`. They became L30, L31, W25 to W28, P20, P21 and a further case of H1. These parts
did not reproduce:

| Lead | What was tried | Outcome |
| --- | --- | --- |
| `roost exec` truncates the input of a command that ends and is then rolled back. | The command's end was kept from `exec`, and a checkpoint from before it had read its input was restored. One run. | `exec` offered the input again, and the command got all 100,000 bytes that it wanted. |
| A guest misses a page because a deleted machine's collection deleted its pack. | Commits that overwrote 150, 190 and 200 pages of a pack of 200, with their answers held. | Only the last dropped the pack, which was deleted too early (L30). No read failed. |
| A busy guest is left asleep when its host leaves. | Init was held for 3 s after a sync, and the host got a SIGTERM. One run. | The machine ran on. The same cause showed in an idle sleep (P21). |
## The fixes that followed the first attacks

A tester who had written none of them read the commits from `e0f0bf6e` to `dec3641f`, and attacked the release build of `dec3641f` as separate
processes. Three fixes were broken, and each has been corrected.

| Fix | Attack | Verdict |
| --- | --- | --- |
| W6b | The bucket takes a pause's state and holds up its next write. The host then crashes. | **Broken:** a sandbox that was shown as paused, and was "paused already", [was destroyed](bugs/W06b-paused-sandbox-killed-at-its-old-timeout.md). |
| W6b | The timeout falls within a slow save, the guest is stopped, or a reboot overtakes the pause. Each was run in formats 3 and 2. | Held. In format 2 a pause that got 502 once left no timeout, which is its recorded cost. In both, a timeout that passes during a pause that fails kills at once. |
| L24 | Sixteen calls for the machines of a stopped host, of which 15 were refused. | **Broken** by a fork under a name that is taken, and by a 257th checkpoint. [Both are fixed](bugs/L24-refused-call-takes-a-stopped-hosts-machine.md). A 503 for a closed port also follows a takeover, and must. |
| W15 | A wake, a request and a list through one host. | **Broken:** [it was listed as asleep](bugs/W15-list-shows-a-stale-state.md). It held without the request. |
| H14, S9 | Two damaged forks, with 20 checkpoints and four or five forks each, were deleted and their names used again. Another name had six lives, three with forks. The hosts ran for two of the scavenger's intervals, and were wiped. In a second run the index listed as empty. | Held. All 106 pages were right in both runs, and `fsck` found nothing missing. |
| L8 | A guest that was saved unsynced is restored or deleted, with reads of the bucket at 10 and 200 ms. | Held. Its volume had the file all four times. |
| W18, S12, P14 | Tokens from before, during and after a rise from format 2, then a new key. A revocation in a partition. The doctor with each `--max-format`. | Held. The host that was cut off refused the token after 11 s. The fleet was small. |
| W16, P9 | `cp` of `dir/.`, `dir/sub/..`, `link/.` and `file/.`, and downloads of `dir/.`. A command that changes its channel 180,000 times. | Held. |
| H12, H13, L25, P10, H5b, H7a, P1, `c6d9d661`, `801b3cdc`, `ffeaed14` | They were only read. | Nothing was found. |
| H1 (`961f6ab6`) | It was only read. | One write that fails at once, as on a stale connection, ends the excuse for the whole renewal, even if the link is narrow too. That was not tried. |

The changed tests were judged by reading. No bug was planted.

| Changed test | Verdict |
| --- | --- |
| The oracle's `collected`. | As strict as the promise. Whatever is garbage 210 s after the faults must be gone at 300 s, and all of it if its machine is gone. Secrets and leases are still checked. |
| The oracle's `answer-in-time`. | **It was milder than I9.** It looked only at the last pack, so a save could hang for as long as the bucket did. It also took an empty mark for a pack. Now no 10 s may pass between packs, and marks do not count. |
| The oracle's wait after a host has exited during an outage. | As strict as I10, which allows the ride-out when a host dies with all its witnesses. It still needs the lease left behind and every witness gone. |
| The oracle forgets a boot that was dropped. | **It was milder than `nothing-lost`.** It also forgot a guest that had answered reads. Now it forgets only one that no request has reached. |
| `calls_that_wait_for_their_token_to_be_looked_up_end_when_their_client_hangs_up` takes its token from a fleet in format 2. | As strict. Its load and limit are the same, and it still demands that a lookup was caught, so the token's tag is known to pass. |
| `a_pause_that_fails_keeps_the_timeout_and_one_that_is_refused_changes_nothing`. | Stricter: the very same timeout, and a 503. But no test now reaches the three steps of a fleet in format 2. |
| `floods.py` counts lookups. | As strict as S16, which limits lookups and not reads. The reads bound the hosts' own count from below. For `keyed_forks` it allows half as many reads again, which a name with a log needs. For strangers it is stricter. |
| The limits in `awake.py`. | Stricter than the 35 s that they replace, and it now judges the time taken. Each follows from F6, F8 and B10. A drain and a SIGTERM keep their 15 s. |
## The shares of the bucket, and the fixes to HTTP/2 and uploads

A tester who had written neither read `dcdb6f8` and `ad22178`, and attacked them on real processes.

| Fix | Attack | Verdict |
| --- | --- | --- |
| H19, H20 | A client with no token sends padded frames of one byte to a public machine that does not read. | Broken by the fix: the host reached 2 GiB in 4 s. [Fixed](bugs/H19-unread-upload-takes-the-window.md). |
| H19, H20 | The same without padding, each byte in a buffer of its own, to the owner and through another host. | Held, though the host's peak was about 940 MiB for a limit of 640. |
| H19, H20 | A guest answers at once and never reads the bodies, which go on arriving. | Held on `ad22178`, where the streams were reset. Broken once W21 let such an upload go on: the host reached 2 GiB in 4 s. [Fixed](bugs/W21-early-answer-cuts-an-upload.md). |
| H18, P13 | 400 uploads over an existing file, 14 at a time, whole or broken off by a close, a half-close or a reset of the stream. They were plain, compressed or forms, in HTTP/1.1 and HTTP/2, with and without a length, through either host. | Held. Each whole one was answered and exact, and each other left the old file. |
| H17 | A SIGTERM for the host through which undici 7 runs a command. | Broken, as before the fix. [A known issue](bugs/H17-idle-goaway-cuts-a-stream.md). |
| L26 | Four machines write 32 MiB each to their root disks while volume writes fill the link, and the power is cut 62 s later. | Broken: all four lost it. [A known issue](bugs/L26-busy-volumes-starve-flushes.md). |
| L26 | 24 machines fill a link of 8 MiB/s, and four others have 16 MiB each unsaved. Those four are suspended, or the host is drained, or it gets a SIGTERM. | Held. No machine lost its memory. The suspends took up to 41 s, the drain 69 s and the exit 51 s. One volume write of some 400 got 502 in the drain, and one in the exit. In one run of that exit before the fix, none did. |
| L26 | The same SIGTERM on a link of 3 MiB/s. | No memory was lost, but the exit took 103 s of the 120 that the guide's unit allows. Two thirds of the volume writes got 502. |
| L27, H15 | A read that is dropped and made again loses a message or leaves an effect; a class saves up turns, or is passed for ever. | Nothing was found, by reading alone. |

| Changed test | Verdict |
| --- | --- |
| `under_a_limit_waiting_calls_go_first_and_the_other_classes_keep_a_share` | As strict. It demanded that background work get no call, which was the bug. That is now bounded from both sides, and the load and the other bounds are the same. |
| `a_detached_command_keeps_its_output_and_a_gap_in_that_is_told` | Stricter. It demanded a failure where the promises ask for the command's exit code. It now demands that code, the exact count of missing bytes, and a failure with `--offset 0`. |
| `attach` in the simulator's `lists.rs` | As strict. It ends only at a success, within 100 tries, where it took a 502 for one. The lists are still read at once and must be the same. A create may get 502 in a partition. |

## The fixes to commands' output and to the command line's dead hosts

A tester who had written none of them read `00b0de2`, and attacked it on real processes. Two attacks broke something, and neither did
with the build from before the fix. Both are fixed.

| Fix | Attack | Verdict |
| --- | --- | --- |
| W19 | A machine from an older image runs on new hosts, and its entry host crashes or stalls. | Broken: [later output was lost in silence](bugs/W19-crashed-entry-host-skips-output.md). |
| W19 | Entry hosts, one of them older, keep stalling for about 1 s while the guest is busy. Clients use `roost exec`, HTTP/1.1, TLS and HTTP/2, on an old and a new image. | All 291 streams were whole, and no command ran twice. |
| W19 | A host of `8c13f9e` is asked to confirm a stream. | It answers that frame already, by reading. No fleet at `--max-format 2` was run. |
| H21 | The way to a host comes back after a call was given up. | Broken: [the call then had its effect](bugs/H21-command-line-hangs-on-a-dead-host.md). |
| H21 | A call that may have had effect is repeated after the new timeouts. | Nothing was found, by reading. |
| P16 | The guides' new words are held against their promise of 1 MiB. | They weakened it. The limit is now a [known issue](bugs/P16-kept-output-fills-the-guest.md), with a test that is expected to fail. |
| P16 | The limit drops output in silence, or output that an attached client has yet to take. | Nothing was found, by reading. |
| P15 | The wait for a paused reader delays the end of a broken answer, or keeps a client that has no token. | Nothing was found, by reading. |
| P17 | Output is taken for received by its age after a reset or a doubt. | Nothing was found, by reading. What is left was already a known issue. |
| W20 | Commands that ended in good order count against the 256. | Nothing was found beyond the recorded cost, by reading. |
## The fixes for P11, P12, W17 and H16

A tester who had not written `cd4d7c34` read it, and attacked a release build that has it as separate processes. The four reproductions hold.

| Fix | Attack | Verdict |
| --- | --- | --- |
| P11 | A machine with no idle timeout is woken after its timeout, and then moved. | Broken: [the next host put it to sleep](bugs/P11-left-asleep-after-a-crash.md#a-timeout-that-had-come-before-the-wake). It has been corrected. |
| P11 | 90 probes are suspended at about the moment of the mark, among flushes, checkpoints and reboots. The whole fleet is killed, some orphans are suspended, and two hosts are killed again. | Held, in one run. Exactly those that had been left running ran again. |
| P11 | `warm-wake`. | The wake itself calls the bucket for nothing, and the sleep after a mark is one write. The mark is a write that follows the wake, as its file says. |
| P12, H16 | A host with running guests is stopped for 15 s. | Held, in one run. No guest lost its memory. |
| W17 | Creates while that host is stopped, and just after a crash, up to the last slot that the orphans leave. | Held, in one run. All eight got 201, and the next got 507 after the rescue. |

These were seen by reading, and left:

- A save that is made because the lease is at risk does not ask whether a job keeps the guest awake, so it sets no mark.
- In a large fleet, a dead host's tokens still count in the share of the rate for its machines. The fleet's least rate bounds that.

Two tests could meet the delayed mark on a slow computer, though neither was seen to fail:

- `a_sleep_is_one_write_and_a_warm_wake_calls_the_bucket_for_nothing` failed if it stalled for a second after its wake. It now demands no call at all
  of a machine with a long idle timeout. It demands the same of one with none, but allows one write once a second has passed.
- `a_sandbox_that_is_being_killed_or_paused_is_not_said_to_run` could take the mark for the write of its kill or pause. It now waits for the mark first.

The other tests that hold or count a running machine's writes use a probe that has just booted, whose mark is written before its first answer.

## The fixes to uploads, lost logs, damaged packs and nine leads

A tester who had written none of them read `f3fc94d9`, `f72d10e0` and `4e7c642f`, and attacked a release build that has all three. Two fixes were broken.

| Fix | How | Attack | Verdict |
| --- | --- | --- | --- |
| W22 | Real processes | 443 machines and volumes were made under 24 names, and all but the last of each name deleted. One listing in seven was held for up to 4.5 s, and hosts were cut off and killed. | Held. Nothing was withdrawn, no create was refused, and every list came right. |
| W22 | Real processes | Six creates raced to pad a lost log. Four calls raced to revoke a lost token, whose log was then put back for a new fleet. | Held. One create won, the lost machine's token did not open it, and the revoked token stayed so. `fsck` found nothing. |
| W22 | Real processes | A log loses only its last generations, and its host dies. | **Broken:** [a machine that runs is not listed](bugs/W22-replicas-keep-a-lost-logs-row.md). It is open. |
| P18 | Real processes | One or two reads of a sound pack get a 404 or wrong bytes, and the guest is killed later. | **Broken:** [the machine was refused as damaged](bugs/P18-damaged-pack-looks-like-a-crash.md). The tester fixed it, and nobody else has attacked that fix. |
| W21, L28 | Real processes | 180 uploads to a Linux guest that answers early or late, in HTTP/1.1 and HTTP/2, through the owner and a peer, with and without a length. Each was finished, hung up on, or reset with one of three codes. | Held. Every whole body arrived, and no cut one looked whole. |
| L28 | Real processes | 128 uploads of no stated length to `/files` in HTTP/2: plain, multipart, empty, and reset 0.3 s after their end. The script that showed the bug. | Held. None hung, and none that was reset left a file. |
| W6b | Real processes | A pause's entry lands unanswered, is answered, or never lands. The host then loses power, and a timeout that kills passes. | Held. The first two stayed paused, with their files. The third had got 502, and was killed. But it was [shown as paused](bugs/W29-orphan-past-its-timeout-is-shown-as-paused.md) while it was an orphan, as it is with no pause too. That is open. |
| W15, W25 to W28, P20 | Real processes | Only the scripts that showed them were run again. | Held. |
| L24, L30, L31, P21 | Only read | | Nothing was found. |

The two changes to the oracle were judged by reading. No bug was planted.

| Changed test | Verdict |
| --- | --- |
| The oracle's `answer-in-time`. | Stricter. It takes the longest gap between packs, of which the last is what it took before, and fewer objects count as packs. As before, it excuses any gap ahead of a guest's last progress in syncing, which is milder than I9. |
| The oracle forgets only a boot that no request has reached. | Stricter. Whatever it forgets now, it forgot before. |

## The corrections to unread bodies, doubts, spent timeouts, damage and starved reboots

A tester who had written none of them read `abbe8c3e`, `ae7b29c1`, `33c36397`, `a62556a1`, `58775501` and `1dd59831`, and attacked a release build
that has them all, as separate processes. Four bugs were found, and all are open.

| Fix | Attack | Verdict |
| --- | --- | --- |
| H19, W21 | The two attacks that showed the padding and the kept bodies were run again. | Held, with the host at 650 and 683 MiB. |
| W21 | Connections with answered and unread uploads are closed, or cut off by the host. | **Broken:** [the host reached 2.1 GiB](bugs/H25-unread-bodies-outlive-their-connection.md). |
| W19 | A quiet command's entry host crashes. The image is new. | Held, in one run. The header was otherwise only read, and no older image was run. |
| H21 | The attack that showed the late call was run again. 16 commands were detached and attached, `exec` and `cp` were killed, and 2 MB went through standard input and `cp`, through the owner and a peer. | Held. No output was lost, a killed `cp` left the old file, and no host warned of a reset. |
| P11 | A machine is woken after its timeout. Its host gets SIGTERM at once, or is killed 2 s after a resume or 1.5 s after a boot. | Held, in one run of each. |
| P11 | Its host is killed just after a boot, or it has an idle timeout and is moved with a job. | **Broken:** [the next host put it to sleep](bugs/P25-spent-timeout-ends-a-later-run.md). |
| P18 | One read gets a 404, and the guest is killed later. A bit is flipped at another place in the packs of each of 16 probes. | Held. The first counted as a crash. Each probe ran or was refused as damaged, and all ran once the packs were put back. |
| P18 | The packs of four Linux machines are damaged. | **Broken,** as before the fix: [they were refused as unavailable](bugs/W35-damaged-linux-machine-says-try-again.md). |
| L8 | A guest is rebooted beside 50, 100 or 300 busy processes, and beside 50 with four busy loops of its own. | Held. Every file was kept. |
| L8 | A guest that a real-time loop has hung is rebooted beside 50 busy processes. | Held. It was rebooted at the fifth try, after 43 s. |
| L8 | A reboot is refused, the guest runs freely, and it is then starved and rebooted again. | **Broken:** [it lost every new file](bugs/L35-refused-reboot-uses-up-the-next-ones-wait.md). |

The two tests that `a62556a1` changed were judged by reading, and against the calls that a real host made. No bug was planted.

| Changed test | Verdict |
| --- | --- |
| `a_sandbox_that_is_being_killed_or_paused_is_not_said_to_run` | As strict. Its demands are the same, and the write that it holds is now sure to be the kill's or the pause's. The key that it waits for does not exist before the mark. |
| `a_sleep_is_one_write_and_a_warm_wake_calls_the_bucket_for_nothing` | As strict for a machine with an idle timeout, but **not for one with none**, which is the machine that it had before. It excuses any write once a second has passed, so a wake that waited a second for a write would pass. It does not show that the write came after the answer, or that it is the mark. |

Each warm wake of a probe with no idle timeout was followed by one write, 1 s after its answer. `warm-wake` therefore holds for such a machine only
in the sense that the wake waits for no call. The test usually looks before that write, so it would not notice several. A test that is as strict
would hold the machine's writes, demand that the wake is answered with no read, and then demand exactly one write.

That test now holds the machine's writes during the wake, so a wake that waited for one would fail. It still does not count the writes that follow.

## The fix for H25

It held on real processes in 24 floods, through the owner and a peer, with and without stated lengths. Responses that never ended took the host to 1,080 MiB at the most. None of 160
early responses in HTTP/2 hung or was cut. By reading, the warm-wake test now catches a wake that needs a write to finish, but it is not as strict as `warm-wake` for a machine
with no idle timeout. It would pass a wake that waited a second for a write and then gave up, and it does not count later writes.

## The fixes to chains of forks, shares, lost logs, rot and damaged checkpoints

A tester who had written none of them read `c5844605`, `78852d5d` and `7afbf932`, and attacked a release build of the last, as separate processes, beside one of `821b80c3`.
The script that first showed each bug was run again, and all ten held. No living machine lost a pack to collection. Three bugs were found, of which one is a regression.

| Fix | Attack | Verdict |
| --- | --- | --- |
| P19 | Families of probes are forked, checkpointed, restored and deleted under reused names, against an exact model, while hosts crash and `roost fsck` and `roost export` run. In two of four runs, calls on pins land late or lose their answers. In one, old and new builds are mixed. | Held, in about 4,400 forks and as many deletes, 132 runs of `roost fsck` and 32 exports. Five pins outlived their machines in a run with late writes, and kept no pack. |
| P19 | A chain of six Linux machines and their image are deleted. A branch reads them only through a checkpoint. A chain of 250 probes has shares with 33 and 41 pins. | Held, with empty caches. |
| P19 | The last machine of a chain of 250 is deleted. | **Broken,** as before the fix: ancestors are collected at one in 2 s, so over a third of the data was left after 310 s. |
| P27 | Two parents are forked 2,894 times while their hosts are stopped, frozen and killed, and 201 forks are kept. | Held. Each had its data, and only their pins were left. |
| L36 | In a chain of five, a log or a first entry is lost or damaged, before or after the deletes, in nine ways. The name is imported, created again, deleted or left. | Held. |
| L37 | The bucket is killed 50 times under writes, and comes back as either build. 84 marks are cut short or spoilt. | Held, in 27,150 writes. No power cut was made. |
| L38 | A checkpoint that has lost a pack is restored beside writes, flushes, checkpoints, updates, other restores and crashes. | Held, in about 580 restores. |
| L38 | The restore is sent at the same instant as a suspend, or the pack has a flipped bit, or is an ancestor's. | **Broken,** as before the fix, in 13 of 13 runs: it got 200 and destroyed a healthy machine. |
| L38 | The lost pack holds only memory that a write to the volume has made useless. | **Broken by the fix:** the restore gets 503 `damaged`, where it used to bring back the disk. |
| P26 | 63 bits of a closing mark are flipped in turn. | Held. `roost fsck` reported exactly the 37 that stopped a fork. |
| W36 | An import is repeated, also after its notes have been emptied. | Held. |
| W37, P29 | Only their scripts were run. | Held. |
| P14 | The doctor and a host are given 24 more environments. | Held. They differ only if no name is set, and for a cache that is a file, which the doctor alone refuses. |

The changed tests were judged by reading. No bug was planted.

| Changed test | Verdict |
| --- | --- |
| `a_torn_last_write_is_dropped_whole` | As strict. Without the mark it tears the same bytes as before, and demands the same. No test tears a write that lies over what is left of the mark before it. |
| P19's script | As strict for what is left: it demands 1.6 times the live data, and fails. The old script passes, with 19 MiB against its 20. Its case is now only in the simulator, whose test names every side pack that may stay, but looks at no entry's own chunks and no total. |
| `6d5fa59b`, and `steady_owner` | No verdict is milder. Each excuse for a slow answer, a loss or a refusal needs what it needed before, and some need more. `78852d5d` gives back the excuses of a machine whose owner has died, which it had before `6d5fa59b`. |

## The fixes to uploads in HTTP/2, delivery, half-closes, lost ends of logs, timeouts and damaged starts

A tester who had written none of them read `0d1a14ff`, `dc74f19f`, `75ad6379`, `670a7f92`, `d0a60d58` and `d605b5d9`, and attacked a release build of
`7afbf932` as separate processes. `821b80c3` was the old build. Four bugs were found. Three are new with these fixes, and the fourth is made worse by one.

| Fix | Attack | Verdict |
| --- | --- | --- |
| W21, W22, W29, W35, W4 | The six scripts that showed them were run again. | Held. |
| H25 | The attack that showed it was run again. | Held, with the host at up to 948 MiB. |
| W21 | 300 uploads in HTTP/2 are answered early, and then finished, hung up on, reset or cut short. Half went to an owner of the old build. | Held. Every whole body arrived, and no cut one looked whole. |
| W4 | 600 clients shut down their sending halves at random moments of their streams, with TLS, pipelining, trailers and slow reading. 180 more met a suspend, a SIGTERM or a crash. | Held. No body was corrupted, and no cut one looked whole. 390 were sent a zero. |
| W4 | A client hangs up on a quiet stream. | Its request ended after 0.7 s in HTTP/1.1, and after 93 s in HTTP/1.0. |
| W4 | The guest's server dies after the zero, and the client is behind a TCP forwarder. | **Broken:** Python took the cut answer for a whole one. The old build broke it off visibly. |
| W19, W3, P17 | Steady output meets a pause, a client's lost network, a crash or a power cut of the client's host behind a relay, and an owner that is cut off. | Held. Nothing was skipped, and at most 2 s came again. |
| W3 | 1,300 quick commands, half on each build. A result waits while 20 other commands end. Clients disconnect on purpose. | Held. None was refused, the result was kept, and nothing came again. |
| P17 | The owner's process stalls for 5 to 9 s while its guest runs on. | **Broken:** up to all but the last 2 s of the stall's output was skipped in silence. The old build does that only if the command pauses or ends meanwhile. |
| P17 | The client of an old host loses its network, with a new image and a new owner, and the machine is paused. | Output was skipped, as the cost of P17 says. |
| W22 | Six volumes with machines are imported beside old and new hosts, slowly, or stopped at three steps and run again. They are deleted, and imported again. | Held. All were listed with their data, and `fsck` found nothing. |
| W22 | The logs of 24 machines lose their ends or everything, and a host dies. | With new hosts every machine was listed. With an old host among them, some were not in one run of two, as on the old build. |
| W22 | The machine whose log loses its end has a volume, which names the lost epoch. | **Broken:** it was served with its old root disk, and `fsck` stopped reporting the loss. The old build refused it. |
| W22 | A lost log is put back over 30 s, beside running hosts. | **Broken:** a host took it over half way, and a private machine was public again. The old build held. |
| W29 | Four sandboxes, of which one pauses itself, one is paused and one is resumed, pass their timeouts as orphans. | Held. Info and lists agreed, and none that was shown as paused was destroyed. |
| W35 | Three damaged Linux machines are repaired, rebooted and deleted. One read of a fourth gets a 404. | Held. |

The changed tests were judged by reading. No bug was planted.

| Changed test | Verdict |
| --- | --- |
| `only_an_upload_that_may_go_on_is_kept_after_its_response` | As strict, together with the new test of bodies that outlive their connections. Neither shows that the real ingress passes the cut on, so with `cut: None` there H25 would be back and both would pass. The old test had the like gap. |
| `an_answer_in_http_1_0_that_is_cut_short_ends_in_a_reset` | As strict. A half-close no longer cuts the answer, and the guest's death is a true cut. The guest's answer now has chunks, so no case here cuts an answer that ends with its connection. |
| `steady_output_comes_again_for_as_long_as_its_loss_could_have_gone_unnoticed` | **Not as strict.** It demanded that 75 s come again after a reset, and now demands that only where there is none. The sibling test demands exactly 2 s after a reset, which is only safe if a doubt always comes in time. From a stalled host it does not. |
| W4's script | As strict for what is left. The case that it had is fixed, and holds. No test in the repository has real processes deliver the rest of such a stream, so the old script would be worth keeping as one. |
| `damage` waits 11 s after a repair. | **A little milder.** F12 gives a remedy no time, so the wait is fair, but the guide does not mention it. The mix no longer sees what is answered in those 11 s. To retry `damaged` for 11 s, and judge every answer, would be as strict. |
| `tight` fails one host at a time. | Right, since `failover` assumes a free slot. But nothing in this mix now tries a fleet with no free slot, in which F5 and `answer-in-time` still apply. |
| `rolling-crashes` restarts a crashed host upgraded. | Right. The guide says that the format rises once the last old host has gone, and the first run judged nothing. An old host that crashes in an upgrade and comes back old is no longer tried. |
| `last-resorts` waits for the line in the log. | **Not as strict.** F4 has no such condition, and the change takes away the very timing that broke it twice. The early signal should come back, as a case that is expected to fail until it is fixed. |

## The fixes to the sync before a restore or a delete, calls for an orphan's epoch, and spent timeouts

A tester who had written none of them read `d70a92b6`, `d923dae1`, `68e1de3a` and `6e732825`, and attacked a release build of `7afbf932`, as separate processes,
beside one of `821b80c3`. Three bugs were found, of which two are regressions. Each attack was made once unless a count is given.

| Fix | Attack | Verdict |
| --- | --- | --- |
| L8 | A guest with 100 MiB written to its volume is deleted, restored or killed at its timeout, over a link of 4 MiB/s. One is deleted beside 100 busy processes. | Held. Every file was kept. |
| L8 | A guest that a real-time loop has hung is deleted or killed. One whose QEMU is stopped is restored. | Held, in 5 to 7 s. |
| L8 | The bucket takes none of a volume's data, or the guest shares its core with 300 busy processes. | Held. The delete or the kill went ahead after about a minute. |
| L8 | The bucket takes none of a volume's data, and the call is made every 70 s. | **Broken by the fix,** in 3 of 3 runs: every try got 503, for up to 218 s. The build before took 5 s. |
| L8 | A guest's init is stopped, and a program writes 3 MiB a second to its root disk. | **Broken by the fix:** with 1 GiB of memory a delete had not ended after 200 s. With 256 MiB it took 176 s, and held up its host's exit. The build before took 5 s. |
| L8 | A sync has moved data for a minute, and the bucket then pauses for 10 s. | **Broken,** in 3 of 3 runs: the call went ahead, and the volume lacked up to 127 MiB. The same pause in the first minute lost nothing. |
| L24 | Twelve kinds of call name a stopped host's epoch or the next, through two hosts. A request names a probe's port. | Held. Only the status succeeded, a wrong epoch always got 409, and the guest was kept. The build before lost it. |
| L24 | A host loses power while 16 clients make calls for its epoch. | Held, in 2 runs. A request was answered within 3 s. |
| L24 | After a crash, a client only reads the epoch and wakes the machine in it. | That took 22 s, against 1.2 s before. It is the cost that L24 records, and more than the 10 s of `failover`, which names no exception for it. |
| L35, P25 | Only the three scripts that showed them were run again. | Held. |

A guest that was saved unsynced, and L24's checks of forks, were only read. The changed tests were judged by reading. No bug was planted.

| Changed test | Verdict |
| --- | --- |
| The oracle excuses a 503 for an orphan's epoch. | **Milder than it need be.** The interface allows that 503, since the epoch is still the current one. But the excuse also covers a host that has resigned, for which the fix promises a claim and 409. It has no bound in time, which only one scripted test supplies. |
| The oracle counts a restore's or a delete's 10 s from its guest's last write. | **Not as strict.** It also excuses a machine with no volume, a wait behind another call's sync, and any stall before that write. It should apply only with a volume, and take the longest gap. |
| `a_restore_or_a_delete_waits_for_a_long_sync_that_is_making_progress` | It demands as much, of more calls, but **its workload is another.** The test that it replaces wrote 100 times to the volume in 10 s, which would still count as hung. This one makes its progress on the root disk, which those calls discard. No test has a long sync of the volume itself. |
| `a_call_that_names_the_orphans_last_epoch_does_not_take_a_stopped_hosts_machine` | As strict. It demands the kept guest for five kinds of call, and exactly 503 and then 409. |

## The fixes for L26, H1 and H26, and the rise to format 4

A tester who had written none of them read `b1c9ed0e`, `1c619928`, `1562f9fd` and `8c4f6629`, and attacked a release build of `ca56cd2e` as separate
processes, on a busy computer. The old build is `821b80c3`. Each attack ran once unless a count is given. No regression broke a promise, but the fix for L26 has a hole.

| Fix | Attack | Verdict |
| --- | --- | --- |
| L26 | The script that showed the bug. | Held. |
| L26 | On a steady link of 2 MiB/s, a guest writes until it is made to wait, and then as fast as it can. | **Broken** in both runs. The budget lapses when a flush lands, so 246 MiB were answered in 1 s, and a power cut 62 s later lost the last of them. This widens [what is left of L26](bugs/L26-busy-volumes-starve-flushes.md). |
| L26 | A Linux guest writes 100 MiB on a healthy bucket, and more while the bucket is frozen for 25 s. A probe writes beside 40 busy volumes, on a bucket that takes 60 calls a second. | Held, and as quick as the old build. |
| L26 | Guests write beside neighbours that fill the link. Linux guests are also rebooted, checkpointed and suspended there. | Held. No guest hung, or lost a file or its memory. But a probe's write of 4 MiB took up to 18 s, where it took up to 2.6 s. A Linux guest's 24 MiB took 62 and 65 s on a link of 3 MiB/s, where they took 3.6 s. |
| L26 | Two machines are suspended on a full link, and their host then loses power. | Held. Each disk went first and nothing was uploaded twice. Both resumed with their disks. |
| H1, H26 | The script that showed the cut-off witness. One write of the lease gets 503 on a link of 1 MiB/s. | Held. The old build lost the neighbour's memory to that 503. |
| H1 | In fleets of 3 and 8, a host dies while it is idle or held up, with another host, or while one is cut off. | Held. Its machine answered within 2.9 s in all 7 runs. With calls of 400 to 500 ms it took about 6 s, as in the old build. |
| H1, H26 | A host's bucket falls silent, or hangs up on it, while it is idle or held up. | Its machine moved after 6.9 to 8.2 s, as in the old build. If the packs already sent went on landing, that took 24 to 30 s, and 29 s in the old build. |
| Routing | The entry host is cut off from the owner five times, and the owner then dies. | Held, with the old build's times. |
| Format 4 | Under load, three hosts are upgraded with `--max-format 3`, rolled back, partly upgraded, rolled back in part, and upgraded. | Held. None of 6,201 requests failed or miscounted. The format rose only with the last host, an old host was then refused, and `fsck` found nothing. |

A SIGTERM beside four much heavier writers, on a link of 8 MiB/s, had not ended after 100 s, and a Linux guest's reboot there had not after 90 s. Those runs were stopped
for lack of disk space, and were not compared with the old build. The changed tests were judged by reading. No bug was planted.

| Changed test | Verdict |
| --- | --- |
| The simulated guest writes its version page first. | As strict. A commit between its two writes would save a version without its pages, which the oracle would report and not excuse. |
| `upgrade.rs` | As strict. Only the newest format's number changed. It still begins at format 1, so it never holds a fleet at 3. |
| The script for H1 | As strict for what stays open. The case that it showed before is now tested only in virtual time. |
| The script for L26 | **Not as strict in one respect.** The test that replaces it has a tighter deadline, but one disk where the script had four. A budget for each disk, in place of one for the host, would pass it. The new script has no control. |

## The fixes for H2, P30, H27 and W40 to W44

A tester who had written none of them read `266a46a9`, `6919ecce`, `cfd6f5c1`, `d0dbb4a8`, `c2c22748`, `2016fb08`, `b4f66dee` and `7df064f8`, and attacked a release
build of `f08ee21a` as separate processes, on a busy computer. The old build is `821b80c3`. Each attack ran once unless a count is given. Two regressions were found.

| Fix | Attack | Verdict |
| --- | --- | --- |
| P30, H27, W40 to W43 | The scripts that showed the bugs. | Held. |
| P30 | The bucket is away for 18 to 30 s, and the host is signalled again before it has logged that it waits. | **Broken.** In all 9 runs it exited with 1 without trying for 45 s, since a lapsed lease refuses its one command to end the guests. In 4 of them healthy guests lost their state, which the old build kept in all 6 runs. The cause is older: after a signal that follows that line, the old build lost a disk too. |
| P30 | A second signal meets a slow link, a backlog of disk writes, uploads of 35 and 90 s, or seven busy Linux guests on one core. | Held in all 7 runs. Each host exited with 0, and no guest lost its memory. |
| P30 | The mix `last-resorts`, with the seed 362494079. | Held. |
| W40 | A command ends after its client has left, and twenty more then write 40 kB each, which is all read. | **Broken** in both runs. The first was not found, where the old build gave its output and exit code. That is the stated cost, but it takes only plain use. |
| H2 | Under load, hosts are stopped for 0.3 to 2.5 s, with 36 WebSockets open. | Held. None of 12,632 requests and calls failed, and no stream was cut. |
| H2 | Two of those hosts are cut off from each other for 1 to 4 s. | As in the old build. Seven streams ended at the cut of 3.3 s in both, and none at a shorter one. |
| H2 | A busy host is stopped for 1.5 s, 14 times, while a slow bucket makes calls take 3 to 6 s. | Held. All 169 calls succeeded. |
| W41 | A guest answers at once and never reads bodies of 30 to 400 kB. The client then sends another request. | No answer was held back, chunked or not, and none failed that the old build gave. |
| W43 | Two uploads and two downloads of a linked file race for 10 s. Uploads replace set-id files of their own user and of root. | Held. Of 288 downloads, 20 broke off and none was a mixture. The old build gave 26 mixtures. Root's files lost their bits with their owner. |
| W44 | A program takes and drops the lock 25 times under a command with `--keep-awake`. | Held. |

The changed tests were judged by reading. No bug was planted.

| Changed test | Verdict |
| --- | --- |
| `a_host_that_lags_leaves_itself_more_time_to_refuse` | As strict. It still demands exact times, and of one more lag. Its last time follows the new limit. |
| The mix `last-resorts` | Stricter about an early signal, with the same 55 s and exit status. It no longer makes sure of a signal that follows the line in the log. Neither form has an outage, or demands that the disks are saved. |

## Excuses that were narrowed

Each of these makes a checker stricter, and a reading that was made separately found no verdict milder.

| Checker | It excused | It now excuses |
| --- | --- | --- |
| Trials | Lost state after a SIGTERM in an outage. | Nothing. |
| Trials | A wait of any length beside a fault. | A wait until 10 s after that fault's end, or 20 s after a kill. A fault of any host still counts. |
| Trials | A boot of a Linux machine after a fault of another machine's guest. | Only after a fault of its own guest, or of hosts or the bucket. |
| `--however-slow` | `all-answer` and `linux-crash`. | Only `failover` and `answer-in-time`. |
| `--expect` | Whatever else broke. | Only promises that a missing safeguard can break. |
| The simulator | Any retryable error after any trouble anywhere. | For a machine with a steady owner, only trouble of that owner, the host that was asked, its own guest, the whole bucket or the network. |

The last of these found a fault in [the fix for W38](bugs/W38-repeated-save-hides-lost-writes.md). `scripts/test overloaded` still demands only safety, since [H2](bugs/H02-fleet-short-of-cpu-collapses.md) is not wholly fixed.

## The fixes for W38, W39, L39, H28, P28 and P31, and the corrections to L38 and L8

A tester who had written none of them read them, and attacked a release build of `f08ee21a` as separate processes, on a busy computer. The old build is `821b80c3`.
Two regressions were found, and one old bug. Each attack ran once unless a count is given.

| Fix | Attack | Verdict |
| --- | --- | --- |
| All | The scripts that showed the bugs, and those that broke the first fixes for L38, L8 and P19. | Held, but for the flipped bit of L38 and the hung writer of L8, which are known issues. |
| W38 | Eight clients flush, suspend, checkpoint and fork, by the API and the command line, through 33 restarts and 44 drains. | Held. None of 16,797 saves failed. |
| W38 | Saves wait behind an upload of 17 s, and the owner is drained or gets a SIGTERM. | **Broken by the fix,** in 5 of 5 runs: a command said that the machine may have lost its writes, though it had only moved. The old build held in both of its runs. |
| W38 | The same saves, by the API. | **Broken in both builds,** now and then: one that gets its room in the last 250 ms of a round gets 502, which calls an idle guest busy. The command line's repeat of that is what fails above. |
| W38 | Under 25 saves, the owner is frozen, cut off from the bucket or killed while it leaves, or the guest is killed. | Held. Each save got 502, or had its page. |
| W39 | A machine is suspended under two commands, once while the other host is killed. | Held. Both commands ended, and it stayed asleep. |
| L39 | After a power cut, four machines with flushed memory are rebooted, suspended, restored and deleted. | Held, in under 4 s, with every file. |
| L39 | A checkpoint and forks are made while a command runs. They are restored, saved, rebooted, moved and forked, and their image is deleted. | Held. Memory was kept. |
| P31, L38 | Of a tree of 160 forks, 130 are deleted. The rest are restored from cold caches and deleted, once with a power cut of both hosts. | Held, in 2 runs. No restore was refused, `fsck` found nothing, and all was collected in 8 s. |
| L8 | A delete or a restore is refused in a pause of the bucket. The sync moves data for 54 s, and a second call meets a second pause. | **Broken by the correction,** in 4 of 5 runs: the volume lacked up to 130 MiB, since progress between attempts is not counted. `ca56cd2e` kept everything, and so did a run with no first call. |

H28 and P28 were only read and rerun. The changed tests were judged by reading. No bug was planted.

| Changed test | Verdict |
| --- | --- |
| `a_restore_that_has_begun_lets_its_guest_acknowledge_nothing_more` | As strict. The restore still begins and cannot commit, and the demands are the same. |
| `they_are_refused_while_the_sync_waits_for_the_bucket_but_not_for_ever` | As strict for a delete. **Milder for a restore,** whose writes now fail at once where they used to hang. A symptom that swallows only writes would be as strict. Neither test shows that a restore which cannot list is refused in time, with no effect. |
| `a_call_that_may_have_had_effect_is_repeated_only_if_that_can_undo_nothing` | As strict, since it still counts every save that is sent. But its host names no epoch, so it never sees a repeat with `Roost-If-Epoch`, as that of a running machine now is. |
| The oracle's time for a restore or a delete | Stricter: it needs a volume, and takes the longest gap. Writes to the root disk, and those of another call's sync, still count as progress. |
| The oracle's 503 for an orphan's epoch | Stricter, with a bound of 40 s. But any trouble anywhere lifts that bound, and a host that has resigned is still excused. |

After a reviewer had found it milder, the restore in `they_are_refused_while_the_sync_waits_for_the_bucket_but_not_for_ever` meets writes that vanish again, and not
writes that are refused. Its reads and listings get through.

## The corrections to W22, P17, W4, L26 and W38

A tester who had written none of them read `12d0d5b0`, `1fb9ac4b`, `0ef97437`, `8411c801` and `f76c36b9`, and attacked a release build of `f76c36b9` as separate
processes, on a busy computer. The old builds are `f08ee21a` and `821b80c3`. Each attack ran once unless a count is given. Two regressions were found, with one cause:
the delete of a damaged machine leaves its log short of the lost row.

| Fix | Attack | Verdict |
| --- | --- | --- |
| W22, P17, W4, L26 | The five scripts that showed the bugs. | Held. |
| W22 | A damaged machine is deleted while a host is stopped or cut off. Its name is used again after 335 s, and that host comes back. | **Broken** in all 4 runs that were set up. Its old row spread, and the new machine was `damaged` on every host once its owner had restarted. Both old builds served it. Four other runs, on all three builds, failed together to write to the new machine, which is unexplained. |
| W22 | Just after such a delete, a host starts while cut off from its peers, and the name is created or imported through it. | **Broken** in all 5 runs. The other hosts refused the new machine as `damaged`, though its owner was alive, for five minutes. Both old builds served it. |
| W22 | The same through a host that has only just joined. | Held, for a create and for an import. |
| W22 | The guide's export, delete and import: at once, after 45 s, with a volume, and through three hosts together. A fork takes the name. | Held. The volume must be deleted too, which only the import's refusal says. |
| W22 | A log's end, or a whole log, is put back in reverse order while the machine is asked for. | Held. It was refused, or served with its last write. |
| W22 | Listings take up to 2.5 s, during 19 drains, restarts and kills, and about 100 imports and 100 creates of used names. | Held. None of 2,306 calls got `damaged`. |
| W22 | Listings leave out what is under 1.5 s old, which the store's requirements forbid. | Twelve of 5,792 calls got `damaged`, and none in the old builds. Nothing was harmed. |
| L26 | A guest writes 100 MiB just after the bucket has held or refused writes for 7 to 20 s, or carried 0.2 to 3 MiB/s. | Held in all 8 runs. That took at most 1.3 s, and 1.5 s in `f08ee21a`. No write took over 0.5 s. |
| P17 | An SDK disconnects and attaches again five times in a command, through a relay, with and without stalls of 1.5 s. | Nothing was skipped. Nothing came twice without stalls, and 23 of 40 lines did with them. |
| W38 | Six clients write and save while two hosts get eight SIGTERMs, six of them with nobody to take their machines. | Held. None of 1,491 saves got 502, and no write was lost. `f08ee21a` held too, so the bug's instant was not met. |

The changed tests were judged by reading. No bug was planted.

| Changed test | Verdict |
| --- | --- |
| `a_machine_whose_log_has_lost_its_end_is_damaged_and_can_be_deleted` | Stricter. It has the same fault, and ends with all the old checks, on a new machine. |
| `a_machine_whose_log_is_cut_back_to_an_owner_that_is_alive_is_damaged` | **Not as strict in two respects.** It no longer runs `fsck` or checks that later rows win. The old one also drove `have_taken_again`, which is still there, and no other test of that was found. |
| The tests of the agent's output log | As strict. Their old demands are unchanged, and one has gained a case. |
| `a_stream_that_is_cut_short_at_a_half_close_has_nothing_like_a_last_chunk` | Stricter, since it allows no byte at all. It needs no kill, because the stream now ends at the half-close. |
| The test of a quiet stream in `roost-host` | As strict for HTTP/1.0 and for a broken stream. Its demand that HTTP/1.1 gets the rest is now expected to fail, as the README says. |

## The fix for L40, and the corrections to W38, L8 and W40

A tester who had written none of them read them, and attacked a release build of `40eb872b` as separate processes, on a busy computer. The build before is `f76c36b9`.
Each attack ran once unless a count is given.

| Fix | Attack | Verdict |
| --- | --- | --- |
| All | The scripts that showed L40 and broke the earlier fixes, and the delete that is tried every 70 s. | Held, in 9 runs. |
| L40 | A host is signalled twice in outages of 30 to 52 s that refuse, hang, flap or spare the leases, with one host or two, and with a stopped guest or none. | Held, in 10 runs. Every disk was kept, and every healthy guest's memory. |
| L40 | The outage does not end, or only the leaving host is cut off and its peer takes over. | It exited with 1 after 49 s and 19 s, and named the loss. |
| W38 | A flush, a suspend, a checkpoint and a fork are repeated after one or two drains or restarts, also with suspends, 40 commits or a wait of 40 s. | Held. All 32 succeeded, with disk and memory. |
| W38 | The same after a power cut, a killed guest, a reboot or a delete and a create, alone or beside a move. | Held. All 36 failed. The 8 whose crash followed the move had lost nothing. |
| W40 | 20 commands end unheard with 100 kB each, 24 of 40 kB are read, and the sandbox is paused. | Held. The last 16 of each kind were found. |
| L8 | Between two deletes a program rewrites twice the guest's memory on the root disk. The sync then goes on, on a slow or a fast bucket. | Held. |
| L8 | The same, and the bucket pauses for 18 s when the second delete has waited a minute. | **Broken by the correction,** in 3 of 3 runs: the volume lacked up to 108 MiB, since those pages had used up all that may count as progress. The build before kept everything, and so did a run with no first delete. |
| L8 | The bucket refuses a volume's data, and a program logs a line a second to the root disk. | **Broken by the first fix,** in 2 of 2 runs: a delete was unanswered after up to 301 s, since any page counts as movement. It took 60 s with no such program, and 5 s on `821b80c3`. |

The changed tests were judged by reading. No bug was planted.

| Changed test | Verdict |
| --- | --- |
| `the_commands_whose_ends_are_likeliest_to_be_wanted_are_kept` | As strict. It has one more case, and its count is still exact, though one higher in one old case, as the new rule demands. No case reaches the bound of 32. |
| `they_are_refused_while_the_sync_waits_for_the_bucket_but_not_for_ever` | As strict for writes, which hang again, with the same demands. Reads now get through to a restore, as well as listings. No part of it shows that a restore which cannot list is refused in time. |
After a reviewer had found it milder, `a_machine_whose_log_is_cut_back_to_an_owner_that_is_alive_is_damaged` again ends with `roost fsck` and the check that later rows win.

The API's fuzzer demanded that a machine's status refuse an unknown header, once `Roost-Moved-From` was declared as a second header of that call. HTTP ignores unknown
headers, so that one is now described with the answer's `Roost-Moved-To`, and is not declared. The fuzzer's checks are the same, but it does not send that header.

## The fixes for L46, L42, H29 to H31, W49 and W50
## The gauge of L26, the fix for L45, and L24's fork that finds no slot

A tester who had written none of them read them, and attacked a release build of `37c03656` as separate processes, on a busy computer. The build before is `f9b1cd6e`.
Each attack ran once unless a count is given.

| Fix | Attack | Verdict |
| --- | --- | --- |
| L46, L42, H30, W49 | The scripts that showed them. | Held. `roost fsck` reports the lost entry and the lost pin, the volume is attached, and the cut archive is refused. |
| L46 | The parent is taken over after its host is killed, and then loses its last entry, the taker's claim. | **Still broken,** in 3 of 3 runs. The taker collects the share's entry and its mark. `fsck` passed, and deleting the parent destroyed the fork. It held after a drain, and with nothing lost. |
| L46 | 2,900 forks and deletes in four runs, with slow and late writes. Three had kills, stops and drains, and in one two hosts of three had the older build. | Held. No answer was `damaged`, no fork read wrongly, and all 551 exports succeeded. |
| L46 | The marks in those runs are counted. | A mark that lands after its delete stays: one parent had 33 when a fifth of them were late. Up to 10 empty marks outlived all machines in the runs with crashes. |
| L42 | `fsck` runs throughout that load. | **A new false alarm** in 4 of about 390 walks if writes of pins land late, and in none of 402 otherwise. A directed case showed it in 2 of 2 runs, and it had passed 90 s later. |
| L42 | A fork that has rightly dropped its pin is forked, loses its last entry and is deleted. | **A new false alarm,** in 2 of 2 runs. The rebuilt share only guesses that it inherits. |
| H30 | Three creates race for a volume, while the birth of a reused name is held for up to 4 s. | Held. All 30 rounds had one holder. |
| H30 | A running holder with a reused name loses its log, or its intent record too. | The first is refused. **In the second its volume is now given away,** and it reads old pages until a write of its own is fenced. The build before did so only in a name's first life. |
| H30 | A fork with a reused name loses its log and its intent record, and its parent is deleted. | **Still broken,** in 2 of 2 runs: its pin and the parent's packs were there after 170 s. In a name's first life the pin goes. |
| W49 | Archives of GNU tar in five formats, of `git archive` and of Python, with gzip, bzip2, xz or zstd, padded or in two streams. Six are cut. | Held. Only the cut ones were refused for their end. One with a GNU volume label is refused, as it was before. |
| W50 | Late dates up to 2446 on folders, links, devices and 14 odd names, in the pax and GNU formats. | Held. A name with a newline still wraps, with a warning. |
| W50 | Members that contradict each other. | A hard link's own late date replaces its file's, and so does that of a file which is overwritten by another path. An archive that replaces a link above a late file is now refused. |
| H29 | A link drops from 4 MiB/s in a long suspend. | **It now gets 502 at 0.95 to 1.05 MiB/s,** where the build before succeeded. Both succeed at 1.15 and fail at 0.8, since packs are then 8 MiB. |
| H29 | A link that is narrow from the start, or that drops from 1 MiB/s. | No difference beyond noise. Both builds fail below about 0.5 MiB/s, and below about 0.19 after the drop. |
| H31 | A host is stopped for 3 to 7.5 s in 24 forks. | Held, with no spin. The build before held too, so the bug's instant was not met. |

The changed tests were judged by reading. No bug was planted.

| Changed test | Verdict |
| --- | --- |
| `what_cannot_become_an_image_gets_a_clear_error_and_leaves_the_name_free` | Stricter. It has the old cut with the same demand, and one more. |
| `a_machine_whose_log_is_cut_back_to_an_owner_that_is_alive_is_damaged` | As strict now. It again runs `fsck` and checks that later rows win, and `a_log_that_is_put_back_behind_its_row_with_an_owner_that_is_alive_is_listed_again` is aimed at `have_taken_again`. |
| The API's fuzzer, without `Roost-Moved-From` | **Not as strict.** Its demand was wrong, but it no longer sends that header at all, and no other test sends an odd value. The API's reference no longer names it either. Ten odd values, sent by hand, got 200 or 400. |
| All | The scripts that showed L26's idle link, and L45 for a checkpoint and a fork. | Held. |
| L26, L45 | A large checkpoint is made on a wide link, which narrows to 1 MiB/s while it is idle. A larger suspend follows. | **Broken by the fixes,** in 2 of 2 runs: a sample of up to 16 MiB cost the lease, and a neighbour its memory. The build before held twice, and so did a run with no sample. |
| L26 | Every call takes 1 s longer for 3 s, while a Linux guest syncs 12 MiB on a wide link. The host then loses its power. | **Broken by the fix,** in 2 of 2 runs: the link was taken for full, the disk went alone, and the machine booted. The build before resumed it. |
| L26 | A host loses its power during a sample, or the bucket fails for 3 s just then. | **Broken by the fix:** the sample was there after 320 s, against `collected`, and `fsck` counted no garbage. `export` and `doctor` do not mind one. |
| L26 | A steady link of 1 MiB/s has a shaper with a burst of 512 KB, or stalls once for 3.5 s, or denies `selftest/`. | **Not fixed,** in 2 of 2 runs each: 80 MiB were answered, and lost 62 s later. It held with a burst of 16 KB, and with no stall. |
| L26 | Eight hosts share 4 MiB/s, and each is written up to 36 MiB. | Held if they begin at once. **Not fixed** if they begin 2.5 s apart, in 2 of 2 runs, since each then measures the whole link. |
| L26 | 12 MiB are written, or 66 MiB are checkpointed, over links of 32 to 1,024 KiB/s that carry calls in order. | As before. At 256 KiB/s and under, the write cost both builds their lease. |
| L26 | 40 MiB are written in an outage of 4 s or of 15 s. | No memory was lost. In the longer one the write got 502, and the build before answered it. |
| L45 | A Linux guest changes 70 MiB at the link's 5 MiB/s, and is checkpointed, forked or flushed. Its host loses its power 8 s into that. | **Broken by the fix,** in 4 of 4 runs: it booted, which `linux-crash` does not allow. The build before resumed it, and so did a run with no such call. |
| L45 | A second checkpoint is queued behind one that is acknowledged, and a crash cuts it short. The disk is changed before it, after it, or to the same bytes. | Held. The probe booted only in the first case, and never had memory with another disk. |
| L24 | A fork with no slot meets a stopped owner, or a dead one. | Held. It got 503 and the guest was kept, which the build before lost. With a dead owner 507 came after 22 s. |
| L24 | A fork with few slots to spare follows a power cut, a restart or a partition. | Held. All 4 were made at the first try. |

The changed tests were judged by reading, and the three scripts among them were run. No bug was planted.

| Changed test | Verdict |
| --- | --- |
| `L26-link-narrows-after-a-write.py` | As strict, for what is left. It has the same 62 s and the same verdict, breaks, and holds with its control. |
| `a_burst_is_answered_only_as_far_as_an_idle_link_has_been_shown_to_carry_it` | **Not as strict as the script whose case it took over.** That cut the power after 62 s. This demands only that enough bytes are stored within the minute, and then gives the commit 90 s more. |
| `the_root_disks_of_a_host_share_one_budget` | It replaces nothing, and is sound for what it is named for. It has the same gap, which the older test beside it does not have. |
| `a_fork_that_finds_no_slot_for_its_child_does_not_take_a_stopped_hosts_machine` | As strict. It still demands the guest and an exact code, on four schedules. `slots` forbids 507 while a slot is free, and a new test demands 507 after the rescue. |
| `record.py` | As strict for what is promised. Only `long-ride-out` changes, by the 26 s that F7 adds. That mix does not judge the rescue of a machine that nobody asks for. |
| `damage.py`, `linux_damage.py` | Stricter. Every old demand stands, from 10.5 s after a repair and not 11 s, and the answers before then are judged too. Both held. |
## The fixes for L41, W51, W52, W46, P32, S13 and W47

A tester who had written none of them read them, and attacked a release build of `37c03656` as separate processes, on a busy computer. The build before is `f9b1cd6e`.
Each attack ran once unless a count is given. Two regressions were found, which lose nothing, and two fixes are incomplete.

| Fix | Attack | Verdict |
| --- | --- | --- |
| All | The seven scripts that showed the bugs, W51's for a snapshot and for each SDK's pause. | Held. W47's now ends with the refusal. |
| L41 | A snapshot of a sandbox with a command attached is used, flushed, checkpointed, suspended and forked, and its fork is rebooted. A paused sandbox is snapshotted, and the snapshot's host loses power. | Held. No snapshot was found awake, and every copy that was read had the file. |
| W51 | The bucket's answer to a create is lost. | Held. Each SDK failed, and made one sandbox. In the build before JavaScript's made two. |
| W51 | JavaScript's SDK pauses, connects, snapshots, forks and creates through a host that stays, while the owners are restarted or drained 23 times. | Held. None of 1,154 calls failed. |
| W51 | A TCP balancer gives JavaScript's pause to the owner, which is killed. | **Not fixed,** in 2 of 2 runs. The SDK repeats it on a new connection, and it succeeds without the file. Python's SDK fails, as does JavaScript's with no retries. |
| W52 | A SIGTERM meets uploads that are under way, refused, stalled or back to back. Strangers open 900 stalled connections where 384 fit. | Held. The exits took as long as before, answers still said `Connection: close`, and all 90 of the operator's uploads succeeded. |
| W46 | A guest answers and half-closes, or closes, with a length or none, in HTTP/1.0, 1.1 and 2, through the owner or another host. A guest closes a WebSocket. | Held. A guest that read on got every byte that was sent, and the machine slept on time. |
| W46 | A guest answers 2xx and closes, and its client sends no more and waits. | **Broken by the fix.** An answer that only a close can end took 60 s, a suspend 3.4 s, and the owner's SIGTERM 50 s. They had taken about a second at most. |
| P32 | Strangers fall silent in HTTP/2, with a head unfinished or a window shut. | **Broken by the fix,** in 2 of 2 runs. They were still connected after 240 s, and a public machine stayed awake. The build before dropped them within 100 s. A client that had vanished was noticed in 62 s by both. |
| P32 | A client with no token reads 2.4 MB at 10 kB/s in HTTP/2. | **Not fixed,** in 2 of 2 runs. The rest of the answer lay in the host's socket, which was closed after 165 s. With a token it got everything. |
| S13 | Unread downloads in HTTP/1 and 2, and WebSockets, through either host, meet a revocation, an expiry or the end of `public`. | Held in all 18 cases. The six whose access went on were not cut. |
| W47 | Fifteen odd names are written in a batch by each SDK. | Held, except that Python's name with a NUL, which no file can have, is still written as `%00`. |

The changed test was judged by reading. No bug was planted.

| Changed test | Verdict |
| --- | --- |
| `a_guest_that_accepts_an_upload_before_reading_it_gets_all_of_it` | Stricter. Its four old cases and their demands are unchanged, it has two more, and its count is still exact. No case has a guest that really closes. |

## The last fix for P17

A tester who had not written it read it, and attacked a release build of `ed91f176` as separate processes, on a busy computer. The build before is `f9b1cd6e`. The rows marked * ran
on `37c03656`, which has the same agent and ingress. Each attack ran once unless a count is given. No regression was found.

| Attack | Verdict |
| --- | --- |
| A relay is stopped, or the client falls silent. A command writes or ends, and the owner is stopped for 3 or 8 s just afterwards. | Held for all 16 streams. The build before skipped the output of 4, and the end of 2. |
| * Steady output meets a pause, a stall of 7 s and a drain, in HTTP/1.0, 1.1 and 2, at the owner and through a relay. A quiet command is left and attached to again. | Held. Nothing was skipped, and at most 2 s came again. |
| The same with an old image, with an old owner and with an old relay. | Held. |
| A relay is drained or killed. | Held. |
| Round trips of up to 900 ms, with a pause, a lost network, or a disconnect after the last line. | Nothing was skipped. Up to 620 ms at most 3 s came again. At 900 ms all did, as W3 says. |
| 349 commands, some of them left or timed out, share pooled connections with 359 uploads of the bytes 0 and 1. Then 7 and 23 MB of output. | Held. The machine then paused on time. |
| The script for what a proxy held. | It still shows that, and its control holds. |
| Python's SDK leaves much output unread in HTTP/2, so that the window ends within another command's message. The sandbox is paused. | **Broken,** in 3 of 3 runs, and on the build before: that message was confirmed while it waited in the host, and never came. |
| Python's SDK disconnects from steady output over a round trip of 200 ms. | **Broken,** in 3 of 3 tries, and on the build before: a line was skipped that had not reached the client's computer. W3's argument does not cover it, since the client's close acknowledges what had. |
| `roost exec` is given two hosts, and the first is drained. | **Broken,** for 33 of 50 commands on either build: two calls each went on to the next host, and so came back to the first. With three hosts all 50 held. |

The changed test was judged by reading. No bug was planted.

| Changed test | Verdict |
| --- | --- |
| `output_that_a_host_acknowledged_just_as_it_stalled_comes_again` | Stricter than the expected failure. It has the same wait and the same exact demand, and adds a close, an end, and confirmed output that must not come again. It notes the expected confirmation itself, so that step rests on the tests in `connection` and `silent_clients`. The old steps, with a host that confirms nothing, would still fail, as P17 says of older hosts. |

## The fixes for L38's flipped bit, W45 and the rest of W22

A tester who had written none of them read `1dc7f54f`, `3c00100f` and `2cd44506`, and attacked a release build of `ed91f176` as separate processes, on a busy computer.
The old build is from before all three. Each attack ran once unless a count is given. No sound machine or checkpoint was called damaged.

| Fix | Attack | Verdict |
| --- | --- | --- |
| L38, W22 | The scripts that showed a flipped bit, a flood of refused restores, and a machine that is behind its volume. | Held. |
| L38 | `roost restore` of a large checkpoint is interrupted. Another checkpoint is restored 11 s later, and a page is written and flushed. | **Broken by the fix,** in 2 of 2 runs. The first restore landed 13 s after that flush, and the page was lost. The old build held. |
| L38 | A tenant restores 32 checkpoints at once, or 32 machines are restored, over a link of 3 or 6 MiB/s. | **Broken by the fix,** in 7 of 7 runs: a neighbour's saves of 1 MiB got 502. Leases, volume writes and the host's memory held. |
| L38 | That tenant's host gets a SIGTERM at 3 MiB/s, and is killed after the 120 s of the guide's unit. | **Broken by the fix,** in 2 of 2 runs: a neighbour lost its memory. The old build left in 17 s, and in 58 s under a flood of checkpoints. |
| L38 | During the check the epoch that the restore names ends, the checkpoint or the machine is deleted, or the entry host gets a SIGTERM. | Nothing was lost, but **each got 502,** where the old build had long since answered. A stale epoch should get 409. |
| L38 | During the check the owner is drained, signalled or killed, or the bucket is frozen. The call enters by an old host, or moves to one. | Held. Each was restored or got 502, within 10 s of its last progress. |
| L38 | A Linux machine is restored while running, stopped, asleep and orphaned, and so is a fork whose parent is gone. | Held. Each read 62 MiB, which took 0.6 s from a local bucket and 6.6 s at 10 MiB/s. |
| L38 | A checkpoint of 1.25 GiB is restored, whole and with a flipped bit. | Held. The first took 3.2 s and 13 MiB of the host's memory. The second got 503 `damaged` after 9 s. |
| All | Eight machines with volumes are written, restored, rebooted, deleted and imported twice at once, while hosts are killed or stopped and writes land late. | Held, in 2 runs, one with an old host. None of 150 exports and 154 imports failed, and no call got `damaged`. |
| W22 | An import's whole log is lost and it is imported again, twice over, with a volume, without one, and beside an old host. | Held. Both builds' `fsck` accept `owned`. Two earlier runs got `damaged`, but they deleted the log in the middle of a rescue. |
| W22 | An import loses all but its birth, and no host has its row. | **Still broken,** in 2 of 2 runs. Its intent record says `owned`, yet it is served as it was imported, and `roost fsck` and `roost export` exit with 0. |
| W22 | A host dies, and a volume's log is lost, rotten, slow or failing. | A lost or rotten one does no more harm than before. A slow one delays the failover by two reads. One that answers 500 now holds up a restore too, but not a delete. |
| W22 | A host with 200 machines and volumes dies, and the bucket takes 200 calls a second. | The last answered after 13.1 s, and after 11.0 s in the old build. That took 17% more calls. |

The changed tests were judged by reading. No bug was planted.

| Changed test | Verdict |
| --- | --- |
| The simulator's `answer-in-time`, for a restore | It had to allow for the reading, but it is **not as strict as it could be.** Any read of the checkpoint's packs counts: a guest's page fault, a fork's, or the same bytes over and over. Progress is kept by machine, so one restore's reads excuse another that is stuck. To count only the first arrival of each range, for each call, would close most of that. |
| `a_checkpoint_with_a_flipped_bit_is_not_restored` | Stricter. It keeps the old demand, and adds memory, an orphan, a check that had just passed, and that nothing was lost. |
| `an_imported_machine_that_loses_all_but_its_birth_is_damaged` | As strict, since its body is unchanged. Its hosts keep the row and it runs no `fsck` on the loss, so it misses the gap above. |

## The fixes for L43 and L49, and L8's last sync

A tester who had written none of them read `ed91f176` and `2a3d777f`, and attacked a release build of the second with Linux guests, on a busy computer. The build before is `f9b1cd6e`.
Each attack ran once unless a count is given. A hung guest is one whose init is stopped.

| Fix | Attack | Verdict |
| --- | --- | --- |
| L8 | The scripts with a logger and a refused volume, and with a guest that is starved for 85 s. | Held. The delete took 60 s, and the reboot kept all 300 files. |
| L49 | The script that showed it. | Held in 2 runs, and a third could not be set up. The build before lost the file. |
| L43 | The script that showed it, for a reboot and a delete. | It can no longer be set up, since no command is answered during the sync. |
| L43 | Six clients and two WebSockets have files written through two hosts, during two reboots, two restores and two deletes. | Held. None of 1,182 answered writes was lost, and each call took under 2 s. The build before lost 46 files in three calls. |
| L43 | E2B's `kill`, and a kill at a timeout, while a command writes files and prints their names. | Held. Every file that was named was kept. |
| L43 | A reboot is refused once or twice, while a WebSocket, a stream and a command that are 12 s old send lines. | Held. The streams went on after gaps of 8.6 s, and the command's output was whole. |
| L43 | A reboot, a restore or a delete is refused, and the WebSocket and the stream are 4 s old. | **Broken by the fix,** in 3 of 3 runs: both were cut after 4.9 s, at their own deadline, though the call got 503. The build before kept them. |
| L43 | A reboot is refused three times in a row, with only an older WebSocket open. | **Broken by the fix,** in 2 of 2 runs: it was cut, since the next hold began before it had seen the last one end. The build before kept it. |
| L8 | QEMU is stopped, the kernel has panicked, or a hung guest spins or reads. | Held, in 7 calls of 5 to 8 s. With 15 busy processes on three cores, 4 more took up to 16 s, where the build before took up to 15 s. |
| L8 | A hung guest logs a line a second to its volume. | **Slower by the fix.** One call went unanswered for 61 s, where it was 5 s, and E2B's `kill` timed out. At 1.5 MB a second a reboot took 215 s, where it was 17 s and the reference says a minute. |
| L8 | A hung guest has just written one small file to its volume, or has a new volume. | **Slower by the fix.** Its end took 9 to 13 s in 30 of 31 calls, where it was 5 to 7 s. Two of them got 502 and were carried out. |

The changed tests were judged by reading. No bug was planted.

| Changed test | Verdict |
| --- | --- |
| The three in which a hung guest with a thousandth of a core now has over 1,030 s, and had about 70 s | The old ones were wrong. For 100 s that guest looks like the healthy one whose files `linux-reboot` promises, with no exception for want of CPU, and `hangs` names no time. The new ones are milder in time, as they must be, and stricter about files. Each keeps a hung guest that must end within about a minute. No test has a guest that gets no core at all, which is now never ended. |
| `attempts_that_are_over_a_minute_apart_are_not_refused_for_ever` | The old one was wrong for the same reason. The new one would still fail if attempts were forgotten. Its check of the minute went to `attempts_that_are_far_apart_are_not_refused_for_ever_for_want_of_the_bucket`, which is **not as strict:** it has no restore, and ignores the call's answer. |
| `a_logger_does_not_put_them_off_while_the_bucket_refuses_the_volume`, for a script | Stricter in time, and it adds a restore. It is simulated, and asks only that the guest ends, where the script asked for an answer. |
| `a_request_that_ends_during_the_sync_is_answered_only_if_the_guest_carries_on`, for L43's script | As strict for a call that goes ahead, since it allows no answer at all, but it has no stream and no real guest. **For a refused call it never looks at the held answer,** so nothing tests that this leaves. |

## The fix for H33

A tester who had not written it read `b53ed49a`, and attacked its FUSE server on Linux 7.3, without QEMU. Nothing here ran on 6.18.

| Attack | Verdict |
| --- | --- |
| A process reads the memory in order, and the kernel's requests are cut to two or three pages. | Held in 20 runs of 20. Without the fix, 3 runs of 3 hung, with a store waiting for a page's lock. |
| Four processes map 64 MiB, two of them with huge pages advised, and sweep up and down while `install` runs. The kernel reads ahead up to 4 MiB, in requests of 2, 3, 32 or 256 pages. | Held on 164 mounts. None hung, and no byte was wrong. |
| By reading: a request for one page, which is still answered after its store, with one processor or several. | Held. Such a request is the last of its batch, so its reader has no other page locked. A fault marks its page as cached at once, so a later fault never stores it, and no two wait for each other. |
| By reading: a store that comes after its reply meets a capture, `empty` or an invalidation. | Held. Like `install`, it holds `storing` from its read of the source to its end, so an old page can land only under a private copy. At worst a frozen guest keeps a few more pages. |
| The runtime has one thread for blocking work, where a host has 512. | **It hung,** since a store had the thread that the next reply needed. The code before had this too. A host would need all 512 to be waiting in stores at once. |
| By reading: a request for one page arrives during `empty`. | **It could hang,** as it could before: the truncation waits for the page, and the reply for `storing`. The guest is stopped then. Only an asynchronous page fault of KVM's that outlasted the capture could make that request, and this was not tried. |

## The later fixes for L38, L45 and W22, and those for W54 and L47

A tester who had written none of them read `5304a0a3`, `7ef66eca`, `260516ad`, `78209c1c`, `d8c27436` and `ce8d8962`, and attacked a release build of `3a338b05`. The build before is `f9b1cd6e`.
Each attack ran once unless a count is given. A hung guest is one whose init is stopped.

| Fix | Attack | Verdict |
| --- | --- | --- |
| L38 | The scripts with a restore that was given up, and with a flood of restores, with and without a SIGTERM. | Held. None of 68 flushes took over 0.7 s, and the host left in 38 s with its neighbour's memory saved. |
| L38 | `roost restore` of a Linux machine at 8 MiB/s, twice in a row. | The first took 21 s. The second gave up after 34 s and had no effect, which is the recorded cost. The build before answered in 0.2 s. |
| L38 | A hung guest has a volume, and its checkpoint takes about 4 s to read. | **Slower by the fix,** in 3 of 3 runs. Each call reads the checkpoint again, and has too little time left to find the guest hung. `roost restore` failed, and repeated calls got through after 65 s. It took 9 s in `2a3d777f`, and 5 s in the build before. With a quicker or a much slower reading, or no volume, it held. |
| L45 | A Linux guest keeps changing 90 MiB under checksums, and is checkpointed, forked and restored. Its host loses its power during a checkpoint. | Held. No checksum was wrong, and it was resumed from its last flush. |
| L45 | The bucket is frozen for 12 s during staging, or the guest is hung. | Held: each got 503 within 9 s, and the guest carried on. In the outage the message wrongly says that the host has no memory for a copy. |
| L45 | Six checkpoints of 80 MiB share 12 MiB/s. A SIGTERM, a flush, a checkpoint and a fork come during staging. | Held. The six took 42 s, as in the build before. |
| L45 | A wake and a listing of checkpoints come during staging. | **Broken by the fix:** both got 503 after 9 s. The build before answered at once. |
| L45 | A sandbox that is killed at its timeout has 20 s left, and is snapshotted at 2 or 3 MiB/s. Its client extends the timeout 3 s later. | **Broken by the fix,** in 4 of 4 runs in which the client had given up before staging ended, two of them with E2B's SDK. The extension got 503, and the sandbox and its snapshot were lost. In the build before it got 502 and took effect. A call that was still waiting kept the sandbox, in 3 of 3. With no extension, both builds lose the snapshot. |
| W22 | The script that showed it. | Held. The machine is refused, and `roost fsck` and `roost export` exit with 1. |
| W22 | 24 machines, half with volumes, are imported afresh, twice after their logs and the index were lost, and after a delete. They are also released by their hosts. `roost fsck` and `roost export` run while they are taken. | Held. There was no false `damaged` in 120 takeovers and 113 runs of the tools. |
| W54 | The script that showed it. | It can no longer be set up, since the suspend gets 503. With a fault that ends after 5 or 15 s, the old owner's write was never read. |
| W54 | A taker's listings of volumes, or its writes to them, keep failing. Then it gets a SIGTERM. | Held, and no write was lost. With failing listings a delete took 69 s. With failing writes it was refused throughout, as in the build before. |
| L47 | The script that showed it. A sandbox with 35 s left is also exported and imported twice, with 36 s after each import, and then moved. | Held. It had its time from its first takeover, and the move added none. |

The changed tests were judged by reading. No bug was planted.

| Changed test | Verdict |
| --- | --- |
| `a_restore_that_cannot_wait_for_its_check_has_no_effect_and_its_repeat_gets_through` | The old one demanded what had lost data. The new one is as strict: it keeps the case of a silent bucket, and adds that nothing lands late. Its guest is not hung, so it misses the delay above. |
| `the_root_disks_of_a_host_share_one_budget` | Stricter. Each write must be committed within its minute, and not only uploaded. Whether it still fails with a budget for each disk was not checked. |
| The gauge's three tests, and `a_burst_is_answered_only_as_far_as_an_idle_link_has_been_shown_to_carry_it` | The three went with their code. The fourth tested a promise, and is rightly a script that is expected to fail, with a row in the README. That script took the place of the one in which a link narrows after a write, so that open case now has no test. |
| `a_sound_bucket_is_counted_and_left_untouched` | As strict. Only the name of the planted pack has changed. |
| `attempts_that_are_far_apart_are_not_refused_for_ever_for_want_of_the_bucket` | Stricter. It adds a restore, and demands that the call succeeds. |
| The API fuzzer's allowance of 400 for a create and a fork | The old setting was wrong, since some names that fit the schema are reserved. The new one is all but as strict, since it allows 400 only with that message and such a name. Its pattern also takes in `70000-a` and `1-2-a`, which are valid names, so it would miss a refusal of those. |

## The corrections for W55, W56, P32, W46, P37, L43, L8, W52 and `fsck`

A tester who had written none of them read `1f50a5da`, `4442c4af`, `afb00bf8`, `3a338b05`, `cd92b4c7` and `c8c40b4f`, and attacked a release build of `3a338b05` on a busy computer.
The build before is `f9b1cd6e`. Each attack ran once unless a count is given. No changed test was judged.

| Fix | Attack | Verdict |
| --- | --- | --- |
| All | The scripts that showed W55, W56, P37, both corrections of P32, W46 and its correction, the cut streams of L43, L8's logger, both false alarms, the collected mark and the running holder. | Held. |
| W56 | Python's two SDKs and JavaScript's disconnect from a quiet command and attach again: at the owner, through another host, and through one over TLS. | Held. Nothing was lost or repeated in 36 tries. |
| W56 | They do so on loopback while a command writes a line every 4 or 20 ms. | As the guide says. Of 651 tries 28 repeated output and 6 lost a line, against 23 and 2 in the build before. The losses were not traced, and look like W3 or what is left of W56. |
| W56 | Python's SDK disconnects just as such a command ends. | Twice `connect` then found no such command, and a short run of the build before never did. That looks like W3, but was not traced. |
| W55 | Nine commands write and fall quiet, and their sandbox is paused. | Held. Nothing was lost or repeated. |
| P32 | With no token, curl and Node wait 200 s in HTTP/2 for a head or for more of a body, and Node leaves 3 MB unread for as long. | Held. |
| P32 | With no token, curl downloads at 15 kB/s. | Mostly reset, but so it is in HTTP/1.1 and in the build before, which fits the rule for a stranger that reads nothing for 60 s. With a token it held. |
| P37 | `roost exec` follows a drain with one to three dead addresses in its list. | Held, in 30 of 30. |
| L43, L8 | A healthy guest with a volume is rebooted, restored, deleted or killed by E2B's SDK, while it logs, spins, or has much unsynced. A write to the bucket takes 0.1 or 0.9 s. | Held. All 17 calls succeeded at the first try, within 4.3 s, and kept the last file. |
| W52 | A host gets a SIGTERM after an SDK's calls, after a command with input, and with uploads that are accepted, deserted or stalled. | The first two exits took 0.7 s, as before. A deserted upload adds 2 s, and a stalled one 10 s as before. One of 4 s arrived whole, which the build before cut. |
| W52 | The guest accepts 1 MB and takes 30 s to read it, and the host that it entered by gets a SIGTERM. | **Still broken,** in 2 of 2 runs, as in the build before. The host exited after 11 s with half of it, under a 202. If the guest answers last, the host waits. |
| L42, L46 | Nine names are forked, written, restored and deleted at random, while hosts are killed or stopped and `fsck` runs. | Held, in 2 runs with about 1,000 steps in all. None of 153 checks raised an alarm, and no garbage was left. |
| H30 | Three creates race for one volume, 30 times. | Held. |

## The check of `failover`, an overtaken restore, and staging under a timeout

A reviewer who had not written it read `7ef4810f`. Nothing was built or attacked. Only the new checker was run, on the recorded history of `late-writes` with seed 2616205941.

| Change | Verdict |
| --- | --- |
| `check_failover` | The old check was wrong. The machine was due at 61.15 s, and nobody sent its guest a request between 50.82 and 61.35 s. That one was served in 43 ms. The machine was deleted at 61.87 s, and the check blamed the 404 that followed. The new one passes that history, and is as strict: it excuses only a refusal of a request sent after the machine had answered. A delete in the second after the limit, with no answer before it, would still raise a false alarm. |
| `a_refusal_after_the_machine_has_answered_again_is_no_slow_failover` | **By its times, it passes with the old check too.** Its good history sends the refused request 1.5 s after the limit, and the check looks only 1 s past it. A wait that is 0.75 s shorter would tell the two apart. |
| 502 for an overtaken restore | The interface allows it, since a 502 may have had no effect. It also calls a 502 retryable, so other clients may repeat it. `roost restore` stops, and says that the call may have had effect. It now does so too if only a move or a failover changed the epoch, where it used to repeat, and the message then wrongly blames a later call. The simulator excuses any 502 of a restore, since a call counts as its own rival. No test checks the status, and the `restore` promise does not mention it. |
| `stage_for_link` | It mends the case that was found. But it gives up the fix for L45 for every machine whose timeout kills, even one with hours left, and L45 can lose writes. The README says so. It has no test. |
| `time_to_exit` | Right. Uploads share the 45 s, and the longest exit is unchanged. It has no test. |
| The API fuzzer's `has_port` | Stricter. It agrees with `Name::split_port` on valid names, so a refusal of `70000-a` or `1-2-a` now fails. |
| What is left of L38 | It is open, and has no test that is expected to fail. |

## Tests that could fail by chance

The end-to-end tests were run with random delays in the bucket's calls and in the tests' own steps, and on a SeaweedFS that was short of CPU. Six of them assumed something that Roost does not promise.
No limit, size or seed was changed. The last column counts failures under the same fault, before and after.

| Test | What it assumed | Change | Failures |
| --- | --- | --- | --- |
| `a_flood_of_unknown_names_with_a_good_token_reaches_the_bucket_within_a_budget` | No listing times out. It counted a repeat as another look, and a run comes within one or two of the budget. | Listings that the host counts as failed are subtracted, but each name that reached the bucket still counts. Where none fails, it is the same test. | With the bucket stopped for 1.7 s, 18 of 24 and then none. |
| `a_save_that_makes_no_progress_is_answered_in_time_and_holds_up_no_other_call` | Only a first pack is small enough for its gateway. After one late renewal a host makes every pack so small, and the save then makes progress. | The gateway takes one pack at most. The test's own text is the same. | With the bucket stopped six times for 0.7 s, 7 of 24 and then none. Four of those saves succeeded. Three had no answer within the client's 30 s, which was not traced. |
| `a_copy_of_a_live_bucket_is_reported_and_its_volumes_are_never_read_as_blank` | Each volume's progress mark has landed after six writes. [Nothing waits for it](decisions/damage.md). | It waits for the marks before it lists. | With small writes delayed by up to 1 s, 13 of 20 and then none. |
| `junk_is_reported_and_keeps_no_host_from_starting` | `fsck` runs before the host's first scan, which comes after 2 to 6 s and deletes the junk in place of a shard's snapshot. | That one finding is demanded before the host starts. The others are demanded afterwards, as before. | With calls delayed by up to 0.8 s, 2 of 20 and then none. |
| `any_host_shows_a_console_without_waking_it_and_never_to_the_names_next_holder` | A machine is shown as asleep once its console tells of a crash. That takes a commit more. | It waits until the machine sleeps, reads the console, and demands that it still sleeps. | The same. |
| `machines_that_are_swamped_do_not_starve_their_neighbour` | Its host has the CPU for 20,000 requests. One that has not rightly sheds the neighbour's too. | It runs alone, as the tests of hoarding do. Its text is the same. | 2 of 2 with over thirty tests on six cores, and none of 9 with three. |

On that SeaweedFS, `the_root_disk_of_a_machine_that_goes_to_sleep_does_not_wait_for_its_memory` failed once. By reading, its host had not yet found the link full, which is
what is left of [L45](bugs/L45-root-disk-waits-behind-a-checkpoint.md). It then passed 80 runs, half of them with delays, and is unchanged.

Two more were changed later, and **nobody else has checked them yet.**

| Test | What it assumed | Change | Failures |
| --- | --- | --- | --- |
| `every_stream_that_is_not_cut_arrives_whole` | A kernel sends what was written, though its socket is closed with input unread. | [Its servers wait until that is sent](bugs/P2141-grpc-answer-breaks-when-its-server-closes.md). | On three busy cores, 1 of 4 and then none of 12. |
| `python_sets_and_updates_a_sandboxs_network` | Some thirty emulated guests run `curl` within the 90 s that one command is given. That took about 55 s on two cores, and a run that failed was making steady progress. | Its cases are five commands on one fleet, so each has the 90 s. The assertions are the same. | On three busy cores, 2 of 3 before. |

`machines_that_are_swamped_do_not_starve_their_neighbour` passed 20 of 20 runs then, 14 of them on one busy core, and is unchanged.


## The tests that were changed after `c2907c86`

A reviewer who had written none of them read every change to an existing test, oracle or script, up to `6fecece0`. Nothing was built or run.

| Change | Verdict |
| --- | --- |
| The oracle's `was_acknowledged` | The old oracle was wrong to end an upload when it landed, since no host can know that moment. The new one allows more, by the time that one answer takes, but the limit is still 10 s both before and after that answer. It counts once for each pack, and only for its writer. Any read of the pack by its writer counts too, even one for another purpose, which could excuse one late call. |
| The two tests of H29 | They keep their text, and are no longer expected to fail. One passes only because of the oracle, as its record says. |
| The flood of unknown names | The old test was wrong to count a repeat as a look. The new one is the same where no listing fails. It subtracts failed listings of any prefix, but never counts fewer than the names that reached the bucket. |
| The save that makes no progress | The old gateway was wrong, since four saves rightly succeeded, and the new one is as strict about packs. **But the three saves that had no answer in 30 s look like a real bug, which the new gateway can no longer reach.** Only a side pack reports a failure to `SaveProgress`. If every side pack lands and the entry then keeps failing, the save still counts as waiting its turn, and other machines' uploads keep its call open for up to 60 s. The promise allows 10 s without progress. |
| The copy of a live bucket | Right. Nothing promises that a mark has landed, and the demands are the same. |
| Junk | Right. The same findings are demanded, and the host still starts with all the junk in place. |
| The console | Right. It demands that the machine sleeps both before and after its console is read. |
| The swamped machines | Right. Its text is the same, and it runs alone. |
| The log that is put back | Right. It raced with a rightful collection. Scans run again before anything is demanded of the rows. The two tests of a replaced volume ended up unchanged. |
| Output between two hosts | Stricter. The expected failure became a test of both outcomes, through a relay too. |
| The two older tests of `WatchedClient` | The old ones took a piece that was dropped for one that was written, which was the bug. They now write it and demand the same, and a new test demands that a dropped piece is lost. |
| Knocks | The witness's test was only renamed. The simulator's `is_refused` needs both ways to carry, as a real refusal does. The test of replacement keeps its limits and gains a case. |
| P38 | A scripted test replaces an expected failure that rested on a seed. It demands success. |
| The upgrade | Only the number of the newest format changed. |
| The script of L45 | Right. Its old case is fixed, and `a_long_sleep_gives_way_to_a_write_that_has_woken_its_machine` holds it. The new script has the same sizes, link and 62 s. |

## The agent's memory, links and watchers, unread streams, daemons and accounts

A tester who had not written them read `744530c4`, `8f86b76d`, `307b784c`, `57b45b90` and `5ac6bb29`, and attacked a release build that has them all, under emulation on a crowded computer, with `c2907c86` for comparison.

| Fix | Attack | Verdict |
| --- | --- | --- |
| L51 | Twelve commands and eight copies of 6 MiB each, through a SIGTERM of the owner. 128 uploads, or 16 unread inputs of 4 MiB, beside a program of 100 MiB. | It held. Every byte arrived, and the program lived. |
| L51 | Much unread input in a guest whose `/tmp` had been removed. | **Worse than before.** `roost exec` hung with no message, and its command never got the end of its input. |
| L51 | Streamed input, unread downloads, one message of 11 MiB, and as many calls as a host lets through. | **Each still gets a program killed.** Sixteen streams killed the agent too. E2B's Python SDK does have a call for streamed input. |
| L51 | Its costs. | 32 uploads of 2 MiB took 6 to 8 s where they took 3 s. On a full root disk, 6 MiB of input for a command that was reading was refused. |
| H34 | Unread streams of 4 kB to 7 MB, through the owner and through another host, and one of 15 MB in the Python SDK. | It held. Each command ended, and attaching gave the end of its output and its exit. |
| P52 | Chains, loops, dangling links and other accounts' links. | No other account's link was followed in a write. **A command cannot start in a user's link, and an upload to a link inside one is refused.** |
| P53 | The directory was removed, renamed and replaced, and its parent was renamed. | The first three are told. **After the last, changes in new subdirectories are missed, and no gap is told.** |
| P54 | Daemons with and without their own session. | **One with its own session gets no SIGTERM while the service's first process runs.** The others do. |
| P41 | An imported archive with names in Latin-1 in both files. | It held. But `user` was given a group id that another group already had. |

What is in bold has since been fixed, but for the message of 11 MiB, the many calls and the costs, which are in [L51](bugs/L51-uploads-and-input-fill-a-guest.md), and
the daemon, which is in [P54](bugs/P54-daemon-of-a-service-gets-no-sigterm.md).

## Outbound connections, output between hosts, and six smaller fixes

A tester who had written none of them read `ac53bbae`, `343485e0`, `c65e9aa6`, `bcb6d108`, `7c3fc83e`, `7bfe8410`, `ca196ed0` and `6c0e0c9e`, and attacked a release build that had them all, with `c2907c86` for comparison.

| Fix | Attack | Verdict |
| --- | --- | --- |
| P50 | A guest shut down its sending half and waited up to 75 s for an answer, which came at once or in pieces between keepalives. | Held. Every byte came unchanged, with an orderly end. |
| P50 | A guest uploaded to a server that read late, and closed. | **Worse than before.** The host lets go once the data is in its own kernel. The upload lost its tail, with a reset, if the server sent something after 72 s or after an idle sleep, or stayed silent for 420 s. The earlier build delivered all of these. Silence for 270 s did no harm. |
| P50 | A guest reset 256 stalled uploads, and its machine slept. | **Not fixed.** All 256 kept their places, and the guest could reach no other server. With uploads of 100 bytes all were freed. |
| P51 | Servers answered early and closed, or sent up to 500,000 bytes and reset. | Held. All 60 early answers came, against 10 before, and all 60 resets came after the whole data. No cut stream looked complete. A guest that read nothing for 15 s lost the rest of one answer, which is the stated cost. |
| W56 | Both SDKs disconnected and attached again, with and without TLS, at the owner, at another host, and through a proxy that delayed the traffic between hosts. Six commands at once wrote 4 MB each. | Held. With the delay, no line of a steady command was lost in 48 tries, where the earlier build lost some in 45. Lines came again in 46. No quiet command's output came again, and the large outputs had their full length. |
| P42 | A name of 40 addresses, other ports of the host, a sleep, and `outbound` turned off. | Held. But a sleep ends a connection to the name server in good order, and not with a reset, since `hang_up` takes it for one to a server in the guest. |
| P43 | Consoles were read through 18 restarts, and while a host was killed or stopped. | Held. All of some 24,000 reads during the restarts got 200. Reads for a killed or stopped owner got 503. |
| S14 | A token for two machines asked about one, after the other's name had gone to another tenant. | **Worse than before.** The budget goes by the bare name of the token's first machine, so the other tenant's questions were refused, 10 times of 10. |
| P40 | One name was built and deleted three times, while images were listed 2,400 times. | Held. The list after each build and each delete was right. Hundreds of names were not tried. |
| P44 | An image was built with 26 packages, three times. | Held, and the archive was used again. |
| W53 | The bucket denied the reading of leases, or their listing. | Held. The doctor failed both, and passed the bucket otherwise. |

## A sleep that gives way, the age of progress, and six fixes to moves and leases

A tester who had not written them read `6fecece0`, `730c3001`, `3c2fd23d`, `e5b542b3`, `2d0eb317`, `ec6dff9d`, `1949bc93` and `1e7d2b35`, and attacked a release build of `6fecece0`, with `c2907c86` for comparison.

| Fix | Attack | Verdict |
| --- | --- | --- |
| L45 | A probe with 130 MiB on 2 MiB/s had an idle timeout of 2 s, and a page of its root disk was written every 10 s. | **Made worse.** Every sleep gave way, so in 200 s none landed, the link stayed full, and a power cut lost the memory. The older build had saved it after 74 s. |
| L45 | Eight probes with 24 MiB each fell asleep together and were written, and the power was cut 62 s later. | **Four or five writes were lost,** where the older build lost seven. A sleep cannot give way while its entry, which holds its last pack, waits for the link. |
| L45 | A client's flush waited behind the sleep, and a write then woke the machine. | **The write was lost after 62 s,** as in the older build. |
| L45 | Six random runs mixed writes, suspends, flushes, checkpoints and forks with a sleep that gave way, and then replaced every host. A Linux guest with 200 MiB was woken during its sleep, and later flushed and crashed. | Memory, disks, checkpoints and forks were right, and `fsck` found no damage. The Linux guest kept its memory, but two of its commands failed after 9 s. |
| W57 | The owner was drained, or got SIGTERM, during a restore's check. | Both restores succeeded, where the older build gave 502. |
| W57 | The client gave the restore up, rebooted, wrote and flushed, and the owner was then drained. | **Made worse.** The next owner carried out the overtaken restore, and the flushed page was lost, in 3 runs of 3. The older build kept it. |
| H29 | Long suspends ran during an upgrade to format 5 with a rollback. Saves ran at 1 MiB/s. The bucket and then the owner were frozen under a save. | Held. The stalled save was answered 6.3 s after the bucket froze, and 13.4 s after in the older build. At 1 and 2 MiB/s, saves that waited behind a drain got 502 in both builds. |
| L52 | A host with four sleeps under way was stopped for 6 s. In other runs it then lost its power, with and without a restart. | Held. It kept all four in both runs, and the older build lost two. After the power cut the machine was rescued in 4 s, or 22 s with the restart. |
| L22 | A host without `CAP_SYS_NICE` was killed, lost its power, or lost its network too. | Held. Its machine answered after 0.2 s, 2.7 s and at most 7.3 s. |
| L50 | E2B's Python SDK put off a timeout that kills, during a drain and a SIGTERM that took some 40 s. | The sandbox lived. The SDK raised a 502 after 35 s, which is the stated cost. |
| P38 | Creates, forks and suspends ran through twelve restarts. | All 4,902 calls succeeded. It is not known whether any met the race. |
| P39 | The host that forwarded a suspend, a checkpoint or a fork of 20 s got SIGTERM. | Held. |

## H32 and P33 to P36

The tester of the operator's tools attacked these fixes on `7ef4810f`, and reported that they held. The details of those attacks were not kept.

## The fixes for `roost exec`, `roost cp` and watchers

A tester read `ec5912cf`, `4a94eddc`, `c54d86cc` and `830e42d1`, and attacked a release build of `ead9dcb8`, with one of `4dca82cb` for comparison.

| Fix | Attack | Verdict |
| --- | --- | --- |
| W59, P48 | Three commands echoed 10 MB each through two drains. One had a viewer, and one had a viewer that left. | Held. The older build lost the input of those two. |
| W59, P48 | `--attach` carried on after a suspend, after two Ctrl-Cs, after a SIGHUP and in a fork. An `exec` went through its owner's power cut. | Held. After the SIGHUP it took 29 s without `--offset`, which is the stated cost. |
| W59 | A viewer looked at a command that reads no input, and left. The first `exec` was then stopped for over 35 s during a move. | **Made worse.** It exited with 1 though the command succeeded. The older build exited with 0. |
| W59 | A viewer looked and left, the machine was suspended, and the `--attach` that `exec` advised was given a slow pipe. | **The input was lost, and it exited with 0.** The older build ended the command when the viewer looked. |
| W59 | E2B's two SDKs sent input, attached again and closed the input, and JavaScript's paused in between. | Held. |
| L58 | A stream followed a quiet directory while two newer watchers, which nobody polled, filled the room. | **Made worse.** The stream ended with `data_loss` at its first change. The older build told all. |
| L58 | JavaScript's SDK followed 3,000 new files. | It was told of all. |
| W61 | Sixteen runs of 150 random steps made, renamed, exchanged and removed directories, inside and outside the tree. | Held. The older build missed changes in 11 runs. |
| W61 | A directory was moved out, and a link to it was put in its place and later removed. | **Made worse.** The watcher told of files outside its directory. |
| W62 | A valid and an invalid value were written to `/proc/sys/vm/swappiness`. | The first succeeded, and the second was refused. |
| W60 | Nine copies of files and directories, in both directions, went to a destination that ends in a dot. | Held. None wrote to a wrong place, and three were refused. |

The four faults were then corrected, as the files of W59, L58 and W61 describe.
## Failing entries, refused restores, exports, the doctor, and three corrections

A tester who had written none of them read `c0825ce2`, `a2c56c21`, `c98a3b55`, `73981482`, `2b719753` and `4dca82cb`, and attacked a release build of the last, with `6fecece0` for comparison. The verdict in `8f907de7` was only read.

| Fix | Attack | Verdict |
| --- | --- | --- |
| H35 | An entry always failed beside a neighbour's uploads. Three suspends of 40 MiB shared 6 MiB/s, and each entry failed up to four times, once after it had landed. A power cut followed. | Held. The first got 502 after 9 s. The others all got 200, as before, and their disks and volumes were whole. |
| L54 | Its two scripts were run again. Then restores were sent so that one was always waiting. | The scripts held. **With restores that overlap, all refused, a power cut still lost a write that was 62 s old**, in 8 runs of 8, as it did before. By reading, a tick that is due loses to a waiting message. |
| L53 | Its script, and 36 exports of a program that flushed its root disk and wrote its volume in a loop. | All 27 exports that succeeded had a pair that a crash could leave. **The cost is greater than stated.** With 100 ms added to the export's calls, 3 of 12 left out a machine that flushed twice a second. With 50 ms and 15 flushes a second, all did. |
| W58 | Eight exports ran at once. A catalog landed, and its answer was lost, late, a 500 or a 503. | Held, with a number for each. After the 503 the catalog was stored under two numbers. |
| P46 | Calls took 1.1 to 4.5 s. Writes, listings or deletes were never answered, or writes failed. | Held. The doctor passed the buckets on which a host started, and failed the others. It took 55 s at most. |
| P49 | `ROOST_ACCEL` was `kvm` without KVM, mistyped, or empty. | The first held. **With a bad value the doctor now stops with a usage error**, where it used to report that and check the rest. |
| W57 | A drain or a SIGTERM met a restore's check, with and without a later reboot and flush. So did a kill, with them. | Held. An overtaken restore got 502 and the later write was kept. The others got 200. |
| S14 | The script that showed it. | Held. None of the other tenant's questions was refused. |
| P50 | The script that showed the lost tail, a server that spoke after 75 s, one that spoke twice, and 256 closed uploads of 20,000 bytes to a hung server. | The first two held. A server that spoke twice before it read lost the tail, as on `c2907c86`. **The closed uploads keep their places again**, through an idle sleep, which is the stated cost. A suspend or a delete freed them. |
| The verdict of `linux-damage` | Read against the frozen promises. | The old one was wrong. It called a 502 or a broken answer a refusal, which the list calls unknown, and it passed the same event at any try but the last. The new one is as strict about refusals, bytes and the log. It passes one more case: a last try of unknown fate, whose next clear answer is `damaged`. Such a try may have taken up to 90 s, as earlier tries always could. It can still fail a sound run, if the writes that follow are all broken off, or the first clear answer is a success or another 503. Neither form checks "No host takes it over", which F12 cites and which is not kept for damaged chunks. A command can be broken off in this way only because of that. |
## Streamed input, downloads, listings, links, watchers and daemons, a second time

A tester who had not written them read `66a69ef0` and `f8f7e689`, and attacked a release build of `4dca82cb`, under emulation on a crowded computer, with `6fecece0` for comparison.

| Fix | Attack | Verdict |
| --- | --- | --- |
| L51 | Twelve streams at once through two hosts, with messages of up to 2 MB. Seven empty or malformed streams. | It held. Every byte arrived, and the answers to the seven were as before. |
| L51 | Downloads of twelve sizes around those of the pieces, and of files in `/proc` and `/sys`, with and without 40 open streams. | It held. The files had the right bytes, and those in `/proc` and `/sys` the same lengths as before. |
| L51 | Input in one message on a full root disk, with `/tmp` in memory. | 4 MiB was taken. 7 MiB was refused, streamed or not, where it was taken before. That is the recorded cost. |
| L55 | An empty directory, odd names, 40,040 entries, and a full disk. | It held. The long listing had the same paths, order and length as before, and took about as long. |
| P52 | Commands, uploads and listings by ten paths, with chains, trailing slashes and another account's link. | It held. The user's links were followed, and the other account's was refused. |
| P53 | An ancestor was renamed, renamed back and replaced. The directory was removed and renamed, a link to it was changed, and the machine was suspended. | It held. `.` was told only when the path no longer led to the directory. |
| P54 | Services under `sudo`, `su`, `runuser`, `timeout`, `setsid` and supervisord. | Those under `sudo`, `timeout` and `setsid` now had time to save their state. Those under `su` and `runuser` did not, as before. **Worse than before for a supervisor.** Its child gets SIGTERM twice, or before the signal that it expects, and did not save its state. |
| P58 | Twenty refused streams and forty refused uploads, each followed by another call. | It held. No later call failed, where twelve did after the streams before. |
| P58 | A refused stream whose source does not end, in E2B's Python SDK. | **Worse than before.** The SDK goes on sending after its call has failed. That took half of the input meant for the next command, and kept the machine awake. |

The second fix of [P54](bugs/P54-daemon-of-a-service-gets-no-sigterm.md) has since been undone, and the fix of [P58](bugs/P58-refused-input-fails-the-next-call.md) replaced.

## A timeout that is kept for a busy owner, and the test of a narrow link

A tester who had not written them read `fc33fc1a` and `ead9dcb8`, and attacked a release build of `ead9dcb8`, with `4dca82cb` for comparison.

| Fix | Attack | Verdict |
| --- | --- | --- |
| L56 | Two calls to connect got 502 during a slow wake, while a change of settings landed. The sandbox was paused after those answers. | **Made worse.** The pause overtook a kept timeout and got 204, and that timeout then deleted the paused sandbox, in 3 runs of 3. Without the change of settings it did so in 1 run of 8. The older build kept the sandbox. |
| L56 | Two short timeouts were kept behind a reboot, and a long one was then acknowledged. Meanwhile the owner stayed, was drained, got SIGTERM or was frozen. | Held in all four runs. The long timeout stood. |
| L56 | The case that showed the bug was run again. | Held. |
| L57 | A probe was suspended at 0.42 to 0.6 MiB/s, with 100 MiB that compressed 8 to 18 times, or not at all. | Held. The neighbour kept its memory and no request was refused, as in the older build for the memory that compressed. Full packs of just under 1 MiB still go four at a time before any test, which is 9 s of the narrowest link. |
| L57 | Eight probes with pages of mixed kinds were checkpointed and suspended on a wide link, and their host was then replaced. | All 3,000 sampled pages were right, and `fsck` found no damage. The saves took 3.4 s in all, against 3.2 s, in one run each. |

## Sleeps that are staged in steps

A tester who had not written it read `2b32725a`, and attacked a release build of `ead9dcb8`, with `4dca82cb` for comparison.

| Fix | Attack | Verdict |
| --- | --- | --- |
| L45 | Two probes with 100 MiB staged their sleeps on 2 MiB/s. Three others fell asleep with 1 MiB each and were written, and the power was cut 62 s later. | **Made worse.** All three writes were lost in 4 runs of 4, and none in the older build. Steps have the priority of flushes, which leaves a fifth of the link to other sleeps. With three large sleeps, both builds lost such a write. |
| L45 | A sleep gave way on a narrow link, the link recovered, and 65 s later the machine was suspended with 300 MiB. | **Made worse.** It kept its steps of 3 MiB, and took 16 to 19 s and 99 entries. The older build took 2.4 s. |
| L45 | In 27 random runs a sleep gave way, amid writes to memory and disk, suspends, flushes, checkpoints and forks. They ended with a suspend, a power cut, a kill, a SIGTERM, a drain, a reboot, a restore, a delete or an outage. | Held. The first word of every page was right in each machine, checkpoint and fork that was resumed, and `fsck` found no damage. The bucket shrank to about the live data within 130 s. |
| L45 | A Linux guest with 100 MiB on 2 MiB/s wrote its root disk every 10 s, and the power was cut once it slept. | Held. It slept after 126 s, and kept its memory and its file. One command of eleven failed after 9 s. |
| L45 | A running probe wrote 30 or 55 MiB to its root disk beside four sleeps in steps. | Held. A power cut 62 s later lost nothing. |
| L45 | 24 probes with 20 MiB each were written every 10 s for 170 s on 2 MiB/s. | No request failed, and no write over 21 s old was lost, where the older build lost two of 164 s. No sleep had landed by then, against nine. |

The first finding has since been fixed for up to 8 MiB of small sleeps at a time, and the second by letting steps grow. [L45](bugs/L45-root-disk-waits-behind-a-checkpoint.md) says what is left.
## The last corrections

A tester who had written none of them read `5b602419`, `68a5a851`, `6bddd7cd`, `b1f11ee8`, `a2287bb6` and `8a8ff557`, and attacked a release build of `6e2f7e5b`, with `ead9dcb8` for comparison. The last of those commits and the changed tests were only read. Each attack was run once unless it says otherwise.

| Fix | Attack | Verdict |
| --- | --- | --- |
| L54 | The script with overlapping restores. Then six probes with short idle timeouts took counts, checkpoints, flushes, suspends, wakes and refused restores for 60 s on a slow bucket. | Held. The write was kept. All 1,167 calls got the expected status, no count went back, and the slowest call took 5.3 s, against 7.2 s before. |
| L56 | The script that showed the deletion, through the owner and through another host. | Held. The paused sandbox was kept. |
| L56 | The clients of the calls to connect gave up after 3 s, and the pause came before the host's own deadline. | The sandbox was deleted, as with `ead9dcb8` and `4dca82cb`. An unanswered connect took effect after the pause, so the sandbox was running again when its timeout came. That is allowed. |
| P58 | The script with an endless source. Then E2B's Python SDK sent 25 streams that were taken and 24 that were refused, each followed by another call, through the owner and through another host. | Held. Every byte arrived, each refusal was `not_found`, and no later call failed. |
| P54 | The script with a supervisor, and the new known bug's script with its control. | The supervisor's child saved its state. A daemon beside a running service gets no SIGTERM again, as is recorded. |
| W59 | Both scripts of the last tester. Then seven commands were fed by `--attach`, with and without `--offset`, through a drain. Their first `exec` was killed early or late, left, or ended its own input. | Held. Each got all its input and its end. |
| W59 | The first `exec` was killed, and an `--attach` gave all the input and stayed. Within 30 s a third client looked with `--offset 0` and an open input, and went away. | **Made worse.** The command never got the end of its input, and the `--attach` still waited after 80 s, in 3 runs of 3. It exited with 0 on the older build, and if the look had no `--offset`. |
| L58, W61 | Both scripts of the last tester. Then directories were exchanged, and one was renamed and replaced by a link, under six spellings of the watched path, three of them through links. | Held. Each watcher told of the three new files under their right names. |
| L45 | Read only. | No fault was found in the counts or the lock. An entry cannot give way while it waits up to 40 s for its turn, and it may then queue as a sleep, so a write behind it can wait longer than before. That cost is recorded. |
| The test replaced for P58 | Read. | The old one required the connection to stay open, which was the fault. The new one is as strict about a refusal that comes at once, and requires the header and the close. It no longer makes a next call, and the host's new test sees no answer with the status 200. So neither shows that the next call succeeds, as the runs above did. |
| The test replaced for P54 | Read. | The old one was not wrong. It went with the fix that was undone, and its case is kept as a script that is expected to fail. The new one asserts the opposite for the second process and the same for the first, and depends on no timing. |
| The test changed for W59 | Read. | It is as strict. Its viewer now has a stream, as a real one has, and no assertion or time was changed. A viewer whose stream has gone has a new test. None has a client that gives input before it asks for the end. |

## The tests that changed with format 6

Every test that was changed or removed from `90e4309c` to `09b53b24` was checked separately, by a tester who had changed none of them. They were read, and
not run, unless it says so. [The runs on real processes](runs/breaking-format-6.md) have a page of their own.

| Tests | Verdict |
| --- | --- |
| Fourteen scenarios that now have `without_relays` | **Milder in part.** They were run with relays. Five need the switch, since their fault no longer happens. Nine pass either way, and now leave the fleet that ships untested. Those that matter are the revoked token at a host that is cut off, and three hand-overs in `slow_bucket`. |
| The script of H1 for a holder that is cut off from every witness | **Milder.** It demanded that memory is kept, and its replacement allows the loss. The assumption names only a host that reaches neither the bucket nor a peer, and this one has a narrow link. |
| The oracle's excuse for a narrow link in a partition | **Wider than it need be.** Any fault of the network counts, even one that spares the holder. Its demand that a relay saves a lease is new, and stricter. |
| The tests of the wait for a held-up holder, and of vouching | They went with their code. Nothing replaced them for a fleet of both builds, where memory is now lost. |
| The oracle's partial writes to a disk | Right. Only a write that was held back may be partial, and once it has ended a new version demands all of it. |
| The oracle's overtaken captures | Right. A checkpoint or a fork must still be one capture, no older than its call, and a suspend is excused only if a later disk has landed or its memory has expired. |
| What the oracle counts as progress | An entry of 1 MiB is right. **The wait for a turn is wider than it need be:** any host's narrow link lets any host's uploads count, where only the owner's should. That can hide a late answer, but no loss. |
| A delete of a fork's child as an excuse for its 502 | Right. It is the rule for a create, with the same window. |
| Two tests in `full_link` that looked into the bucket | As strict. They now wait out the minute, and still cut the power and read. The second leans on the host's own refusal at 55 s for each write's deadline. |
| The unit tests of giving way, the commit queue, starvation and the agent's budgets | They went with their code. The scenarios of `uploads`, `narrow_links` and `last_sync` demand the outcomes. |
| `last_sync`, `syncing`, `flushing` and the Linux reboots | Changed as `force` requires, and stricter about files. Each refusal must still come within 10 s. |
| Expected failures that became assumptions | Each now asserts what still holds, such as a retryable refusal or kept memory. |
| `is_running` and `pause` after a crash | Changed as intended: a host that cannot know now refuses. |
| The agent's other tests | As strict, with two exceptions that are small. Input that needs neither room nor a disk is 4,000 bytes and was 8,000, and a stream that is cut short has another code. |
| Formats, backups, fixtures and the rolling mix | Only the writers and messages of formats 1 to 4 have gone. The mix raises the format once, where it did twice. |
| The trial `stale-owner` without namespaces | It pauses the owner, since its peers would now renew its lease. |
| The stages of the gate and its runner's settings | No seed, limit or retry count has changed. The simulator now runs on the debug build. |

By `2374dea2` the first four rows had been answered, and those changes were read too. The four scenarios that matter run with and without relays, a narrow link is an excuse only if its own host
is unheard, the assumption names that link, and a scenario of format 5 demands the wait. The oracle has also come to excuse a lease whose link is below the floor where no peer may relay, and to count any upload of over 16 KiB
as progress over a narrow link. The first is wider than a fleet of format 5 needs now that the wait is back. The second has the fault of the row on progress.

The API's fuzzer then failed once, with seed 104537185906451470699634630178430363041: its check `use_after_free` demands a 404 of a service that has been removed, where the
reference has always said null. For that one call a check of our own replaces it. A separate reading agreed that the check was wrong, and found that the replacement
read the service only once. It now judges every later read too, and fails if its expected answer is changed. That seed and 19 fresh ones pass. The last form was not read separately.

## Patches, write-protection, images, dormant machines, bursts and projects

The work since `b4483e74` was checked separately, on real processes, by a tester who had written none of it. The builds were debug builds from `017ff8ef` to the one that added projects,
on four shared cores. Linux guests were emulated. The scripts were written on `testing/blackbox/rig.py` and are not kept. Each was run once unless it says otherwise.

### What broke

| Promise | Run | Result |
| --- | --- | --- |
| `images`: a name that is being replaced never stands for no image | A host lost its power between deleting the old image and naming the new. | **Every create got 503** for the whole 150 s, until somebody read the image. An export found no such image. |
| The same | Three replaces at once with no fault, twice. | **Readers saw no image.** Of 223 reads, one got 404 and seven said that it was not ready. E2B's check of an alias got 404 in 4 of 128. By reading, `FROM` would then have pulled a registry's image of that name. |
| A cached step gives what running it would | A step wrote files in `/run` and `/var/lock`. | **The next step saw them only if that step had not been cached.** The image lacked them either way. |
| The guide lists what is unlike Docker | `COPY --from` of files with extended attributes, and `ADD` of a tar file whose owner was 3000000. | The attributes, a file's capabilities and that owner were silently lost. |
| A rebuild runs only what has changed | Three builds began at once from one image. | A later build found nothing cached of a step that one of them had finished. |

The first three were run again with their fix, "Finish moving a dead host's image name". A create then got 201 after 7 s, and no step saw the files in `/run`.
A read or an export could still find no image during a replace, which [was fixed afterwards](bugs/W201-replaced-image-seems-missing.md). It adds the fourth to the guide, and changes the fifth, which was not run again.

### What held

| Promise | Run |
| --- | --- |
| Every page of patched memory is right, and state goes back only on a crash | Three runs of ten families of probes, with 8,400 suspends, 950 forks, 360 restores and 1,260 deletes. Hosts were drained, restarted and partitioned, and in two runs killed, frozen, cut off and wiped. One had caches of 64 MiB. Every read matched a model, as did all pages after a power cut of the fleet, and after an export and an import. `roost fsck` found nothing. |
| Write-protection misses no write | Three runs of three Linux guests that checked their own memory, with direct and cached file reads, network bodies and freed pages. They went through 106 thaws, 196 suspends, 52 forks, 28 restores and rolling restarts, with little room for paused guests. One had caches of 64 MiB. No host was killed, and trims were not counted. |
| `images`: deleting harms no machine, and the space returns | Images with shared layers were pulled, replaced, committed, deleted, pruned, exported and imported. Their machines read the right files from empty caches, and under 20 KB was left. |
| A build that loses its host fails in about 20 s, and goes on from its last step | It failed after 20.0 s, and the rebuild kept nothing of the broken step. |
| A commit has unsynced files, but no service or variables | Machines with a volume, with other sizes, and that had never run. |
| Layers and Dockerfiles | Links out of the root, whiteouts and odd names; a byte order mark, CRLF, stages, arguments, here-documents, and a changed file or argument. |
| Dormant machines, and `cache-kept` | 240 probes with volumes, through racing calls, SIGTERM, SIGKILL, an old cache, a damaged cache, an outage, a frozen owner and a drain. Wakes after a restart were warm. |
| Forks by `count`, idempotency, a 503 has no effect, and labels | Two runs with 408 forks by count and 759 creates of reused names, under the same faults. Sets, moments and filtered lists were right on every host. Only 15 calls got 503. |
| Projects | One project tried 80 routes with another's names, and also its images, volumes, snapshots, idempotency key, cached steps and a reused name. Nothing was seen or changed. The script's one complaint was the 502 by which the agent's port says `not_found`. A quota of 20 machines held under 60 racing calls in a partition, and after a power cut. |

The renewal of the bucket's keys was only read. Timeouts of dormant sandboxes, the other two quotas and fleets of mixed builds were not tried.

### The tests that changed

These were read, and not run.

| Change | Verdict |
| --- | --- |
| `4754bac8`: the oracle counts a staged step as progress | Wider than it was, but as strict as `answer-in-time` needs. It counts only a new entry of over 16 KiB in the machine's own log that its record names as staged, and 10 s without one still fails. Like the rule for 1 MiB, it does not ask whether the step belongs to the awaited save. |
| `0550a23a`: one fake bucket | As strict. No limit, seed, workload or assertion has changed, and each delay is on the same leg of its call. The outage in the driver's test now fails writes too. |
| `9ab2875f`: three scenarios' premises | A guest is now busy at once, which is stricter, and `second_claim` keeps its faults and assertions. **The premise in `slow_bucket` became wider:** any commit began the stall, and nothing demanded that one schedule had a side pack. `b55a510b` demands that. |
| `fcf243d5`: temporary keys only on `roost bucket` | Unchanged on that store. |
| `e3dcebd6`: the simulator's pages, forecasts and map nodes | As strict. Every byte of a page is still compared, and a tear at any sector shows. The two tests of a forecast's areas went with that code. A damaged node may now decode as patches, which have a test of their own. |
| The SDK's test of `order` | Stricter. It checks both orders across pages. |
| The API's fuzzer | Its new 422 for forks, and 404 and 422 for tokens, each have a check that allows one cause. It lowers every `count` from 4 to 1,000 to 3. **Any 422 passes for `POST /v1/images`,** and its fleet has no `base`, so it shows only that this call does not fail badly. |
| `f731d616`: the default log, and 429 in the oracle | As strict. A good create must log its audit line alone, and a read nothing. The oracle excuses any 429 of a project's call, so scenarios must judge those. The random workload has no projects. |
| `a521ad4c`: the orphan in a minority | As strict. Exactly one machine must be an orphan, and its refusal must still name the cause. |

A second reading took the changes to the Linux tests and to those of the SDKs, and found none loosened only to pass. It named three gaps. `linux::thawing` now forces only one trim, so no test
has repeated trims, or a thaw before the copies are dropped. The test under KVM forces no trim, and copies the same bytes in each round, which could hide a missed write. And the kept cache is tested only on tmpfs.

## The fixes of forks, recipes, commands, reasons to run and usage

Separate tests of these fixes found that the ones which guessed did worst. Adding the account `user` by a step's text (P827) caused five new bugs, and was replaced.
Finishing a torn upload at the next boot (L915) could undo an acknowledged write, and was taken out. Forks by `count` withstood their test.

The changed tests were read separately, and not run. The four rows after the first were then tightened.

| Change | Verdict |
| --- | --- |
| The dashboard's focus, an overtaken build, a waiting guest with no room, a host that gives only a sum | As strict. Each had asserted the bug. |
| L1040: four tests send the crash monitor after a kill, and an alarm without it may take 27 s, from 7 | **Weaker.** The time is the fix's cost. Cases without the monitor were asked for. |
| H545's replacement | **Weaker,** since it left out the calls under a quota. |
| The oracle's forks by `count` | **Weaker,** since any delete excused a retryable error. |
| `b0054f82`: a silent host | **Weaker,** since it demanded no error. |
| Two tests of a guest's clock, which saved a guest that had not parked | As strict, though neither asserts that its trigger came. |
| The test of accounts in a build | **Weaker** than the one of the design that it replaced. No test appends number 1000 straight to `/etc/passwd`. |
| `e3a082de`: an attached command in a restart in place | **Weaker** than its first form. It demands an open port, and no longer an answer. |
| A sleep's record with many checkpoints, which failed with 12 packs | The old bound was wrong, since compaction begins at 36 packs. The reading asked for a bound on each pack's bytes too, which it now has. |
| The fuzzer takes 413 as a refusal | The old list was wrong. As the reading asked, only a body of over 64 KiB may get that. |
| `972c90aa`: two tests of events send the crash monitor | That of webhooks is as strict. **No test now resumes a stream after a kill with no monitor.** |

The replacements of the scripts that left `testing/blackbox/known-bugs` were not compared with those.

## The tests that changed after `9a3e77ea`, and the bugs that stay

These were read separately. Nothing was built or run.

| Change | Verdict |
| --- | --- |
| P36's chain, S1175's copy, P1140's late change, and a lost `sources/` | Stricter. |
| The tests of H2, L22, P2 and P7 that now share code with a known bug's | As strict. Their limits and workloads are the same. |
| L1062: a sync now cuts short a simulated guest's write-back | As strict. The guest whose sync does not help is still a known bug. |
| The judge takes no list of checkpoints for a sign of life | The old rule was wrong, since the bucket answers for an orphan. No other call is left out. |
| A separate checker of requests follows one guest through new leases | As strict. It needs the same host and boot, a rising counter and no wake. Every save in those epochs still binds, and so does the minute. A kill of guests is passed over only for a probe whose process id is the same. |
| `cp` with a crash between two calls; Dockerfiles' `VOLUME` and `STOPSIGNAL`; ten scenarios that now have relays too | As strict, or stricter. |
| The oracle's excuses for progress, lost leases, 404 and 507 | Stricter. |
| The oracle's excuse for 429 | Mostly stricter, but **weaker** in one way. A call that got 429 now counts as holding room, so two wrong refusals can excuse each other. |
| W1064's replacement | **Weaker.** It reads the record at the first answer, and no longer kills the host. Nothing tests the guest's own traffic. |
| S1152's replacement | **Weaker.** It races the command line, and no test races E2B's `update_network`. |
| H2: a unit test of the router stands in for the slow host's reproduction | Its limit is stricter, but it has no real host. Why the slow owner no longer resigns was not traced, and may be a bug. |

| Bug | Does its argument hold? |
| --- | --- |
| W3, P7, W1250, P1176, P1318, H30 | Yes. The last three choose the lesser harm. |
| L1063 | **No.** Only the last bound slows an exit much. That of 48 and 128 MiB mends a fall during one machine's writes, and costs only their speed. |
| L853 | **Not yet.** The save needs 6 s of its 10, and two of the three failures were not traced. To begin the save earlier, or allow it several steps in flight, is untried. |
| L1057 | The attempt was real, but a fix exists. Counting each guest's whole `memory_mib` costs only capacity. |
| W1377 | **A fix exists,** and is untried: to ask a witness before each answer. It costs only speed and availability, so the bug is open. |
| L24 | It is rightly not assumed. Its guest that runs before a claim is still untried. |
| L14 | Only in the limit. Reading the log and pages of a machine that is asked for during the wait for the lease is untried. |
| L22 | Yes. A host could still refuse to join without `CAP_SYS_NICE`. |
| H2 | Yes for refusals, but not for streams, whose host does run. Timing the pings, while sparing a peer whose heartbeats arrive, is untried. |
| W4 | It is a trade-off, and no proof. The urgent byte works without a proxy. Behind one, it only keeps a machine awake. |
| P2 | Yes for an exit. A drain could wait longer, and `roost cp` could repeat a download that was cut. |

| Promise or limit | Verdict |
| --- | --- |
| CT4, CT6, CT17 | The stronger words would break another promise, or need the old protocols. |
| CT11 | It could be kept for a reader that keeps up, if errors had a queue of their own. |
| CT14 | **It could be kept.** A build could take its room from the cache, and be refused if that is too small. |
| CT10 | `unforgeable` is a **sixth** promise that says less. That is right, since public ports need it. |
| K23, K25, K26, K27 | They break no promise only because the promises were cut to fit. They are limits that stay, and not new features. |
| K29 | `idempotency` makes no exception for tokens. A token's value could be derived from the key, or the key be refused. |
| LM22, LM30 | Parts need no feature: dropping a guest's cookie for the whole domain, and sharing out the budget for unknown names. A page's script could still set such a cookie. |
| LB1, LM27 and the other new features | Agreed. |

## The tests that changed after `2f1ae9bf`

These were read separately, and not run.

| Change | Verdict |
| --- | --- |
| `cuts/ends.py`: the test's server waits until its kernel has sent its trailers | As strict. The table and its rule are the same, and a server that drops its own end has not finished its answer. |
| `python_network.py` is five classes, each with its own wait | As strict. Every case and expectation is there, and the test names all five. |
| The oracle expects a fork that its set reported as `interrupted` | The old rule was wrong. The first new one was **too wide,** since the whole call stayed open and explained any fork of that parent. It now explains only a fork that its error names. |
| The oracle's ride-out for each lease | As strict where the flag is given, or there are no zones. Otherwise **weaker:** it believes the lease's own record, and not the zones of its witnesses. A host that chose the wrong one would pass on every seed. Only three tests in `zones.rs` would catch that. |
| The oracle's excuse for files that are only in memory | Stricter. It ends at the guest's first sync or answer, and a file from before a sleep keeps its age. |
| A measured run looks further back for a cause | As strict. The cause must pass the same test. |
| P1860's outage has `--ride-out-s 6` | As strict. That is the old workload, and a new test has the default. |
| The four tests that demanded P1580, and those of P1223 and P1861 | As strict or stricter. They lost `should_panic`, and kept their limits and workloads. |
| P1862's test | Stricter: 1.2 times the usual p99, in place of 1 s. |
| P851's test of half-busy survivors | **Weaker.** It demanded 10 s, and now demands 20 s, while the runs take 7 to 16 s. The known bug's test at 10 s was then put back, with its known issue. |
| A write is not hedged after a refusal | Narrower. The refusal was a read's, and is now a write's, since the two are backed off apart. Nothing tests a write after a refused read. |
| Service is back soon after an outage | Stricter. The new calls now go to the folder that was refused, within the same limits. |
| The stampede in the store, and hosts that rest | Stricter. They keep the old case, and add others. |
| A 409 is no longer a `SlowDown` in the simulator | **Weaker.** The seeds' `Busy` stood for both, and no seed now gives a 409. One scripted test does, for one volume's log. |
| A guest that never syncs, in `cached_files.rs` | It asserted L1893. Its replacement demands more of the disk, but no longer says whether the machine boots. |
| Two tests in `flushing.rs` keep files in the cache | As strict. They need that for their trigger, and a new test has the other case. |
| The tests of the guests' queue | As strict. The limits are the same. |
| The tests of starts and rescues became the scheduler's | Mostly as strict. None now demands that probes and Linux guests share one capacity in order. The pace of held calls went with its code. |
| Init is held at a thaw only if its clock moves by 2 s | As strict. The sleep is 4 s longer, so that it does. |
| `ingress/pool.rs`: room for the calls that end commands | As strict, for the bounds. Its guest has no adaptive limit. |
| The cores' spread after a kill, which failed at 20 points | **Weaker:** a mean under 32, where hashing alone leaves 33. The 20 points are demanded by P2040's test. |
| The tests' command line has `ROOST_IMAGE=probe`, and that of projects fills in the new paths | As strict. Linux machines now test the default, and the new calls must refuse another project. |
| The simulator's dials, and the tests of a slow host's pace | They follow the product's change. No assertion changed. |
| Two imports keep their project and its token | Stricter. |
| The outside check's evidence, the order of failures' text, and `scripts/bench --hurry` | No verdict changes. |

Of the promises, `failover` is narrower for a zoned fleet that loses a host with all its witnesses, as was decided. `disk-flushed` and `flush-minute` are stronger.
The exception to `ride-out` for a late flush moved to the assumptions. `51536816` did not state it, and it has no known issue. `--exit-within-s` can cost a machine its memory, and cuts requests
before 45 s. The promises now say so, and are the same without that flag. Nine of the guarantees left out a condition of their promises, and now have it.

## Whole restores, commands in the API, the SDKs and the operator's tools

A separate test ran these on real processes, with debug builds of `8bb18f86` and `9b4f3128`, on a loaded computer. Linux guests were emulated. Most cases ran once.

| What was tried | Outcome |
| --- | --- |
| 24 probes and 12 volumes of three owners, with random forks, checkpoints, reboots and deletes, in three exports. Seven rounds of imports into a running fleet were killed or raced with partial ones, and a host lost its power. That fleet was exported and imported again. | Every digest was right, after each half of the machines had been deleted and the caches wiped. `roost fsck` passed each time, and all packs went in the end. Each project's stored bytes were as before. Partial imports made 45 MiB into 55. |
| Reading, booting and deleting a pool, with each kind of token | Refused, and no list or event named one. |
| Deleting a family that outnumbers the readers of its parent's memory | **Broke:** [P2220](bugs/P2220-restored-fleet-keeps-a-deleted-family.md). |
| Tokens that were expired, revoked or derived, or of deleted machines and projects, through two restores. Forks and namesakes of a restored machine. | None opened what it should not. **One got 503 for ever:** [W2221](bugs/W2221-restored-token-of-a-deleted-machine.md). A running fleet refused imported tokens for 18 s. |
| A Linux machine with `env`, a fork and a project's image, restored under another cluster key | Commands were refused until one host had been given the old key. Memory, files, tokens and usage were right. |
| Exports and imports by `51536816` and the new build in turn, and the new build's pools under old hosts | Held. Old hosts refuse a restored machine's token, as is known. |
| About 40 odd commands, 35 odd paths, broken uploads, a full disk, and five kinds of token | Clear errors, and no half file. **A partial upload replaced its file,** and a name that is not UTF-8 meant another file: P2102. |
| `Idempotency-Key` in a race of nine, after a move, in a fork, and after the client's host was killed | Each command ran once. |
| Python's SDK with 10 MB of output and 40 commands, through a kill of the client's host, a SIGTERM and four moves. A restore, a reboot and two kinds of crash. | Every byte came once, and each loss raised `WentBack`. |
| Starting 20 commands, and then waiting for each | **Two results were lost:** P2101. |
| The client's host is frozen during a command with much output | **The command hung:** P2103. |
| The audit log | **`roost exec` left 13 lines:** [P2222](bugs/P2222-output-fills-the-audit-log.md). A command had none if its client's host was killed before its end. Reading a process's output leaves none. |
| The PROXY protocol in both versions, byte by byte, doubled, missing, and from an unnamed address | Held. The guest and the audit log had the true address, through each host. |
| `--admin-listen` | Held. But 20 silent connections hold its `/healthz` up for 9 s. |
| `POST …/move` | No count was lost. **It ignored its epoch:** [W2223](bugs/W2223-move-ignores-its-epoch.md). **Of 18 moves of a busy probe, 13 got 502,** and ten of those had gone back to the same host. A move during a long upload or download gets 502 too. |
| `roost doctor --fleet`, also while a host is killed. The guide's script for a rolling restart, with 32 machines. | Held. No machine was left behind, and the 30 probes that were checked kept their memory. |

Not tried: TypeScript's SDK under faults, Python's with asyncio, the delivery of a restored webhook, restored sandboxes, TLS behind the PROXY protocol, and a real S3.

## The spare connection, the guests' limit, sleeps and moves, on real processes

A separate test drove `8bb18f86` with emulated Linux guests on a very busy computer. Each case ran once unless it says otherwise. The build before these designs was the control for the spare, the limit and the sleeps.

| Tried | Outcome |
| --- | --- |
| A server on a bare socket | It died at its second request: [P2200](bugs/P2200-empty-connection-ends-a-bare-server.md). |
| Servers with one thread, with two processes, that call themselves, or that drop idle connections after 0.3 or 1.1 s | Held. No POST failed, came twice or got another's answer. |
| A suspend, a fork and a restore just after a trial and a spare were due | Held. No connection stayed open in the guest. |
| A server that is replaced, gently or by a kill, 24 times | 2 of 304 POSTs got 502, and 3 of 269 in the control. |
| 100 requests that wait for each other, polls that a later request releases, slow uploads, calls to itself, and clients that hang up; in an idle guest and a busy one | Held. Nothing deadlocked. |
| One client that hangs up among steady ones | [P2201](bugs/P2201-one-hang-up-starves-steady-clients.md). A client that only closes within 250 ms of its request is taken for half closed, and its request still reaches the guest. |
| A server that waits, beside other work | [P2202](bugs/P2202-long-waits-are-refused-beside-a-build.md) and [P2203](bugs/P2203-short-waits-are-refused-beside-a-build.md). Of a burst of 300 waits of 0.5 s, 165 were refused, and 80 in the control. |
| 104 requests aimed at idle sleeps, each changing memory and a file, with two power cuts | Held. About five of them abandoned a sleep, which is few. |
| Unsynced files, a sleep, a write to the volume and a power cut, three times | Held. |
| Forks' first sleeps, their parents' deletes, a wipe and `roost fsck` | Held. |
| A SIGTERM with a frozen, killed or saturated taker; two hosts at once; all hosts; a drain; a host of `51536816` as giver and taker | Held. Only the killed host's own machines went back, and `settled` always came. |
| `--exit-within-s 12`, with fast changes to memory and a long request, cut off from peers or from the bucket, and as the last host | Held. The longest exit took 9.1 s, and no memory was lost. |
| Moves by pressure, with a core for each of two hosts | 6 of 16 came straight back to their old host, which is P2180. |
| Wakes of 24 machines without pause, on two busy cores and then one | Held. Each machine had 26 to 34 answers, and none was refused. |
| Three zones: outages of 28 and 29 s, a lost zone, a zone lost in an outage, and one machine's folder throttled | Held. The outages cost no request, and the lost zone's probes were back in 2.8 s. Other machines' suspends took 0.12 s at most. |

Streams, WebSockets, a server that speaks first, and one that waits on a real network were not tried.

The reader's own changes to the outside check, which allow a zoned fleet 38 s after the loss of every host, have had no second reading.

## A reading of the last changes before format 7's release

A separate reader judged `0466b16b..744d861b`, `61e76609` and `15b7cf28`. **All of this comes from reading.** Nothing was built or run, and the journal's figures were not checked.

| Change to a test or a checker | Verdict |
| --- | --- |
| P1861's test is a known bug again (`9dadd810`) | **Weaker, and said so.** Unserved requests, wrong answers and lost memory are still checked. But nothing bounds a hurried restart's p99 now, so it could rise far above 2.01 s unseen. The fix of P2180 made the test fail, and the system was not mended. |
| P1583's test goes from 780 to 800 ms (`57f139e8`) | Sound, since `failover` is promised up to 0.8 s. No test keeps the gain at 780 ms: the passing one for an always slow bucket ends at 600. |
| A build's boot has up to 131 s more (`d255379e`) | Sound. It changes the product, and the test is as it was. A machine's own boot still has 28 s. |
| P2180's test, the token's test and the test of shedding | The first two are stricter. The third keeps its limit, but the floor of shedding was chosen on its seeds, as the journal says. |
| The outside check (`61e76609`), in its second reading | Sound. The longer waits match the documents, and the new mix demands more. `schedules.py` allows 58 s after any wipe, so it is lax if `--faults` names no fault of a zone. No self-test was added for the new rules. |

| Change to the product | Verdict |
| --- | --- |
| One queue for all watchers (`15b7cf28`) | No untold loss, leak or deadlock was found. **One watcher can now stall every call on files.** A recursive `CreateWatcher` holds the queue's lock while it walks a cold tree. Each poll of any other watcher waits for that lock on one of the agent's eight file threads, even if its client has gone. After six or seven polls, no thread is left until the walk ends. |
| An export drops a token if any of its machines is missing (`09838d00`) | Safe, but wider than the guide says. Make a token for `vole` and `wren`, and let an export leave `wren` out as damaged. The token is dropped with no word, and `vole`'s client gets 401 after a restore. |
| A host claims no machine that it has just released (`87f9f157`) | Nothing found. If the heir dies, the old owner refuses for 2 s at most. |
| A scan passes over its host's own deletes (`0c2f418f`) | Nothing found. Their shards stay open, and the mark goes when the task ends or is dropped. |
| The floor of shedding (`4d9131c7`) | Nothing found. By the journal's own table, the fleet is usual again later after a kill than with no shedding, in five seeds of six. |

## Separate tests of `a353ee4d`, and of the fixes that came with format 8

Guests were emulated, on a computer that was compiling beside them. Three tests of `a353ee4d` found 20 bugs.

| Part | Found | What held |
| --- | --- | --- |
| The core | Slow peers ended a lease that they declined to relay. The fix of L3060 mends it. | Five records of probes on 6 to 30 hosts, with 188 faults and 1.17 million checks. Its judge caught 25 of 25 spoilt histories. A sixth record overloaded its own proxy, and does not count. |
| Clients | L3250 to W3256, and P3258 | About 440 rounds of `exec`, `cp` and `ssh`, 26,800 requests in HTTP/2, and 9,700 events, under faults. Its checkers were not tried on spoilt histories. |
| The operator's tools | S3220 to P3228, W3257, and tokens that an import left dead with no word | 83 exports and 94 imports with killed tools and faults of the bucket. |

The write that was once missing from a volume's ledger did not recur: all 4,198 synced writes survived 118 faults. Once an acknowledged line followed 193 zeros that a crash had left, which is what the earlier checker had missed.
The record did not judge `flush-minute` itself, `set-aside`, `ride-out`, `stampede`, `overload`, `erased`, `no-leaks` or `wrong-clock`.

| Fixes that were attacked | Caused by them | Left by them |
| --- | --- | --- |
| The SDKs, files, init, limits and moves | W3160, P3162 | W3161; a delete that failed midway was still a refusal; an exported token got past L3004's fix |
| The end of a run, leases and egress | L3040 | L3009 |
| A call's entrance, backups and creates | W3200, P3201, P3010 | W3170 |
| Builds, webhooks, tunnels, MCP and a secret's hold | P3015, P3016 | W3013, P3014 |

The fixes of L3080, W3221, W3224, W3225, P3227, W3251, P3255 and W3257 have not been attacked.

| Change to a test | A separate reader's verdict |
| --- | --- |
| The oracles of leases, repeats and superseded guests | Stricter. |
| The gate's seeds | A trial that was listed twice could hide its failure. That is mended. |
| The tests of formats | As strict, but for one: no test has a host of format 7 refuse a log entry of format 8. That format has no required field yet, so add one with the first. |
| TypeScript's test of an upload (P3162) | As strict. The assertion that went was the bug. |
| The wait for the format to rise (W3257) | Two bounds are 15 s later, since the old ones demanded the bug. All four gain a lower bound. |
| A sleeper's cached files (L3040) | **Weaker in CI.** The flush and the fork are now L3041's test, which ends at its first case and has no paused machine. |
| P1861's test, now of real processes | **Weaker in CI,** which does not run it, and so holds a restart only to the simulator's 3 s. It has no control. Its one run had a p99 of 30 s, beside other tests. |
| Two kept seeds, which show L3012 and P206 | **Weaker in CI.** Only the stage `timed_bugs` runs them, and takes any failure for their bugs. They should be expected failures of the stage `simulator`. |

### Leads

- A burst of wakes can overshoot the reserve of descriptors, and machines that were refused for descriptors stayed refused for 40 s beside a peer with room.
- A returning host's guest seems to end if its volume's commit fails before it is captured.
- A machine whose saved state and volume both change during each of 50 readings is still left out of an export, which says so.
- A `create` that a proxy holds can bring back a deleted machine. A commit of a guest with an earlier agent still has its commands.
- After an export by name into a whole fleet's backup, a plain import restores only that machine, with no warning.
- Exports carry no revocations, so an older export might revive a token in a restored fleet.
- Hosts of format 7 answer `Roost-Moved-From` with 503 for a machine that this build has imported.
- If a fork's host dies, a repeat with no key gets 429 for a project's last place.
- A mount that another hides blocks the delete of its directory.
- A host exits at its start if a call to the bucket takes over 3 s. Volumes are mounted `data=writeback`, which no document says.
- A variable that is removed from a sandbox may stay in its `run_code` kernel, and a host that was cut off may skip event types that a webhook gained meanwhile.
- Beside 150 callers of short commands, a small write no longer fails, but took up to 82 s.

## Two separate tests of `3b5dbbb0`

They found L3530, P3531, P3532 and S3533, which are open.

What held: 458 steps of writing survived sleeps, trims, forks, restores, moves, kills, wiped caches and an upgrade in place. The new queue and the new mover doubled no POST, made no refusal that had an effect, and never hung.

The readers judged these replaced tests to be weaker.

| Test | What is weaker |
| --- | --- |
| L3285's | Its flood with a drain is now an assertion on the names of lanes. |
| L3283's | No test combines polls with a move. |
| L3280's | SIGTERM with a slow reader is untested. |
| The queue's | Their waits were loosened from 2 to 7 s, from 1.2 to 2.5 s and from 1.6 to 2.6 s. |
| P2202's | Its first workload is now the expected failure P3400, which is a regression. |
| `busy_fleet` | It has lost its bound on the spread of CPU. |
| A sleeper's saves | A save now briefly runs a sleeper that has cached files. That is at odds with [the guide to E2B](../docs/guide/e2b.md), which says that "snapshots do not wake it". |

### Leads

- `roost exec` exited with 1 in an outage of 42 s, probably because of `--retry-s 30`.
- A client whose acknowledgement failed is never asked again.
- Waits beside a build took 7.8 s.
- A move for a shortage may wait behind a drain's stalled move.
- The tests probably never reached `run_only_to_sync`.

## A false alarm in the trials' checker

The trial `late-writes` once broke `own-writes`. A host had deleted a machine, and listed that name 9 s later. The list was right: a create of the name had got 502 in a partition 46 ms before, and had taken effect.
The checker forgot an attempt that was in doubt as soon as any repeat with its key was acknowledged, even a later one. It now counts that attempt from when it was sent until that acknowledgement.
`a_create_in_doubt_may_be_listed_before_its_repeat_is_acknowledged` shows both sides, and the trial's seed is kept.
