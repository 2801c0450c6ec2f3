# Limits that stood in for a fix

The documents of `4f9b157d` described some faults as limits or assumptions. A reading of them gave each an id: LB for less than the brief asks, and LM for a caveat.
Each is to be fixed, shown not to happen, or kept with an argument and a test that is expected to fail. Losses, wrong answers and leaks came first.

| Id | Outcome | Reason | Test |
| --- | --- | --- | --- |
| L110's rest, and LM25's second half | Fixed (L1042) | On a store that takes a spoilt upload, every write is read back, and replaced if it differs, before it is acknowledged. | `an_upload_to_a_store_that_ignores_checksums_is_acknowledged_only_once_it_is_sound` |
| LM33 | Fixed (H1041) | A damaged lease is ended after the longest ride-out, which is about a minute, or at once by its crash monitor. | `a_dead_hosts_damaged_lease_is_ended_by_its_crash_monitor_or_after_the_longest_ride_out` |
| W22, and LM25's first half | Stays, open | A bucket that has lost a log's end without a trace is the same as one that never had it, whose machine must be served. A separate check agreed. | `known_bug_a_log_that_loses_its_end_without_a_trace_is_refused` |
| H30 | Stays, open | A lost log looks like one that is about to be put back, and collecting its pin would destroy that fork's data. Only space is lost, and `fsck` names the pin. A separate check found this a trade-off. The fix that it named was built, and not kept. | `known_bug_the_pin_of_a_lost_fork_is_collected_though_its_name_had_been_used_before` |
| LM28 | Fixed for suspends, idle sleeps, checkpoints, forks and images (W1055), and for moves (W1064). | Reproduced on a real guest: 1,108 repeated draws. A capture now waits until the guest has parked. A move or an exit must still take a hung guest, which then lets nothing out while a crash could resume that memory. | `copies_of_a_guest_that_was_slow_to_park_repeat_no_random_bytes`; `a_guest_that_a_move_took_unparked_answers_only_once_no_crash_could_resume_that_memory` |
| LM5 | Fixed where another host has room and there is time (L1056). A rest stays (L1057). | A short host now moves its largest running guests away. Fast growth or a full fleet still ends in the kernel's kill. Putting guests to sleep was built, and not kept. No overcommit and holding page faults were not tried. No real kill was provoked. | `a_host_whose_guests_have_grown_into_its_reserve_moves_just_enough_of_them_away`, `a_host_that_runs_short_of_memory_moves_a_running_guest_to_one_that_has_room`; `known_bug_guests_are_left_to_the_kernel_if_no_host_has_memory_for_one` |
| LM32 | Fixed for the one way found that a tenant has (H1058). A rest stays (H1059). | A wedged Linux guest already moved. One that floods its disk and never syncs did not, and now does. A stopped process is now continued. One that is hung cannot give its state, so a time limit would lose memory. | `a_guest_that_floods_its_disk_and_never_syncs_holds_up_neither_a_drain_nor_an_exit`; `known_bug_a_guest_whose_process_cannot_be_paused_holds_up_a_drain` |
| H1's rest | Stays (L1060). | Reproduced in the simulator. The host cannot be told from a dead one within `failover`'s 10 s. The failed attempts are H1's; there was no new one. | `known_bug_a_link_that_narrows_while_no_peer_can_be_reached_costs_guests_their_memory` |
| LB3 | The outage's exception is fixed for ride-outs up to 43 s (L1061). A rest stays (L1062). | Above 43 s, `ride-out` and `disk-minute` conflict. A host cannot see slow write-back, so it has guests sync every 20 s. The cache of a guest that was resumed unsynced was only read, and has no test. | `no_file_gets_a_minute_old_in_a_long_outage_that_is_ridden_out`; `known_bug_a_file_gets_over_a_minute_old_in_the_longest_outage_that_is_ridden_out`, `known_bug_a_guest_that_is_slow_to_write_its_cache_back_answers_with_older_files_unsaved` |
| LB2 | Stays (L1063). | A fall from 20 to 2 MiB/s holds for one machine, and one from 200 does not. The writes were acknowledged before the fall, so only slowing every link would help. Three bounds were measured, and none was kept. The clause on format 5 was not tried. | `a_write_is_flushed_in_a_minute_though_the_link_suddenly_falls_to_a_tenth`; `known_bug_a_flush_is_late_once_a_fast_link_has_suddenly_become_the_narrowest` |
| L853 | Stays. | Reproduced in the simulator. L624's attempt broke `flush-minute`. Three schedulers by deadline did not fix it. | `known_bug_a_machine_that_changes_much_memory_has_none_saved_beside_large_sleeps` |
| L13's rest, and LM11 | Stays (L915). | Records that init replayed at a boot did finish a torn copy. But they could undo a later, acknowledged write to a volume, which is worse, so they were taken out. | `testing/blackbox/known-bugs/run L915` |
| LM29 | Fixed (W805). | A cache is mounted, and its files are not in the image. | See W805. |
| LM10 | Narrowed (W420, W955, W956). | A planned exit loses no event, and a crash's backlog is counted. Events after a crashed host's last tally go uncounted. | See those bugs. |
| P36 | Fixed. | The argument was wrong: a listing of the pins names the whole chain, and [256 ancestors are collected at once](long-chains.md). | `a_chain_of_thousands_of_deleted_forks_is_collected_in_time_on_a_slow_bucket_too` |
| W56, of LM9 | Fixed. | A PING behind each piece shows whether the client had left first. The SDKs answer it in time. | `output_that_crosses_the_reset_of_its_stream_is_in_doubt_and_no_other` |
| W3, of LM9 | Stays, assumed. | Hosts see the same whether a program took a line or not. Python's SDK even answers the PING of a line that it drops. | `known_bug_a_client_that_acknowledges_nothing_gets_each_byte_once` |
| L24 | Stays, and is no longer assumed. | Reproduced on real processes. A guest that ran before its claim would spare idle machines. That changes the protocol, and was not tried. | `testing/blackbox/known-bugs/run L24` |
| H2 | Stays, assumed. | A refusal needs CPU. On plain sockets, dropping SYNs only moved the wait into the connect. | `known_bug_a_host_refuses_in_time_however_it_lags`, `known_bug_a_starved_host_ends_its_streams_to_a_stopped_peer_in_time` |
| L14 | Stays, assumed. | A failover is several calls in a row, so some latency defeats any time. No memory is lost. There was no new attempt. | `known_bug_a_failover_is_late_while_every_call_takes_over_a_second` |
| L22 | Stays, assumed. | A host with no CPU sends what a stopped one sends. There was no new attempt. | `known_bug_a_host_without_priority_loses_no_memory_however_starved` |
| W4 | Stays, assumed. | A close and a half-close send the same FIN. The earlier probes failed, and there was no new attempt. | `known_bug_a_client_that_shuts_down_during_a_stream_in_chunks_gets_the_rest` |
| P2 | Stays, assumed. | A request may be endless, and its connection cannot move. There was no new attempt. | `known_bug_a_request_outlasts_a_rolling_restart_however_long_it_takes`, `known_bug_a_joiner_takes_its_share_of_machines_that_always_have_a_request` |
| P7 | Stays, assumed. | A tenant's boot may need any amount of CPU. There was no new attempt. | `known_bug_a_failover_is_in_time_however_long_its_boots_take` |

A separate reading agreed with the arguments for W22 and L1060. It named fixes for W1064, H1059 and L1063, whose files say what came of them.

The other stated limits have not been gone through.
