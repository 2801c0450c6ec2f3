# H1058. A guest that flooded its disk and never synced held up a drain for ever

**State:** fixed

**Found by:** a separate review of the limits in the documents.

## How it showed

In the simulator, a guest's sync never ended, and it wrote faster than its host's link. It was never moved.

## Cause

A move gave a sync up only once the guest had been free to write for 3 s. This guest was always held back, so each attempt was refused, and the next began afresh.

## Fix

A move or an exit also gives the sync up once the guest has written twice its memory, which no sync needs. The guest is saved unsynced, and loses nothing.

## Test

`a_guest_that_floods_its_disk_and_never_syncs_holds_up_neither_a_drain_nor_an_exit` failed without the fix.

## Cost

None. Such a guest still holds a drain up for as long as the link needs for twice its memory.
