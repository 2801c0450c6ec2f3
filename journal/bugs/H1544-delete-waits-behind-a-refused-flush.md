# H1544. A machine whose flush a full bucket refuses cannot be deleted

**State:** open

**Found by:** a separate test of the operator's tools.

**Reproduction:** stuck/full-bucket-cannot-delete-the-machine-that-filled-it

## Cause

The refused flush is an entry of the machine's log, and its outcome decides where the tombstone goes. A full store answers 500, which does not say that the write has had no effect.
So `Log::create` repeats it for ever, and the delete waits. `4f9b157d` does the same.

## Why it stays

No fix was built. The tombstone could race the entry for its position, and follow it if it loses. That changes the protocol and its model.
The store cannot let the entry in instead, since every machine may have one waiting.

## Known issue

While the bucket is full, a machine whose flush or sleep it has refused cannot be deleted, even with `force`. Delete other machines, or make room on the disk. `testing/blackbox/known-bugs/run H1544` shows it.
