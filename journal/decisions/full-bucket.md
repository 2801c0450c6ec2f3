# A full `roost bucket`

## The problem

The store only appends, so a delete and a compaction need free space too. A fleet can delete nothing unless it can also renew its leases and write small records.
The store got stuck twice: [with no margin](../bugs/H1043-local-bucket-stays-full.md), and [with one that garbage used up](../bugs/H1330-small-writes-use-up-the-full-buckets-margin.md).

## Options

| Option | Outcome |
| --- | --- |
| Keep room for half a segment, and compact only those that are half dead | This was built first. Each segment may hold 32 MiB of garbage, so no margin is large enough. |
| Cut a segment short as its end is copied | It needs almost no room, but readers hold on to old versions. Not built. |
| Punch holes | Recovery and earlier builds read a segment from end to end. Not built. |
| **Keep room for the fullest segment, and compact any for a write that lacks room** | Garbage cannot use up a margin. On a disk of 130 MiB, 12,587 changes of labels after it had filled left 18 MiB free, and all 48 deletes succeeded. |

Pages are refused first. New small objects were at first refused 16 MiB later, which [left a fleet unable to delete](../bugs/H1440-nearly-full-bucket-refuses-deletes.md) on a disk that something else had filled.
Letting them take the room for the copy would have let renewals fill the rest with garbage. So small objects now have segments of 4 MiB, which the compactor keeps apart, and are refused only in the last 12 MiB.
[A log's entry with no pages](../bugs/H1543-full-bucket-takes-a-long-record-for-pages.md) counts as one of them, however long it is.

Deletes and small replacements are never refused. A segment is at most an eighth of the disk, and the margins shrink with it.

## What is left

The store cannot tell a machine's tombstone from any other new small object. If small objects that stay fill all but the last 12 MiB, leases are still renewed, but a machine cannot be deleted
until room is made on the disk. The same holds for a disk that another program or an earlier build has filled so far.
A machine whose own pages have been refused [cannot be deleted](../bugs/H1544-delete-waits-behind-a-refused-flush.md).
