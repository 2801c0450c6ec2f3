# P45. A drain or a SIGTERM refuses requests while a machine's unsaved memory is uploaded

**State:** open

**Found by:** a tester of the core, on `7ef4810f`.

## How it showed

The bucket carried 8 MiB/s. A probe with 200 MiB of new memory got five requests a second, and its host got a SIGTERM. Of 134 requests, 86 got 503 after 8.6 s, against `drain`.
With 8 MiB none did. Nothing was lost.

## Cause

A move stops the guest, and then uploads all the memory that has changed since it was last saved or staged. Requests are held meanwhile, and none can be held for over 10 s.

## What could be done

The changes could be staged while the guest still serves, as for a checkpoint on a narrow link ([L45](L45-root-disk-waits-behind-a-checkpoint.md)), until the rest would take a few seconds. That has not been tried.
It would not help a guest that changes its memory faster than the link carries it.

## Test

`testing/blackbox/known-bugs/P45-drain-refuses-while-memory-uploads.py` is expected to fail.
