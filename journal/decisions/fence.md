# The fence

## The problem

After a host dies, survivors hold different views, so two of them will try to rescue one machine.
The old owner may also not be dead at all. Whatever they believe, only one may commit.

The fence is also on the bill. At the peak that Roost is built for, 3,000 machines a second go to sleep, and one
bucket write for each is about $39,000 a month on S3. So the number to beat is writes per sleep.

## Options

**A head object swapped with `If-Match`, chunks in separate packs.** Easy to reason about: one key,
and its ETag is the fence. But a commit is two writes, one after the other. Small commits can ride in
the head, but the next swap overwrites them, so they must be carried forward until they are spilled
to a pack. By arithmetic, spilling every fifth sleep gives 1.2 writes and writes each byte four times.

**A numbered log written with `If-None-Match`, each entry carrying its chunks.** One write a commit,
and each byte once. But a taker must find the tail, and deleting old entries frees their numbers.

**A head for ownership and a log for each epoch.** A takeover would swap the head and then seal the
old log. That is two commit points to keep in step, and it saves no call. Not built.

We built the log first. The comparison with a head is in [fence-head-or-log.md](fence-head-or-log.md).

## What makes the log safe

A position is a generation and an index. An entry that changes the writer *seals* its generation,
and the log goes on at index 0 of the next. So "never delete a takeover" becomes "never delete the
last entry of a generation", which a collector can see from a listing alone. The alternative was a
list of fence entries in every record, growing with every move.

1. The old owner's next position is the taker's claim, for ever.
2. A taker lists again after claiming. It may have been paused, and have aimed at an ordinary entry
   that has since been written and collected.
3. A write with no clear answer is sent again, unchanged, until there is one; a nonce tells our entry
   from a rival's. Nobody ever abandons such a write. That removed a whole state ("perhaps mine")
   from the actor: a caller can give up, and is told 502, but the task behind it does not.

The record is at the *end* of the object. The pack's offsets are then known before the record that
names them, and one 2 KiB read from the end gets the record without any page.

Seals stay for ever, so a name's listing grows with each move and each life. A reader that knows a position of
the log lists only from there, and lists all of it if it finds nothing. A wrong guess costs one call.

## What we got wrong

The first draft had rule 2 for takers only. Writing the check for forks showed that readers need it
too. A reader lists, sees entry n, and reads it. In between, n can be collected and a paused taker's
doomed claim can land in its place. That claim is a seal, so whoever builds on it goes to the next
generation, where nobody may have written yet, and wins with old state beside a live owner. A reader
of a seal now lists again. It costs one more call, and only for a machine that has not committed
since it last moved. `a_slow_reader_does_not_take_a_doomed_claim_for_the_tail` plays it out.

A volume's state is identified by a count of writes, which memory records when it is saved. A first
sketch let a sleep commit while the volume's last writes were still in flight. After a crash the count
could then reach the same number with other contents. The scribe now waits for the volume first.

## Moves

An owner could name its successor in one entry. Instead it releases the machine, and the new host
claims it as it would an orphan. That is about four more bucket calls for each move, and one way to
become an owner instead of two. The new host reserves its slot before it asks for the release, so a
drain cannot strand a machine.
