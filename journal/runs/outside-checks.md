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
| `zombies` | 1 | held |  |
| `crashes` | 1 | broken | `I26` (10). A host that had just become healthy listed too few machines. |
| `linux-cache` | 2 | held | Commands failed with a full cache, which the verdict did not yet count. Judged again once it did, this run breaks `F10` (2), and `linux-gentle` breaks `all-answer` (1) too. |
| `all-short-of-cpu` | 2 | broken | `answer-in-time` (27). Refusals took over 10.5 s. |
| `moves` | 1 | broken | `I26` (1). The same, after the whole fleet had restarted. |
| `minute` | 1 | held |  |
| `starve` | 1 | held |  |
| `single` | 1 | held |  |
| `linux-with-backup` | 1 | held |  |

## `cae29ee`

This build has the first fixes, among them those for a slow bucket, bad listings, wrong clocks and backups.

| Mix | Seed | Verdict | What broke, and how often |
| --- | --- | --- | --- |
| `slow-link` | 7518 | held |  |
| `listings` | 29326 | held |  |
| `backups` | 7486 | held |  |
| `clocks` | 11131 | held |  |
| `storm` | 28790 | held |  |
| `bucket` | 11065 | held |  |
| `narrow-link` | 29745 | broken | `I9` (1). A save at 1 MiB/s never ended. |
| `gentle` | 30129 | held |  |
| `sandboxes` | 31093 | broken | `linux-memory` (27), `refusal-no-effect` (5), `own-writes` (1), `idempotency` (20). As before. And a running sandbox whose host had resigned was shown as paused with a minute left, which no known bug describes. |

## `c87553f`

This adds the fixes for Linux saves, slow listings and clients' use of memory. `selftest.py` caught 37 of 37 on a history of the build before.

| Mix | Seed | Verdict | What broke, and how often |
| --- | --- | --- | --- |
| `saves` | 6371 | held |  |
| `narrow-link` | 1429 | broken | `I9` (1). A save at 1 MiB/s never ended. |
| `floods` | 9362 | broken | `S16` (1). Forks with a key passed the budget for lookups. |
| `commands` | 21256 | broken | `L14` (1), `plain-http` (10). As on `8c13f9e`. |
| `sandboxes` | 1862 | broken | `refusal-no-effect` (6), `linux-memory` (16), `idempotency` (27). Refused pauses removed timeouts, guests had their host's wrong time, and keys were ignored. |
| `disks` | 31851 | broken | `all-answer` (2). As on `8c13f9e`. |
| `sick-cache` | 14960 | broken | `answer-in-time` (10), `I9` (7). A stalled cache made answers late, but cost no state. |
| `zombies` | 32317 | held |  |

## `1407678`

This adds the fixes for a narrow link, a sick cache, large disks, uploads and E2B's calls.

| Mix | Seed | Verdict | What broke, and how often |
| --- | --- | --- | --- |
| `narrow-link` | 6398 | held |  |
| `sick-cache` | 13239 | held |  |
| `sandboxes` | 16572 | broken | `linux-memory` (19). Guests had their host's wrong time. |
| `disks` | 29340 | held |  |
| `listings` | 8601 | held |  |
| `commands` | 9058 | held |  |
| `linux-cache` | 18100 | held |  |
| `slow-link` | 19477 | held |  |
| `saves` | 9985 | held |  |

## `7c7d3b7`

This is the first run of the whole check. The build has every fix for lost data, and most of the repairs that attacks on those
led to. No run lost data. Each broken promise is a bug that is known to be open.

| Mix | Seed | Verdict | What broke, and how often |
| --- | --- | --- | --- |
| `commands-moves` | 760578121 | held |  |
| `disks` | 61887683 | held |  |
| `linux-gentle` | 810101845 | broken | `linux-memory` (88). Guests had their host's wrong time (bug W12b). |
| `commands` | 886630779 | broken | `L14` (1). `exec` exited with 0 with a hole in its input (bug W1). |
| `saves` | 7181965 | held |  |
| `linux-cache` | 175417464 | held |  |
| `sandboxes` | 21003971 | broken | `linux-memory` (56). Guests had their host's wrong time (bug W12b). |
| `storm` | 228738848 | held |  |
| `crashes` | 358426035 | broken | `I26` (14). A host that had just become healthy listed too few machines (bug W11). |
| `linux` | 259188192 | held |  |
| `linux-with-backup` | 370607322 | held |  |
| `bucket` | 565985057 | held |  |
| `zombies` | 498786342 | held |  |
| `gentle` | 332141988 | held |  |
| `moves` | 739613132 | broken | `I26` (1). A host that had just become healthy listed too few machines (bug W11). |
| `slow-link` | 821565878 | held |  |
| `single` | 70217723 | held |  |
| `narrow-link` | 36328086 | held |  |
| `sick-cache` | 512702409 | held |  |
| `starve` | 919243351 | held |  |
| `cache` | 311465676 | held |  |
| `clocks` | 24321398 | held |  |
| `short-of-cpu` | 847698882 | broken | `answer-in-time` (26). Starved hosts refused late (bug H2). |
| `minute` | 275525624 | held |  |
| `backups` | 652718942 | held |  |
| `all-short-of-cpu` | 312225673 | broken | `answer-in-time` (14). Starved hosts refused late (bug H2). |
| `listings` | 214448339 | held |  |
| `floods` | 924737561 | broken | `S16` (1). Forks with a key passed the budget for lookups (bug S8b). |

The two corrections to `sandboxes` and `backups` were reviewed separately. The excuse for a host that lags covered any host during
any split, and now covers only reads and writes through a host that is cut off. `backups` does not check that an interrupted
import can be run again; `imports` was added for that.

## `925f5a7`

All 28 mixes ran, two at a time on four cores. For about a third of that time one or two further runs shared those cores. No run
lost data, and each broken promise is a bug that was known to be open in this build. `selftest.py` caught 33 of 33 on the history of
`slow-link`.

