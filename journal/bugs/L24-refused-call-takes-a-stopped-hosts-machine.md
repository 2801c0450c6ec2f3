# L24. A call that was refused took a stopped host's machine, and so ended its guest

**State:** fixed

**Found by:** a tester of the core, on `6a99c521`.

**Attacked:** yes

## How it showed

A host was stopped for 6 s. A `DELETE` with a wrong `Roost-If-Epoch` got 409 from another host. The guest was killed all the same, with its
memory and its unflushed writes. Without that call its host would have kept it. This broke `refusal-no-effect`.

## Cause

A host checked only the caller's token before it claimed an orphan. It made every other check as the new owner.

## Fix

Before it claims, it also checks the record that it has just read for the epoch, the checkpoint that the call names, and the change of settings.

## Tests

`a_call_that_is_refused_does_not_take_a_stopped_hosts_machine` failed without the fix.

## Cost

None.

## Two more such calls

**Found by:** a tester of the fix for L24, on `dec3641f`.

A fork under a name that was taken got 409, and a 257th checkpoint got 422. Each had taken the machine of a stopped host, and so ended its guest.
A fork now looks in the bucket before it asks the parent, if the replica has the child's name. The number of checkpoints is checked before a claim.
`a_fork_under_a_name_that_is_taken_does_not_take_a_stopped_hosts_machine` and `one_checkpoint_too_many_does_not_take_a_stopped_hosts_machine` failed without that. A fork with no `Idempotency-Key`
now costs a lookup if its name seems to be taken.

## A call that names the orphan's last epoch

Such a call passed the check. The claim then began a new epoch, and the call got 409.

It cannot be carried out, since that epoch's only host has lost its lease. Nor can it get 409 without a claim, since a status still shows that
epoch as the current one. So it now gets 503, with no claim, until the machine's host has returned, a call or a request with no such condition has
taken it, or it has been rescued. From then on it gets 409. It still claims a machine that no host can be keeping a guest for: one that was released,
one whose host resigned, and one whose last owner had the claiming host's own address.

`a_call_that_names_the_orphans_last_epoch_does_not_take_a_stopped_hosts_machine` failed without that. `a_call_for_a_dead_hosts_epoch_gets_409_once_the_machine_has_been_rescued`
bounds the cost, which is that a client who makes only such calls learns of a dead host's new epoch up to 20 s later. The simulator's oracle now
accepts a 503 for a call that names the epoch of an owner whose lease has ended. It used to demand the 409, and so the claim.

## Requests and forks that the record rules out

These are now refused before a claim too:

- a request for a port of a probe, which has only its default one;
- a request that may not wake its machine, such as the acknowledgement of a command's output, unless the machine is marked as running;
- a fork of a parent whose forks already come from too many moments, which is checked by the code that the owner uses and has no test of its own;
- a fork whose labels or environment are not valid;
- a fork under a name that the replica lacks, or whose environment is too large only together with its parent's. For these the host that is
  called looks in the bucket, if the parent's owner is silent or its lease has ended. That costs such a fork two lookups.

`a_request_that_cannot_reach_the_guest_does_not_take_a_stopped_hosts_machine`, `a_fork_whose_environment_is_too_large_does_not_take_a_stopped_hosts_machine` and
`a_fork_under_a_name_that_the_replica_lacks_does_not_take_a_stopped_hosts_machine` failed without that.

## A fork that finds no slot for its child

A fork's child is placed after its parent has been asked. With one free slot, the parent took that slot and the fork got 507.

If the parent's owner is silent or its lease has ended, the host that is called now counts the slots that the orphans would leave. If none seems to be left, it asks
the parent in its present epoch only. An owner that is alive serves that as ever, and nobody takes an orphan over for it. To reserve the child's slot first would not
have been enough: the reservation would have to be refused with 507 while a slot was free, or else keep that slot from the orphan.

`a_fork_that_finds_no_slot_for_its_child_does_not_take_a_stopped_hosts_machine` failed without that. The cost is that such a fork gets 503, or 502 if its call went unanswered, until its parent has
returned or been rescued, and only then 507. `a_fork_of_a_dead_hosts_machine_is_made_at_once_or_gets_507_after_the_rescue` bounds that, and shows that two free slots are enough.

## A fork that began before the host was missed

