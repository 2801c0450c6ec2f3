# W8f. A living sandbox was reported as killed after its host crashed

**State:** fixed

**Found by:** the directed faults that were aimed at `8c13f9e`.

## How it showed

A running machine had no timeout, and its owner was the host that the client talked to. That host crashed.
On another host `/health` gave the 502 that the SDKs word as killed.

## Cause

No wake is written to the bucket, so the next owner took the machine for one that had been asleep.

## The first fix

The last owner's load report lists its awake machines, and every host has it. A host that takes over a machine
which is listed there says so in its status for a minute, or until the machine is woken or suspended, and
`/health` then says 204. A Linux machine's wake or suspend is reported at once, within the fleet's rate for
reports, where it could take 2 s.

## What that left

A crash between the wake and that report. A host may report every 12.5 ms for each host in the fleet, so the gap
is at most 38 ms with three hosts and 5 s with 400. The other way round, a sandbox that was paused so shortly
before the crash is said to run for that minute.

To close the gap a wake would have to wait for the bucket, which `warm-wake` forbids, or to be gossiped by
itself, which is the flood that `quiet-gossip` forbids.

No answer can be right in every case. Take a sleeping machine whose owner is cut off from its peers and then crashes. In one
run a client wakes it just before the crash, and in another none does. A warm wake writes nothing, so the other hosts and the
bucket see the same in both. To say "running" is wrong in the second, and to say "killed" is wrong in the first. What remains is
to give no answer: 503 from `is_running` for a minute after every crash, for each of that host's paused sandboxes. That was
judged worse than the gap, and was not built.

## Why the rest was thought to have no fix

Those two runs were staged on real processes, with two hosts and a Linux machine that had been suspended. In one a command ran before
the crash, and in the other none did. In both, the machine's objects in the bucket were the same before and after, the cut let nothing through
to the other host, and that host said 502. It has to give both runs one answer, and they need different ones. So a fix must either
make the runs differ or give no answer, and each way breaks another promise.

| Change | What it would break |
| --- | --- |
| The wake is written to the bucket before the guest answers. | `warm-wake`. |
| It is written afterwards, or rides on the lease's next renewal. | Nothing, but the gap stays: it is one write or one renewal long. |
| The wake waits until a peer has acknowledged the news, and is written to the bucket if none does. | `warm-wake`, on every host that is alone or cut off. The gap also stays if that peer dies with the owner. |
| The wake is refused if no peer acknowledges it. | `all-answer`, since a fleet of one host could wake no Linux machine. |
| After a crash, `/health` gets 503 for every machine with no timeout that is not known to have run. | `failover`. No later news can settle it, so every paused sandbox of that host would go unanswered. |
| After a crash, `/health` says that all those machines run. | It is the wrong answer for every paused sandbox of that host, where the gap is wrong only for one that was woken in its last moment. |

A machine that has time left is not affected, since its timeout is in the bucket. E2B's `connect` gives one to every sandbox.

## The fix

The table's fifth row was wrong to say that those sandboxes go unanswered: the doubt need last only as long as a client may still ask about a call that the crash cut off. The machine's record now
[says that it may have gone back](../decisions/telling-of-a-loss.md), and for a minute `/health` gives 503. Both SDKs take that for "not known", and keep the call's own error. The first fix is deleted.

## Tests

`linux::e2b_control::a_machine_that_was_woken_just_before_its_host_crashed_is_not_said_to_be_killed`, and `linux::e2b::python_does_not_take_a_hosts_crash_for_the_end_of_a_sandbox`.

## Cost

For a minute after a crash, `is_running` fails for that host's paused sandboxes.
