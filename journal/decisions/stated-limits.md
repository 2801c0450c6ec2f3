# Limits that stood in for a fix

The documents of `4f9b157d` described some faults as limits or assumptions. A reading of them gave each an id: LB for less than the brief asks, and LM for a caveat.
Each is to be fixed, shown not to happen, or kept with an argument and a test. Losses, wrong answers and leaks came first.
The outcomes of later fixes are read from the bugs' files, and were not run again for this page.

| Id | Outcome | Reason | Test |
| --- | --- | --- | --- |
| L110's rest, and LM25's second half | Fixed (L1042) | On a store that takes a spoilt upload, every write is read back, and replaced if it differs, before it is acknowledged. | `an_upload_to_a_store_that_ignores_checksums_is_acknowledged_only_once_it_is_sound` |
| LM33 | Fixed (H1041) | A damaged lease is ended after the longest ride-out, which is about a minute, or at once by its crash monitor. | `a_dead_hosts_damaged_lease_is_ended_by_its_crash_monitor_or_after_the_longest_ride_out` |
| W22, and LM25's first half | Is a limit. | A bucket that has lost a log's end without a trace is the same as one that never had it, whose machine must be served. A separate check agreed. | `a_machine_whose_log_loses_its_end_without_a_trace_is_served_whole_as_of_the_rest` |
| H30 | Is a limit. | A lost log looks like one that is about to be put back, and collecting its pin would destroy that fork's data. Only space is lost, and `fsck` names the pin. A separate check found this a trade-off. The fix that it named was built, and not kept. | `fsck_names_the_pin_of_a_fork_that_is_lost_without_a_trace` |
| LM28 | Fixed for suspends, idle sleeps, checkpoints, forks and images (W1055), and for moves (W1064). | Reproduced on a real guest: 1,108 repeated draws. A capture now waits until the guest has parked. A move or an exit must still take a hung guest, which then lets nothing out while a crash could resume that memory. | `copies_of_a_guest_that_was_slow_to_park_repeat_no_random_bytes`; `a_guest_that_a_move_took_unparked_answers_only_once_no_crash_could_resume_that_memory` |
| LM5 | Fixed (L1056, L1057). | A short host moves its largest running guests away, and [halts one that grows too fast](shortage.md). | `a_host_whose_guests_have_grown_into_its_reserve_moves_just_enough_of_them_away`; `a_host_that_runs_short_of_memory_moves_a_running_guest_to_one_that_has_room` |
| LM32 | Fixed for the one way found that a tenant has (H1058). The rest is a limit (H1059). | A wedged Linux guest already moved. One that floods its disk and never syncs did not, and now does. A stopped process is now continued. One that is hung cannot give its state, so a time limit would lose memory. | `a_guest_that_floods_its_disk_and_never_syncs_holds_up_neither_a_drain_nor_an_exit`; `a_drain_waits_for_a_process_that_cannot_be_paused_and_moves_it_with_its_memory_once_it_can` |
| H1's rest | Fixed (L1060). | The host cannot be told from a dead one within `failover`'s 10 s, so its machines are still taken. Their guests are now set aside as checkpoints. | `a_host_whose_link_narrows_while_it_is_cut_off_from_every_peer_hands_its_guests_over` |
| LB3 | Fixed (L1061, L1062). | A machine has one recovery point, and answers only while that is recent enough. | `no_file_gets_a_minute_old_in_the_longest_outage_that_is_ridden_out`; `a_guest_that_can_neither_sync_nor_be_captured_stops_answering_within_the_minute` |
| LB2 | Fixed for one machine's writes. The rest is a limit (L1063). | The writes were acknowledged before the fall, so only slowing every link helps. Each disk is now bounded. The bounds that would cover several machines, or a save, make an exit slower, and were not kept. | `one_machines_writes_are_flushed_in_a_minute_though_a_fast_link_becomes_the_narrowest`; `no_machine_answers_with_an_old_write_and_all_catch_up_once_a_fast_link_has_become_narrow` |
| L853 | Is a limit. | Reproduced in the simulator. L624's attempt broke `flush-minute`. Three schedulers by deadline did not fix it, nor did an earlier start or more in flight. | `a_machine_that_changes_much_memory_beside_large_sleeps_answers_on_and_is_flushed_in_time` |
| L13's rest, and LM11 | Is a limit (L915). | Records that init replayed at a boot did finish a torn copy. But they could undo a later, acknowledged write to a volume, which is worse, so they were taken out. | `an_upload_that_breaks_off_changes_nothing` |
| LM29 | Fixed (W805). | A cache is mounted, and its files are not in the image. | See W805. |
| LM10 | Narrowed (W420, W955, W956, W1510). The rest is a limit (W1353). | A planned exit loses no event, and a crash's backlog is counted. Events after a crashed host's last tally go uncounted, but the webhook shows that crash. | See those bugs. |
| P36 | Fixed. | The argument was wrong: a listing of the pins names the whole chain, and [256 ancestors are collected at once](long-chains.md). | `a_chain_of_thousands_of_deleted_forks_is_collected_in_time_on_a_slow_bucket_too` |
| W56, of LM9 | Fixed. | A PING behind each piece shows whether the client had left first. The SDKs answer it in time. | `output_that_crosses_the_reset_of_its_stream_is_in_doubt_and_no_other` |
| W3, of LM9 | Is a limit. | Hosts see the same whether a program took a line or not. Python's SDK even answers the PING of a line that it drops. | `a_client_that_disconnects_is_not_sent_again_what_its_computer_has_confirmed` |
| L24 | Fixed. | A stopped host's machine can still be taken, but its guest is set aside, and is taken back if nobody has seen the machine meanwhile. | `a_guest_is_taken_back_after_a_refused_request_and_kept_as_a_checkpoint_after_a_wake` |
| H2 | Is a limit. | A refusal needs CPU. On plain sockets, dropping SYNs only moved the wait into the connect. | `a_host_that_lags_beyond_the_deadline_gives_a_retryable_refusal_once_it_runs` |
| L14 | Its rest is part of P1583. | A failover is several calls in a row, so some latency defeats any time. No memory is lost. There was no new attempt. | `a_failover_on_a_still_slower_bucket_is_only_late` |
| L22 | Fixed. | A host with no CPU still sends what a stopped one sends, but its guests are set aside. | `a_host_without_priority_loses_no_memory_however_starved` |
| W4 | Is a limit. | A close and a half-close send the same FIN. The earlier probes failed, and there was no new attempt. | `a_stream_in_chunks_is_visibly_broken_off_when_its_client_shuts_down` |
| P2 | Stays, assumed. | A request may be endless, and its connection cannot move. There was no new attempt. | `known_bug_a_request_outlasts_a_rolling_restart_however_long_it_takes`, `known_bug_a_joiner_takes_its_share_of_machines_that_always_have_a_request` |
| P7 | Stays, assumed. | A tenant's boot may need any amount of CPU. There was no new attempt. | `known_bug_a_failover_is_in_time_however_long_its_boots_take` |

