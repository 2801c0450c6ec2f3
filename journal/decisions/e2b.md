# Working in a machine, through E2B's SDKs

## The problem

Coding agents already use E2B's SDKs. If those work unmodified, there is no client for us to write
and none for a user to learn. But E2B has a central database and one lifetime per sandbox, and Roost
has neither. The installed SDKs (2.68 from PyPI, 2.52 from npm) were the reference for the wire.

Unless a number is given, the options below were weighed by reasoning, and only the chosen one built.

## Where metadata, variables and timeouts live

They must outlive a host. Metadata must be searchable. A timeout changes at every `connect`.

| option | what is wrong with it |
| --- | --- |
| in the gossiped row | a row per `connect`; and at an assumed 1 KiB each, 180 MB more on every host |
| in a file in the guest | `info` and `list` would wake the machine, and the guest could rewrite its own timeout |
| in the machine's record, and a search asks every host | 400 calls for each page, and a dead host's machines are missing |
| in the record, and a search asks about every machine | 180,000 calls to find one |
| in the record, with a Bloom filter of the labels in the row | chosen |

The filter is 63 bits, 5 to a label, and never changes, so it costs no row. A search scans the
replica, and asks the owners of the machines that may match; for a dead owner it reads the bucket.
With 4 labels a machine, 100 searches of 10,000 machines asked 1,228 needless questions: 0.12% of the
machines each time (`cargo test -p roost-types sketch -- --nocapture`). Many labels fill the filter,
and then a search is slower but still right. Asking the owner also makes the listed state fresh.

The price: the record is written at every sleep, so labels and variables are held to 16 KiB each. The
owner adds the variables to each request that starts a command, so the guest keeps no copy to go stale.

## What a timeout means

In E2B it is a lifetime, and its end kills. We first thought of making it the idle timeout. Then a
server started in the background would sleep while its sandbox was, to the SDK, still running, and
`set_timeout` would change a gossiped setting. So it is a date before which the machine is not idle.
After it, the machine sleeps as soon as it is quiet. Nothing is written when it passes.

This is a place where a wall clock decides something. The other way is to store a length, and count
it again from each takeover. That is never early, but a machine that moves often would never time
out, and `end_at` would shift. A wrong clock here moves a timeout. It cannot make two writers.

Both SDKs send `autoPause: false` only when their caller writes `on_timeout: "kill"`, and nothing by
default. That is what lets the default be to sleep.

## Snapshots

A checkpoint was the obvious match, but it dies with its machine, and people take a snapshot and then
kill the sandbox. A snapshot is therefore a fork that nobody wakes. That needed no new kind of object
and no change to collection. It takes a slot. That nobody wakes it was only a hope, until
[its owner sealed it](sealed-snapshots.md).

## Things that the SDKs do

- When a stream breaks, they ask `/health` why. Passed to the guest, that question would undo every
  pause made with a command attached. The host answers it, from the machine's status.
- They take a 404 from the agent's port for a missing file. A missing sandbox has to be a 502 with
  the words "was not found".
- They repeat a create after a 502, which could make two machines. The host says `Should-Retry: false`
  unless the request has an idempotency key, and says so for any save. JavaScript's SDK does not read
  that, so [it gets a 500](../bugs/W51-sdks-repeat-a-lost-save.md).

## Output that nobody is reading

Dropping it is simplest. But here a drain or a pause cuts every stream, so that would lose output in
ordinary running. The agent keeps each command's last 1 MiB, with byte offsets. An attached client
holds the command back; with none, the oldest output goes. `roost exec` comes back with its offset,
and a test counts lines through a drain.

`roost exec` must not come back after a suspend, which it would undo. From outside, the two look the
same at first. It waits for a new epoch (a move) or 2 s of sleep (a suspend). That is a guess, and a
drain that stalls between saving and releasing will be taken for a suspend. Nothing is lost by it.

## What we got wrong

- The test with a hostile agent found the operator's token in the guest. The host removed
  `X-Access-Token`, but the test's client also sent `Authorization: Bearer`, as it does with all that
  goes to the API's URL. Now only Basic, which names the user, passes.
- Ctrl-C did nothing in a terminal. The agent had been started in the background of a script, with
  SIGINT ignored, and commands inherited that. They now get the default.
- Found by reading: init learns whether a keep-awake command runs by taking the lock for a moment.
  A command that started in that moment was refused. The agent now waits for the lock.

## Times

`scripts/time-e2b`, on `roost dev` with 3 hosts; 15 rounds; a 256 MiB guest under software emulation.
This was a development build on a shared 32-core machine with a load average of 95, so take them as
upper bounds. [The benchmark of Linux guests](../../docs/guide/harness.md) is the place for wakes.

| | least, ms | median | most |
| --- | --- | --- | --- |
| create | 110 | 168 | 621 |
| the first command | 408 | 538 | 766 |
| the second command | 44 | 57 | 98 |
| write a small file (the first write; fsynced) | 126 | 162 | 242 |
| read it | 10 | 14 | 19 |
| pause | 159 | 193 | 253 |
| a command that wakes it | 621 | 730 | 1,004 |
| write 32 MiB | 1,067 | 1,300 | 1,818 |
| read 32 MiB | 561 | 799 | 1,012 |

The first command after a start takes nine times as long as the second. We think that is the
emulator translating bash and the kernel anew, and pages coming in; we have not profiled it.

`roost cp` put 400 MiB into that guest in 15 s. The agent's memory peaked at 10.7 MiB.

## Telling a crash from a pause

When a call breaks, both SDKs ask `/health`, and take a 502 to mean that the sandbox was killed. Roost gave that for
any machine that was not running. But a machine is also asleep after a rescue, and since no wake is written to the
bucket, its new owner cannot tell whether it was running before.

| option | what is wrong with it |
| --- | --- |
| `/health` wakes the machine, or says yes for any that exists | a pause cuts streams too, so the SDK would undo it, or `is_running` would never be false |
| write every wake to the bucket | it doubles the writes for each sleep |
| end a broken stream with an error that the SDKs do not follow up | the host would have to parse the agent's answers, and it does nothing for `is_running` or for a crash of that host |
| wake every rescued machine whose timeout has not come | a host's death would start all its guests at once |
| use the evidence that there is | chosen |

There are two pieces of evidence. A pause removes the timeout, so a sandbox that still has one was not paused. And the
host that carried a call knows that it broke. Either counts unless the owner says that a client has suspended the machine
in this epoch. A machine with no timeout, whose owner was also the client's host, leaves neither.

The first test for a machine with no timeout passed on the old code, because the SDK asked while the machine was still
listed as running. It now waits for the rescue.
