# Ending a run

## The problem

A sleep, a snapshot, a takeover, a move, a reboot and a delete each had their own list of what to save, and each list lacked something that another had
([L3020](../bugs/L3020-sleeper-drops-its-cached-files.md), [L3021](../bugs/L3021-delete-drops-synced-volume-writes.md),
[W3022](../bugs/W3022-move-hides-a-failed-save.md), [W3024](../bugs/W3024-guest-taken-back-is-outdated.md)).

## The design

`StoppedGuest` is all that a capture says besides its pages. Its one constructor asks the driver, and names every field, so a new field cannot be forgotten by one kind of save.
`Owner::end_run` makes durable what is to outlive a guest, and is refused, or returns `Saved` or `Lost`. Every call that ends a run matches on that.

## Options

None of these was timed. They were judged by reading, and by the simulator.

| Question | Option | Verdict |
| --- | --- | --- |
| A cache that is not empty after a second | Keep trying, or refuse the sleep | A job that init cannot freeze would keep its machine awake for ever, and hold up a move. |
| | Mark it `is_unsynced`, like a hung guest | Built first, and dropped. See below. |
| | A second, weaker mark, `has_cached_files` | Chosen. It wakes no machine for good. |
| A flush, checkpoint or fork of a sleeper with that mark | Resume it to sync | Built first, and taken back: it [ran on](../bugs/L3040-save-wakes-a-sleeper.md). |
| | Save it as it sleeps | Chosen next, and taken back: the files [stayed in its memory](../bugs/L3041-save-of-a-sleeper-leaves-files-in-memory.md). |
| | Resume only its kernel and init | Its programs would not run at all. But it needs a new init, which no sleeper has, and init cannot freeze a job in a cgroup of its own. Not built. |
| | Resume it, and put it to sleep again, for every save | A job that never stops leaves new files each time, so each save would change the volume, and cost the last checkpoint its memory. Not built. |
| | The same, once for each sleep | Chosen. Its programs run for a moment, and the disks get all that they wrote before the first save. |
| When a delete commits the volume | After the guest has been killed, as a reboot did | It could then neither be refused nor report a failure. |
| | As the end of the last sync | Chosen. The deadlines, `force` and a kill's minute apply unchanged. |
| | The same for a probe | Tried, and dropped. A probe flushes what it confirms, and one that had filled the bucket could no longer be deleted without force. |
| A move whose save has failed | Release the machine, with the loss in the release | A second way of going back, which the taker and the exit would both have to learn. |
| | Go back on the owner, and answer 502 | Chosen. It is what a suspend does, and a drain tries again by itself. |

One mark for all cached files looked simplest, and failed two tests that guard against needless wakes. `is_unsynced` wakes a machine for every save, so a template would have run on at
its first fork, and a suspended machine at a repeat of its suspend. A host of format 7 would also have woken a snapshot that was born with that mark, so forks could have kept it only from format 8.
The weaker mark is an ignorable field, and needs no format. A fork turns the stronger mark into the weaker, where it used to drop it.

## Costs

- An unforced delete, reboot or restore of a Linux machine with a volume may wait for one commit, and so may a flush. While the volume cannot commit, they get 503.
- More sleepers are resumed before a reboot, and with a volume before a delete or a restore of another state. An init from before format 7 cannot tell that its cache is empty, so that is all of its sleepers, until their next boot.
- A reboot whose guest crashes in its sync gets 502, and has to be repeated.