A separate reading agreed with the arguments for W22 and L1060. It named fixes for W1064, H1059 and L1063, whose files say what came of them.

Below, K is a fault that had no bug of its own, and a bug's "rest" is what its fix had left. Each bug's file names its tests.

## The others that were tried

These were tried on real processes, unless the row names the simulator. No argument here has had a separate check.

| Id | The limit | Outcome |
| --- | --- | --- |
| LB1 | Deleting a cache can cost unsaved state. | Not reproduced, and the document is corrected. A Linux guest kept 60 MiB of new memory and files in three runs, one of which truncated the cache first. The test is `deleting_a_cache_costs_a_running_guest_nothing_that_is_unsaved`. |
| L37's rest | `roost bucket` drops its last batch after a power cut, if that batch also rots. | Reproduced and fixed (L1540). |
| L10's and L11's rest | An old image's init mounts a volume with no journal, or formats one whose first page is zeros. | Reproduced with an image of format 2, and not with one of format 5. It was fixed as L1541. |
| W58's rest | An export takes an equal catalog for its own. | Reproduced in virtual time, and fixed (W58). |
| W5's rest | `fsck` passes a log that it has not checked. | Reproduced and fixed (W1370). |
| H21's rest | The command line waits on a stopped host. | Reproduced, and fixed for reads (H1371). Other calls wait, since they could still take effect. |
| W8c's rest | Two backslashes from curl are taken as one. | Reproduced and fixed (W1372). |
| LM19's cache | A cache that cannot punch holes keeps deleted pages. | Reproduced and fixed (S1378). |
| K5 | Five small faults of `cp`, MCP and the dashboard. | The four of `cp` and MCP no longer reproduce. The dashboard's was fixed as P764. |
| LM27 | A list leaves large labels out with no sign. | There is a sign: `labels` is absent, where a machine without any has `{}`. No promise is broken. Asking each owner would be a new feature. |
| LM17 | A secret can be read back. | Fixed for one that has `domains` (S701), and for one that is made with none (S1374). One that an earlier build has stored with none is fixed too (S1520). |
| K14 | A host that could not be told uses a replaced secret for up to 90 s. | Reproduced and fixed (S1521). |
| K29 | A repeated create makes a second token. | Reproduced and fixed (W1522). A cut set of forks can now be completed (H800). |
| Part of LM22 | A guest's answer can set a cookie for the whole domain. | Reproduced and fixed (S1523). A page's script still can, which is LM22's rest. |
| LB10 | A host sees its own writes only until it restarts. | Reproduced, and fixed for creates and for its own machines (W1373), and for what it passed on to others (W1511). |
| K4 | A machine that was deleted just before a wipe is listed as an orphan. | Reproduced in the simulator with three hosts, and fixed (W1512). |
| H9b's rest | One throttled object is taken for a busy store. | Reproduced and fixed (H1375). |
| LB4, L1's rest | A wrong clock lets an outdated copy answer. | Reproduced in the simulator, and fixed (W1377): leases go by a clock that is not slewed. That clock must still run within 2% of the true rate. The stale export of L1 was not tried. |
| L40's rest | A host that is signalled twice in an outage can lose memory at the end of its 45 s. | Reproduced in the simulator, only if the bucket returns too late for a save: after 44 s. That is what the signal asks for, and the guide is corrected. The test is `a_healthy_guest_keeps_its_memory_if_the_bucket_returns_42_s_after_a_second_signal`. |
| K20 | Some things are never collected. | The unattached volume was reproduced in the simulator, and is open (P1376). A token's two objects fence its name, as `erased` says. Gone hosts' records of usage were not tried. |

