# Bugs found

Each with how it was found, and the test that now holds it.

- **A host that was out of touch called the fleet full.** Cut from the bucket and with no peer in view, it answered a create with 507, which is final, while 14,000 slots were free. Found by `roost trial`, seed 2927295186. Now only a host with a live lease says so, and only once every other has said that it is full. `rescue::a_host_that_is_out_of_touch_does_not_call_the_fleet_full`.
- **A fork was refused with no fault,** when its parent's share closed under it. Found by the end-to-end tests. It now begins again. `forks::a_fork_that_races_with_its_parents_deletion_is_whole_or_absent`.
- **A create that was stuck brought back a deleted machine.** Its caller got 502, created the machine elsewhere and deleted it. The stuck write was then refused, and the host tried the next position, however late. Found by reading. Now every attempt needs a live lease and time left. `slow_bucket::a_create_that_was_stuck_does_not_bring_back_a_deleted_machine`.
- **A volume's delete that was stuck destroyed it later,** with writes made since the 502. Found by reading. A volume's create and delete now act only on a tail that was read before their deadline. `slow_bucket::a_delete_that_was_stuck_does_not_destroy_a_volume_that_has_been_used_since`.
- **A suspend or a move lost a healthy guest that was waiting for the bucket.** One slow read looked like a hang. So did a root disk with 256 MiB unsaved, which only the actor could flush, and the actor was waiting for the guest. Found by reading. `slow_bucket::a_guest_that_is_waiting_for_a_page_is_not_taken_for_hung` and `…_a_flush_…`.
- **An owner reported a machine's status after sending its release or delete,** so an old epoch could follow a new one. Found by reading. `slow_bucket::an_owner_says_nothing_of_a_machine_once_it_has_sent_its_last_entry`.
- **A host could abort as its lease ended.** The end of a run shuts every door, perhaps before the actors have stopped, and an actor asserted that only it shuts its door. Found by reading, never seen. It has no test: the window is between two threads, and the assertion is gone.
- **Two leaks in collection.** A delete that failed was tried again only when another pack was dropped, and each takeover left the entry before it. Found by reading. `what_was_dropped_in_an_outage_is_deleted_after_it_though_nothing_more_is` and `a_taker_sweeps_the_entry_that_it_took_over_from`, in `crates/core/fence`.
- **A move undid a suspend.** A machine with no idle timeout is woken again on its new host. The old host asked for that in a second call, going by what it had seen when the drain began. Found by `roost trial`, seed 1511811170. The release now says whether the guest was running, and the new host wakes it before it reads any other order. `slow_bucket::a_move_does_not_undo_a_suspend_that_overlaps_it`.
- **A request without a token got 503 instead of 401** from a host that was not ready, even for a machine that it knew to be private. Found by `roost trial`, seed 1305527030. The replica now answers whenever it has the name or has caught up. `addresses::a_host_without_a_lease_still_refuses_a_stranger_with_401`.
- **One create could be carried out twice, around a delete.** When a host's answer was lost the call went to the next host too. The client got 201 and deleted the machine, and the first host, still in time, created it again. Found by reading the fix for the stuck create. A birth now names its call, and no host creates on the grave of its own call. Only the last grave is looked at, so a further life of the name within the same 9 s would hide it. `slow_bucket::a_create_that_went_to_two_hosts_does_not_bring_back_a_deleted_machine`.
- **`/v1/hosts` did not count a machine that the same host had just created,** because the counts came from summaries that travel slowly. They now come from the replica. `api::a_hosts_count_of_machines_shows_a_create_and_a_delete_at_once`.
- **A wake that raced with the loss of a volume's writer could boot within the same epoch.** It now goes back first. Found by reading. The window is a few steps between three tasks, and the simulator meets it with half of all steps held up. `a_wake_just_after_its_volume_was_lost_is_in_a_new_epoch`, in `testing/sim`.
- **A conditional delete of an orphan could leave a full host over its slots.** It now needs a slot. Found by reading. `a_conditional_delete_of_an_orphan_leaves_no_host_over_its_slots`, in `testing/sim`.
- **A machine whose host had just died was called asleep,** until gossip gave its verdict. That says that its state is in the bucket, which nobody knew. When the owner does not answer, its lease is now watched for up to 2 s, and one missed renewal makes the machine orphaned. `a_machine_whose_host_has_just_died_is_called_orphaned_and_not_asleep`, in `testing/sim`.
- **Three found by a client written from the interface alone.** A checkpoint that was repeated with its key and its first `Roost-If-Epoch` got 409 once the epoch had risen (`checkpoints::a_checkpoint_that_is_repeated_with_its_first_epoch_gets_the_first_answer`). A host would not start with a file where its cache had been; it now goes without a cache, and leaves the file (`cache::a_host_starts_though_a_file_has_taken_its_caches_place`). And a list's `after` had to be a whole name (`api::lists_come_by_name_a_page_at_a_time`).
- **A host depended on whoever read its log.** With nobody reading its standard error it froze after 64 kB, and lost its lease; if the reader went away, it died. Found by the same client. A server's lines now go through a bounded queue. `watching::a_host_does_not_depend_on_whoever_reads_its_log`.
- **More names were refused than had to be.** `80-vole` is the address of a port of `vole`, so it cannot be a name. But then `79-80-vole` is no address, and it is now allowed. We thought of allowing `80-vole` while there is no `vole`. A host whose replica lags would then send one machine's requests to the other, unless each name reserved the other in the bucket. We kept the refusal. `a_label_names_a_port_in_one_way_only`, in `crates/core/types`.
- **A stranger could lock a host by sitting on every connection.** One request for `/healthz` kept a place for over a minute, and a full host turned newcomers away. Found by reading, then reproduced. Near the limit, the oldest connection is now closed. `floods::strangers_cannot_lock_a_host_by_taking_every_connection`.
- **Four swamped machines took all of a host's room for requests,** and every other machine there got 503. Found by reading, then reproduced. The last quarter is now kept for machines with fewer than 16 in hand. `floods::machines_that_are_swamped_do_not_starve_their_neighbour`.
- **A guest could make its host look broken to the others.** With 98 headers, and Roost's own added, its answer was more than the next host would read, and that host took it for a failed forward. Found by reading, then reproduced. The owner now refuses such an answer and says why. `hostile_guests::a_head_that_no_other_host_could_read_is_blamed_on_the_guest`. The same reading suspected answers with two lengths; that guess was wrong, and its test passed at once.
- **An even split of 400 hosts revoked most of them,** because watches, censuses and look-ups swamped the leases' server; and once that was cured, its healing revoked 13. Found on a real fleet: see [scale](runs/running-400-hosts.md). `a_large_fleet_that_is_split_in_two_reads_few_leases` and `an_even_split_that_heals_for_one_host_a_little_later_takes_nothing`, in `testing/sim`.
- **Our answer to clients that shut down their sending half had two faults of its own.** The end of what such a client sends is kept from hyper by a timer, and the first write dropped that timer. So a long answer was cut off after 8 kB. And a WebSocket's reader, which is another task, was never woken: if a client sent a message and hung up before the reply, its machine never slept again. Found by reading, then reproduced. Each write now moves the timer on. `odd_clients::a_long_answer_to_a_client_that_has_shut_down_its_sending_half_is_whole`, `streams::a_websocket_whose_client_hangs_up_on_its_last_message_lets_the_machine_sleep`.
- **A client that shut down its sending half during an answer lost the rest,** after 285 kB of 32 MB. A connection now knows whether an answer is under way. What remains cannot be helped: such a client looks just like one that has gone, so it is given up when its guest has been silent for 2 s. `odd_clients::a_client_that_shuts_down_its_sending_half_during_the_answer_gets_all_of_it`.
- **That cure made a guest hear 2 s late that a stream's client had hung up.** A command that ended meanwhile told its end to nobody, and could not be attached to again. Only an answer of a stated length is now finished for such a client. `linux::e2b::python_makes_lists_pauses_and_forks_sandboxes`.
- **A repeated checkpoint told the present epoch, and not the first answer's.** The simulator had demanded just that. A checkpoint now keeps its epoch, which changed the format of log entries. `checkpoints::a_checkpoint_that_is_repeated_with_its_first_epoch_gets_the_first_answer`.
- **A machine's status took 2 s during a drain,** in 4 of 8 tries with 400 hosts. An owner that had sent its release said "not mine", the bucket still named it, and the asker took that for silence and waited for a verdict on its lease. In a small fleet that comes in 0.8 s. In a large one most hosts watch no lease, so they waited the whole 2 s, and then called the machine orphaned. The owner's answer now shows that its lease is live. In `testing/sim`, `a_machines_status_does_not_wait_while_it_moves`.
- **In a split, a refusal could come a second after its deadline.** A request that cannot reach its owner tries one third host after another. One that left on a dead line in its last second still gave the peer a whole second to answer a ping. It now has until the deadline, and 250 ms at the least. This was found by reading, and fits the longest hold with 400 hosts, of just under 10 s. In `crates/server/peer`, `a_request_that_is_sent_into_silence_ends_near_its_deadline_however_late_it_left`.
- **A live peer was given up when its ping was queued behind large requests.** Suspected in a review, and shown with 26 MB on a link of 1 MB/s whose guests were slow to answer. A queue of its own for pings would not pass what the kernel holds. So a host that has read 64 KiB in silence now answers unasked. In `crates/server/peer`, `a_peer_is_not_given_up_while_its_ping_waits_behind_large_requests`.
- **What a host kept for clients that did not read had no useful bound.** Suspected in a review. Four HTTP/2 connections kept 4,000 answers of 100 kB waiting for the 90 s that we watched, and a public machine needs no token. A time limit would not bound it, and refusing new requests would let the hoarder lock the host. Now each connection runs a tab, and past 256 MiB in all, the one that has left the most for the longest is cut. `floods::a_client_that_leaves_too_much_unread_is_cut_off_and_one_that_pauses_is_not`.
- **A large volume commit waited behind every large sleep that was queued.** Suspected in a review. It went 31st of 31, and now goes 5th: uploads queue by class, as other calls do. It still waits for those in flight, and for a suspend that a client asked for. In `crates/core/store`, `a_large_write_that_someone_waits_for_passes_the_suspends_that_are_queued`.
- **A bucket whose reads alone were slow was still taken for swamped,** because only lease writes measured its distance. Reads of leases and log entries now do too. Our first try counted reads of pages as well, and two tests in `crates/core/chunks` showed that a host which starts in a stampede then takes the bucket for distant. In `crates/core/store`, `a_bucket_whose_reads_alone_were_always_slow_is_not_taken_for_swamped`.
- **A fleet that was being restarted called itself full.** With every host leaving, a create got 507, which is final, with thousands of slots free. Found by an outside client; the simulator had excused it. It is now a 503. A host that an operator has drained still counts as having no slot. In `testing/sim`, `a_fleet_whose_hosts_are_all_leaving_is_not_called_full`.
- **A request for a stopped probe waited without end, and was served 14 s late** when the probe went on. Found by the same client. At the deadline the host now asks the kernel whether the request is still unread, and if so hangs up and answers 502. `guests::a_request_that_a_stalled_guest_has_not_read_by_its_deadline_is_refused_and_has_no_effect`.
- **A request whose guest got no page could be refused after 12.1 s.** A guest counted as starved after 3 s, however late the request had reached it. So did a GET that was given up just before its deadline and sent again. Found once the test of that refusal was made to time it. A guest that has had next to no pages now gets only half a second across the deadline. In `testing/sim`, `a_request_whose_guest_gets_no_page_is_refused_within_ten_seconds`.
- **A request whose volume write the bucket would not take waited without end,** while the lease was still being renewed. Suspected when five requests got no answer in 30 s, with 400 hosts and a swamped bucket, and then reproduced. Waiting for a small commit now counts as being starved. So does a trickle of pages, at the deadline, if the bucket is swamped; that part has no test. In `testing/sim`, `a_request_whose_volume_cannot_be_committed_is_refused_within_ten_seconds`.
- **A Linux machine's boot took 14 to 20 s among busy guests,** which is too late for a failover. They now give way; [linux-guests.md](decisions/linux-guests.md#booting) has the figures, and what is left. In `crates/vm/qemu`, `a_busy_process_gives_way_and_an_idle_one_does_not`.
- **A test of the second claim hung once, and could pass without checking anything.** The fault was in the test. It stopped the host before the guest's writer had made its file on the volume, so the count of lines was empty. The shell's `[ 1 -gt ]` then fails for ever, and `[ -gt ]` is true. In 24 runs with diagnostics, eight at a time, the file was missing every time: 9 passed on two empty counts, and in the 15 that stuck the writer was alive and had written and synced about 50 lines. The test now waits for the first line before it stops the host, demands two more after the claim, and looks for the synced one on another host after a loss of power. It passed 24 runs of 24. With a volume's `sync` made to hang after the claim, it failed 3 of 3, where the old test passed 2 of 6; with that `sync` made to save nothing, it failed 4 of 4. e2e `linux::trouble::a_guest_carries_on_after_its_host_was_stopped_past_its_lease`.
- **Over HTTPS, pipelined requests could reach the guest however late.** A host that was stopped for 12 s served 120 of 200 that had lain in its kernel. TLS read ahead until the socket was empty, and the host took that to mean that HTTP had parsed everything. Found by [trying every way for a request to wait](runs/wrong-digests.md#the-hosts-own-dating). TLS now reads only when it has nothing to give. `https::pipelined_requests_that_lay_in_a_stopped_hosts_kernel_never_reach_the_guest`.
- **A host near a limit on its memory admitted Linux guests until its wakes hung.** It counted the page cache that its guests had mapped as available. Found by e2e `linux::shortage`; see [admission.md](decisions/admission.md#at-a-real-limit-on-memory).
- **A drain could move a guest that had been busy to a host that could not resume it,** although others could. Found by reading. `a_guest_that_could_not_be_saved_at_first_is_not_drained_to_an_unlike_host`, in `testing/sim`.

## Found by the simulator

A seed names a run of the code as it was then, and may mean another run now. So each bug has a scripted test, in
`testing/sim/tests/sim` unless another place is named.

- **A late copy of a create brought a deleted machine back.** One offer went unanswered, a repeat with the same key made the machine elsewhere, both got 201, and the client deleted it. Then the first offer arrived. Seed 1017177. Every call between hosts now names the run that may act on it, and a create that finds a repeat's machine answers only once the runs that left it unanswered have ended. (Our first fix never went on to another host before then. That cost a 502 in a SIGTERM, seed 1028612.) `a_stray_copy_of_an_answered_create_brings_no_machine_back`.
- **A call that had had effect got a 404 or a 409,** which says that nothing changed. Its first answer was lost, and the machine was deleted before the second try. Seeds 97 and 108. It is now a 502. `a_call_that_had_effect_is_not_then_refused_as_if_it_had_none`.
- **A host listed an older epoch than it had just answered with,** because it believed that it still owned the name's last life. Seed 1015250. `a_host_lists_what_it_created_and_not_what_it_wrongly_believes_that_it_owns`.
- **Machines dropped out of a list.** A row went 3 s after a peer said that it was superseded, whether or not its successor had come. Seed 2328. It now waits until the host has been level with a peer, or for a minute. In `crates/core/gossip`, `a_superseded_row_stays_in_view_while_what_superseded_it_may_be_missing`.
- **A repeated fork told another epoch than the first time,** even epoch 0. Seeds 2849 and 5258. The receipt now holds the parent's epoch. `a_repeated_fork_tells_the_epoch_of_the_first_time`.
- **A fork took over 10 s** (12.1 s in seed 54), because each of its steps had a deadline of its own. `a_fork_is_answered_within_ten_seconds_however_its_steps_share_them`.
- **A healthy host stayed suspect for ever,** and so was given no machines. SWIM's library drops its timers when a host is told that it is down itself. Seed 1016173. `no_suspicion_outlasts_a_short_partition`.
- **Service came back 3.007 s after a bucket outage,** past the 3 s allowed. An overdue flush was waiting out the timeout of a write sent into the outage. Small calls are now given up when a lease call shows that the bucket is back. `a_bucket_outage_of_a_minute_only_pauses_the_fleet`.
- **A SIGTERM cost a 502, in two ways.** A volume being made was dropped with the lease (seed 1001). And a forward was given up because the lease had ended, a moment before its host's answer came (seed 1007961). `a_volume_that_is_being_made_when_its_host_leaves_is_made`, `a_request_that_waits_at_a_host_as_it_leaves_is_served`.
- **A host that was revoked while leaving joined again,** and then exited without handing over. Seed 1619. `a_host_that_is_revoked_while_it_leaves_does_not_join_again`.
- **A busy name got a 503 with no fault,** because a reader gave up after its log had moved four times. Seed 1389. In `crates/core/fence`, `a_reader_follows_a_tail_that_keeps_moving`.
- **Deleted things stayed listed, in four ways,** each when the deleter died or had been forgotten before it told anyone: a machine known only from an answer (seed 400), an orphan of a full fleet (seed 1015650), a volume (foreseen from the first of these), and a deletion by a retired run (seed 7358). Each is now looked up in the bucket. `a_machine_known_only_from_an_answer_is_not_listed_after_its_owner_deleted_it_and_died`, `a_deleted_machine_is_not_listed_as_an_orphan_of_a_full_fleet`, `a_volume_is_not_listed_after_a_host_deleted_it_and_died_without_telling`, `a_deletion_by_a_host_that_the_fleet_had_forgotten_reaches_the_rest`.
- **A dead host's lease was never removed.** One host held a row of it from beyond a gap, which is never passed on, so nobody took the row over. Seed 6724. `rows_that_only_one_host_got_from_a_dead_author_reach_the_rest`.
- **A deleted machine's volume kept its garbage** if the host died, until the volume was attached again. Seed 331. Clearing the grave now fences and sweeps the volume. `what_a_deleted_machine_left_in_its_volume_is_collected_though_its_host_died`.
- **A chain of deleted forks took two minutes a link** when their names were in use again, and so did each page of pins that had lost. Seeds 97 and 182. `a_chain_of_deleted_forks_is_collected_at_once_though_their_names_are_in_use_again`; in `crates/core/fence`, `pins_that_lost_do_not_count_however_many_pages_they_fill`.
- **A stray copy of a create could still bring a machine back if its name had had another life meanwhile.** Only the last grave was looked at. Found by reading, then reproduced. The graves since the call began are now read, up to 32 lives. `slow_bucket::a_stray_create_brings_nothing_back_when_the_name_has_had_other_lives_meanwhile`.
- **A call that was held by an owner whose lease had lapsed got 502, though it had no effect.** When the lease was ended, the host that had forwarded it could not know that. Found when a scripted scenario of the simulator began to fail after unrelated changes. Such an owner now turns the call back at once, and the first host holds it and takes it to the rescuer. `regressions::a_host_lists_what_it_created_and_not_what_it_wrongly_believes_that_it_owns`.
- **A request that had been given up could take effect long after.** It lay unread in a stalled probe's socket, and the probe served it although the host had hung up. A benchmark that had collapsed under a small cache and starved CPUs reported 17 wrong digests, on four busy machines, one of whose counters had run ahead, which is what this would cause. That run was later repeated 17 times on builds with the fix (`taskset -c 0,1 roost bench --hosts 2 --load 10 --cache-mib 225`, on one to three cores, and with caches down to 16 MiB): about 880,000 answers, none wrong. But ten runs of a build from before the fix (779aba0) gave none wrong either, though requests waited in guests for up to 26 s. So the link is still an inference; the fault itself was reproduced with a frozen guest. The probe now drops such a request. A Linux guest's own server may still serve one. `guests::a_request_that_was_given_up_before_a_stalled_guest_read_it_has_no_effect`.
- **So could one for a Linux guest,** on a kept connection: with QEMU stopped, it was served after 12 s. The host now writes nothing until the guest has just shown life. `linux::trouble::a_request_for_a_stalled_guest_is_refused_in_time_and_never_served`.
- **Two copies of a Linux guest could draw the same random bytes,** between resuming and being reseeded. Guests are now saved parked. `linux::state::no_process_draws_random_bytes_between_a_resume_and_its_reseeding`.
- **A Linux guest's working set grew to four times what it used,** because the kernel maps neighbours on a fault. `neighbours_that_only_seem_used_are_dropped_and_pages_that_are_seldom_used_are_kept`.
- **The 503 for a request without a token came back by two other ways:** at a host that was still starting, and at one that read the request after a long stall. Found by the closing trials, seeds 740762298 and 1148122622, and with power cuts. Such a request is now held until the host can tell, and gets 401 if it cannot within 9 s, even for a public machine. `addresses::a_host_that_is_starting_refuses_a_stranger_with_401_unless_the_machine_is_public`.
- **A machine could drop out of a host's list during a partition.** A superseded row was let go once some peer had seen no more than this host had, but that peer could be on the same side and lack the successor too. Found by a fresh seed in a full run of the tests (112339078443516), and by 3 of some 50,000 more. A peer now counts only if it holds something different, and only while no host is out of reach. Each of the two conditions has a test in `crates/core/gossip`: `a_machine_stays_listed_while_two_hosts_both_lack_its_next_row` and `a_machine_stays_listed_while_its_next_row_is_behind_a_partition`.
- **A fork got 503 with no fault, because its names had long histories.** Seed 5096882. Seals are never deleted, and every look at a log listed all of them, twice. With 3 keys to a page one try at a birth took over a second, and tries for one name go in turn. The fork's parent was deleted under it twice, and its third try ran out of time. A listing now begins at a position that the caller knows: the replica's row, the share, the birth, or the seal that it is confirming. After 40 lives of both names a fork took 6.9 s, and now takes under 2. A takeover still lists the whole log once, to sweep it. `a_fork_takes_no_longer_for_the_lives_that_its_names_have_had`.
- **A create got 507 while a slot was free, in three ways.** The slot had come free on a host that gossip still called full, and only four of those were asked. Or gossip had not heard of the host. Or the slot was held for another create, which then failed. Found by scripts, once the simulator stopped excusing a 507. Before it says 507, a host now lists the leases and asks every holder. Creates that wait together share one such survey. The first three tests in `placement`.
- **A checkpoint was made a second time, after its call had been answered.** The first copy was held up in a partition, its host's lease was revoked, and the call went to the rescuer. Then the copy reached the next run at the old address, and in seed 6008810 made a checkpoint of another machine of that name. Only creates had named the run that they were for. Now every call does. `a_stray_copy_of_an_answered_checkpoint_does_not_bring_it_back`.
- **And again, by the same run.** We then saw that the simulator never broke a connection whose request could still be read. Once it did, 4 of 5,000 seeds made a dropped checkpoint again. A late suspend or wake could have done the like. Each try now says how many before it went unanswered, and a host turns down a try that a later one has overtaken. `a_try_at_a_checkpoint_that_a_later_one_has_overtaken_does_nothing`.
- **And a third time, by another host.** The first try went to the host that should have rescued the machine, and lay unread. The second made its own host the rescuer. Then the first host came to own the name, and obeyed. Seed 75830224770388, the one failure in some 43,000. A try now names the last epoch in which it may act, the next after the one that its sender knows. `a_try_at_a_checkpoint_does_nothing_at_a_host_that_gets_the_machine_later`.
- **A SIGTERM cost a request to another host's machine a 502.** Requests were going round by the host that left, and went on doing so until it exited. Seed 7104812. A way round now ends when its host has left. `no_request_goes_round_by_a_host_that_has_left`.
- **A machine still dropped out of a list, with every host in reach.** A peer can have seen as much as this host, hold neither the row nor its successor, and so pass for proof that no successor is coming. Seeds 7130084 and 7146205. No peer can prove that. But a successor is gone for good only minutes later, so a host that has not been away now waits 15 s where it waited 3. In `crates/core/gossip`, `a_machine_stays_listed_while_its_next_row_is_some_seconds_late`.
- **And a successor that was later than that left the same gap.** No wait is long enough. The row now stays in view until its successor comes or the bucket has answered, for ten minutes at most. A host that is just back from four minutes away still drops it. In `crates/core/gossip`, `a_machine_stays_listed_and_is_looked_up_while_its_next_row_is_minutes_late`.
- **Sleeps filled a host's memory while the bucket was slow.** Each machine's were bounded, but not the host's. Found by a heap profile: see [memory.md](decisions/memory.md). `guests::idle_guests_are_left_running_while_the_bucket_is_behind_with_sleeps`, in `testing/sim`.
- **A guest that had started could be dropped, and another resumed in its place.** One limit of 30 s covered both its start and the fetch of its disks. Seed 7142732, with a paused host. No request had reached it. But a Linux guest writes to its disk unasked, and the next would have had the old memory with the new disk. The same went for a start that failed after the guest had run. Now each has its own limit, and a failed start that wrote to a disk goes back to saved state. `a_guest_that_has_started_is_kept_however_long_its_disks_take`, `memory_is_not_resumed_on_a_disk_that_a_failed_start_has_written_to`.
- **A deleted volume stayed listed when both its deleter and its auditor died untold.** The audit removed the delete's marker and left the birth's, which vouched for the old row. Seed 7273309. The birth's marker now goes first. `a_volume_is_not_listed_after_its_deleter_and_then_its_collector_died_without_telling`.
- **A SIGTERM could cost a create or a fork a 502,** if the leaving host had the offer in hand. Seed 7405958, at 00fa7ac; one in 118,000. It now waits up to 5 s for machines that are arriving. `slow_bucket::a_host_that_is_told_to_stop_finishes_the_create_that_it_has_in_hand`.
- **`Roost-Wake` said `none` for a request that had woken a Linux machine** whose server was not listening yet, because the next try knew nothing of the first. Found by following the README. `linux::trouble::a_request_that_woke_a_guest_says_so_even_if_its_server_listens_only_later`.
- **On a starved host, a slow capture was taken for a hung guest,** and the machine went back with no fault. Found by a benchmark; `ea8e327` does it too. A capture that is copying pages is no longer counted as hung (25bf8cd). `a_guest_that_is_copied_slowly_is_not_taken_for_hung`.
- **Requests that waited on a silent peer were refused one a second,** and so long after 10 s, because each sent its own ping in turn. Found by reading, after a run of 400 hosts. They now share one. In `crates/server/peer`, `a_silent_peer_is_sent_nothing_more_and_its_requests_end_together`.
- **A client that shut down its sending half got no answer** from a machine's address, because it was taken to have gone. Found by an outside client. The end of its bytes is now kept from hyper for a while. `front_door::a_client_that_shuts_down_its_sending_half_is_answered`.
- **The start of an overload shut new wakes out for seconds,** while the host worked off what had queued before it knew. That backlog is now refused. In `crates/core/node`, `the_backlog_from_the_start_of_an_overload_shuts_nobody_out`.
- **The load generator could stall for seconds after a fault,** and so report refusals as later than they were. While a request was in doubt, each answer of that machine went through all its remembered writes. Found in the records of a run of 400 hosts; see [scale.md](runs/running-400-hosts.md). It is a matter of speed, so no test holds it. `a_late_refusal_is_put_down_to_where_the_time_went` holds what would now show it.
- **A large fleet balanced as fast as it had hosts,** 300 machines a second where 40 were meant. Each host's share of the pace was rounded up to one. `a_large_fleet_balances_no_faster_than_a_small_one`.
- **A fleet that lost all its caches at peak served next to nothing.** Reads timed out half done and began again. Found with 400 hosts; [mass-recovery.md](decisions/mass-recovery.md) tells it. In `crates/core/chunks`, the tests in `recovery`, and `a_host_reads_a_parent_once_however_many_of_its_forks_it_rescues`.
- **Many large suspends at once never finished on a narrow bucket,** for the same reason. Found when a benchmark's own set-up failed. In `crates/core/chunks`, `large_writes_take_turns_and_none_times_out`.
- **One machine's write made another's wake cold.** An overwritten chunk left the cache early, though other machines held the same bytes. That was 3% of all wakes with 400 hosts. In `crates/core/chunks`, `a_page_that_one_machine_overwrites_stays_for_another_that_has_the_same`.
- **Service came back 3.19 s after a bucket outage.** The flush that had been held up was itself a minute old, and the next waited for the owner's next look, up to 4 s. Trial seed 4001932193. `a_machine_whose_flush_is_overdue_answers_as_soon_as_the_bucket_is_back`.
- **A cold guest that read a large memory in order got 3 MiB a second.** Each fetch left the next window half cached, the guest was given one page, and the read-ahead began again from nothing. Found by an outside client. The host now keeps count of the whole sweep. In `crates/vm/driver`, `memory::a_cold_sweep_is_fetched_in_few_reads`.
- **An upload that had got 502 was written 26 s later, over a newer acknowledged write.** Its head had reached the guest, and a partition held the end of its body between the hosts, with the news that it had been given up behind that. Found by a trial, seed 563575555. Past the deadline the owner now asks whether the body is still wanted. What a guest's own socket already holds cannot be called back. `odd_clients::an_upload_that_has_failed_is_not_written_when_its_end_arrives_late`. Without the fix that test still passed 3 times of 12, probably when the news overtook the body inside the owner. So `crates/server/peer` has one in virtual time too, `a_piece_that_comes_after_the_deadline_is_read_only_on_the_askers_fresh_word`.
- **Requests waited for 30 s with neither answer nor refusal,** after 400 hosts were wiped at peak. We infer that their guests were waiting for pages from the swamped bucket; a held read does the same on one host. At its deadline such a request now gets 502, unless pages are still coming. The large run was not repeated. `slow_bucket::a_request_whose_guest_gets_no_page_is_refused_and_can_be_sent_again`.
- **A bucket that was merely slow was taken for swamped,** and most cold wakes were refused. Found by a benchmark with reads of 400 ms; see [mass-recovery.md](decisions/mass-recovery.md). In `crates/core/store`, `a_bucket_that_was_always_slow_is_not_taken_for_swamped`.
- **Root in a Linux guest could abort its host with a handful of packets,** in three ways, all panics in the TCP library: by filling the handshake's window, which was twice the buffer; by resetting a handshake and beginning another; and by a sequence number half-way round, after closing a full window. Found by reading the library, and by a throwaway fuzzer that played both ends of a handshake; the property tests played one, and seldom filled a window. The buffer now matches that window, and such packets no longer reach the library. The fuzzer then ran 1.7 million connections with no panic. In `crates/vm/qemu`, `a_guest_cannot_send_past_the_buffer_in_a_handshakes_window`, `a_handshake_that_was_reset_cannot_be_begun_again` and `a_segment_from_the_far_side_of_the_numbers_is_dropped`.
- **A large fleet that restarted under load ended its own new leases.** Requests went round and round to the new runs at their owners' old addresses, each time reading the old lease, and every host took a small fleet's share of watches. Found with 400 hosts, and explained by the simulator; see [losing-many.md](decisions/losing-many.md). `a_fleet_that_restarts_under_load_ends_the_old_leases_in_a_term_with_few_calls`.
- **In a large fleet, a lost host's term began up to 2 s late.** `one_request_at_any_host_starts_the_term_of_a_lost_one`.
- **Idle connections used up the bucket server's descriptors,** when 400 hosts restarted on one computer. It then took no more, and leases could not be renewed; see [scale.md](runs/running-400-hosts.md). In `crates/server/bucket`, `connections_that_lie_idle_keep_nobody_out`, and in `crates/core/store`, `a_lease_is_renewed_though_the_other_calls_connections_hang`.
- **The load generator ran out of descriptors after a fault,** because it kept every connection that it had needed at the worst moment, and counted its own failures as refusals. Found in the records of a run of 400 hosts. It now closes its spares. No test holds this.
- **Hosts that started while the bucket lost its answers left a lease for every attempt.** 40 hosts made 7,400 attempts in 70 s, and with three keys to a page could then not list them in time. Found by running the simulator's seeds with 18 to 40 hosts, one in 4,200. The first write is now read back. In `crates/core/fence`, `a_lease_that_was_created_with_no_clear_answer_is_not_followed_by_another`.
- **The load generator judged 10,616 answers wrong in a run of 400 hosts,** when the network between it and the hosts was losing packets. It forgets a request 10 s after giving it up, but its kernel went on sending, and the request was served when it arrived. All 225 machines that the records name had had such a request. On one computer, dropping the packets to one of two healthy hosts for 45 s gave wrong verdicts in three runs of three, and none in three once the generator reset its connections. That shows the mechanism; it cannot clear each of the 10,616. In `crates/load`, `a_request_that_is_given_up_can_be_taken_back_from_the_kernel`.
- **A large fleet that was short of CPU revoked 355 of its own healthy leases,** after an even split healed. Two missed pings were enough to count as cut off. Found with 400 real hosts, which were not run again; see [losing-many.md](decisions/losing-many.md). A peer now gets a hearing first. `hosts_that_answer_only_now_and_then_after_a_split_keep_their_leases`.
- **A deleted machine's token opened the next machine of that name,** and generated names came up again. Found by an outside client; see [strangers.md](decisions/strangers.md). `tokens::a_token_ends_with_its_machine_though_the_name_is_used_again`, `api::a_generated_name_ends_in_twelve_or_more_random_characters`.
- **`public` opened every port,** those bound to the guest's 127.0.0.1 too. `addresses::public_opens_only_the_default_port_and_those_listed`.
- **A guest could answer for the API's origin,** through `E2b-Sandbox-Id` on any path, or under the name `api`. `addresses::e2bs_headers_cannot_make_a_guest_answer_for_a_path_of_the_api`, `addresses::no_machine_can_be_named_api_and_that_address_reaches_the_api`.
- **A guest was passed Roost's tokens** in `X-API-Key`, `Authorization`, cookies and any other header but `Roost-Token`. `hostile_guests::a_guest_is_passed_its_applications_credentials_and_none_of_roosts`.
- **Idle connections with no token locked a host,** over HTTP/2, as WebSockets, and on the peer port. `floods::idle_http2_connections_with_no_token_cannot_lock_a_host` and the two tests after it.
- **One host's wrong wall clock could delete sandboxes early and collect everyone's tokens.** Found by reading; see [clocks.md](decisions/clocks.md). `a_timeout_comes_on_time_whichever_hosts_clock_is_wrong`, `hosts_whose_clocks_jump_ahead_collect_no_token_before_its_time`.
- **A deleted machine's environment stayed in the bucket for ever,** in its fence entries, in the entries that its forks read, and in the shard snapshots of a fleet that had shrunk. So did the list of machines in a revoked token. The simulator did not look inside objects, and now does. See [redaction.md](decisions/redaction.md). In `testing/sim`, `nothing_of_a_deleted_machine_stays_whatever_its_history` and the tests beside it.
- **A sleep wrote every checkpoint's manifest again,** 250 kB with 256 of them. `a_sleep_writes_no_more_with_many_checkpoints_and_forks`.
- **A count of references that was too low would have had a live pack deleted.** Found by reading; no such count has been seen. The pack is now kept, and reported. In `crates/core/chunks`, `a_wrong_count_of_references_never_lets_a_live_page_go`.
- **One wrong listing gave a lasting split brain.** A host took a lease that a listing lacked for ended, gossiped that, and others took its holder's machines without reading the lease. The holder kept renewing and answering. A takeover, and the removal of a lease, now need a proof that only the host's own read or write of the lease can make ([takeover-proof.md](decisions/takeover-proof.md)). `rescue::a_listing_that_lacks_a_live_lease_costs_its_holder_nothing`, and `lease_hints` in `testing/sim`.
- **A host with another cluster key joined the fleet's prefix and reported that it was healthy,** and so did one that could not read the fleet's formats. Nothing in the bucket said whose it was; see [fleet-record.md](decisions/fleet-record.md). E2e `fleet::a_host_with_another_cluster_key_says_so_and_exits_before_it_writes_anything`, `fleet::data_with_no_fleet_record_or_with_one_that_cannot_be_read_is_not_adopted`.
- **A fleet that was started on a copy of a running fleet's prefix merged with it,** because the copied leases gave the original's addresses and the key was the same. The peers' keys now depend on the fleet's identity and prefix. E2e `fleet::a_fleet_on_a_copy_of_a_running_fleets_prefix_does_not_gossip_with_it`.
- **A host that paused for 0.8 s in every 1.15 s refused everything after 9 s.** A stall counted as over only after three undisturbed beats, so each one inherited the start of the first. Requests are now dated by when their own socket was last known to be empty; see [deadlines.md](decisions/deadlines.md). `pauses::a_host_that_keeps_pausing_keeps_serving`.
- **A host in a minority said that no host had a free slot.** Routing gave that reason whenever it found no taker. It, and a create, now tell apart a minority, hosts out of reach, draining hosts, hosts that cannot run the image, and a full fleet. `placement::a_request_for_an_orphan_in_a_minority_is_told_the_cause` and its two neighbours.
- **An answer that had begun stayed open for ever when its owner froze,** because the stopped host's kernel kept TCP alive. So did a quiet one whose owner had lost the bucket and its lease. And a broken answer to a client of HTTP/1.0 ended in an orderly close, which there means that it is complete. The checker saw none of this, since a message that got no echo was not recorded; it now checks `stream-ends`. See [deadlines.md](decisions/deadlines.md). `pauses::answers_that_have_begun_are_broken_off_when_their_owner_freezes_and_not_before`, `pauses::a_quiet_answer_is_broken_off_when_its_owner_has_lost_the_bucket_and_its_lease`.
- **Memory pressure left a Linux machine running and unreachable,** through a suspend and in its forks, and a full `/dev/shm`, `/run` and `/dev` made its kernel panic. Nothing kept commands from the memory that the agent needs; see [guest-limits.md](decisions/guest-limits.md). The tests in `linux::exhaustion`.
- **Any process in a Linux guest could read or write any file as root,** by a plain request to the agent, and could take the agent's port while it restarted. The agent now answers only the host, and init holds the port. The host also took replies to its calls from any UDP port of the guest; no test holds that. `only_the_host_reaches_the_agent_and_no_other_process_takes_its_port`.
- **A host's crash made E2B's SDKs report that the sandbox was killed.** They ask `/health` when a call breaks, and a machine that had not been woken since its rescue answered as a paused one does; see [e2b.md](decisions/e2b.md#telling-a-crash-from-a-pause). `python_does_not_take_a_hosts_crash_for_the_end_of_a_sandbox`, and the same for JavaScript.
- **`scripts/test` failed where only root may open `/dev/fuse`,** because one test becomes another user. `scripts/needs.sh` now asks the system what it allows, and the summary names what was skipped and why.
- **A reboot lost what a healthy Linux guest had written in its last seconds,** on the root disk and the volume, because those writes were still in the guest's cache. The guest now has 2 s to write them out. Found by the first test of a reboot on Linux, `what_a_healthy_guest_has_not_synced_is_kept_and_a_full_disk_boots`.
- **A busy guest was killed as hung,** and its machine went back, if a checkpoint, fork, suspend, drain, SIGTERM or idle sleep found it at work for over 4 s. The simulator's oracle excused any loss by a guest that hung. A capture that is late is now abandoned; see [busy-guests.md](decisions/busy-guests.md). `a_busy_guest_keeps_its_state_through_every_kind_of_save` and `a_drain_and_a_sigterm_wait_for_a_busy_guest`.
- **A Linux guest that took 25 s to answer after a resume lost its saved memory,** and a flush answered 200 after 2 s whether or not the guest had written its cache out. Found by reading, beside the last bug. The guest is now kept, which no test holds, and the flush gets 503: `a_guest_that_cannot_pause_is_refused_every_save_and_carries_on_or_is_rebooted`.
- **A suspend answered 200 after throwing the guest's state away,** when the guest hung or crashed meanwhile, and a guest's crash dropped root disk writes that its host still held. `a_suspend_that_its_guests_crash_cuts_short_fails_and_the_disk_is_kept`, and in the checker `a_root_disk_goes_back_with_a_host_but_not_with_a_guest_alone`.
- **Status said `asleep` between a guest's crash and the next epoch, and for a running machine whose owner was out of reach.** The checker excused both, and a simulator scenario demanded the second. `a_machine_whose_guest_has_crashed_is_not_asleep_until_its_disk_is_in_the_bucket`, `a_running_machine_whose_owner_cannot_be_asked_is_not_said_to_be_asleep`, and in the checker `a_running_machine_whose_owner_is_cut_off_is_not_asleep`.
- **Concurrent checkpoints of one machine could fill its host's memory, and a delete waited behind them all.** The queue of commits was bounded in entries, and each entry held a capture. `captures_wait_while_too_many_bytes_are_queued_for_the_bucket` and `a_flood_of_checkpoints_is_captured_a_few_times_and_a_delete_goes_first`.
- **A copy of a live bucket passed `fsck`, and its volumes were served blank.** Only the seals outlived the copying, and a log that ends with the seal that attached it is a valid empty volume; see [damage.md](decisions/damage.md). e2e `damage::a_copy_of_a_live_bucket_is_reported_and_its_volumes_are_never_read_as_blank`, `a_volume_that_is_older_than_its_machines_memory_is_not_served` and `a_machine_that_has_lost_a_pack_is_not_served_in_part`.
- **`fsck` passed a mistyped prefix, a missing log and a junk lease.** It walked only the logs that it could list. e2e `damage::fsck_fails_on_a_prefix_that_holds_no_fleet` and `fsck_tells_a_missing_log_from_a_creation_that_was_cut_short`.
- **Nothing with a truncated last entry could be deleted,** because a delete began by reading that entry. e2e `damage::a_machine_whose_last_entry_is_cut_short_can_be_deleted` and `a_volume_a_token_and_an_image_that_are_cut_short_can_be_deleted`.
- **One junk lease kept every new host unhealthy, silently.** The first lease that could not be read ended the reading of the roster. An entry of no bytes did the same to the rebuilding of the replica, because a read of its end looked like an outage; and a host whose own lease was overwritten never renewed it or took another. e2e `damage::junk_is_reported_and_keeps_no_host_from_starting` and `a_host_whose_own_lease_is_overwritten_takes_another`.
- **A full or read-only bucket logged no warning.** Every caller logged its retries at the debug level. e2e `damage::a_full_bucket_is_warned_of_once_with_its_reason_and_so_is_its_recovery`.
- **A host deleted whatever was called `chunks` in its cache's folder,** another host's cache included. `roost dev` emptied a file called `lock`, and `roost bucket` would not start beside a file called `7.segment`. e2e `cache::a_host_leaves_alone_the_files_that_it_did_not_make` and `dev::dev_overwrites_no_file_that_was_in_its_folder`; `two_hosts_that_are_given_one_directory_both_stay_warm`; `a_file_that_only_resembles_a_segment_is_left_alone`.
- **A dead host's lease could be ended 0.8 s late,** when a renewal that was on its way landed just after a watcher's first look. Found when other changes shifted the simulator's schedule for `one_request_at_any_host_starts_the_term_of_a_lost_one`. A watch now looks again after 100 ms.
- **Balancing moved a sleeping machine in the middle of a stampede,** so its next request waited 679 ms for a takeover behind the rescues. It held off while a host was missing, but not once that host's lease had ended. Found when other changes shifted the schedules of `a_stampede_costs_no_lease_and_holds_up_no_warm_wake`. Nothing now moves while the number of orphans is changing.
- **Any one token could lock a host, even a deleted sandbox's.** A connection that had shown a genuine token, if only in a refused call, was never evicted, and a sandbox's token stays genuine for ever. Once such connections had all the room, every new one was turned away, the operator's too. Now whoever holds the most connections loses one. e2e `floods::idle_http2_connections_with_one_token_cannot_lock_a_host`; `whoever_holds_the_most_connections_loses_its_oldest`.
- **A SIGTERM cost a busy guest its memory** after 45 to 80 s, and the simulator's scenario excused it. The host now waits without limit while its lease is live. `a_host_that_is_leaving_waits_for_as_long_as_a_guest_is_busy`.
- **A refused restore or delete left a damaged machine with an owner,** because those two calls skip the check of its packs. Later requests then woke it unchecked. The owner now releases it again. e2e `damage::a_machine_that_has_lost_a_pack_is_not_served_in_part`.
- **A reboot, restore or delete with the right `Roost-If-Epoch` got 409** if it cut short a resume whose guest had written to a disk: recovering from that start raised the epoch first. The call now ends the epoch itself. `a_conditional_call_that_cuts_a_start_short_is_not_refused_for_that`.
- **A restore cut a start short and was then refused,** because its checkpoint's drop was queued, and a second guest started in the same epoch. A command now overtakes only once it has been accepted. Reading the drivers showed a second gap: both end an abandoned guest in the background, and a microVM could write to its disks until then. The owner now waits until the driver has let go of them. `a_restore_whose_checkpoint_is_being_dropped_does_not_cut_a_start_short`; `a_guest_whose_start_was_cut_short_cannot_write_to_the_volume_of_the_next`.
- **A token reached the guest when a letter or a digit touched it,** as in `Bearer%20e2b_…`. Only whole words were compared. Found by a check made separately, without sight of the code. Now only an operator's token of under 16 bytes has to be a whole word. `a_long_token_is_found_whatever_touches_it`.
- **Unread TCP buffers left a Linux guest `running` and unreachable for a minute or more,** and other commands were then killed. Init's killer counted the inodes of open sockets as reclaimable, and blamed nobody for memory that the kernel held; see [guest-limits.md](decisions/guest-limits.md). e2e `linux::exhaustion::unread_sockets_leave_a_machine_reachable`.
- **A delete waited 26 s behind its machine's upload** to a bucket capped at 5 MiB/s, because it cancelled only the commits that had not begun. It now abandons the packing and the side packs of the one under way, but never an entry that has been sent, whose outcome decides where the tombstone goes. A side pack that had been sent can land after the collection has removed the intent record, so the host collects again after 4, 24 and 144 s. Letting those uploads finish would have held their memory and bandwidth for a machine that is gone. e2e `slow_bucket::a_delete_does_not_wait_for_an_upload_and_a_pack_that_lands_late_is_collected`.
- **A host that was frozen during `roost fleet set-key` went on under the old key,** unless a new host had ended its lease meanwhile. Hosts read the fleet record only around taking a lease. The command now revokes the silent leases once it has written the key, which needs no polling by hosts. e2e `fleet::a_host_that_was_only_frozen_while_the_key_was_replaced_exits`.
- **A fleet could be founded inside another's folders,** as at `s3://b/f/machines`, where the outer fleet took its objects for junk. A founder now looks for a fleet record above each part of its prefix that is named like one of Roost's folders. Refusing such names outright would have been simpler, but would have refused a harmless `s3://b/machines`. Founding around such a fleet was refused already, except for `index/`, `forks/` and `registers/`. e2e `fleet::no_fleet_is_founded_in_a_folder_that_another_fleet_uses`, `no_fleet_is_founded_around_one_that_lies_in_a_folder_which_it_would_use`.
- **`roost fsck` passed junk under a log, and an overwritten first entry.** It skipped every key that was not a pack's, and read only a log's last entry. It now reports such keys, and reads every fence entry since the birth. e2e `fsck::an_object_under_a_log_that_roost_did_not_write_is_reported`, `an_unreadable_first_entry_is_reported_until_its_machine_is_deleted`.
- **A machine whose whole log had been lost left its tokens good for the name's next holder.** The new machine began again at epoch 1, and its intent record overwrote the one that showed the loss. Found separately, without sight of the code. An intent record is now written only where there is none, and a create is refused as `damaged` if the one that is there says that its birth landed. If the index has been lost too, nothing can tell. `nothing_is_born_in_the_place_of_a_log_that_was_lost`, in the fence's tests.
- **A restore could undo answers that were given long after it had got 502.** Once it had cut a capture short it counted as begun, and then waited for queued commits with the guest still answering. Found by a review, made separately, of a fix that was an hour old. `a_restore_that_has_begun_lets_its_guest_acknowledge_nothing_more`, in the simulator.
- **A second signal gave a leaving host's uploads 5 s, and not 45.** Found by the same review. `a_host_that_stops_waiting_for_a_guest_still_waits_for_a_slow_bucket`, in the simulator.
- **The reconciler dropped the lookup of a row that vanished while it was queued,** so the row stayed missing until the next scan of the index. Found by the same review. It has no test.
- **A machine whose volume write was stuck held up its other requests for up to 6 s at a time.** Once that write's client had given up, the machine counted as idle, and its gate was closed for a pause that could not finish. e2e `outages::a_guest_whose_volume_is_stalled_is_not_asked_to_pause`.
- **128 stuck volume writes shut every other request out of their machine,** because they filled the limit on a guest's concurrent requests. The first fix evicted once for each newcomer, and its own test showed that the freed place could go to another. e2e `outages::writes_to_a_stalled_volume_do_not_shut_out_other_requests`.
- **Under lasting overload, cold wakes were held for 8 s and then refused.** Their wait was foretold from the latency of the last few, and the queue filled whenever those happened to be small. `after_a_wipe_wakes_are_served_from_the_start_and_the_lasting_excess_is_refused_at_once`.
- **A request whose guest waited for the bucket made the host where it had entered suspect the owner.** The owner reported it as a call that it had itself left unanswered. Found by reading. It has no test.
- **A minority took itself for a majority while it resigned,** so that one host came back and resigned twice. A host that has resigned is off its peers' rolls until gossip meets its next incarnation, but its answers still counted. `a_minority_does_not_become_a_majority_by_resigning`.
- **A deleted machine stayed listed as an orphan of a full fleet.** A host that had itself published the row never read it again while no slot was free. It now does so once. A new schedule of `a_deleted_machine_is_not_listed_as_an_orphan_of_a_full_fleet` showed it.
- **In a partition, a request for the other side was held for 9 s, and kept trying its owner meanwhile.** That more than tripled the hosts' CPU; see [holding-or-refusing.md](decisions/holding-or-refusing.md). `in_an_even_split_a_request_for_the_other_side_is_refused_at_once_and_without_effect`, in the simulator.
- **In a mass failover, anti-entropy fetched and copied rows that had arrived or were on their way;** see [gossip-floods.md](decisions/gossip-floods.md). `a_mass_failover_sends_each_row_to_each_host_about_once` and `gaps_that_loss_has_left_among_many_rows_are_filled_without_a_copy`.
- **A Linux guest whose sleep was abandoned took no more connections.** The host had hung up before the capture, and nothing opened its network again. Found by reading, while adding thaws, which take the same path. e2e `linux::state::a_paused_server_thaws_with_its_clock_set_and_loses_nothing_with_its_process` covers that path, but not the abandoned sleep itself.
- **A running machine with a volume was shown as `asleep` in the middle of a move,** and was then running though nobody had asked for it. Its new host claims the volume before it starts the guest, and counted as starting only after that. Found by the trial `rolling-restart`, seed 2763497779. `a_running_machine_is_not_said_to_be_asleep_while_its_new_host_claims_its_volume`, in the simulator.
- **A host that resigned while it was claiming its machines again could lose a running guest's memory.** It had read its own second claim in the bucket before that was acknowledged, took the machine for another host's, and left it out of the saving. Resigning now saves whatever the host has, and takes no hint from the replica. Found by a review that was made separately. `a_host_that_resigns_while_it_claims_its_machines_again_saves_every_guest`, in the simulator.
- **E2B's `is_running` failed with 503 for a paused sandbox whose host had died.** It waited for the background rescue, which had begun to leave orphans alone for 20 s. It now asks for the takeover itself. Nobody had run the tests of Linux machines after that change. e2e `linux::e2b::python_does_not_take_a_hosts_crash_for_the_end_of_a_sandbox`.
- **Once its lease had lapsed, a host held every request for 9 s,** so that a long outage of the bucket took it past 150 MB; see [riding-out.md](decisions/riding-out.md#together-with-witnesses). `a_request_is_held_through_a_short_lapse_and_refused_at_once_in_a_long_one`, in the simulator.
- **The simulator blamed the hosts for wakes of 24 s in a freeze that they rode out.** Its guest served nothing while it waited for its volume, unlike the probe. `with_the_longest_ride_out_only_writes_to_volumes_notice_a_freeze_of_45_seconds`.
- **A starved host lost its lease and its guests' memory.** Its peers' handshakes made its queue of tasks seconds long, and the watchdog took that for a deadlock; see [starved-hosts.md](decisions/starved-hosts.md). `a_host_whose_tasks_wait_for_seconds_keeps_its_lease_and_its_guests_and_refuses_new_requests` and `a_peer_that_is_slow_to_read_is_not_burdened_with_a_new_connection`.
- **A host that was leaving could kill a guest that it had not saved,** if its lease had lapsed while that guest was starting, or if it was starved for 45 s. Found by the simulator's seeds 12192 and 2607. Neither has a scripted test.
- **A request that entered a host just as it found its lease ended could wait out its deadline.** It kept waiting for a search by the incarnation that had ended. `a_host_whose_loop_hangs_stops_renewing_and_answers_nothing_stale`, in the simulator.
- **The checker accused lawful histories of late delivery,** 21 times on 400 hosts. It spent the oldest unanswered request on each unexplained step of a counter, and not the one whose deadline came first; see [deadlines.md](decisions/deadlines.md#checking-the-promise). `a_request_that_is_long_on_its_way_is_not_spent_on_a_step_that_a_quicker_one_explains`.
- **A healthy host refused requests after 10 to 16 s** when the link to their owner was lossy or the owner was starved, because it waited for as long as the owner answered pings. Found by a check made separately, without sight of the code. It now gives up at the deadline unless the owner has sent a receipt; see [deadlines.md](decisions/deadlines.md#at-the-host-that-waits-for-the-owner). `a_peer_that_answers_pings_is_waited_for_past_the_deadline_only_if_it_has_sent_a_receipt`; e2e `odd_clients::a_request_that_its_guest_has_begun_to_read_may_be_quiet_past_its_deadline`.
- **A slow thaw could cost a machine with a volume its memory.** The host gave the guest up after 3 s, and a write to the volume before it died made the saved memory useless. Such a thaw now has the 30 s of a resume, after which the same race remains for both. Found by a review that was made separately. `a_slow_thaw_gives_way_to_a_resume_only_if_the_machine_has_no_volume`, in the simulator.
- **A Linux guest's clock stayed behind if its init took over 2 s at a thaw,** by 9.8 s in the test. A resume went on trying, and a thaw did not. Found by the same review. e2e `linux::state::a_guest_whose_init_is_held_up_at_a_thaw_has_its_clock_set_afterwards`.
- **A SIGTERM during an outage of the bucket cost running guests their state** after 45 s. The limit was there so that a host would always exit, but that is its supervisor's choice to make. The host now waits until it is signalled again, as it does for a busy guest, which also removed two exceptions to the limit. `a_host_that_is_leaving_waits_for_as_long_as_the_bucket_is_away`.
- **A host that was resigning could end its lease while a delete was on its way to the bucket.** The delete had killed the guest. Another host then claimed the machine first, so the delete failed and the machine lived on with its older memory. Found by the simulator's seed 141587515670030. `a_delete_that_kills_a_guest_holds_up_the_resignation_until_it_is_in_the_bucket`.
- **A host that was told to leave could exit while such a delete was waiting for the bucket.** It waited 10 s, since a machine that is being deleted is not counted as owned. The machine then lived on with its older memory, and the host's exit code was 0. Found by a review that was made separately. It now waits as it does for any unsaved machine. `a_host_that_is_leaving_waits_for_a_delete_that_has_killed_a_guest`.
- **A seed of the simulator did not always replay.** Calls in flight waited on a `watch` channel for their host to be cut off, and tokio wakes such waiters in a random order. They now wait on a `Notify`. `a_seed_replays_exactly_and_no_two_are_alike` failed on seed 11.
- **A starved host that gossip took for dead was buried in contacts and handshakes,** and took most of a minute to save; see [starved-hosts.md](decisions/starved-hosts.md#what-400-hosts-showed-next). `a_member_that_seems_dead_does_not_hear_from_the_whole_fleet_in_every_round` and `a_peer_that_has_long_seemed_dead_keeps_its_connection`.
- **A request could reach a Linux guest after its deadline,** if its host was stopped before the guest had acknowledged it, and then opened another connection to that guest before anything else. Opening one sent all that was queued, and did not first end the deliveries whose time was up. Found by a review that was made separately, and never seen in a run. `opening_another_connection_does_not_send_a_request_whose_time_is_up`.
