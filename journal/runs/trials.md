# Trials

Every run of `roost trial` that was made along with its checker, separately and without sight of the hosts' code. Failed runs are here too. No
seed was run twice. All ran on a shared 32-core machine whose load average was between 15 and over 100, often several at
once. They are release builds, except those of `scripts/trials`. From 1317c1c on, the build had the `sabotage` feature, with no
safeguard taken out unless the table says so. Runs before 399f949 had no `roost fsck`.

*Scale* is the share of the reference load's machines and requests per host. To repeat a run:
`roost trial --scenario NAME --seed SEED --scale SCALE`. A seed gives the same faults only on the same commit.

| commit | scenario | seed | scale | requests | verdict |
| --- | --- | --- | --- | --- | --- |
| c92d357 | mixed: kill, pause, terminate | 2446346621 | 0.2 | 19,484 | held |
| c92d357 | two-rescuers | 2329606763 | 0.2 | 2,888 | cut short (1) |
| c92d357 | partition | 3041045699 | 0.2 | 3,440 | cut short (1) |
| c92d357 | late-writes | 4176282069 | 0.2 | 15,292 | held |
| c92d357 | rolling-restart | 3189371451 | 0.2 | 18,016 | held |
| c92d357 | mixed: no partitions (1) | 3100820502 | 0.3 | 54,329 | held; two wrong 507s went unnoticed (3) |
| c92d357 | mixed: no partitions (1) | 3722010147 | 0.3 | 83,502 | held |
| c92d357 | stale-owner | 2153028004 | 0.2 | 10,081 | held |
| c92d357 | bucket-outage | 4018468481 | 0.2 | 21,372 | held |
| 1317c1c | two-rescuers | 2746276595 | 0.2 | 15,056 | held |
| 1317c1c | partition | 4006344645 | 0.2 | 23,106 | **minority** (2) |
| 1317c1c | mixed | 2927295186 | 0.3 | 92,894 | **idempotency** (3) |
| 1317c1c | half-stampede | 322776862 | 1 | 13,316 | held |
| 399f949 | half-stampede | 3864323999 | 1 | 13,500 | held |
| 399f949 | partition | 4190131104 | 0.2 | 23,080 | held |
| 399f949 | mixed | 2487819228 | 0.5 | 121,102 | **idempotency** (3), **suspend-sleeps** (2, 4) |
| 399f949 | mixed | 484142086 | 0.3 | 99,993 | **idempotency** (3) |
| 399f949 | stampede | 1464925716 | 1 | 14,653 | **stampede** (6) |
| 399f949 | failover | 3513951870 | 1 | 74,055 | held |
| 363167d | mixed: split-even, cache-full, kill; not root | 1763465 | 0.1 | 3,502 | cut short (1) |
| 363167d | given addresses, 20 s, no fault |  | 0.1 | 9,130 | held |
| 363167d | unflushed | 1477514254 | 0.2 | 32,438 | held |
| 363167d | mixed | 1511811170 | 0.3 | 99,778 | **slots** (3), **suspend-sleeps** (4) |
| 363167d | mixed: 2 rounds | 1836023266 | 0.2 | 144,983 | **slots**, **idempotency** (3) |
| 04f4678 | mixed: split-even, cache-full, kill; not root | 3509823622 | 0.1 | 11,059 | held |
| 04f4678 | unflushed | 2134427062 | 0.2 | 30,353 | held |
| 04f4678 | mixed: stutter, flaky-links, big-writes-fail, terminate, drain, kill-guests; 3 rounds | 1305527030 | 0.2 | 66,968 | **private** (5) |
| 960b294 | mixed | 700509554 | 0.2 | 62,694 | **private** (5) |
| 960b294 | mixed | 2392561025 | 0.3 | 110,302 | **failover**, **answer-in-time** (7), **private** (5), **suspend-sleeps** (4) |
| 960b294 | busy-cpus: 20 minutes on 4 cores, 8 spinning threads | 1071348246 | 0.4 | 298,827 | held |
| 960b294 | crash-after-ack (`scripts/trials`) | 1433598112 | 0.2 | 9,948 | held |
| 960b294 | late-writes (`scripts/trials`) | 525670947 | 0.2 | 17,042 | **private** (5) |
| 960b294 | mixed (`scripts/trials`) | 224227535 | 0.2 | 71,511 | held |
| 960b294 | partition (`scripts/trials`) | 967130699 | 0.2 | 21,106 | held |
| 960b294 | rolling-restart (`scripts/trials`) | 673620693 | 0.2 | 18,627 | held |
| 960b294 | stale-owner (`scripts/trials`) | 1080549141 | 0.2 | 8,646 | held |
| 960b294 | two-rescuers (`scripts/trials`) | 2593882738 | 0.2 | 16,796 | held |
| 960b294 | unflushed (`scripts/trials`) | 1640800074 | 0.2 | 25,060 | held |
| 494b249 | mixed: drain, terminate, stutter, bucket-throttle; 4 rounds | 1438441101 | 0.2 | 52,107 | **private** (5) |
| 494b249 | mixed | 93912059 | 0.3 | 105,022 | **private** (5) |
| 1b1c256 | late-writes | 288151001 | 0.2 | 20,228 | held |
| 1b1c256 | mixed | 1344652720 | 0.3 | 96,710 | held |
| 1b1c256 | mixed | 1600369509 | 1 | 210,870 | held |
| 1b1c256 | bucket-outage | 42282 | 0.5 | 48,624 | held |
| 1b1c256 | rolling-restart | 3208468249 | 0.5 | 32,755 | held |
| 1b1c256 | mixed: kill-fleet; 6 rounds | 545050055 | 0.3 | 53,635 | held |
| 1b1c256 | failover | 225249322 | 1 | 81,082 | held |
| 1b1c256 | stampede | 3381427391 | 1 | 14,648 | held |

1. **Bugs in the trial.** Its rehearsal of namespaces always failed, so the first runs had no partitions and no full
   cache; they said so. Later, shrinking a cache failed in a user namespace.
2. **A check was wrong,** and was corrected: see [checking-records.md](../decisions/checking-records.md).
3. **A host that was cut from the bucket called the fleet full:** 507, final, with thousands of slots free. Fixed in
   ea8e327, and not seen since.
4. **A move undid a suspend.** The new host started the guest after a suspend had put it to sleep. Fixed in 494b249, and not
   seen since.
5. **A request without a token got 503 instead of 401** from a host that was not ready. Fixed before 1b1c256, but only in part: see (8).
6. **A miss.** Other machines' warm wakes had a p99 of 3.1 ms before the stampede and 28.3 ms during it; twice is allowed.
   The later run, after hosts began to limit how many guests start at once, had 5.5 and 10.1 ms. That is one pass, by a
   small margin, from a p99 of some 330 wakes on a busy machine. It does not settle the matter.
7. **A miss, not explained.** All six hosts were killed and wiped. 10.5 s after the first was back, 62 machines that had been asked
   for had not answered, and one request took 10.56 s. The load average was about 100 or more, so the cause may be the CPUs,
   but that was not shown. Six such kills in one later run, as busy, all held.

No run of a whole build lost an acknowledged write, gave wrong bytes, or was answered by a stale owner.

