# A request's epoch and life are checked where it enters

## The problem

A request that names the present epoch of a silent host's machine can only be refused, since a takeover begins the next. It was refused after the takeover
and the wake, and so cost that host its guest if it came back ([L3100](../bugs/L3100-refused-call-takes-a-stopped-hosts-guest.md)). The SDKs name an epoch with every command.

## The options

| Option | A stopped host | A host that has died in silence |
| --- | --- | --- |
| Refuse with 503 while the host may return, as for a command that names an epoch | keeps its machine | the SDKs wait 20 s more, against `failover` |
| Refuse with 409 and take nothing | keeps its machine | the client finds the epoch unchanged, and can only repeat itself |
| **Take the machine, start nothing, and refuse** | hands its guest over, and that is restored | the client's next call is served at once |

Only the third was built. In the simulator the second try is served within 10 s of the stop.

## What it took besides

- **A machine that is to keep running** is woken by its new owner unasked, and that guest could write to the volume. So after such a takeover, unasked wakes and
  alarms wait until the stopped host's 20 s are over, which is when a rescue would have begun them. They wait longer while that host is handing its guest over.
- **The volume is not fenced either,** until then or until somebody asks. The first try fenced it, and passed in the simulator. With a real guest it still lost the memory,
  in two runs of two: the returning host could not commit to the volume, and its guest ended before it was captured. Now the offer of the captured guest brings the fence.
- **A tunnel has no headers** in which its conditions could reach the owner. So format 8 has a second version of a forwarded head.
- **A host of format 7 wakes first.** Until the format has risen, the host that a request enters makes the takeover itself, whatever the ranking says, and refuses what
  its replica shows to be late. It checks a life by a status. An older owner can still be made to wake a sleeper if that replica lags, and a request that enters at an
  older host and is taken by one is as before.
- **A life that is over** gets 403 from an owner, as a token's does. Only the host that the call entered knows that it came from `Roost-If-Life`, and it says 404.

## The cost

The stopped host's machine changes host and rises by two epochs, where a command would have left it alone. Before format 8 a call that names a life costs a status.