| Mix | Seed | Verdict | What broke, and how often |
| --- | --- | --- | --- |
| `saves` | 868493946 | held |  |
| `storm` | 804471207 | broken | `I26` (39). A host that had just become healthy listed too few machines (bug W11). All hosts had lost their power, and came back in a partition. |
| `zombies` | 849817414 | held |  |
| `crashes` | 838779741 | held |  |
| `slow-link` | 144383973 | held |  |
| `narrow-link` | 343729576 | held |  |
| `backups` | 479429312 | held |  |
| `bucket` | 852923322 | held |  |
| `disks` | 485559277 | held |  |
| `listings` | 547812104 | held |  |
| `linux-with-backup` | 141278629 | held |  |
| `minute` | 938746339 | held |  |
| `clocks` | 675029936 | held |  |
| `sick-cache` | 142259154 | held |  |
| `cache` | 943717194 | held |  |
| `gentle` | 473977123 | held |  |
| `linux-cache` | 874266927 | held |  |
| `sandboxes` | 476370887 | broken | `linux-memory` (27). Guests had their host's wrong time (bug W12b). |
| `commands` | 422823310 | held |  |
| `short-of-cpu` | 542458421 | broken | `answer-in-time` (66). A starved host refused late, after up to 20 s (bug H2). |
| `linux-gentle` | 947969773 | broken | `linux-memory` (97). Guests had their host's wrong time (bug W12b). |
| `moves` | 141684752 | broken | `I26` (1). A host that had just become healthy listed too few machines (bug W11). |
| `single` | 858525423 | held |  |
| `starve` | 645825175 | held |  |
| `floods` | 609103795 | broken | `S16` (1). Forks with a key passed the budget for lookups (bug S8b). |
| `commands-moves` | 740178285 | held |  |
| `all-short-of-cpu` | 226567117 | broken | `answer-in-time` (22). Starved hosts answered late (bug H2). |
| `linux` | 849009893 | not finished | It was ended by hand, as the mix had just been run. |
| `linux` | 631917867 | held |  |

Eight runs before these never began, because the copy of the check that made them lacked `rig.py`. `check` called them broken. It now
says that such a run shows nothing.

Six mixes were then added, for the requests and faults behind bugs that the check could not see. Their runs on this build show that
five of them can fail. `imports` has not been seen to fail: its 12 reruns found from none to five of the six machines and volumes there.

| Mix | Seed | Verdict | What broke, and how often |
| --- | --- | --- | --- |
| `imports` | 411483114 | held |  |
| `deadlines` | 567369065 | broken | `answer-in-time` (6), `I9` (3). Calls with a machine token took 16 s, and a stuck fork and a busy machine's flush had no answer in 60 s (bug H5). |
| `interruptions` | 75132590 | broken | `E3` (4), `L14` (4). Attaching skipped lines or found no command (bug W3). `cp` exited with 0 with files missing, after a restore as after a crash (bug W2). |
| `awake` | 940087732 | broken | `keep-awake` (10). Five machines were left asleep (bug P1). The other five were the checker's error: it allowed only 15 s after a partition or a restart, where the documents let a machine be orphaned for longer. It now allows 35 s. |
| `streams` | 113376410 | broken | `plain-http` (5), `stream-ends` (1), `linux-network` (5), `drain` (1). Half-closed clients were cut off, and a cut answer and guests' cut uploads ended cleanly, the uploads at moves too (bug W4). A SIGTERM failed a request (bug P2). |
| `streams-moves` | 625288587 | broken | `plain-http` (2), `linux-network` (5), `drain` (5). The same, but for the cut answer. |
| `awake` | 838170962 | broken | `keep-awake` (9). Machines that must stay awake were not running (bug P1). |

`interruptions` held with seed 348805803 on a build of no commit, which had unfinished work on W2 and W3. `streams`, `streams-moves`,
`awake` and `deadlines` have not yet run on a build with their bugs' fixes, so a first failure there may be the checker's.

## `6a99c52`