The two sections above made their checks only if the parent's owner was silent already when the fork began. But the fork may be the very call that shows that.

That hint is gone, and so is the naming of an epoch. A fork is sent to its parent's owner with no checks, but may act only in the epoch that the replica shows, and a host does not claim a machine for
a command that could not act in the claim's epoch. Just before the first attempt that goes to any other host, the fork's name, its environment and the slots are checked. It stays one call, so a save that was
cut off by the crash still fails. Two calls would have forgotten that.

`a_refused_fork_that_begins_before_a_host_is_missed_does_not_take_its_machine` was expected to fail until then.

## Refusals that come from the taker's own state

Two more are now made just before the claim, if the machine's host may return.

- A request or a wake for which the taker has no memory. It used to claim the machine, and then answer 503 `overloaded`.
- Any call whose time ran out during the takeover's reads. Its client had been given 503, and the claim went ahead. It still does if another call that would take the machine is waiting,
  or a slow bucket could make each of them late in turn.

`a_wake_that_finds_no_memory_does_not_take_a_stopped_hosts_machine` and `a_call_whose_time_is_up_does_not_take_a_stopped_hosts_machine` failed without that.
The cost is that the next call makes those reads again, as if it were the first. Neither check calls the bucket or a peer unless it is about to refuse.

The queue of wakes is not asked before the claim. It refuses by how its length has changed, so its answer then would be a guess.

## What is left

Some refusals cannot be told from any record, and come only after the claim.

- Only a running Linux guest can say that it does not listen on a port. No list of ports in the record could, since a guest may open one at any moment after it was
  saved, and a guest that boots opens all of them anew. To run it takes the claim, and a request that waited for the stopped host instead would break `failover`, since
  that host may be dead.
- A call's time may run out, the taker's memory may be used up, or its queue of wakes may refuse, after the claim has been sent.
- The count of slots is a hint, and another call may take the last slot or the child's name after the parent has been asked.

A host that has not run for the length of its lease counts as crashed, and any call that needs one of its guests may begin the failover. A call that names
an orphan's last epoch does not, and so gets 503 for about 22 s after a crash, as does a fork that would find no slot.

## A second look at the closed port

**Reproduction:** lost/refused-request-takes-a-stopped-hosts-machine

The argument above skips two remedies, and neither works in general.

- *Tell a stopped host from a dead one.* A refused connection shows that a process has exited, and [that is now used](../decisions/absent-hosts.md), so the 503s above last
  only while a host may return. But only a host that has not exited can lose anything. Until the request's 10 s are over, one that will run again after 15 s looks
  exactly like one that never will, and for the second `failover` demands an answer from the guest.
- *Run a copy of the saved state without a claim, and claim only if it listens.* The copy may neither write its volume nor reach the network, since the stopped guest may
  carry on. A server that needs either before it listens would be refused until the 20 s are over, against `failover`. So would one whose start takes over half of the 10 s,
  unless the copy became the guest.

So whoever keeps `failover` for every guest must claim before the port is known to be closed. The request could be answered with 502, which admits an effect. That would keep
`refusal-no-effect` to the letter and save nothing, and would tell the client that a request which never reached the guest is not safe to repeat.

## A third look

The bug still shows on real processes. But the argument against a copy has a gap. The copy could claim the machine, and become the guest, at its first write to its volume or
its first packet, as well as when the port opens. That keeps `failover`, and spares an idle guest whose port stays closed. A guest that writes or sends unasked would still be taken.

So part of this could be fixed, and it is no longer called assumed. That was not tried: a guest that runs with no owner is a new state in the protocol, whose mistakes would give a machine two writers.

## The guest is set aside, and taken back

A guest with no owner proved needless. The claim stays, and is undone afterwards. The stopped host hands its guest over when it returns, and the new owner restores it if nothing has been seen since,
as after a refused request. See [superseded guests](../decisions/superseded-guests.md), which has the cost.

A refused request can still start a guest that writes to its volume or sends a packet unasked. That cannot be undone, so the old guest is then only kept as a checkpoint, which [the limits](../../docs/limits.md#faults) say.

`a_guest_is_taken_back_after_a_refused_request_and_kept_as_a_checkpoint_after_a_wake` replaces the script that was expected to fail.

A [separate test](../runs/breaking-superseded-guests.md) tried to break the hand-over, and found L1910, L1911, W1912 and L1913.
