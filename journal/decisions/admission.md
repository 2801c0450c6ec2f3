# Admission control in one module

## The problem

An owner decided in five places whether to take work on: the queue of wakes, a set of sleeps that
were not yet in the bucket, a count of queued bytes, a limit on takeovers, and the request gate.
Commits that waited for the bucket were also counted by two reference counts in the log writer and
by a counter of sleeps in the machine's status. Each had its own guard, dropped at its own moment.

## The options

These were compared by reading. Nothing was measured, because no limit was meant to change.

| Option | Outcome |
| --- | --- |
| One queue for all work | Rejected. Wakes wait for CPU, and commits hold memory. With one queue a slow bucket would delay warm wakes, which need no bucket. |
| One queue for each scarce thing | Chosen. `wake_queue` guards CPU, `commit_queue` guards memory, and the bucket's limiter admits takeovers. |

A commit is now counted once, when it is queued, and uncounted once, before its caller is answered.

## What is left

Linux guests do not pass through the queue of wakes. They wait for a permit in their driver, so an
overloaded host does not refuse their wakes early.
