# A delete marks its intent record

## The problem

An intent record stays in the index until its life has been collected, which is some seconds after a delete, or for as long as forks read its packs. Three readers took the record for proof that a row was right:
a fleet that loads its snapshots ([W1512](../bugs/W1512-wiped-fleet-lists-a-deleted-machine.md)), a restarted host ([W1511](../bugs/W1511-restarted-host-lacks-what-others-did-for-it.md)) and the scan ([W1630](../bugs/W1630-deleted-volume-stays-listed.md)).

## The options

| option | cost of a delete | why not |
| --- | --- | --- |
| Read every log before listing it. | none | 2.4 million logs take a quarter of an hour. |
| Write a second record for the tombstone, as a volume's delete does. | a write, and a key to delete | Collectors remove the two in either order, and the birth's alone looks right again. |
| Mark the record with `If-Match`. | a read and then a write | It adds a round trip. An ETag cannot be worked out from the body on every store. |
| Mark it before the tombstone. | a write and a round trip | Nothing needs that order, since the delete is answered after both. |
| **Mark it beside the tombstone, with no condition.** | a write | Chosen. |

A listing gives each object's size, so the mark costs its readers nothing. Every build takes a record that is not empty for `born`, so it needs no new format.

## What can go wrong

- **The mark lands and the tombstone does not.** The mark therefore means only that the log must be read. Scans let it explain a machine's row, so the machine costs nothing until a replica is rebuilt or checked, and then one lookup.
  Taking the mark back was rejected, since that would race with a delete that is only slow.
- **The tombstone lands and the mark does not.** The mark is sent again for as long as the tombstone takes, and for 2 s more. The delete is then answered, since it has happened.
- **A copy of the mark lands after the record has been collected.** The tombstone is still there, so a scan collects the record again. A large index is listed only for a reason, so a host whose mark was in doubt looks for it after 20 s and 140 s, and gives that reason.
- **It replaces `owned`.** Only a machine that has had an owner is marked so early, and `deleted` counts as `owned`. Other notes are conditional, and never replace a longer one.

A life that forks pin is marked by its collector, with a condition. That replaces the second record which its deleter wrote, and which the next scan removed again.