## Fixed or listed under another name

These rows come from reading the bugs' files and today's documents. Nothing was run for them.

| Id | The limit | Outcome |
| --- | --- | --- |
| LM4, P205 | A lease is lost though a peer could renew it. | Fixed (P205). |
| L117's rest | A late rescue takes a stopped host's machine. | Fixed (L117). |
| W57's and W116's rest | A restore that was given up follows a move. | Fixed (L628). |
| LM8, L8's rest | A kill drops a volume's files. | Fixed for a slow or absent bucket (L620). A guest that makes no progress for 60 s is still ended, as `hangs` requires. |
| LM26, K3 | E2B's saves mislead after a crash. | A loop of retries no longer saves the older state (L622). Sleepers are still said to have perhaps gone back, since a warm wake writes nothing by which to tell. |
| LM2, K9 | Derived tokens outlive their source. | Fixed (S532). |
| LM3 | Guests are emulated by default. | Fixed (S703). |
| LM13 | Commands run without their variables. | Fixed (W672). |
| LM14 | The traffic token is the key. | Fixed (S533). |
| LM15 | A token for a free name opens a project's machine. | Fixed (S534). |
| LM23, W207 | Usage counts twice. | Fixed (W207, W542, W543). |
| LM24, K12, W421 | Quotas can be passed. | Fixed for memory (P538) and for keeping awake (W421). `quotas` bounds calls. To refuse a guest's writes, or to bill builds, would be a new feature. |
| LM20, K13 | Egress rules let more through. | Fixed for `--header` (S700). To see inside all TLS would be a new feature. |
| W422, W423 | gRPC's codes, and SSH's gone reader. | Fixed under those ids, but for an SSH connection with several sessions. |
| P11's rest | A machine that must run is left asleep. | Fixed (P825, P1126, P1270), unless its host is lost before a monitor or a witness has heard of the wake. |
| LM1 | A living host loses its guests' memory. | This is L22 and L24, above. |
| L26's and L45's rest, K1 | The minute has conditions. | These are LB2 and LB3, above. |
| W420, K2 | Events are lost. | This is LM10, above. |
| S8e's rest | Guests outgrow their host. | This is LM5, above. |
| K21 | Twelve bugs were assumed away. | Each has a row above. |
| LB5, K6, K7 | Large fleets left requests unserved. | Open (P851). |
| LB6, P206 | The 10 s need CPU. | Open (P206), and H2 above. |
| LB7, K18 | The stampede's trial fails. | Open (P850). |
| K19 | Some calls get 503 for 22 s after a crash. | Open for a host that dies with its crash monitor (P1140). |