## With a safeguard taken out

| commit | without | scenario | seed | reported broken |
| --- | --- | --- | --- | --- |
| 1317c1c | lease-check | stale-owner | 552568316 | epoch-order, volume-durable |
| 1317c1c | fence | late-writes | 1365236686 | unique-attachment |
| 1317c1c | durable-ack | crash-after-ack | 3522742831 | volume-durable, memory-with-disks |
| 399f949 | fence | late-writes | 3624286081 | one-host, nothing-lost, unique-name, unique-attachment, bucket-sound |
| 1b1c256 | durable-ack | crash-after-ack | 3521061547 | volume-durable, memory-with-disks |
| 1b1c256 | lease-check | stale-owner | 3735868006 | epoch-order, volume-durable, if-epoch |
| 1b1c256 | fence | late-writes | 4118065462 | unique-name, unique-attachment, all-answer, bucket-sound |
| 960b294 | durable-ack | crash-after-ack | 4007646998 | volume-durable, memory-with-disks |
| 960b294 | fence | late-writes | 1677416525 | epoch-order, back-only-on-crash, private, unique-attachment, all-answer, bucket-sound |
| 960b294 | lease-check | stale-owner | 3415734646 | epoch-order |

## Figures

| what | limit | measured |
| --- | --- | --- |
| kill -9 to the answer, 8 hosts at the reference load, 205 machines over 3 kills | p99 5 s, no later request refused | p50 2.98 s, p99 3.44 s; again, 2.96 s and 3.28 s. None refused |
| 1,023 machines asked for at once, 1,000 bucket calls a second | served or retryable | all served, in 8.2 s; again, 8.1 s. No survivor's machine changed epoch |
| bytes read to rescue a machine that holds 1 MiB and is not asked for | no more than its page map | 2,030 |
| service back after 60 s without the bucket | 3 s | 0.99 s (killed, scale 0.2); 2.29 s (paused, scale 0.5) |
| replicas agree after a partition heals | 10 s | at most 0.11 s, in the two runs whose figures were kept |
| takeovers with the CPUs oversubscribed | none in an hour | none in 20 minutes at scale 0.4; none in an hour (cd74475, seed 2553657618: 8 hosts at scale 0.2 and 4 spinning threads, all on 2 cores; 437,533 requests) |

## The closing check

This check was made separately, without sight of the hosts' code, and from a list of promises that was made afresh. Release builds,
with fresh seeds; three that failed were run again after the fix. Up to five ran at once on the shared 32-core machine, at a load average of 6 to 120. These
runs also have a client that makes, tries and revokes machine tokens. The first three tried that client out, before it was committed.

| commit | scenario | seed | scale | requests | verdict |
| --- | --- | --- | --- | --- | --- |
| 8e8585a | rolling-restart | 2385218333 | 0.2 | 20,313 | held |
| 8e8585a | late-writes | 3655886465 | 0.2 | 20,589 | held |
| 8e8585a | mixed | 104154605 | 0.2 | 91,591 | held |
| 69b7700 | mixed | 740762298 | 0.2 | 77,540 | **private** (8) |
| 69b7700 | mixed | 4149576471 | 0.2 | 92,559 | held |
| 69b7700 | mixed | 682454390 | 0.2 | 76,775 | held |
| 69b7700 | mixed | 1148122622 | 0.2 | 84,735 | **private** (8) |
| 69b7700 | mixed | 3439332121 | 0.2 | 77,991 | held |
| 69b7700 | mixed | 769107649 | 0.2 | 93,142 | held |
| 69b7700 | mixed | 2575397908 | 0.2 | 107,969 | held |
| 69b7700 | mixed | 242188277 | 0.2 | 92,978 | held |
| 69b7700 | mixed | 867062943 | 0.2 | 75,469 | held |
| 69b7700 | mixed | 2677667767 | 0.2 | 72,775 | held |
| 69b7700 | given addresses: six machines, with power cuts | | 0.5 | 112,974 | **private** (8); the checker died (9) |
| 5f8fd8e | stampede | 405160725 | 1 | 14,598 | **stampede** (10) |
| 5f8fd8e | failover | 2496508545 | 1 | 80,671 | held: 194 machines, p50 2.82 s, p99 3.12 s |
| 5f8fd8e | mixed | 2395449651 | 0.2 | 85,869 | held |
| 5f8fd8e | mixed | 916253528 | 0.2 | 104,286 | held |
| 5f8fd8e | mixed | 3669349990 | 0.2 | 77,023 | held |
| 5f8fd8e | mixed | 1894783306 | 0.2 | 93,771 | **private** (8) |
| 5f8fd8e | mixed | 3605966282 | 0.2 | 102,311 | held |
| bdb3c8a | mixed: again, after the fix | 740762298 | 0.2 | 78,051 | held |
| bdb3c8a | mixed: again, after the fix | 1148122622 | 0.2 | 83,588 | held |
| bdb3c8a | mixed | 2435873061 | 0.2 | 99,560 | held |
| bdb3c8a | mixed | 734272966 | 0.2 | 89,249 | held |
| bdb3c8a | mixed | 2204851172 | 0.2 | 94,892 | held |
| bdb3c8a | mixed: again, after the fix | 1894783306 | 0.2 | 94,686 | held |
| bdb3c8a | mixed | 3918410400 | 0.2 | 111,780 | held |
| bdb3c8a | mixed | 69326427 | 0.2 | 89,180 | held |
| bdb3c8a | mixed | 2351532849 | 0.2 | 85,168 | held |
| bdb3c8a | mixed | 3143955512 | 0.2 | 86,452 | held |
| bdb3c8a | mixed | 2882343223 | 0.2 | 98,782 | held |
| bdb3c8a | mixed | 1901716960 | 0.2 | 91,240 | held |
| bdb3c8a | mixed | 3023375933 | 0.2 | 108,766 | held |
| bdb3c8a | mixed | 743214751 | 0.2 | 126,027 | held |
| bdb3c8a | mixed | 1983733059 | 0.2 | 74,574 | held |
| bdb3c8a | mixed | 2747153992 | 0.2 | 90,840 | held |
| bdb3c8a | mixed | 959969177 | 0.2 | 95,937 | held |
| e36c1c5 | mixed | 3439082273 | 0.2 | 97,664 | held |
| e36c1c5 | mixed | 2788246445 | 0.2 | 87,161 | held |
| e36c1c5 | mixed | 3063029685 | 0.2 | 90,551 | held |
| e36c1c5 | mixed | 3878474431 | 0.2 | 84,172 | held |
| e36c1c5 | mixed | 833785102 | 0.2 | 87,496 | held |

The last twelve were not part of the separate check, but had the same checker. e36c1c5 is the last change to the system.

8. **A request without a token got 503 instead of 401 again,** in four runs. The host was starting, or had stalled and not
   caught up; the fix of (5) covered neither. No guest answered such a request. Fixed in bdb3c8a, and not seen in the 22 runs since.
   The power cuts were not repeated on that build.
9. **A bug in the checker.** With the faults unknown, a lost request stays in doubt for the whole run. The checker was killed
   on its 16 GiB machine, and a bound on such doubts cured it. Now it gives up on such a witness, and names it: 18 machines in this record.
   With the faults written into the record, as [promises.md](../../docs/promises.md) advises, it replayed them all, and that is the verdict above.