All 34 mixes ran, three at a time on six cores, which a few short scripts shared. No run lost data or gave a wrong answer.
`selftest.py` caught 29 of 29 on the history of `slow-link`. `awake` had [tighter limits](../reviews.md#the-time-limit-of-the-awake-mix)
than before, with 15 s from the end of a partition.

| Mix | Seed | Verdict | What broke, and how often |
| --- | --- | --- | --- |
| `short-of-cpu` | 476656107 | broken | `answer-in-time` (53). A starved host answered late, after up to 17 s (bug H2). |
| `all-short-of-cpu` | 571916150 | held |  |
| `streams` | 428732067 | held |  |
| `awake` | 539774023 | broken | `keep-awake` (3). After a crash, a machine with no idle timeout was left asleep for good. After a resignation, a job stood still for 21 s. Both were new. |
| `crashes` | 423857935 | held |  |
| `deadlines` | 80866887 | held |  |
| `interruptions` | 142181832 | held |  |
| `streams-moves` | 617586221 | held |  |
| `sandboxes` | 686144116 | held |  |
| `linux-gentle` | 448673204 | held |  |
| `floods` | 710352622 | broken | `S16` (1). This was the checker's error, as told below. |
| `commands` | 143698743 | held |  |
| `moves` | 756641581 | held |  |
| `storm` | 176735378 | held |  |
| `saves` | 145395409 | held |  |
| `disks` | 285317276 | held |  |
| `linux` | 646056445 | held |  |
| `linux-cache` | 854181700 | held |  |
| `commands-moves` | 146291618 | held |  |
| `linux-with-backup` | 412544807 | held |  |
| `bucket` | 654781439 | held |  |
| `zombies` | 722996352 | held |  |
| `minute` | 579953925 | held |  |
| `gentle` | 750329979 | held |  |
| `single` | 721597109 | held |  |
| `starve` | 595798669 | held |  |
| `slow-link` | 585087573 | held |  |
| `cache` | 22562001 | broken | `idle-sleep` (1). An upload that its client had broken off kept a machine awake for 2 s more. This was new, and needs no fault. |
| `narrow-link` | 94021642 | held |  |
| `sick-cache` | 559805147 | held |  |
| `clocks` | 646857336 | held |  |
| `listings` | 284688145 | held |  |
| `backups` | 790496601 | held |  |
| `imports` | 414440203 | held |  |

`floods` allowed two reads of the bucket for each lookup, which nothing promises. S16 bounds the lookups. In 25 s of forks with a key,
a proxy saw 3,502 reads of the log's entry and twice as many listings, and the host counted 3,502 lookups, which is its budget. So that
flood may now read three times for each lookup. In return, the hosts' own count must be within the budget, and must account for the reads
in every flood, so a path that escapes the budget shows even when it is slow. The new verdict has not run on a build with bug S8b.

These runs followed, on the same build.

| Mix | Seed | Verdict | What broke, and how often |
| --- | --- | --- | --- |
| `floods` | 710352622 | showed nothing | The new check failed on a counter that appears only after its first event. |
| `floods` | 93563624 | showed nothing | The same. |
| `floods` | 710352622 | held | Forks with a key made 1,340 lookups and 4,030 reads. |
| `floods` | 249755343 | held |  |
| `awake` | 997988494 | held | A long partition hid the wait after a resignation, so that limit now counts from the partition's start. |
| `awake` | 997988494 | broken | `keep-awake` (2). Machines ran again 25 s after a partition began. |
| `awake` | 783799409 | broken | `keep-awake` (2). The same. |

## The fixes for P11 and P12

These ran on debug builds, on two cores that other tests shared.

| Mix | Seed | Verdict | What broke, and how often |
| --- | --- | --- | --- |
| `awake` | 895717816 | held | This was a draft of the fixes. |
| `awake` | 123562149 | held |  |

## `821b80c3`

All 34 mixes ran, three at a time on six cores. For most of that time up to three runs of new mixes shared those cores, but not during the
two that broke. No run lost data or gave a wrong answer. `selftest.py` caught 34 of 34 on the history of `slow-link`. The last three runs
were made to see whether the late WebSockets came again.

| Mix | Seed | Verdict | What broke, and how often |
| --- | --- | --- | --- |
| `saves` | 697098539 | held |  |
| `disks` | 174778779 | held |  |
| `linux` | 425923921 | held |  |
| `linux-with-backup` | 975753479 | held |  |
| `linux-cache` | 774819340 | held |  |
| `linux-gentle` | 173445771 | held |  |
| `commands` | 304758412 | held |  |
| `commands-moves` | 579950571 | held |  |
| `streams-moves` | 266187472 | held |  |
| `streams` | 790178951 | held |  |
| `interruptions` | 274806638 | held |  |
| `deadlines` | 932523002 | held |  |
| `awake` | 880269034 | held |  |
| `sandboxes` | 582679343 | held |  |
| `crashes` | 876411465 | held |  |
| `storm` | 859736180 | held |  |
| `bucket` | 678786402 | held |  |
| `zombies` | 630607324 | held |  |
| `gentle` | 754321017 | held |  |
| `moves` | 143438636 | held |  |
| `single` | 305700927 | held |  |
| `starve` | 279403086 | held |  |
| `minute` | 934596314 | held |  |
| `slow-link` | 310774527 | held |  |
| `cache` | 350954643 | held |  |
| `narrow-link` | 526402950 | held |  |
| `sick-cache` | 336383178 | held |  |
| `clocks` | 138209741 | held |  |
| `short-of-cpu` | 482428129 | broken | `answer-in-time` (50). A starved host answered late, after up to 16 s (bug H2). |
| `all-short-of-cpu` | 584340127 | broken | `answer-in-time` (13), `stream-ends` (2). Starved hosts answered late, mostly to API calls (bug H2). Two WebSockets ended 12 and 15 s after a partition began, which was new. |
| `listings` | 607457215 | held |  |
| `backups` | 956592133 | held |  |
| `imports` | 892954020 | held |  |
| `floods` | 116156570 | held |  |
| `all-short-of-cpu` | 238823949 | broken | `answer-in-time` (21). Answers took up to 15 s (bug H2). |
| `all-short-of-cpu` | 264574371 | broken | `answer-in-time` (17). The same. |
| `all-short-of-cpu` | 876207394 | broken | `answer-in-time` (20), `stream-ends` (1). The same, and a WebSocket ended 16 s after its last message. |

Thirteen mixes were added, for promises that no mix judged and for the requests and faults behind more of the known bugs. Some of their runs
shared up to six cores. None lost data or gave a wrong answer. Only `damage`, `linux-damage` and `last-resorts` have been seen to find a fault,
since none has run on an older build. The corrections to `damage`, `tight`, `rolling-crashes` and `last-resorts` are judged in [the reviews](../reviews.md).

| Mix | Seed | Verdict | What broke, and how often |
| --- | --- | --- | --- |
| `damage` | 440559224 | broken | `damage` (3), `F12` (3). A GET of a damaged page of a disk ended guest after guest for 9 s, and got a 502 that blamed the host. This was new. Those of `F12` were the checker's error: a pack that is put back is [noticed up to 10 s later](../bugs/P18-damaged-pack-looks-like-a-crash.md#cost), and it now waits for that. |
| `damage` | 710979062 | broken | `damage` (2). The same 502. |
| `damage` | 378577853 | broken | `damage` (5). The same 502. |
| `breakages` | 935106102 | held |  |
| `breakages` | 478962292 | held |  |
| `rolling` | 434408056 | held |  |
| `tight` | 373795970 | broken | `all-answer` (45), `failover` (21). This was the checker's error: it killed two of three hosts, so that no slot was free. The mix now fails one at a time. |
| `tight` | 88500982 | held |  |
| `tight` | 321650679 | held |  |
| `http2-moves` | 134456989 | held |  |
| `http2-moves` | 110678725 | held |  |
| `http2` | 369523095 | held |  |
| `http2` | 515593291 | held |  |
| `linux-damage` | 898599682 | held | The verdict did not yet ask how a damaged machine is refused. Its logs show the breach of the third run. |
| `linux-damage` | 27274400 | held | The same. |
| `linux-damage` | 602466291 | broken | `F12` (5). Damaged machines were refused as `unavailable` (bug W35). For a pack of a disk, no log named it either, which was new. |
| `lineage` | 942401742 | held |  |
| `retries` | 119132002 | held |  |
| `long-ride-out` | 800534769 | held |  |
| `collected` | 68115192 | held |  |
| `rolling-crashes` | 4808002 | showed nothing | A host with `--max-format 2` crashed, the format rightly rose meanwhile, and it could not start again. A host that crashes in an upgrade now comes back upgraded. |
| `rolling-crashes` | 660969668 | held |  |
| `rolling-crashes` | 530547465 | held |  |
| `last-resorts` | 621883814 | broken | `F4` (1). A second SIGTERM after 8 to 14 s was dropped in silence. The guide says to wait for a line in the log, which took 65 s, as a hung guest had a request in it. The frozen words have no such condition. |
| `last-resorts` | 444677742 | broken | `F4` (2). The same. |
| `last-resorts` | 54140090 | held | The mix now waits for that line, so it no longer tries an early signal. |

## The fix for late API calls on starved hosts

[H2](../bugs/H02-fleet-short-of-cpu-collapses.md#api-calls-and-streams) discusses these.

| mix | seed | outcome | notes |
| --- | --- | --- | --- |
| `short-of-cpu` | 238823949 | broken | Before the fix. `answer-in-time` (66). |
| `all-short-of-cpu` | 238823949 | broken | Before the fix. `answer-in-time` (24), `stream-ends` (2). |
| `short-of-cpu` | 238823949 | broken | `answer-in-time` (58). |
| `short-of-cpu` | 584340127 | broken | `answer-in-time` (1). |
| `all-short-of-cpu` | 238823949 | broken | `answer-in-time` (6), `stream-ends` (1). |
| `all-short-of-cpu` | 584340127 | broken | `answer-in-time` (2). |
| `all-short-of-cpu` | 876207394 | broken | `answer-in-time` (2), `stream-ends` (1). |

## The fix for a second signal

For [P30](../bugs/P30-second-signal-is-dropped.md), `last-resorts` again sends its second signal after 8 to 14 s, and allows 55 s from then.

| mix | seed | outcome | notes |
| --- | --- | --- | --- |
| `last-resorts` | 621883814 | broken | `F4` (1). The signal was remembered, but the hand-overs were not yet cut short. |
| `last-resorts` | 621883814 | held | The host exited 56 s after the first signal. |
| `last-resorts` | 444677742 | held | The same, twice. |

## `f9b1cd6e`

All 47 mixes ran, four at a time on eight cores, in 29 minutes. No run lost data or gave a wrong answer. `selftest.py` caught 28 of 28 on the
history of `slow-link`.

| Mix | Seed | Verdict | What broke, and how often |
| --- | --- | --- | --- |
| `disks` | 315723932 | held |  |
| `saves` | 877897384 | held |  |
| `linux-cache` | 298938525 | held |  |
| `linux-gentle` | 910285857 | held |  |
| `linux` | 688738445 | held |  |
| `linux-with-backup` | 174621766 | held |  |
| `commands-moves` | 449438433 | held |  |
| `commands` | 845481691 | held |  |
| `streams-moves` | 462220412 | held |  |
| `streams` | 807824156 | held |  |
| `interruptions` | 449871471 | held |  |
| `awake` | 709169500 | held |  |
| `deadlines` | 399882447 | held |  |
| `sandboxes` | 430637469 | held |  |
| `storm` | 292115016 | held |  |
| `crashes` | 841980736 | held |  |
| `bucket` | 869111155 | held |  |
| `zombies` | 545319232 | held |  |
| `gentle` | 131960652 | held |  |
| `moves` | 805644760 | held |  |
| `single` | 103310477 | held |  |
| `starve` | 406566879 | held |  |
| `slow-link` | 955770895 | held |  |
| `cache` | 354772131 | held |  |
| `narrow-link` | 300060618 | held |  |
| `minute` | 397964873 | held |  |
| `sick-cache` | 826857093 | held |  |
| `clocks` | 102525515 | held |  |
| `short-of-cpu` | 795724360 | broken | `answer-in-time` (71). A starved host refused late, after up to 13 s (bug H2). All were beside 16 busy loops, and none beside 1 or 4. |
| `rolling` | 8646638 | held |  |
| `tight` | 59849376 | held |  |
| `rolling-crashes` | 320386437 | held |  |
| `last-resorts` | 791407572 | held |  |
| `collected` | 263378381 | held |  |
| `http2` | 724847291 | held |  |
| `long-ride-out` | 197874108 | broken | `idle-sleep` (8), `lists` (3). This was the checker's error, as told below. |
| `http2-moves` | 559560349 | held |  |
| `retries` | 389100415 | held |  |
| `damage` | 47856678 | held |  |
| `breakages` | 498762740 | held |  |
| `lineage` | 488645915 | held |  |
| `linux-damage` | 16071575 | held |  |
| `all-short-of-cpu` | 334491238 | held |  |
| `listings` | 535191287 | held |  |
| `imports` | 941023753 | held |  |
| `backups` | 410079702 | held |  |
| `floods` | 556554361 | held |  |

A script with only the starved host, 16 busy loops and 50 requests a second broke `answer-in-time` in three runs of three. From 263 to 330 of
its 1,000 requests were refused late, after up to 17 s. With one loop it held.

In `long-ride-out` all hosts lost their power just before the faults ended. The clients stopped asking before the old leases had run out, and
37 s after the loss the check expected every machine to have an owner. F6 and F7 let a machine that nobody asks for be `orphaned` for 53.5 s there.
The clients now go on for as much longer as the ride-out puts a takeover off. The verdict is unchanged.

`damage` no longer waits for 11 s after a repair. It reads all the while, and judges every answer, for its bytes and its time. The only refusal
that it allows is `damaged`, for 10 s, of a machine that was refused so before the repair. B10 allows a retryable refusal, and neither `all-answer`
nor F12 names a time. In the run above there were 75, the last 8.4 s after the repair. Five wrong answers were planted in those seconds of its
history, and all were caught. `linux-damage` too now judges the files that it reads in those seconds, and allows no `damaged` after them.

A probe's delete is still held to 10 s. I9 excuses only a call that moves data, and the documents give a delete data to move only if it is of a Linux
machine with a volume, which `judge.py` never sees. `queued-saves` lets a delete wait for a commit, but gives it no more time for that.

These runs followed, on the same build. The two with no mix are of `run.py --mix storm --faults blackout --seconds 20`, with the fleet of `long-ride-out`.

| Mix | Seed | Verdict | What broke, and how often |
| --- | --- | --- | --- |
| `long-ride-out` | 708809519 | held | Before the correction. |
| `long-ride-out` | 964376744 | held | The same. |
| `long-ride-out` | 197874108 | held | After it. The timing differed, and no fault took every host. |
| none | 1 | broken | Before the correction. `idle-sleep` (3), `lists` (3), as above. |
| none | 1 | held | After it. |
| `damage` | 61969770 | held |  |
| `damage` | 232207770 | held |  |
| `damage` | 405417056 | held |  |

## The closing check, on `b53ed49a`

Every mix ran once, on a release build, beside the project's other tests. 45 held, and the two that broke show what is left of
[H2](../bugs/H02-fleet-short-of-cpu-collapses.md). No data was lost, and no answer was wrong. Three small changes came afterwards: to staging, to the status of an overtaken
restore, and to how long a leaving host waits for an upload.

| Mix | Seed | Verdict | What broke, and how often |
| --- | --- | --- | --- |
| `storm` | 766157522 | held |  |
| `single` | 244229664 | held |  |
| `crashes` | 270796320 | held |  |
| `gentle` | 284519796 | held |  |
| `moves` | 863162479 | held |  |
| `starve` | 693147670 | held |  |
| `bucket` | 950002881 | held |  |
| `zombies` | 142048951 | held |  |
| `cache` | 451888051 | held |  |
| `minute` | 916034788 | held |  |
| `slow-link` | 797470518 | held |  |
| `narrow-link` | 187180435 | held |  |
| `listings` | 68534786 | held |  |
| `sick-cache` | 494488688 | held |  |
| `clocks` | 672687426 | held |  |
| `short-of-cpu` | 222674817 | **broken** | `answer-in-time` (41) |
| `all-short-of-cpu` | 390744620 | **broken** | `answer-in-time` (2), `stream-ends` (1) |
| `rolling` | 942636134 | held |  |
| `rolling-crashes` | 47964862 | held |  |
| `last-resorts` | 213875919 | held |  |
| `tight` | 383444624 | held |  |
| `collected` | 107184735 | held |  |
| `long-ride-out` | 976698541 | held |  |
| `http2` | 227658237 | held |  |
| `http2-moves` | 189814917 | held |  |
| `saves` | 67008819 | held |  |
| `linux` | 679398494 | held |  |
| `disks` | 508485438 | held |  |
| `linux-with-backup` | 313591528 | held |  |
| `linux-cache` | 768830257 | held |  |
| `linux-gentle` | 307950491 | held |  |
| `commands-moves` | 272665764 | held |  |
| `commands` | 782465768 | held |  |
| `interruptions` | 761821100 | held |  |
| `streams-moves` | 107368736 | held |  |
| `streams` | 341639816 | held |  |
| `deadlines` | 206847098 | held |  |
| `awake` | 874777232 | held |  |
| `sandboxes` | 846714471 | held |  |
| `backups` | 429446804 | held |  |
| `imports` | 846414046 | held |  |
| `breakages` | 200141561 | held |  |
| `damage` | 517759626 | held |  |
| `retries` | 171707454 | held |  |
| `linux-damage` | 67879542 | held |  |
| `floods` | 693969466 | held |  |
| `lineage` | 977233281 | held |  |

## `7ef4810f`

All 47 mixes ran once on a release build, three at a time on six cores, in 39 minutes. The computer's load average was often over 70. 43 held. No run
lost data or read a wrong byte. `selftest.py` caught 33 of 33 on the history of `slow-link`.

| Mix | Seed | Verdict | What broke, and how often |
| --- | --- | --- | --- |
| `saves` | 296978062 | held |  |
| `disks` | 771157137 | held |  |
| `linux` | 803332441 | held |  |
| `linux-cache` | 934882446 | held |  |
| `linux-with-backup` | 264221353 | held |  |
| `linux-gentle` | 417186049 | held |  |
| `commands-moves` | 831459045 | held |  |
| `commands` | 63739930 | held |  |
| `streams` | 910768332 | held |  |
| `streams-moves` | 302654689 | held |  |
| `interruptions` | 952159531 | held |  |
| `deadlines` | 449308656 | held |  |
| `awake` | 162637645 | held |  |
| `sandboxes` | 945857357 | held |  |
| `crashes` | 5619726 | held |  |
| `storm` | 278317089 | held |  |
| `bucket` | 330648414 | held |  |
| `gentle` | 892177589 | held |  |
| `zombies` | 888031397 | held |  |
| `moves` | 304899788 | held |  |
| `single` | 986385761 | held |  |
| `starve` | 251410667 | held |  |
| `minute` | 256535731 | held |  |
| `slow-link` | 330987035 | held |  |
| `cache` | 975539569 | held |  |
| `narrow-link` | 765558318 | held |  |
| `sick-cache` | 123878470 | held |  |
| `clocks` | 44687074 | held |  |
| `short-of-cpu` | 292962260 | **broken** | `answer-in-time` (14). A starved host answered late, after up to 13 s (bug H2). Eleven were beside 16 busy loops, and three beside 4. |
| `rolling` | 580081014 | held |  |
| `tight` | 374617808 | held |  |
| `rolling-crashes` | 767882845 | held |  |
| `last-resorts` | 447899023 | held |  |
| `http2` | 701847963 | held |  |
| `collected` | 151000038 | held |  |
| `long-ride-out` | 256117569 | held |  |
| `breakages` | 358180612 | held |  |
| `http2-moves` | 4320912 | held |  |
| `retries` | 141102577 | held |  |
| `damage` | 342941778 | held |  |
| `lineage` | 637767047 | held |  |
| `all-short-of-cpu` | 924033847 | **broken** | `answer-in-time` (1). A request that came just as the hosts began to starve was refused after 12 s (bug H2). |
| `linux-damage` | 409450917 | **broken** | `F12` (1). A command on a damaged machine was broken off, and not refused, as told below. |
| `listings` | 130470574 | held |  |
| `imports` | 836574130 | **broken** | `export` (1). Two exports that overlapped both succeeded with one number, which was new. |
| `backups` | 278044509 | held |  |
| `floods` | 669267353 | held |  |

In `imports`, two exports to one bucket began 6 ms apart. Both exited with 0 and called themselves export 5, and the next was export 6, though
[the guide](../../docs/guide/backups.md) says that each run adds one. Export 5 was sound, and what it held was lawful for both runs. The record does not show whether
their catalogs were the same, or one was lost.

In `linux-damage`, a machine with a damaged volume was refused as `damaged` for 10 s, and was then resumed again. A command began in it, read the
damaged pack, and ended with no exit code when the host ended the guest. The refusals then went on. The verdict looks at the last try of 30 s, which was
that command, and took it for a refusal with another reason. No refusal had another reason, the log named the pack, and every file was there after the
repair. The verdict has not been changed.

`linux` noted four failovers of over 10 s, which it does not count as breaches. Two needed a boot, and took 30 and 37 s (bug P7), with another fault
meanwhile. One of 20 s met an outage of the bucket. One of 13 s had neither a boot nor another fault. By its own clock that guest had the request 4.6 s after the crash,
and the rest went on a step that reads its memory and its files back, on a host that was booting another machine.

## `6fecece0`

All 47 mixes ran once on a release build, four at a time on eight cores, in 31 minutes. The computer's load average was often over 50. 44 held, two broke, and
one showed nothing. No run lost data or read a wrong byte. `selftest.py` caught 32 of 32 on the history of `slow-link`. Both rolling mixes raised the format from 1 to 5.

| Mix | Seed | Verdict | What broke, and how often |
| --- | --- | --- | --- |
| `disks` | 302427935 | held |  |
| `saves` | 618165663 | held |  |
| `linux-cache` | 333434189 | held |  |
| `linux-gentle` | 682459657 | held |  |
| `linux` | 976912398 | held |  |
| `linux-with-backup` | 990284584 | held |  |
| `commands` | 949010079 | held |  |
| `commands-moves` | 785508516 | held |  |
| `streams` | 62200036 | held |  |
| `streams-moves` | 870720332 | showed nothing | Every download was within 10 s of a move, so none was judged under `plain-http`. All 92 were whole. |
| `interruptions` | 920809336 | held |  |
| `awake` | 967407384 | held |  |
| `deadlines` | 281211959 | held |  |
| `sandboxes` | 160659248 | held |  |
| `storm` | 796761682 | held |  |
| `crashes` | 46871549 | held |  |
| `zombies` | 210966824 | held |  |
| `bucket` | 756418568 | held |  |
| `gentle` | 28865374 | held |  |
| `moves` | 900954035 | held |  |
| `single` | 132238484 | held |  |
| `starve` | 102002170 | held |  |
| `slow-link` | 334378363 | held |  |
| `narrow-link` | 348880244 | held |  |
| `cache` | 908475823 | held |  |
| `minute` | 165527838 | held |  |
| `sick-cache` | 19110645 | held |  |
| `clocks` | 31221453 | held |  |
| `short-of-cpu` | 27592362 | **broken** | `answer-in-time` (10). Beside 16 busy loops, a host refused nine requests after up to 11 s, and a slow upload after 15 s (bug H2). |
| `rolling` | 881614721 | held |  |
| `tight` | 399459751 | held |  |
| `last-resorts` | 162037416 | **broken** | `F4` (1). A host that was signalled twice exited with 0, as told below. |
| `rolling-crashes` | 537129801 | held |  |
| `http2` | 867219650 | held |  |
| `http2-moves` | 476196262 | held |  |
| `collected` | 269460893 | held |  |
| `long-ride-out` | 996707961 | held |  |
| `damage` | 16778529 | held |  |
| `retries` | 832186773 | held |  |
| `breakages` | 672225390 | held |  |
| `linux-damage` | 569001905 | held |  |
| `lineage` | 903180598 | held |  |
| `listings` | 319235668 | held |  |
| `all-short-of-cpu` | 453539540 | held |  |
| `backups` | 137614361 | held |  |
| `imports` | 838923340 | held |  |
| `floods` | 154216635 | held |  |

In `last-resorts`, two machines with hung guests kept a host from leaving. After the second signal, while the host still gave their requests time, clients deleted both.
It then exited with 0, 21 s after that signal, having lost nothing. F4 says that a host which is signalled again exits with 1. The guide that F4 was taken from said so only
of a host that had logged that it was waiting, which this one had not. The verdict has not been changed. Another host in that run ended five hung guests, and exited with 1.

`linux` noted two failovers of over 10 s, which it does not count as breaches. Both followed a loss of power and needed a boot, and took 17 and 28 s (bug P7).

### The verdict of `linux-damage`

The verdict on seed 409450917 of `7ef4810f` was wrong, going by the account above; that history was not judged again. It said that a machine "was refused for another reason". The frozen list calls
a request refused only if it got a 4xx, a 503 or a 507, and F12 does not forbid a command to be broken off when its guest meets the damage. The same event passed at any try but the last.

The verdict was changed after the run above, which held under both forms. If the last try of the 30 s is a 502 or is broken off, and did not time out, it now looks at the
writes that follow before the repair. The first clear answer among them must be 503 `damaged`, and a log must still name the pack. The workload and its times are the same.
To check the change, edit the last `look` that is marked `damaged` of a refused machine, its `answered` note and the `write`s after it, and run `linux_damage.py --judge`. These were planted in the history of seed 569001905:

| The last try | The writes after it | Old verdict | New verdict |
| --- | --- | --- | --- |
| broken off, or 502 | `damaged` | broken | held |
| `unavailable`, 404, or no connection | `damaged` | broken | broken |
| no answer for 90 s | `damaged` | broken | broken |
| broken off | `unavailable`, all broken off, or served | broken | broken |
| broken off, and no log names the pack | `damaged` | broken | broken |

Neither form checks the words "No host takes it over" in the table that F12 cites, and for the packs of this mix they are not kept. Their chunks are damaged and their records are readable. New hosts took all four machines over, and found
the damage only on reading it. Three were then refused as `damaged`, and one was served with the right bytes.

## `00a83900`

All 47 mixes ran once on a release build, four at a time on eight cores, in 30 minutes, beside the project's other tests. The computer's load average was often over 30. 45 held, one broke, and
one showed nothing. No run lost data that was promised to be kept, or read a wrong byte. `selftest.py` caught 31 of 31 on the history of `slow-link`.

| Mix | Seed | Verdict | What broke, and how often |
| --- | --- | --- | --- |
| `disks` | 954726061 | held |  |
| `saves` | 318355793 | held |  |
| `linux-cache` | 58266470 | held |  |
| `linux-gentle` | 901226723 | held |  |
| `linux` | 372047463 | held |  |
| `linux-with-backup` | 937165946 | held |  |
| `commands-moves` | 951016151 | held |  |
| `commands` | 874057487 | held |  |
| `streams` | 966640418 | held |  |
| `streams-moves` | 963099582 | showed nothing | Every download was during a move or within 10 s after one, so none was judged under `plain-http`. All 82 were whole. |
| `interruptions` | 877176597 | held |  |
| `deadlines` | 416047139 | held |  |
| `awake` | 58756340 | held |  |
| `sandboxes` | 227399879 | held |  |
| `storm` | 47438631 | held |  |
| `crashes` | 98102860 | held |  |
| `bucket` | 67935253 | held |  |
| `zombies` | 184141442 | held |  |
| `gentle` | 676931072 | held |  |
| `single` | 254332724 | held |  |
| `moves` | 174857050 | held |  |
| `starve` | 329300449 | held |  |
| `slow-link` | 681442229 | held |  |
| `minute` | 553919311 | held |  |
| `narrow-link` | 35344732 | held |  |
| `cache` | 504575459 | held |  |
| `sick-cache` | 228351406 | held |  |
| `clocks` | 237368260 | held |  |
| `short-of-cpu` | 360352906 | **broken** | `answer-in-time` (1). A host began to starve beside 16 busy loops during an upload of 2 s. It refused that 17 s after its start, as the loops ended (bug H2). |
| `rolling` | 773498758 | held |  |
| `tight` | 190774427 | held |  |
| `collected` | 387098206 | held |  |
| `rolling-crashes` | 92301002 | held |  |
| `last-resorts` | 930646545 | held |  |
| `http2-moves` | 327459133 | held |  |
| `http2` | 180450372 | held |  |
| `long-ride-out` | 634513920 | held |  |
| `damage` | 821639417 | held |  |
| `breakages` | 20794387 | held |  |
| `retries` | 661030331 | held |  |
| `linux-damage` | 683740919 | held |  |
| `lineage` | 775964663 | held |  |
| `all-short-of-cpu` | 148940241 | held |  |
| `listings` | 476842472 | held |  |
| `imports` | 648790088 | held |  |
| `backups` | 549758641 | held |  |
| `floods` | 49354454 | held |  |

`streams-moves` has now shown nothing twice in a row, for the same reason. Its moves left no gap of 10 s, and its verdict needs a download in one. The promises that it did judge held:
`drain`, `stream-ends`, `linux-network` and `bucket-sound`. The mix has not been changed, and was not run again.

`linux` noted one failover of over 10 s, which it does not count as a breach. It followed a `kill -9` and needed a boot, and took 12 s (bug P7).

## `09b53b24`

This is the first build with format 6, the new upload path and relays. Of the 47 mixes, 31 ended and 29 held. The run was then stopped to free
its cores, so the last 16 have no verdict. The later fixes to leases and to `went_back` are not in this build.

| Mix | Seed | Verdict | What broke, and how often |
| --- | --- | --- | --- |
| `linux-gentle` | 708280976 | held |  |
| `disks` | 934974031 | held |  |
| `linux-cache` | 899013710 | held |  |
| `commands` | 897546130 | held |  |
| `saves` | 341542726 | held |  |
| `commands-moves` | 745595833 | held |  |
| `streams-moves` | 717713669 | held |  |
| `streams` | 856206800 | **broken** | `drain` (1). Requests of up to 7 s overlapped throughout a SIGTERM, which found no quiet moment in its 45 s and then cut an answer (P2). With SIGTERMs alone and the same seed, `90e4309c` held twice and this build once. Their exits took 10 to 32 s and 9 to 28 s. |
| `interruptions` | 438568198 | held |  |
| `linux` | 981920015 | held |  |
| `deadlines` | 114103150 | held |  |
| `awake` | 871480372 | held |  |
| `linux-with-backup` | 848056493 | held |  |
| `storm` | 203062577 | held |  |
| `crashes` | 550011370 | held |  |
| `bucket` | 734274746 | held |  |
| `sandboxes` | 187540252 | held |  |
| `zombies` | 448928408 | held |  |
| `gentle` | 825664838 | held |  |
| `moves` | 549024034 | held |  |
| `slow-link` | 445195408 | held |  |
| `single` | 713783370 | held |  |
| `sick-cache` | 206738463 | held |  |
| `starve` | 570566757 | held |  |
| `narrow-link` | 372816915 | held |  |
| `cache` | 39858275 | held |  |
| `clocks` | 566675464 | held |  |
| `rolling` | 769333692 | held |  |
| `short-of-cpu` | 533613114 | **broken** | `answer-in-time` (58). The three that the verdict prints were retryable refusals, after 12 to 13 s, by a host beside 16 busy loops (H2). |
| `minute` | 353461026 | held |  |
| `tight` | 876184219 | held |  |

The 125 reproductions of earlier bugs ran on the same build, on two cores each, and 122 held. `failover-with-a-boot-is-late` took 12.6 s, which is P7.
`late-delete-takes-a-new-image` and `own-commit-taken-for-a-takeover` could not be set up, because each takes the bucket from one host, which now goes
through a peer. Both held when that host was cut from its peers too.

## `4f9b157d`

Thirteen mixes were added for [the newer promises](../promises-added.md). Of 38 runs, 30 held, 5 broke and 3 showed nothing.
Up to three runs shared a pair of cores, and the computer's load average was 37 to 80. The mixes that are not listed were not run.
No run lost an acknowledged write to a volume or a saved disk, or had two writers.

| Mix | Seed | Verdict | What broke, and how often |
| --- | --- | --- | --- |
| `streams-moves` | 713531852 | held |  |
| `sandboxes` | 843450461 | held |  |
| `awake` | 220980913 | held |  |
| `lineage` | 171807559 | showed nothing | The script did not connect before a snapshot after a crash, which `e2b-crash` now requires. It does now. |
| `linux-damage` | 528646502 | held |  |
| `deadlines` | 724641442 | held |  |
| `interruptions` | 18100956 | held |  |
| `commands-moves` | 628785459 | held |  |
| `linux-with-backup` | 505244356 | **broken** | `nothing-lost` (2) and `back-only-on-crash` (1). One guest's server died three times, most likely of [P382](../bugs/P382-boot-gives-commands-too-little-memory.md). |
| `saves` | 51677203 | held |  |
| `linux-cache` | 978788458 | held |  |
| `streams` | 693642557 | held |  |
| `retries` | 938727469 | held |  |
| `breakages` | 654308773 | held |  |
| `damage` | 631924687 | held |  |
| `floods` | 279348507 | held |  |
| `imports` | 295303712 | held |  |
| `backups` | 35086928 | held |  |
| `last-resorts` | 343011308 | held |  |
| `rolling-crashes` | 146508540 | held |  |
| `in-place` | 361855401 | held |  |
| `restarts` | 397537807 | held |  |
| `zones` | 962733144 | held |  |
| `zones-long-ride-out` | 486488525 | held |  |
| `bursts-calm` | 211870710 | **broken** | N1 (2). A fork of 300 lost its slots to creates and got 502, as the API says it may. The verdict was wrong, and now allows that one case. |
| `schedules` | 549058478 | held |  |
| `bursts` | 251549490 | showed nothing | Nothing broke, but the verdict counted `deleted-stays` only when that broke. It now counts each check. |
| `projects` | 892670211 | **broken** | `usage` (7), which is W380. |
| `access` | 113703283 | **broken** | `tunnels` (23), which is W381. |
| `builds` | 909516175 | held | After a power cut and a SIGTERM, builds failed in 19.7 and 18.8 s. The mix has since been made longer, to reach its other two faults. |
| `flushes` | 3073310 | held | The oldest disk was 30 s behind. |
| `linux-restarts` | 323070937 | held |  |
| `bursts` | 67513916 | held |  |
| `tight` | 764899160 | held |  |
| `lineage` | 20228260 | held |  |
| `listings` | 381375226 | held |  |
| `http2` | 427530291 | showed nothing | Python lacked `hpack`. |
| `projects-moves` | 199884478 | **broken** | `usage` (8), `events` (1) and N5 (2), which are W380, P383 and P384. |

`selftest.py` caught 120 of 120 spoilings of the histories of `zones`, `restarts` and `in-place`. With `--selftest`, the six new programs caught 60 of 60.
The verdict on events was changed after that, to follow the guide: an exit now excuses no webhook's loss, and order is judged within an epoch.

## `9a3e77ea`

A release build, on a computer whose cores were all busy with other work.

| Mix | Runs | Verdict |
| --- | --- | --- |
| `projects`, `projects-moves`, `schedules`, `flushes`, `zombies`, `bursts`, `tight`, `collected` | 1 each | held |
| `storm` 7932513, `bucket` 669222818, `long-ride-out` 343095144 | 1 each | **Broken:** `back-only-on-crash`, by the judge's error. It took a list of checkpoints, which now needs no owner, for a sign of life. |
| `gentle` 564549365 | 1 | **Broken:** three saves got 502 after 12 s on a very slow bucket. |
| `in-place`, `rolling-crashes` | 8 each | The first five of each held. Then the load rose towards 270, and **five of six broke** `drain` or `all-answer`, two of them the limits on time too. The refusals that were read said "short of CPU". |

### A separate checker's mix of crashes, 31 times

That checker had reported `disk-flushed` in two runs of nine on `4f9b157d`. It took every epoch to begin from saved state, which is not so when a frozen host claims a
running guest again. With that mended, 29 of 31 runs held, each with about 250,000 checks. The other two records were read, and are lawful:

- **`disk-flushed`, once.** A frozen host claimed its machine again, with the same process, and lost power before any flush. The disk went back 20 s. The first mend
  had missed this, because other guests of that host were killed meanwhile. It now goes by the process, and the record holds.
- **`disk-moment`, on one machine.** A flush overlapped a request that writes two runs of pages, and saved the disk between them. After a crash the machine booted from that
  moment. The checker takes a request's writes to be one.

## Format 7, from `8b0bf024` to `1f6fff3e`

Four mixes were chosen for the gate, and run on fresh seeds, with two cores each. Builds and other tests shared those cores, and the load average was 70 to 150.
**Every run held,** and the longest took 190 s. Linux guests were emulated.

| Build | `small-crashes` | `rolling-crashes` | `projects` | `access` | Others |
| --- | --- | --- | --- | --- | --- |
| `8b0bf024`, release | 9 | 8 | 8 | 12 | |
| `7bcaa2f5` just before it landed, debug | 5 | 4 | 4 | 7 | `silent` 214206221 |
| about `d91b911f`, debug | 1 | 1 | 1 | 1 | `saves` 455426370 |
| `1f6fff3e`, debug | 3 | 3 | 1 | 1 | `silent` 332662860, `saves` 602505222, `linux` 798744137 |
| A debug build of no commit, from the work on `45797df2` | 1 | | 1 | 1 | `silent` 356734951 |

Several hundred tries before these never began, because the copy of the check that made them lacked `rig.py`. The other mixes were not run.

- **The judge now knows `set-aside`.** In the first run of `silent`, 23 guests had to become checkpoints and did, and 15 epochs began from one. `selftest.py` caught 42 of 42 spoilings of that history.
  It does not demand that a guest which nobody has seen is restored by itself.
- **Two checks had stopped in silence.** `GET /v1/hosts?limit=` now gets 400, so `slot-limit` and the hosts' counts went unjudged. The call is mended, and any 400 from the API is a breach in `run.py`.
  Only the last two runs of each of its two mixes, the second of `silent` and the last row have that change.

### Records at peak

| Build | Load | Result |
| --- | --- | --- |
| `7bcaa2f5`, `1f6fff3e` | A separate checker's probes on six hosts, at about 380 requests a second, through 27 and 30 crashes and moves and a wipe | All 355,608 and 360,734 checks held. |
| `8b0bf024` | Its mix `moves` | All 365,770 checks held. |
| `8b0bf024` | Its mix `tight` | **Two reports** of `idempotency`. Each is a fork that got 507 while a try with the same key was under way, and then got 201. That is lawful, and the guide now says so. |
| `8b0bf024` | `scripts/bench --parents 6 --heap-mb 16`, with a kill, the loss of a zone and half of a rolling restart, which was ended by hand | None of 12,866 answers was wrong. 21 times a machine went back, each after its own host's crash and by under 8 s. 9,983 calls went unserved, as the fleet stayed swamped (P1860, P1861). |
| `1f6fff3e` | The same, with a kill | None of 5,289 answers was wrong. Four of the killed host's machines went back, by under 2 s. 48 calls went unserved. |

A second judge, which was told nothing of the faults, checked the benchmark's records. On the first, the benchmark's own judge reported three wrong digests, by its own error: it guessed what one crash had lost
from the answers before the next crash alone. It now goes by all later answers.

The separate checker had two faults, and both were mended.

- It allowed 12 s after a wipe. It now adds what `--ride-out-s` has above its default, only where every host died at once. That ends the 19 reports of `all-answer` that it gave on this run of `tight`.
- It found the write before a new epoch by the time of its answer. It now takes the last of the earlier epoch. With one answer delayed in a record, it used to report `disk-flushed`, and no longer does. It still catches seven planted losses of seven.

The report on `idle-sleep` in [the closing check](closing-check.md) did not recur in 229 checks. It came again in `small-crashes` with the seed 935602512, and was traced to [P2140](../bugs/P2140-status-of-a-moving-machine.md). A guess that moves or restores start the idle timeout again was tried, and is wrong: they leave the machine asleep.

## The gate's four mixes, on a busy computer

These ran two at a time on three cores, beside other tests. The first six or so were of a debug build of `2f1ae9bf`, and the rest had the fix of P2140. **All held.**

| Mix | Seeds |
| --- | --- |
| `projects` | 635219891, 842717545, 979283150, 809947462, 311598345, 33420416 |
| `rolling-crashes` | 895511886, 149156466, 433242594, 932327007, 862975663, 935468511, 614193840 |
| `access` | 492605070, 395516243, 978113330, 146901857, 806085641, 630399943 |
| `small-crashes` | 351731022, 102735847, 267970, 61018499, 978823837, 520226343, 592602098 |

A copy of the check that asks for every status each 30 ms ran `small-crashes` with the seed 935602512 four times. One of the two runs before the fix showed P2140, and neither of the two after it.

## The scheduler, the guests' limit, paced moves and the ride-out across zones

These were debug builds, with emulated guests, at a load average of 50 to 150. A run had two cores, or shared three with another.
**No run broke a promise but `schedules`, by the check's error.** The later fixes to the guests' limit, moves, commands and slow hosts were in neither build.

| Build | Mix and seed | Verdict |
| --- | --- | --- |
| `8bb18f86` | `projects` 835071043, `rolling-crashes` 531017107, `small-crashes` 665870829, `access` 717059915 | held |
| `8bb18f86` | `zones` 171394371 | It held with the mended judge. The old one reports `failover` 96 times, all after the closing loss of every host. |
| `8bb18f86` | `zones-outage` 825674114, which is new | held, with 2,015 checks of `ride-out` |
| The debug build from before this work | `zones-outage` 5, for 40 s | **Broken,** as it must be with the short ride-out: 272 checks of 459 |
| `9b4f3128` | `schedules` 253647488 | **Broken** ten times. Scheduled wakes came 59 s after the loss of every zone, which is the longer ride-out and 20 s. The record holds now that the check allows that. |
| `9b4f3128` | `bucket` 585505253, `gentle` 509237700, `moves` 917676353, `storm` 38297874 | held |
| `9b4f3128` | `linux` 61198408, `linux-restarts` 329486612, `saves` 209383111, `execs-moves` 28725124, `streams-moves` 36838578 | held |
| `51536816` to `9b4f3128` | `rolling` 11, with each host on the old release until its first restart | held, with 20,227 requests. The format rose to 7. |

The mended checks still catch 45 spoilings of 45 in the record of `zones`, and three of three in that of `schedules`.

### At peak

Both runs were `scripts/bench --parents 6 --heap-mb 16` on `9b4f3128`, with a core for each host, which other work shared.

| Fault | Result |
| --- | --- |
| `kill` | None of 5,066 answers was wrong. Two calls of 714 went unserved. **The fleet was not usual again within 60 s,** and after 30 s its hosts were 55 to 100% busy. With no fault, p99 was already 4.9 s. |
| `roll`, at 25 calls a second and 50% CPU | **It showed nothing.** A limit of six minutes ended it during the sixth host's exit, before its answers were judged. The first five exits took 15 to 32 s each. |

### What Linux servers saw, beside what their clients got

Four Python servers, two of them with one thread, wrote down each POST. Three slept after 150 or 400 ms. Their clients sent single requests at about that gap, bursts of up to 200 and long polls, and some gave up after 0.3 or 2 s.
In all three runs no request ran twice, no refused one ran, no epoch went back, and only a killed host lost an answered one or broke a request off. The program is not in the repository.

| Build | Faults | Requests | Refused as `overloaded` | Handled over 10.5 s after it was sent |
| --- | --- | --- | --- | --- |
| `51536816` | a SIGTERM and a kill | 1,477 | 0 | 59, which had waited inside the guest |
| `8bb18f86` | two SIGTERMs, moves, an outage of 28 s, a drain and a kill | 3,768 | 283 | 0 |
| `51536816` to `9b4f3128` | two rolling restarts, of which the first upgraded | 2,437 | 46, none of them during a restart | 0 |

Two of the four calls of `move` got 502, and one of those machines had come straight back to its host. That is [P2180](../bugs/P2180-moved-machine-comes-back.md). After the upgrade only the old release's `fsck` was run, and failed, as it must on format 7.
