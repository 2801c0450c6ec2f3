# W7. A repeat with its `Idempotency-Key` did not get its first answer

**State:** fixed

**Found by:** the directed faults that were aimed at `8c13f9e`.

**Attacked:** yes

## How it showed

E2B's fork and snapshot calls made another machine at each repeat. A repeated create got 507 while
every host was draining, and 422 once its image had been deleted.

## Cause

The two calls never read the key. A create learned that it was a repeat only when it was placed, and
its identity included the sizes that it took from its image. So if the image was replaced by one of
other sizes, a repeat even made a second machine.

## Fix

A request's identity now comes from what the client sent, and is worked out before anything is
looked up (`Node::naming`). Before any final refusal of a request that has a key,
`Node::or_first_answer` looks for the machine that it may have made. Each of E2B's forks has an
identity of its own within the call, and an unnamed snapshot's name comes from the key.

## Tests

`linux::e2b_control::a_repeat_gets_its_first_answer_in_a_drain_and_after_its_source_is_gone` repeats
five calls: at once, in a drain, and after their image and parent are deleted. Without the fix the
first repeats already differed.

## Cost

A create with a key that is finally refused reads the bucket once more. A key that was used before
an upgrade to this build is not recognised after it. An unnamed snapshot is called
`snapshot-brisk-vole-…`, where it had 16 hex digits.

## Attempts to break it

Made separately from the fix, on real processes. Creates of a volume and of machines, a checkpoint
and forks were repeated on both of two hosts: with every slot full, after a PATCH and a reboot, with
both hosts draining, and after both were destroyed. Each got its first answer, byte for byte. E2B's
calls were only read.