10. **A miss,** on a nearly quiet machine. Other machines' warm wakes had a p99 of 2.06 ms before the stampede and 4.39 ms
    during it: 2.13 times, where twice is allowed. All 1,007 machines were served, in 8.1 s, and no survivor lost one. That makes two misses in three runs.

**The power cuts.** Six virtual machines of 4 cores: a client, `roost bucket`, and four hosts. A cut killed a machine's programs without
closing their connections, and dropped what they had written and not synced. In 225 s of load a single host lost power three times, the bucket
twice, and the bucket and all hosts together twice. One host was also cut off from the rest and from the bucket for 14 s, and the hosts
were split two against two for as long. Hosts came back on whatever was left of their caches. No acknowledged write was lost, in
16,312 observations of volumes, and `roost fsck` found 1,014 machines sound. No 4 KiB block was ever half written, and the kernels
did not restart, so this is gentler than pulling a plug.

## With PUTs, WebSockets, HTTPS and Linux

This check too was made separately, without sight of the hosts' code, while that code was being changed. Release builds at scale 0.2, each with a
fresh seed, and none run twice. *Load* is the shared 32-core machine's load average, at the start or the end, whichever was higher.
Builds before 07e5af7 have the old clients and faults.

| commit | scenario | seed | requests | load | verdict |
| --- | --- | --- | --- | --- | --- |
| 56ce428 | mixed | 3154519114 | 88,556 | 95 | held |
| 56ce428 | mixed | 1953635441 | 83,107 | 95 | held |
| 07e5af7, before it landed | stale-owner, without the lease check | 618538773 | 12,726 | 93 | broken, as expected: epoch-order, stream-fenced, volume-durable |
| aff1620 | mixed | 2534117705 | 84,915 | 93 | held |
| 07e5af7, before it landed | rolling-restart | 1093766332 | 26,806 | 112 | held |
| 07e5af7, before it landed | late-writes | 521290742 | 26,271 | 112 | held |
| 07e5af7, before it landed | linux | 2793056780 | 48,477 | 113 | **failover** (12) |
| 1d70d97 | mixed | 3824338718 | 80,066 | 104 | held |
| 07e5af7, before it landed | mixed | 2938355269 | 126,134 | 102 | held |
| 9d80c34 | mixed | 3186525291 | 91,248 | 104 | held |
| 69dca28 | unflushed | 3416795224 | 30,527 | 103 | held |
| 09e7248 | rolling-restart | 1510626921 | 26,281 | 116 | held |
| 09e7248 | crash-after-ack | 4065618276 | 15,892 | 116 | held |
| 69dca28 | mixed | 327682771 | 67,938 | 98 | held |
| 09e7248 | partition | 2674231435 | 27,858 | 126 | **minority** (11) |
| 09e7248 | mixed: deaths and stalls, 2 rounds | 1290887366 | 108,056 | 126 | held |
| 09e7248 | mixed | 2590199232 | 130,773 | 98 | held |
| a65a69c | late-writes | 1585514145 | 26,102 | 68 | held |
| 66811ca | bucket-outage | 4001932193 | 28,316 | 79 | **bucket-outage** (13) |
| 86ba7bd | stale-owner | 688853885 | 12,168 | 80 | held |
| 86ba7bd | two-rescuers | 2155934176 | 27,232 | 103 | held |
| a65a69c | mixed | 2142109580 | 128,876 | 103 | held |
| 86ba7bd | partition | 3692966004 | 35,260 | 103 | held |
| e3647dc | late-writes | 4279606651 | 26,036 | 227 | held |
| e3647dc | two-rescuers | 2979633171 | 22,009 | 282 | held |
| 86ba7bd | mixed | 457411073 | 122,148 | 282 | held |
| ca685da | rolling-restart | 4115165248 | 26,283 | 282 | held |
| ca685da | mixed: guests, caches and moves, 2 rounds | 2918975395 | 83,358 | 171 | held |
| ca685da | mixed | 4288692285 | 125,637 | 282 | held |
| ca685da | bucket-outage | 3978099452 | 26,545 | 181 | **bucket-outage** (14) |
| ca685da | linux | 500008687 | 51,607 | 134 | **failover** (12) |
| ae4c504 | mixed: deaths and stalls, 2 rounds | 2780331533 | 111,766 | 181 | held |
| ae4c504 | mixed | 3349665140 | 122,442 | 162 | held |
| e72177b | unflushed | 2720609310 | 39,501 | 108 | held |
| e72177b | crash-after-ack | 2404850473 | 15,838 | 145 | held |
| 0a22e01 | stale-owner | 3665603748 | 12,277 | 145 | held |
| e72177b | mixed | 979586980 | 153,165 | 81 | held |
| 0a22e01 | mixed: deaths and stalls, 2 rounds | 3797643391 | 105,075 | 133 | held |
| dde812c | crash-after-ack | 500983487 | 15,962 | 80 | held |
| dde812c | stale-owner | 1594724952 | 12,411 | 87 | held |
| dde812c | mixed: guests, caches and moves, 2 rounds | 59190106 | 83,109 | 118 | held |
| 96f2fcb | late-writes | 2373861208 | 25,955 | 140 | held |
| dde812c | mixed | 1087685487 | 160,718 | 133 | held |
| 31765a5 | partition | 1591806778 | 35,507 | 140 | held |
| 31765a5 | rolling-restart | 3489138783 | 26,216 | 117 | held |
| 3540ba5 | bucket-outage | 4073617973 | 27,851 | 106 | held |
| 31765a5 | mixed | 3393917261 | 144,812 | 133 | held |
| 3540ba5 | unflushed | 2192595116 | 38,538 | 76 | held |
| 8d52bee | two-rescuers | 1020529484 | 27,329 | 76 | held |
| 8d52bee | late-writes | 1725395499 | 26,322 | 66 | held |
| 3540ba5 | mixed | 1097118006 | 125,288 | 82 | held |
| 8d52bee | mixed: deaths and stalls, 2 rounds | 1793471426 | 96,387 | 66 | held |
| 6bb210e | two-rescuers | 2842835597 | 21,888 | 99 | held |
| 8d52bee | mixed | 3464599136 | 136,578 | 117 | held |
| 6bb210e | mixed: guests, caches and moves, 2 rounds | 1118318852 | 80,605 | 132 | held |
| 68f8921 | crash-after-ack | 2784586891 | 16,324 | 132 | held |
| 68f8921 | rolling-restart | 131082248 | 26,747 | 110 | held |
| 68f8921 | partition | 3017609574 | 35,187 | 119 | held |
| 68f8921 | mixed | 1156966405 | 115,646 | 119 | held |
| 68f8921 | bucket-outage | 3054428609 | 28,074 | 119 | held |
| 3d57b6b | stale-owner | 230352981 | 12,518 | 103 | held |
| 3d57b6b | unflushed | 3292374461 | 38,858 | 78 | held |
| 3d57b6b | stale-owner | 510860922 | 12,867 | 79 | held |
| 68f8921 | mixed | 1098704963 | 139,343 | 119 | held |
| 3d57b6b | crash-after-ack | 2948901779 | 16,075 | 83 | held |
| 8aae041 | unflushed | 817640524 | 40,579 | 83 | held |
| 3d57b6b | mixed | 351449339 |  | 93 | stopped by hand after 104 s, for want of time; not judged |