## The last nineteen

Until format 7 these had only been read. Those that could be a loss, a wrong answer or a hang have now been tried. Unless its row says otherwise, each ran once on real processes,
with a debug build from just after `1f6fff3e`, on a busy computer, so the times are rough. Linux guests were emulated, and had 256 MiB.

| Id | The limit | Outcome |
| --- | --- | --- |
| K8 | The agent does not count some of its memory. | It was a loss and a hang. Long arguments got a program killed, and then the agent ([L1960](../bugs/L1960-long-arguments-fill-the-agent.md)), and long listings stayed in memory ([L1961](../bugs/L1961-long-listings-stay-in-the-agent.md)). Both are fixed. Dozens of watchers can still get a program killed, which is open ([L1962](../bugs/L1962-lagging-watchers-kill-a-program.md)). The paths of recursive watchers were not tried. |
| LM6 | After an upgrade of QEMU or of microcode, sleepers boot. | Fixed for microcode, since [a fleet names its processor](fleet-processor.md). Another minor version of QEMU still boots them, and their memory is kept as a checkpoint. That was not tried, since it needs two QEMUs. |
| W46's rest | An upload that is cut in HTTP/2 can look complete. | Fixed ([W1823](../bugs/W1823-cut-upload-looks-complete-in-http-2.md)). |
| H6's rest | A write between a sleep's sync and its stop leaves the guest stopped through an outage. | Fixed, with a test in the simulator. See [H6](../bugs/H06-sleep-in-an-outage.md). |
| H5b's rest | A sync counts other machines' uploads as progress. | It now counts only its own. In the simulator no late answer could be traced to it. See [H5b](../bugs/H05b-calls-outlast-their-deadline.md). |
| LM7, K28 | A crash after a write to a volume costs the processes. | Tried, and it does, as `linux-crash` says. A guest synced 20 files to its volume, and its host was killed. It answered after 8 s with all 20 and its saved root disk, a new boot id, no old process, a new epoch and `went_back_unix_ms`. To keep the processes, each fsync would have to save memory. |
| H20's rest | Unread uploads in tiny frames cut their connection. | Tried with Node's HTTP/2, as a probe's host came out of a pause. Eight uploads of 256 KiB in frames of 16 bytes arrived whole. With 100 in frames of one byte the connection ended after 446,000 frames, which is about what the host's 640 MiB is charged for. None was acknowledged or wrote anything, and the host served on. |
| Part of LM30 | One tenant can use up a host's budget for unknown names. | Tried, and it can. One project asked a host for 1,800 unknown names a second. Another then got a retryable 503 in place of a 404 in 24 of 25 calls, and a 404 again a second after the flood. Its other 150 calls succeeded: creates, requests, and the first uses of machines and tokens that another host had just made. A host that gossip does not reach was not tried. By reading, it would refuse new names in the same way. |
| P45's rest, K24 | A guest that changes memory faster than the link is stopped for its move. | Tried with a SIGTERM and with a drain. A probe rewrote 64 MiB at 36 MiB/s, on a link of 4 MiB/s. Each move ended after about 52 s, of which the probe gave no answer for 22 s and 18 s. Two requests got 503 each time, within 9 s. The counter was exact, and the first word of each of the 16,384 pages was right. |
| LB11, W10d's rest | In a partition, some machines and E2B's list get retryable errors. | Tried with four hosts, split evenly for 45 s, and 12 probes. All 723 requests on the owner's side were served. Of those on the other, 778 got 503 and 11 got 502, all within 5 s. No counter went back or counted a refusal, no machine moved, and all answered 0.3 s after the split. `/v1` listed all 12 throughout. The fleet had no sandbox, so the refusal of E2B's list was only read. |
| P17's rest | An SDK that attaches twice gets output twice. | Tried with the JavaScript SDK. A second handle that attached at line 50 of 150 got all 150, as did the first, in order and with the exit code. So output is repeated and none is lost, as [the assumptions](../../docs/promises.md#assumptions) say. |
| H17's rest | An exit cuts the calls of an SDK on an old Node. | Tried with Node 20 over TLS, and not reproduced. Four loops ran commands of 3 to 6 s through a host that got a SIGTERM, and exited 6 s later. All nine commands that had started gave their output, and the calls that failed had started nothing. A command that outlasts the exit was not tried, and is P2. |
| W51's and W8f's rest, P47's rest | Hosts of format 5 lack those fixes. | Gone, since this build runs beside no host of format 5. |
| LM19, S9, P19 | Deleted pages stay in packs that forks read, and in backups. | Not tried. It is the design, which `erased` states. It costs space and delays an erasure, and no answer depends on it. |
| S2's rest | A panic in shared code ends the host. | Not tried, since no input is known that causes one. It would be a host's crash, which the fault tests cover, so it could cost what a crash does. |
| LM31 | `--linger-s` is 0, though the guide sets 4. | Not tried. A balancer that has yet to notice an exit has its connections refused. Nothing has been sent on those, so it costs a retry. The rest is P2. |
| P157's rest | With too small a cache, a hot wake reads the bucket. | Not tried. The bucket has the same pages, so it costs only time. |
| LB12 | A quota slows a very large project's creates. | Not tried. A create waits for its turn or gets a retryable refusal, so it costs only time. |
| LB8, K31 | This build has not run at full size, on S3 or on real KVM. | Not tried, since that needs other computers. It is a gap in the tests, which could hide a fault of any kind, and [the limits](../../docs/limits.md#what-has-been-tested) say so. |

## Limits that stay

These were only read. They break no promise only because the promises were cut to fit.

| Id | The limit | The promise that was cut |
| --- | --- | --- |
| K23 | Past 10,000 orphans, a sleeper is taken only when it is asked for. | `two-rescuers` |
| K25 | An outage of the bucket holds large writes back. | `ride-out` |
| K26 | A restore or a fork may keep no memory, and says so. A hung guest needs `force`. | `restore`, `fork`, `hangs` and `linux-reboot` |
| K27 | An image's name that is being replaced may give 503. | `images` |

## New features

These were only read. Each describes the design, breaks no promise as it is worded, and would take a new feature to change.

| Id | The limit | What it would take |
| --- | --- | --- |
| LB9 | An outage of the bucket pauses the fleet after the ride-out. Refusals are retryable. | Leases that do not rest on the bucket. |
| LM12, K30 | A backup has no projects, tokens, secrets or webhooks, and is never pruned. | Exporting and pruning those. |
| LM16 | Projects can read the operator's images and allowed registries. | Rights for each image and registry. |
| LM18, K16 | Memory and disks are not encrypted, and each host is trusted with the fleet. | Encrypted packs, and keys for each host. |
| LM21, K17 | The audit log has no commands or refused tokens, and a pipe that leaves 16 MiB of it unread loses lines. | An audit log in the bucket. |
| LM22's rest, K15 | Projects share names and a domain, for all of which a page's script can set a cookie. K15's token is LM15. | A domain for each project. |
| LM30's rest, K11, S8f's rest | One client can use up what others share. Some ways are fixed (H504, P507, S854). | A rate for each client. |
| LM34, K22 | A guest gets 128 unanswered requests at once. More wait, or get a retryable error. | A setting. |
| K10 | The jail is weaker than Firecracker's. The default of emulation is LM3. | A namespace of process ids, and a list of allowed calls. |
| S5's rest | A machine's token sets its timeout and its service. | Narrower tokens. |
