# Checks from outside

Every run of [the check from outside](../../testing/blackbox/promises/README.md), failed ones too, by the commit of the binary.
The promises' ids are those of [the frozen list](../promises.md). To repeat a run, though not its timing:

```sh
sudo testing/blackbox/promises/check MIX --seed SEED
```

The check was written separately from the fixes, without sight of the code. Each run had two cores of one computer, whose
other cores were busy with builds. Linux guests were emulated.

Its first form, with the mixes from `single` to `cache` and those of `linux.py`, had 101 runs on `8c13f9e` whose seeds were not
kept. They found no wrong byte, second writer or outdated answer, because they seldom made the requests and faults behind the
known bugs. The other mixes were added for those.

## `8c13f9e`

This build has none of the fixes, so these runs show that the mixes can fail.

| Mix | Seed | Verdict | What broke, and how often |
| --- | --- | --- | --- |
| `storm` | 2067 | held | 90 s of faults, as in the next four but `linux`, which had 150 s. |
| `linux` | 19505 | held |  |
| `bucket` | 28854 | broken | `answer-in-time` (1). A new token's 502 came after 11.9 s, with a slow bucket. |
| `cache` | 23978 | held |  |
| `gentle` | 17471 | held |  |
| `saves` | 1 | broken | `disk-flushed` (3), `restore` (1), `reboot` (1), `fork` (1). Files from before an acknowledged suspend, sleep, checkpoint and reboot were gone. |
| `slow-link` | 1 | held | It drew a delay of 0.6 s three times. Since then a fault's sizes are dealt, so that a run meets them all. |
| `sandboxes` | 1 | broken | `linux-memory` (9), `refusal-no-effect` (2), `E1` (3), `e2b-crash` (3), `own-writes` (1), `idempotency` (16). Guests had their host's wrong time, a 409 removed a timeout, forks inherited a kill, and keys were ignored. The four of `e2b-crash` and `own-writes` were the checker's error: it allowed a cut-off host no lag, and took a new timeout to leave a sandbox paused. |
| `floods` | 1 | broken | `overload` (14), `S16` (1), `floods` (1). A neighbour's bodies got the quiet machine refused, forks with a key passed the budget for lookups, and unread HTTP/2 answers took 1.3 GiB. |
| `backups` | 1 | broken | `K1` (5), `import` (7). Later exports ruined earlier ones. Those of `import` were the checker's error: it deleted a machine that it then could not import. |
| `commands` | 1 | broken | `L14` (1), `plain-http` (7). `exec` exited with 0 with a hole in its input, and uploads that broke off destroyed the file. |
| `slow-link` | 2 | broken | `back-only-on-crash` (5). A host whose answers came 1.5 s late lost its guests' state. |
| `narrow-link` | 1 | broken | `back-only-on-crash` (12), `I9` (1). A host's own uploads cost its guests their state, and a save at 1 MiB/s never ended. |
| `listings` | 1 | broken | `never-404` (3), `checkpoint-kept` (1), `refusal-no-effect` (4), `token-scope` (1). Living machines and volumes were 404, and a good token was refused. |
| `disks` | 1 | broken | `all-answer` (2). Neither machine booted again once its root disk had grown. |
| `sick-cache` | 1 | broken | `back-only-on-crash` (11), `I9` (11), `answer-in-time` (98). A stalled cache stopped its host. |
| `clocks` | 1 | broken | `back-only-on-crash` (12), `reboot` (1), `drain` (65). A host whose clock was over 15 minutes out lost its lease. |
| `short-of-cpu` | 1 | broken | `back-only-on-crash` (4), `answer-in-time` (33). A starved host lost its guests' state, and answered late. |
| `linux-cache` | 1 | held | Commands took up to 42 s with a full cache. A host that starts with no room at all was then added. |
| `linux-gentle` | 1 | broken | `linux-memory` (92), `disk-flushed` (1). Guests had their host's wrong time, and a jump of the clock cost a file. |
| `commands-moves` | 1 | broken | `plain-http` (5). Uploads that broke off destroyed the file. |
| `backups` | 2 | broken | `K1` (56). Later exports ruined earlier ones. |
| `all-short-of-cpu` | 1 | held | It had three hosts, 150 actions a second and up to 6 busy loops, and was then made harder. |