11. **The trial was wrong.** The new fleet was uneven by chance, from 75 machines on one host to 125 on another. The moves that
    evened it out were counted as takeovers; the hosts' logs show that each was a handover. No condition was changed. The four scenarios that count
    new epochs now wait until no owner has changed for 12 s. So the even split no longer begins while a fleet is still evening itself out.
12. **A miss.** Linux machines that had to boot answered 11.3 to 14.9 s after their host died: three in the first run, two in the second. They
    were emulated, on an overloaded machine. Every other promise held for them.
13. **A miss.** Service was back 3.19 s after the bucket, where 3 s is allowed. All requests but one were served within 1.5 s. That one waited for
    an overdue flush of its root disk, which was not tried again until the owner's next look, every 4 s.
14. **A miss,** at 3.11 s. Hundreds of requests were as late, on every host, so the cause may be the CPUs. That was not shown.

`scripts/trials` was run once, on 68f8921, with a debug build. The eight runs that must hold did (seeds 122114841, 3737849002, 2240893621,
3391078245, 1240980114, 2182210407, 1625498697 and 1326009780, in the script's order), and so did `rolling-restart` on two cores (3231314396). The three
without a safeguard broke as they should (1125227737, 563575555, 530421645).

**One of those three also broke `delivery`, and that was a real bug.** The head of a `PUT` reached its guest, and a partition held up the
rest of its body. The client got 502. TCP brought the rest 26 s late, and the guest wrote it over a newer, acknowledged `PUT`. The owner was healthy
throughout, so the missing safeguard played no part; an end-to-end test shows the same on a whole build. None of the runs in the table met it, and a trial with `--expect`
passes whatever else is broken, so it was found only by reading the verdict.

One `stampede` was run outside this check, on 12281ec and a quiet machine; its seed was not kept. It was **a miss**: other machines' warm wakes went from
a p99 of 3.1 ms to 8.9 ms, where twice is allowed. All 1,010 machines were served.

## The closing check, again

This check was made separately, without sight of the hosts' code. The list of promises was made afresh, and then compared. Release builds and fresh
seeds, none run twice, up to eight at once on the shared 32-core machine. **b151e4b is the last change to the hosts;** cd9ee55 and 1a29167
change only the trial. The runs of 1a29167 were built just before it landed, from the same sources. The run of `scripts/trials` was not part of the separate check.

| commit | scenario | seed | scale | requests | load | verdict |
| --- | --- | --- | --- | --- | --- | --- |
| bd9f8a3 | linux | 1875167663 | 0.2 | 44,051 | 76 | held |
| bd9f8a3 | mixed | 3223626322 | 0.2 | 126,754 | 76 | held |
| bd9f8a3 | mixed | 2798715487 | 0.2 | 128,609 | 76 | held |
| bd9f8a3 | mixed | 3261030218 | 0.2 | 153,935 | 76 | held |
| 876dec5 | mixed | 3722560236 | 0.2 | 118,493 | 72 | **guests-die** (15) |
| 876dec5 | mixed | 2621109311 | 0.2 | 127,255 | 69 | held |
| 876dec5 | mixed | 480109917 | 0.2 | 143,520 | 67 | held |
| 876dec5 | mixed | 3519505884 | 0.2 | 148,656 | 63 | held |
| 876dec5 | mixed | 3855164339 | 0.2 | 121,071 | 19 | held |
| 876dec5 | mixed | 2267711589 | 0.2 | 159,613 | 13 | held |
| 876dec5 | mixed | 2485961880 | 0.2 | 166,248 | 14 | held |
| 876dec5 | mixed | 1102975233 | 0.2 | 148,760 | 21 | held |
| 876dec5 | mixed | 2788379488 | 0.2 | 136,758 | 13 | **guests-die** (16) |
| 876dec5 | mixed | 2866180306 | 0.2 | 141,686 | 8 | held |
| 876dec5 | mixed | 2645445056 | 0.2 | 127,457 | 10 | held |
| 876dec5 | mixed | 2497119537 | 0.2 | 126,014 | 10 | held |
| 876dec5 | bucket-outage | 1744649411 | 0.2 | 28,002 | 6 | held: back in 0.73 s |
| 876dec5 | linux | 610863749 | 0.2 | 51,962 | 6 | held |
| 876dec5 | failover | 2608916147 | 1 | 80,849 | 10 | held: 201 machines, p50 2.81 s, p99 3.05 s |
| 876dec5 | stampede | 1557725183 | 1 | 14,911 | 10 | held: others' p99 from 2.24 to 2.81 ms |
| 876dec5 | partition (`scripts/trials`, a debug build) | 3902197336 | 0.2 | 42,170 | | **minority** (17) |
| 876dec5 | given addresses: six machines, with power cuts | | 0.5 | 251,776 | | held |
| cd9ee55 | mixed | 1693973401 | 0.2 | 135,135 | 13 | held |
| cd9ee55 | mixed | 3472316687 | 0.2 | 139,475 | 13 | held |
| cd9ee55 | mixed | 3140092112 | 0.2 | 149,461 | 13 | held |
| cd9ee55 | mixed | 2367783780 | 0.2 | 137,562 | 13 | held |
| cd9ee55 | mixed: kill, kill-and-stop-children; 12 rounds | 647341591 | 0.2 | 183,714 | 36 | held |
| cd9ee55 | mixed | 4025240068 | 0.2 | 177,798 | 28 | held |
| cd9ee55 | mixed | 2775127158 | 0.2 | 134,578 | 17 | held |
| cd9ee55 | mixed | 1282430752 | 0.2 | 136,971 | 17 | held |
| cd9ee55 | mixed | 1623179834 | 0.2 | 147,769 | 17 | held |
| cd9ee55 | mixed | 1839898909 | 0.2 | 151,965 | 17 | held |
| cd9ee55 | mixed | 1932421739 | 0.2 | 165,032 | 13 | held |
| cd9ee55 | mixed | 2417883329 | 0.2 | 152,191 | 28 | held |
| cd9ee55 | given addresses: six machines, with power cuts | | 0.5 | 248,568 | | held |
| 1a29167 | partition | 2150766348 | 0.2 | 35,617 | 29 | held |
| 1a29167 | partition | 3104019622 | 0.2 | 35,783 | 29 | held |
| 1a29167 | bucket-outage | 44178395 | 0.2 | 28,508 | 10 | held: back in 2.26 s |
| 1a29167 | failover | 2113488162 | 1 | 80,599 | 10 | held: 199 machines, p50 2.83 s, p99 3.09 s |
| 1a29167 | linux | 2582451574 | 0.2 | 37,690 | 8 | held |
| 1a29167 | stampede | 2207614954 | 1 | 14,750 | 45 | held: others' p99 from 2.72 to 3.09 ms |

15. **The trial was wrong.** It asked whether a killed host's guest lived by its process id, and this machine gave out all 32,768 ids about once a minute.
    The record shows id 4204 as that guest until the kill at 182.8 s, and as a new guest of another host from 188.1 s. Since cd9ee55 the trial asks a descriptor of the process.
16. **Probably the same, but not shown.** Two ids were in use 5 s after the same fault, `kill-and-stop-children`. Ids next to both were given out
    during those 5 s, but no record names who had these two. With the exact check that fault came 23 times, and nothing lived on.
17. **The trial was wrong.** One second into the even split, an owner handed a machine to a host on its own side, with its memory. No lease was lost in that split.
    [reviews.md](../reviews.md) has the verdict on the check that replaced it.

**The power cuts** were made as [before](#the-closing-check), with the same schedule in both runs. In 315 s of load a single host lost power five times, the bucket twice, and the
bucket and all hosts together twice. One of the five fell silent to its peers, and one came in the middle of a split. One host was also cut off from the rest and from the bucket
for 14 s, and the hosts were split two against two for 14 and for 20 s. With the faults unknown, the checker saw nothing broken but gave up on 11 and 20 machines. With them written into the record,
each widened by 0.1 s for the clocks, it replayed all, and those are the verdicts above. Each run has 129,000 observations of volumes, and `roost fsck` found 1,076 and 1,056 machines sound.
The hosts' exits were not watched, so `host-survives` and `guests-die` were not put to the test there.

**What this does not show.** These fleets have 4 to 8 hosts. With 400, `answer-in-time` and `failover` were [missed](scale.md), and those runs were not repeated on this build.
The three `linux` runs were on a calmer machine than those of (12), and nothing was done about that miss.

## The last closing check

This check was made separately, without sight of the hosts' code. The list of promises was made afresh, and then compared. That added two
promises to the checker and widened two: see [checking-records.md](../decisions/checking-records.md). Release builds and fresh seeds, none run twice, up to seven
at once on the shared 32-core machine. 29a281d was meant to be the last change to the system. The run with 400 hosts led to two more, so the check was repeated on **2ff2365, the last.**

| commit | scenario | seed | scale | requests | load | verdict |
| --- | --- | --- | --- | --- | --- | --- |
| 45f1ca5, before it landed | mixed | 2286389809 | 0.2 | 147,498 | | held |
| 45f1ca5, before it landed | mixed | 3499257109 | 0.2 | 159,414 | | held |
| 45f1ca5 | given addresses: seven machines, with power cuts | | 0.4 | 188,291 | | held |
| 9ac8b9a | mixed: 20 hosts; nine kinds of death, stall and split, 2 rounds | 1797096317 | 0.04 | 249,252 | 59 | held |
| 59e86dd | partition | 3946481623 | 0.2 | 35,579 | 94 | held |
| 59e86dd | rolling-restart | 2188655660 | 0.2 | 26,399 | 87 | held |
| 59e86dd | mixed | 3336183562 | 0.2 | 115,213 | 94 | held |
| 59e86dd | mixed | 3816863212 | 0.2 | 155,851 | 94 | held |
| 469ec4c | bucket-outage | 2565545313 | 0.2 | 28,046 | 37 | held |
| 469ec4c | linux | 860116618 | 0.2 | 44,566 | 37 | held |
| 469ec4c | two-rescuers | 2638969500 | 0.2 | 27,534 | 23 | held |
| 29a281d | mixed | 3880177609 | 0.2 | 153,417 | 28 | held |
| 29a281d | mixed | 2679180035 | 0.2 | 129,797 | 28 | held |
| 29a281d | mixed | 2117887147 | 0.2 | 134,757 | 30 | held |
| 29a281d | mixed | 3639855922 | 0.2 | 122,127 | 31 | held |
| 29a281d | mixed | 2067384488 | 0.2 | 135,394 | 28 | held |
| 29a281d | mixed | 306663441 | 0.2 | 122,736 | 32 | held |
| 29a281d | mixed | 48443281 | 0.2 | 122,879 | 30 | held |
| 29a281d | mixed | 2093861453 | 0.2 | 142,799 | 31 | held |
| 29a281d | mixed | 3042175962 | 0.2 | 140,045 | 27 | held |
| 29a281d | mixed | 2611993702 | 0.2 | 108,330 | 21 | held |
| 29a281d | mixed | 603093335 | 0.2 | 124,894 | 18 | held |
| 29a281d | mixed | 3675116915 | 0.2 | 159,492 | 17 | held |
| 29a281d | two-rescuers | 2862772947 | 0.2 | 21,875 | 19 | held |
| 29a281d | partition | 929565150 | 0.2 | 35,352 | 24 | held |
| 29a281d | rolling-restart | 557928215 | 0.2 | 26,877 | 29 | held |
| 29a281d | unflushed | 975226982 | 0.2 | 39,578 | 53 | held |
| 29a281d | late-writes | 1120707347 | 0.2 | 26,459 | 53 | held |
| 29a281d | stale-owner | 131300234 | 0.2 | 12,440 | 32 | held |
| 29a281d | crash-after-ack | 3617098122 | 0.2 | 16,245 | 21 | held |
| 29a281d | bucket-outage | 2929937429 | 0.2 | 28,312 | 20 | held: back in 0.69 s |
| 29a281d | linux | 482423491 | 0.2 | 45,755 | 20 | held |
| 29a281d | failover | 1089000166 | 1 | 80,810 | 18 | held: 195 machines, p50 2.78 s, p99 3.01 s |
| 29a281d | stampede | 1509280104 | 1 | 14,740 | 18 | held: others' p99 from 4.56 to 5.41 ms |
| 29a281d | half-stampede | 947625771 | 1 | 13,415 | 16 | held: 2,052 bytes a machine |
| 29a281d | given addresses: seven machines, with power cuts | | 0.5 | 225,672 | | held |
| 2ff2365 | mixed | 2038836507 | 0.2 | 120,950 | 14 | held |
| 2ff2365 | mixed | 3015361217 | 0.2 | 142,240 | 15 | held |
| 2ff2365 | mixed | 3643715924 | 0.2 | 132,414 | 13 | held |
| 2ff2365 | mixed | 2004463450 | 0.2 | 145,330 | 25 | held |
| 2ff2365 | mixed | 1752388847 | 0.2 | 133,365 | 25 | held |
| 2ff2365 | mixed | 2634194548 | 0.2 | 118,789 | 20 | held |
| 2ff2365 | mixed | 4239252125 | 0.2 | 150,938 | 25 | held |
| 2ff2365 | mixed | 670607944 | 0.2 | 158,768 | 14 | held |
| 2ff2365 | mixed | 1104075870 | 0.2 | 139,627 | 25 | held |
| 2ff2365 | mixed | 3998387114 | 0.2 | 152,320 | 20 | held |
| 2ff2365 | mixed | 152258671 | 0.2 | 139,624 | 17 | held |
| 2ff2365 | mixed | 1017165429 | 0.2 | 137,404 | 11 | held |
| 2ff2365 | partition | 211908279 | 0.2 | 35,503 | 24 | held |
| 2ff2365 | two-rescuers | 2181155223 | 0.2 | 22,031 | 24 | held |
| 2ff2365 | rolling-restart | 466957939 | 0.2 | 27,439 | 16 | held |
| 2ff2365 | late-writes | 1408276109 | 0.2 | 26,978 | 31 | held |
| 2ff2365 | stale-owner | 4274679001 | 0.2 | 12,658 | 31 | held |
| 2ff2365 | crash-after-ack | 412896612 | 0.2 | 16,234 | 20 | held |
| 2ff2365 | bucket-outage | 2264727378 | 0.2 | 33,326 | 38 | held: back in 0.81 s |
| 2ff2365 | linux | 4186856523 | 0.2 | 43,957 | 28 | held |
| 2ff2365 | unflushed | 1685365106 | 0.2 | 39,705 | 38 | held |
| 2ff2365 | failover | 3276862266 | 1 | 80,759 | 2 | held: 193 machines, p50 2.78 s, p99 3.04 s |
| 2ff2365 | stampede | 3890346493 | 1 | 14,899 | 2 | held: others' p99 from 2.04 to 2.89 ms |
| 2ff2365 | half-stampede | 394041842 | 1 | 13,371 | 3 | held: 2,050 bytes a machine |
| 2ff2365 | partition: 24 hosts | 3213073464 | 0.04 | 131,133 | 17 | held |
| 2ff2365 | mixed: 24 hosts; ten kinds of split, cut, stall and death, 2 rounds | 2428195733 | 0.04 | 325,979 | 21 | held |
| 2ff2365 | two-rescuers: 24 hosts | 2967218709 | 0.04 | 11,686 | 21 | cut short before its fault: it needs an odd number of hosts |
| 2ff2365 | two-rescuers: 23 hosts | 3027225931 | 0.04 | 73,431 | 33 | held |
| 2ff2365 | given addresses: seven machines and 20 hosts, with power cuts | | 0.1 | 466,551 | | held |

**The power cuts** were made as [before](#the-closing-check), on seven virtual machines: a client, `roost bucket`, and five for hosts. In the last run each of the five had four hosts. In 250 s of load one of them lost
power three times: once plainly, once while cut off so that it fell silent, and once in the middle of a split of two against three. Three lost it together once, all five once, the bucket twice, and everything at once one time.
The run of 45f1ca5 had 225 s, and one cut of the bucket fewer. With the faults unknown, the checker saw nothing broken but gave up on 13, 12 and 88 machines. With them written into the record, each widened by 0.1 s for the
clocks, it replayed all, and those are the verdicts above. The last run has 584,159 observations of volumes, and `roost fsck` found its 1,385 machines sound. No host exited by itself in any of the three.

**What this does not show.** The largest fleet here has 24 hosts, and a light load. What broke with 400 is in [scale.md](scale.md), and none of these trials met it. Only one run judged `no-false-takeover`, and it held: `--scenario busy-cpus --seconds 120 --scale 0.2`, seed 4027149817, on the same code.

### Other clients than the trial's

A throwaway Python program, which is not in the repository, made 1.6 million requests in 21 runs of 20 to 660 s, on 2 to 18 hosts. It did what the trial
does not: pages of zeros, repeated and compressible pages, slow uploads, spaces of 1 MiB to 1 GiB, idle timeouts of 1 ms, forks of forks whose parents are deleted at once, one key
sent to several hosts at once, tokens that expire, caches of 8 MiB, and fleets short of slots. It kept its own model of every page. Its faults were those of processes,
caches and the bucket, often on most or all hosts at once. It also started a host under the name of a frozen one, swapped two hosts' caches, killed a host in the middle of its SIGTERM, and
stopped guests. It made no partition.

| commit | seeds | found |
| --- | --- | --- |
| 68cc300 | 1304960737, 374125900 | **slots** (18) |
| 68cc300 | 351926582 | **host-survives**, not explained (19) |
| 68cc300 | 767053555, 1182807180 | a false alarm (20) |
| 68cc300 | 968174164 | four slow reads (21) |
| 68cc300 | 1316602063 | nothing |
| 45f1ca5, or just before it landed | 1675302488, 364696286, 1379124939 | **slots** (18) |
| 45f1ca5, just before it landed | 1486305226 (no fault), 1508749010 | nothing |
| 9ac8b9a | 1787231404 | a false alarm (20) |
| 9ac8b9a, 59e86dd, 469ec4c | 2102425395, 2098682937, 1487808056 | nothing |
| 924b4e5 | 820239674 | a stalled answer (22) |
| 924b4e5 | 803990973 | a false alarm (20) |
| 29a281d | 341927512 | a stalled upload (22) |
| 29a281d, 2ff2365 | 1412893316, 1386044732 | nothing |

18. **A fleet whose hosts were all leaving called itself full:** 507, final, with thousands of slots free. Fixed in b84327b, and not seen since. A drained host's slots still do not count as free.
19. **A host died of SIGHUP,** a second after it was stopped. The program sent none, and the other hosts of its process group lived. Ten tries at the same faults did not repeat it. A stray signal on the
    shared machine is the likely cause, but that was not shown.
20. **The program was wrong.** It took a flush for a save of memory; it forgot a volume write that changed no byte; and it expected a rescue with 55 machines and 50 slots.
21. Reads of 2 MiB took 10.7 to 10.9 s, and two were cut by a kill. The bucket was capped, and the load average was 269.
22. **A limit.** Once an answer has begun, or a guest has begun to read a request, nothing bounds it. One answer stalled for the 12 s that its owner was frozen. Tried by itself, a download and a WebSocket through another
    host were neither finished nor cut 50 s after their owner was frozen. One upload had no answer after 10.9 s, when its host of entry was killed. It was sent 0.2 s before its guest was stopped, so the guest had probably begun it.

Directed tests found one more fault. **A request for a probe that had been stopped got neither an answer nor a refusal** in 41 s, and a `POST` was handled 14 s late. Since f229d38 it gets 502 after 9.3 s, and is never served.
Others found nothing: calls that race with stalled clients, 1.2 GiB unsaved at a SIGTERM, a SIGTERM while the bucket is away, exactly enough slots for the survivors, a cache replaced by a file, and 3,000 machines
whose hosts were all wiped just after deletes, reuses of names and a revocation. With the bucket capped at 200 calls a second, 600 machines asked for at once after a restart took up to 21 s, and were refused as retryable meanwhile.

No run lost an acknowledged write, gave wrong bytes, or was answered by a stale owner.

## After the fixes of the known bugs

These runs were made between `ebe6d54` and `18303d2`, on a computer of 32 cores that was shared with
many builds.

| commit | trial and seed | load average | verdict |
| --- | --- | --- | --- |
| 00db042 | `late-writes`, 38216757 | 100 to 330 | **failover**: after the whole fleet was killed, 17 machines answered about 1.3 s late |
| 18303d2 | the same | 103 | every promise held |
| 18303d2 | eight trials with fresh seeds | 60 to 100 | none: the computer's disk filled, and their histories could not be written |

In the first, hosts took 1.7 to 3 s from their start to their lease. The test of the store that they
now make at start-up took seven round trips, and `fb93605` cut it to three. The second run is the only
one since, and its computer was less crowded, so it does not prove that this was the whole cause.

A throwaway client was also written separately, from the interface and without sight of the code. It
tried each of the bugs, and ran a load through kills, freezes, drains, wiped caches, cuts, stopped
guests and outages of the bucket. It found eight faults, which are in [bugs.md](../bugs.md).

| commit | seeds | verdict |
| --- | --- | --- |
| de6f2fc | 271409, 700501 | failed, probably because the client did not record some of its own disk writes |
| 89757b3 | 391401 | failed, first in the client's own proxy, and then because a SIGTERM cost a busy guest its memory |
| 89757b3 | 956091 | failed |
| a2c0bf0 | 670248 | failed |
| a2c0bf0 | 943922, 198520 | held |
| a98fe35 | 955033, 378451 | held |

The client was changed four times between these runs. A review found two of its excuses too wide, one
of them for slow requests whose answers were lost. The client was not kept, so the failed seeds were never run again with those excuses narrowed.
The passes therefore count for less than a trial's.

## After witnesses, resigning and the second claim

This is the first run of `scripts/trials` after those changes were merged, on `3092f7a`, with fresh
seeds. The computer of 32 cores was shared with the other tests and with builds, at a load average of
100 to 155.

| trial | seed | requests | verdict |
| --- | --- | --- | --- |
| `rolling-restart` | 2763497779 | 23,889 | **suspend-sleeps** |
| `mixed` | 692181858 | 115,296 | held |
| `two-rescuers` | 989848588 | 34,614 | held |
| `unflushed` | 296089766 | 32,481 | held |
| `partition` | 414398591 | 43,359 | held |
| `late-writes` | 2446591586 | 21,153 | held |
| `stale-owner` | 2779397755 | 12,352 | held |
| `crash-after-ack` | 2815249708 | 14,500 | held |
| `late-writes`, without the fence | 488642604 | 22,726 | broken, as it must be |
| `stale-owner`, without the lease check | 3991188077 | 12,924 | broken, as it must be |
| `crash-after-ack`, without durable acknowledgements | 816365896 | 17,652 | broken, as it must be |

In the failed trial a status said `asleep`, and the next request found the guest running. The machine
had a volume and no idle timeout, and was being moved. Its new host showed it as asleep while it
claimed the volume, and then started it. That was none of the new changes' doing, and `9898966` mends
it. A simulator test fails without that commit.

The other stages of `scripts/test` ran on the same code, at a load average of up to 225. All passed
but `linux`, in which E2B's `is_running` got 503 for a paused sandbox whose host had died. The delay
of the background rescue had caused that, and `d760803` mends it. The times below add up to 28
minutes. They include builds, and leave out `simulator` and `overloaded`.

| format, licences, alerts | lint | docs | tests | fuzz | openapi | linux | seaweedfs | trials | fleet |
| ---: | ---: | ---: | ---: | ---: | ---: | ---: | ---: | ---: | ---: |
| 2 s | 37 s | 82 s | 327 s | 44 s | 29 s | 355 s | 131 s | 398 s | 265 s |

After those fixes the trials ran once more, on `5f4f606`, with fresh seeds and at a load average of 100
to 516. All eight held: `mixed` 3009754752, `two-rescuers` 2987078326, `unflushed` 3116070989,
`rolling-restart` 3808585359, `partition` 748854441, `late-writes` 4192570864, `stale-owner` 3581021596
and `crash-after-ack` 529266642. The three without a safeguard were reported broken, as they must be
(seeds 362085863, 3567975654 and 3793404081).

## Checked from outside, after flushes began to save memory

A client was written from the brief, the interface and the promises, without sight of the code. It ran
probes and Linux machines on 4 or 5 hosts, through kills, silent deaths, stops, SIGTERMs with and without
the bucket, damaged caches, outages, partitions, drains and killed guests. It also checked services,
SQLite on a volume, forks, exports and imports. It left out WebSockets, tokens, E2B, garbage collection
and overload.

| Build | Runs | Faults | Calls | The oldest state after a crash |
| --- | --- | --- | --- | --- |
| `f81abe2` | 13 | 160 | 130,019 | 32 s |
| `9e2fb79`, with the change of `8146fde` | 15 | 194 | 161,197 | 24 s |
| `20b8a6f` | 7 | 100 | 75,349 | 23 s |
| `c8bbf98` | 14 | 130 | 91,575 | 24 s |

No byte was wrong or lost. **`failover` was missed twice** by Linux machines that had to boot on shared
cores: 10.1 s on the first build, and 11.5 s on the last (seed 578808). One guest that changed its memory
fast booted where it might have resumed (615734); it had probably passed the stated bound, but that was
not confirmed. The client raised two false alarms, which were traced to its own model (964521), and two
first runs were discarded for bugs in its scripts. In the first runs its silent deaths were noticed as
ordinary crashes. It did fail when the bucket was rolled back on purpose.

The seeds on `c8bbf98` were 578808, 965624, 449170, 184834, 412879, 243323, 527778 and 536741 for Linux
machines, and 883264, 19193, 319049, 819401, 579190 and 447893 for probes.

## Seeds and reproductions after the fixes that followed `6a99c521`

| Build | Fresh seeds | Failed | Why |
| --- | ---: | ---: | --- |
| `6a99c521` | 8,000 | 17 | [H13](../bugs/H13-move-keeps-a-stuck-save-waiting.md), and [errors of the oracle](../reviews.md) |
| `77513f7f` | 8,000 | 1 | The scavenger of [S9](../bugs/S09-deleted-machine-stays-in-the-bucket.md) |
| just before `9e668415` | 10,000 | 1 | An error of the oracle |
| `b1316487` | 10,000 | 1 | An error of the oracle |
| `a3ad8b9a` | 12,000 | 1 | What is left of [L22](../bugs/L22-starved-host-loses-its-lease.md) |
| `9576bf3d` | 1,000 | 0 | |

The 114 reproductions of the bugs of `8c13f9e` were run once each, on three cores. Those of wrong answers ran on `a3ad8b9a`, and the rest on `9576bf3d`.
All held but three. Two showed what is left of [P7](../bugs/P07-failover-with-a-boot-is-late.md) and [H2](../bugs/H02-fleet-short-of-cpu-collapses.md).
That of [H7a](../bugs/H07a-failing-boots-starve-patch-and-drain.md) can no longer be set up, and a test with the same load and limits has replaced it.

## Seeds and trials after the fixes that followed `821b80c3`

These ran with [narrower excuses](../reviews.md#excuses-that-were-narrowed).

| Build | Fresh seeds | Failed | Why |
| --- | ---: | ---: | --- |
| A draft of `c5844605` | 2,500 | 1 | The narrowed oracle took a dead host for a steady owner |
| `ca56cd2e` | 4,000 | 0 | |
| `f08ee21a` | 6,000 | 2 | A fault in the fix for W38, which is mended |
| just after `12d0d5b0` | 20,000 | 1 | Seed 13963622104296, which is not settled |

In that seed a reboot got 502 after 14.7 s, on a slow and flaky bucket, while its machine was deleted. By reading, its host took the answer to a commit for progress, and
the oracle does not. Neither has been changed, so about one CI run in 30 may meet such a seed.

On `f08ee21a` the trial `late-writes` (seed 619259809) broke `failover`. After the whole fleet had been killed, two of 181 machines answered up to 0.3 s too late. The leases were
ended after the usual 7.6 s, and those two cold wakes took 1.4 and 3.1 s. The computer's load average was about 75, which is the likely cause, but that was not shown.

The 114 reproductions were run again, 104 of them on `40eb872b` with one core each, and ten on `acbb027a`. Two of those ten could not be set up on one core. All held but
the same three as before: those of P7 and H2 were broken, and that of H7a cannot be set up. Every stage of `scripts/test` passed on `acbb027a`, in three parts that ran side by side.

## Seeds, trials and reproductions after the fixes that followed `f9b1cd6e`

| Build | Fresh seeds | Failed | Why |
| --- | ---: | ---: | --- |
| `f9b1cd6e` | a run of 30,000, stopped early | 1 | [H31](../bugs/H31-late-fork-spins.md) |
| `b53ed49a` | 20,000 | 6 | Five for the status of an overtaken restore, [which is mended](../bugs/L38-damaged-checkpoint-is-restored.md). Seed 154832943561928 looks like what is left of L22. |
| `7ef4810f` | 16,000 | 3 | [P38](../bugs/P38-save-of-a-newborn-gets-502.md). By their traces, seed 76788045861252 is [H29](../bugs/H29-stalled-save-is-answered-late.md), and 76788045861492 is L22. |
| `7ef4810f` | 25,000 | 1 | In seed 1266861372550 a fork was answered after 16.9 s. By its trace, that is H29. |

Seed 13963622104296 is H29 too. Since those bugs are open, about one run of `scripts/test simulator` in ten may meet one in its fresh seeds. The oracle was not widened for them.

On `b53ed49a` the trial `late-writes` (seed 2616205941) was reported to break `failover`. [The check was wrong](../reviews.md): it blamed a 404 for a machine that had answered and then been deleted.

These ran once each on `7ef4810f`, at scale 1, on six cores that other tests were using too, at a load average of 40 to 70.

| Scenario | Seed | Verdict |
| --- | --- | --- |
| `failover` | 3415322754 | Held: 191 machines, p50 2.89 s, p99 3.30 s. |
| `stampede` | 48311513 | **Missed.** Other machines' warm wakes had a p99 of 6.6 ms before and 54.6 ms during it, where twice is allowed. |
| `bucket-outage` | 3506819462 | **Missed.** Service was back after 4.15 s, where 3 s is allowed. And 30 requests met a connection that was closed at once, with no answer. |

Neither miss is explained. The want of cores is a likely cause of the times. The closed connections began 10 s into the outage, which is when a host closes one that has had no request, so
they may be that race. No epoch changed, and no answer was wrong. `busy-cpus` and the soak were not run on these builds.

The 114 reproductions were run once each on `7ef4810f`. 112 held. That of P7 was broken, and that of H7a cannot be set up.

Every stage of `scripts/test` passed on `7ef4810f`, in three parts side by side, with the scripts of `known_bugs` run on their own. `scripts/dev` started a fleet from a fresh clone.

Seeds 956091, 670248 and 615734, the 502 with a heap of 600 MiB, and the host that gossiped 18 MB/s are all still unexplained.

## Seeds, trials and reproductions of the last builds

| Build | Fresh seeds | Failed | Why |
| --- | ---: | ---: | --- |
| `6fecece0` | 15,000 | 0 | |
| `ead9dcb8` | 30,000 | 0 | |
| `00a83900` | 100,000 | 1 | [P55](../bugs/P55-lone-leaver-refuses-beside-a-newcomer.md). So about one run of `scripts/test simulator` in 100 may fail in its fresh seeds. |

These ran once each on `00a83900`, at scale 1, on eight cores of their own, while the simulator kept the others busy.

| Scenario | Seed | Verdict |
| --- | --- | --- |
| `stampede` | 511079519 | **Missed.** Other machines' warm wakes had a p99 of 5.4 ms before and 42.5 ms during it, where twice is allowed. |
| `bucket-outage` | 1955094974 | **Missed.** Of 499,940 requests, 29 met a connection that was closed at once, with no answer. Service was back 0.12 s after the bucket, and no epoch changed. |
| `busy-cpus` | 3630714800 | It was ended after 170 s for want of time, and gave no verdict. |

So both misses repeat without other tests on their cores, and are still not explained. The soak was not run.

The 114 reproductions were run once each on `6e2f7e5b`. 112 held. That of P7 was broken, and that of H7a cannot be set up.

Every stage of `scripts/test` passed on `00a83900`, in four parts side by side. Two expected failures were added to the simulator's tests afterwards. Eight new end-to-end tests, five of them in `full_link`,
passed 21 times each on SeaweedFS, on `6e2f7e5b`.

## `bucket-outage`, once refusals say that their connection ends

The requests that got no answer were [H111](../bugs/H111-refused-upload-closes-without-saying.md). These ran with its fix, at scale 0.2, in the dev profile, on three cores.

| Seed | The bucket was | Requests | Verdict |
| --- | --- | ---: | --- |
| 1955094974 | paused | 134,785 | held |
| 3506819461 | killed | 134,360 | held: back in 0.56 s |

## The stampede on four cores

One run of a development build shortly before `c1b7dc88`, with all five hosts, the bucket and the clients on four cores, **missed**: other machines' warm wakes had a p99 of 5.5 ms before and 84 ms during it.

| Seconds after the kill | What happens | Others' warm wakes |
| --- | --- | --- |
| 2.7 to 3.0 | The held requests are released, and each survivor begins 32 takeovers at once. | median 28 ms, worst 128 ms, most of it before the guest is started |
| 3.0 to 9.0 | Machines are rescued at the bucket's pace, about 140 a second. | median 4 to 8 ms, worst 48 ms |
| 9.9 | The 77 requests that were refused at 9 s are sent again together. | worst 64 ms |

The p99 is the third worst of about 200 wakes, and the middle stretch alone has more than ten over the limit of 11 ms. So to pace the release and to spread the retries would not be enough on four cores. The takeovers would have to be paced on each
survivor, which slows a failover on a bucket that has no limit. Nothing was changed, and the trial is not in CI.

## Fresh seeds with relays

| Build | Seeds | Failed |
| --- | ---: | --- |
| `baa9e501` | 1,000 | 138139978116039, which is P115. |
| `2374dea2`, before its last rebase | 8,000 | 100786630105519, 93425535563959 and 93425535564110. A relayed renewal landed unheard, which is P118. |
| `631d080a`, before its last rebase | 30,000 | 72979342754809, which looks like what is left of P118, and 114556145009842, which is H119. |

So about one run of `scripts/test` in 15 meets a fresh seed that fails, where it was one in 100 before relays and the new upload path.

## Two trials on an overloaded computer

Both ran beside builds, with a load of about 100 on 32 cores. H2 would explain them, but that has not been shown.

| Trial | Build | What broke |
| --- | --- | --- |
| `late-writes --seed 3544161421 --hosts 5 --scale 0.2` | `9c5de736` | `failover`. After a power cut of the fleet, takeovers began at about 9 s, and some answers took nearly 12 s. |
| `mixed --seed 3889745062 --hosts 6 --scale 0.2` | `a8ff60ab` | `delivery`, 18 times, as all hosts were starting. Requests reached their guest 11.5 s after they were sent, and their hosts counted under 9 s. |
