# Late tries, and an object's machine

## A write that arrives after its repeat

An SDK repeats a write whose answer is lost, and the first try may still be on its way ([L3143](../bugs/L3143-late-try-undoes-a-later-write.md)).
These were weighed, and the first and the last were built.

| Way | Against it |
| --- | --- |
| Reset the connection | It recalls only what the client's own kernel holds, and not what a proxy has, nor a commit that the guest has begun. |
| An idempotency key | Every write takes a record, and a call that failed altogether can still land after a later one. |
| One rising number for each client | Of two writes that are under way at once, the one that arrives second may be refused for no fault. |
| The same, with the lowest number still under way | One slow upload holds that number down, and all later tries stay valid. |
| Each try voids its call's earlier ones, and names the calls that were given up | The client must remember those until the machine has heard of them. |

With the last, a call that succeeds at its first try leaves no record. A try waits for a voided one that is already committing.
The first guess was that the record must be on the volume, to outlast a reboot. It need not be: a reboot, a crash and a move each
begin an epoch, and the late try names the earlier one.

## Which machine an object stands for

The plan was to add the life to the answers of creates, forks and lists. But epochs go on rising when a name is used again, so
`Roost-If-Epoch` already keeps a call from a later machine. The object need only refuse to follow an epoch into another life.
The status has the life, which holds the machine's first epoch, and that is later than any epoch of an earlier machine.
So this works with hosts of format 7 too, and `delete` takes one call where it took two.

That was wrong for a fleet that is restored from an export, where epochs can begin again ([W3170](../bugs/W3170-object-deletes-another-machine-after-a-restore.md)).
So an object now also reads its life before its first call, and names it. That is one try, so that a status which cannot be had fails no call.

## Timing an upload's silence

A kernel takes megabytes at once, so a finished write says nothing of progress. Python limits the unsent bytes with `TCP_NOTSENT_LOWAT`,
and times each piece of 32 KiB. If an upload gets no answer all the same, and a host then gives the status, its next try has the long limit.
Node.js has no such option, and `fetch` cannot reset a connection. So that SDK uses `node:http`, and does the same without the option.
At first it asked for the host's health while an upload waited, but behind a load balancer another host answers that ([P3162](../bugs/P3162-upload-waits-for-a-frozen-host.md)).
The option proved not to be needed on a slow link, where the kernel keeps its buffer small: 30 files of 1 MB at 8 Mbit/s took 32 s, and put 31 MB on the link.

## Which command a process stands for

After a restore its command may run on, and after a boot another may have its id ([W3160](../bugs/W3160-process-takes-another-command.md)). These were weighed, and the last was built.

| Way | Against it |
| --- | --- |
| Keep it to the epoch of its start | It is dead after a harness's own restore, which was P3148. |
| Raise `WentBack` once, and go on | The next `kill` still reaches the other command. |
| Compare the arguments | A harness starts the same server again after a boot. |
| Compare the command's start with the `Date` of the answer | Those are two clocks, and one has whole seconds. |
| Put a mark in the start's answer | The hosts whose guests repeat ids would not give it. |
| Read the command's start from the list, and compare it after a break | One more call for each `start`. |
