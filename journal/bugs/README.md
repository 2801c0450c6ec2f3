# Bugs

Directed faults found the first hundred or so of these in `8c13f9e`. Testers, the simulator and the check from outside found the rest in later builds.
Each has a file, which says who found it, how it showed, what caused it, how it was fixed, which tests show it and what the fix
cost. A letter after a number marks a part with a cause of its own. Earlier bugs are in [one list](../bugs.md).

[The known issues](../../docs/known-issues.md) describe what is left, and name its tests. A bug is *assumed* if we hold that no system could
prevent it. It is a known issue all the same. It becomes a *limit* once that argument has been checked and a test shows what does hold.
A fault that loses nothing which was confirmed is a limit too. The last column says whether the fix has been attacked, separately from its making. The bug's file or
[the reviews](../reviews.md) say how.

<!-- scripts/known-issues makes the rest of this page. Do not edit it. -->

There are 901: 847 fixed, 3 partly fixed, 40 open, 2 assumed, 9 limit.

## Lost data

| Bug | What | State | Attacked |
| --- | --- | --- | --- |
| L1 | [A slow listing confirmed a claim that had lost, and two hosts wrote in one epoch](L01-slow-listing-gives-two-writers.md) | fixed | yes |
| L2 | [An error page was taken for an empty listing, and a living fork's packs were deleted](L02-error-taken-for-an-empty-listing.md) | fixed | yes |
| L3 | [A later export overwrote the packs of earlier exports](L03-export-overwrites-earlier-exports.md) | fixed | yes |
| L4 | [`roost rm` and `roost restore` repeated themselves, and destroyed later work](L04-command-repeats-a-delete.md) | fixed | yes |
| L5 | [A delete of an image that got 502 later destroyed a new image of that name](L05-late-delete-takes-a-new-image.md) | fixed | yes |
| L6 | [An import that stalled took the volume from a living machine](L06-stalled-import-steals-volume.md) | fixed | yes |
| L7a | [A fork inherited being killed at its timeout, unseen](L07a-fork-inherits-kill-at-timeout.md) | fixed | yes |
| L7b | [An import dated a timeout by its own computer's clock](L07b-import-goes-by-its-own-clock.md) | fixed | yes |
| L8 | [A save of a Linux machine lacked files that were written before it](L08-saves-lack-files.md) | fixed | yes |
| L9 | [A checkpoint got 201 and captured nothing](L09-checkpoint-saves-nothing.md) | fixed | yes |
| L10 | [A small volume had no journal, and lost fsynced files in a crash](L10-small-volume-has-no-journal.md) | fixed | yes |
| L11 | [Init formatted a volume that had data, if its first page was zeros](L11-volume-with-data-formatted.md) | fixed | yes |
| L12 | [A machine with a large root disk never booted](L12-large-disk-never-boots.md) | fixed | yes |
| L13 | [An upload that broke off, or met a full disk, destroyed the file that was there](L13-broken-upload-destroys-file.md) | fixed | yes |
| L14 | [A slow bucket cost a living host its guests' memory](L14-slow-bucket-costs-a-lease.md) | fixed | yes |
| L15 | [A host took its own commit for another's takeover, and killed the guest](L15-own-commit-taken-for-a-takeover.md) | fixed | yes |
| L16a | [A host misjudged its own processor, and its own QEMU](L16a-host-misjudges-its-platform.md) | fixed | yes |
| L16b | [The first hosts of a restarted fleet kept machines that only others could resume](L16b-first-host-up-keeps-memory-it-cannot-resume.md) | fixed | yes |
| L17 | [A host that had never heard the owner claimed its machines without the 20 s](L17-newcomer-claims-without-the-delay.md) | fixed | yes |
| L18 | [A cache disk that stalled cost running guests their state](L18-stalled-cache-disk.md) | fixed | yes |
| L19a | [SIGHUP killed a host](L19a-hangup-kills-a-host.md) | fixed | yes |
| L19b | [A wall clock that was 20 minutes out cost a host its lease](L19b-wrong-clock-spoils-signatures.md) | fixed | yes |
| L19c | [A host that lost a machine's state as it left exited with 0](L19c-lost-sleep-exits-0.md) | fixed | yes |
| L20 | [A service that was not root could panic its guest's kernel](L20-service-panics-init.md) | fixed | yes |
| L21 | [A crash resumed memory of any age](L21-crash-resumes-old-memory.md) | fixed | by reading |
| L22 | [A host that was starved of CPU lost its guests' memory](L22-starved-host-loses-its-lease.md) | fixed | yes |
| L23a | [A thaw or a resume of over 30 s could lose the memory of a machine with a volume](L23a-slow-thaw-loses-memory.md) | fixed | yes |
| L23b | [The lease depended on threads that may get no core](L23b-liveness-thread-waits-for-others.md) | fixed | yes |
| L24 | [A call that was refused took a stopped host's machine, and so ended its guest](L24-refused-call-takes-a-stopped-hosts-machine.md) | fixed | yes |
| L25 | [A call on the volume of a machine whose log was lost took that volume, and hid the loss](L25-lost-logs-volume-is-taken.md) | fixed | by reading |
| L26 | [While volume writes filled the link to the bucket, no periodic flush and no suspend landed](L26-busy-volumes-starve-flushes.md) | fixed | yes |
| L27 | [On a throttling bucket, the commit that tidied up after a fork blocked every save of its machine](L27-fork-cleanup-blocks-saves.md) | fixed | by reading |
| L28 | [Over TLS, a failed upload from the JavaScript SDK replaced a file with its fragment](L28-failed-upload-in-http2-replaces-a-file.md) | fixed | yes |
| L30 | [A deleted machine's collection deleted a pack before its volume's next writer had let go of it](L30-collection-deletes-a-pack-too-early.md) | fixed | by reading |
| L31 | [A host made machines from an image whose log was lost, after another had been imported under its name](L31-host-remembers-a-lost-image.md) | fixed | by reading |
| L35 | [After a reboot had been refused for want of CPU, the next one dropped a healthy guest's files](L35-refused-reboot-uses-up-the-next-ones-wait.md) | fixed | yes |
| L36 | [The remedy for a machine's lost log destroyed a healthy fork of it](L36-lost-log-frees-a-forks-packs.md) | fixed | yes |
| L37 | [One rotten bit made `roost bucket` drop up to 255 other objects at its next start](L37-rot-taken-for-a-torn-write.md) | fixed | yes |
| L38 | [`roost fsck` advised restoring a damaged checkpoint, and that restore destroyed a healthy machine](L38-damaged-checkpoint-is-restored.md) | fixed | yes |
| L39 | [A save of a Linux machine that had not been woken since a crash lacked files that the machine had](L39-save-after-a-crash-lacks-files.md) | fixed | yes |
| L40 | [A host that was signalled again during an outage of the bucket exited at once, and lost its guests' disks](L40-second-signal-in-an-outage-loses-disks.md) | fixed | yes |
| L41 | [A snapshot was woken by its first use, ran on, and lost files](L41-snapshot-is-woken-and-changes.md) | fixed | yes |
| L42 | [`roost fsck` missed a lost pin, and the guide's remedy for a damaged one destroyed a fork](L42-lost-pin-of-a-deleted-fork.md) | fixed | yes |
| L43 | [A reboot, a restore or a delete lost the files of requests that were answered during its sync](L43-requests-that-end-during-a-last-sync.md) | fixed | yes |
| L45 | [A checkpoint or a fork kept a root disk's earlier writes waiting behind its memory](L45-root-disk-waits-behind-a-checkpoint.md) | fixed | yes |
| L46 | [A parent that had lost its last entry collected the packs of a whole fork](L46-lost-share-takes-a-forks-packs.md) | fixed | yes |
| L47 | [Sandboxes that were imported before any host ran were destroyed as the first one started](L47-imported-sandboxes-die-before-a-host-starts.md) | fixed | yes |
| L49 | [A guest whose sync waited for reads of the bucket counted as hung, and a reboot dropped its files](L49-sync-that-waits-for-reads.md) | fixed | yes |
| L50 | [A drain kept a new timeout out until the old one had killed the sandbox](L50-move-keeps-a-new-timeout-out.md) | fixed | yes |
| L51 | [Parallel uploads or input filled a guest with the agent's buffers, and its programs were killed](L51-uploads-and-input-fill-a-guest.md) | fixed |  |
| L52 | [A host that was back lost a machine that nobody had asked for](L52-rescue-overtakes-a-second-claim.md) | fixed | yes |
| L53 | [An export paired a root disk with a later volume](L53-export-pairs-a-disk-with-a-later-volume.md) | fixed | yes |
| L54 | [A restore that had been refused kept its machine from waking and from flushing](L54-refused-restore-blocks-its-machine.md) | fixed | yes |
| L55 | [Long listings filled a guest with the agent's buffers, and its programs were killed](L55-long-listings-fill-a-guest.md) | fixed | yes |
| L56 | [A reboot that waited for an upload kept a new timeout out, and the old one killed the sandbox](L56-reboot-keeps-a-new-timeout-out.md) | fixed | yes |
| L57 | [Pages that compress passed the test of a narrow link, and a neighbour lost its memory](L57-compressible-pages-pass-the-link-test.md) | fixed | yes |
| L58 | [Watchers that nobody polled killed a guest's programs](L58-unread-changes-fill-a-guest.md) | fixed |  |
| L100 | [The notes that show a lost log were dropped in a burst of creates](L100-notes-of-birth-are-dropped-in-a-burst.md) | fixed |  |
| L110 | [An upload that was spoilt on its way was acknowledged](L110-spoilt-upload-is-acknowledged.md) | fixed |  |
| L117 | [A machine that had just moved was rescued at once from a host that was only stopped](L117-rescue-takes-a-machine-that-had-just-moved.md) | fixed |  |
| L121 | [A throttled Linux guest went on answering while files that were 100 s old were unsaved](L121-throttled-guest-answers-past-the-minute.md) | fixed |  |
| L130 | [Removing a template's tag deleted a snapshot named `tags`](L130-removing-a-tag-deletes-a-snapshot.md) | fixed |  |
| L145 | [Guests had nested virtualization, under which trimming could lose a write](L145-nested-guest-loses-a-write.md) | fixed |  |
| L147 | [Saved memory that no host could resume was thrown away](L147-unresumable-memory-is-thrown-away.md) | fixed |  |
| L192 | [Keys that had expired could not be replaced without losing the guests' memory](L192-expired-keys-cost-guests-their-memory.md) | fixed |  |
| L202 | [A flush could act again after it had been answered, and give up saved memory](L202-dropped-try-acts-late.md) | fixed |  |
| L564 | [An earlier build replaced a later one's image, or brought a deleted image back](L564-name-goes-back-to-an-earlier-build.md) | fixed |  |
| L591 | [The format rose while an older host was stopped, and shut it out with its guests](L591-format-rises-over-a-stopped-host.md) | fixed |  |
| L592 | [An alarm took a stopped host's running machine](L592-alarm-takes-a-stopped-hosts-machine.md) | fixed |  |
| L593 | [A call that needed no guest took a stopped host's machine](L593-call-that-needs-no-guest-takes-a-stopped-hosts-machine.md) | fixed |  |
| L620 | [A kill dropped a healthy guest's files in an outage or on a slow link](L620-kill-drops-a-healthy-guests-files.md) | fixed |  |
| L621 | [An outage killed a sandbox whose client kept putting its timeout off](L621-outage-kills-a-sandbox-that-is-kept-alive.md) | fixed |  |
| L622 | [A snapshot that was retried after a crash saved the older state](L622-retried-snapshot-saves-the-older-state.md) | fixed |  |
| L623 | [A guest that had freed much memory lost its processes in a crash](L623-freed-memory-costs-processes.md) | fixed |  |
| L624 | [A neighbour's large save cost a flush its memory](L624-neighbours-save-costs-a-flush-its-memory.md) | fixed |  |
| L627 | [A checkpoint that waited behind a flush had no memory](L627-checkpoint-behind-a-flush-has-no-memory.md) | fixed |  |
| L628 | [A restore that had been given up followed a move, and undid a flushed write](L628-given-up-restore-follows-a-move.md) | fixed |  |
| L629 | [E2B's fork of a sandbox with a volume lost its processes](L629-e2b-fork-with-a-volume-loses-its-processes.md) | fixed |  |
| L654 | [The guide's HAProxy made broken uploads look whole, and had commands run twice](L654-guides-balancer-breaks-promises.md) | fixed |  |
| L659 | [A planned exit could still lose a webhook's events](L659-left-events-are-lost.md) | fixed |  |
| L660 | [A tunnel dropped what its client had sent, and closed as a success](L660-tunnel-drops-what-was-sent.md) | fixed |  |
| L670 | [An import lost encrypted values, though the cluster key was right](L670-import-loses-data-keys.md) | fixed |  |
| L675 | [An export had neither a fork nor its deleted parent](L675-export-misses-a-fork-and-its-parent.md) | fixed |  |
| L676 | [An import into a fleet of format 5 lost a machine's memory](L676-import-into-format-5-loses-memory.md) | fixed |  |
| L685 | [A host went back to a retired data key](L685-host-goes-back-to-a-retired-key.md) | fixed |  |
| L686 | [A stale wrap kept a lost data key from being put back](L686-stale-wrap-keeps-a-key-from-being-put-back.md) | fixed |  |
| L688 | [An export that forks had outrun passed for whole](L688-export-outrun-by-forks-passes-for-whole.md) | fixed |  |
| L710 | [A `cp` that failed had removed the links in its way](L710-failed-cp-removes-links.md) | fixed |  |
| L732 | [The close of a channel dropped its command's input](L732-ssh-close-drops-the-input.md) | fixed |  |
| L738 | [`cp` wrote through a link in the machine](L738-cp-writes-through-a-link-in-the-machine.md) | fixed |  |
| L760 | [The dashboard deleted another machine of the same name](L760-dashboard-deletes-a-namesake.md) | fixed |  |
| L761 | [The dashboard's upload replaced a file without asking](L761-dashboard-upload-replaces-a-file.md) | fixed |  |
| L767 | [The dashboard ended a terminal's command without asking](L767-dashboard-kills-a-terminal-unasked.md) | fixed |  |
| L853 | [On a narrow link, a periodic flush can lose its memory beside several large sleeps](L853-flush-beside-large-sleeps.md) | open |  |
| L856 | [The dashboard deleted a volume that took the name while its question was open](L856-dashboard-deletes-a-namesake-volume.md) | fixed |  |
| L915 | [A crash tears a file that an upload is overwriting in place](L915-crash-tears-an-upload-in-place.md) | open |  |
| L919 | [Files that were moved into a missing directory replaced each other](L919-rename-into-a-missing-directory-overwrites.md) | fixed |  |
| L980 | [A disk that was full for a moment spoiled an image](L980-briefly-full-disk-spoils-an-image.md) | fixed |  |
| L995 | [A client stayed with a host that was cut off, and lost the sandbox that it kept alive](L995-client-stays-with-an-unhealthy-host.md) | fixed |  |
| L1027 | [A late `set_timeout` destroyed a paused sandbox](L1027-set-timeout-destroys-a-paused-sandbox.md) | fixed |  |
| L1040 | [A host behind a firewall that rejects was taken to have exited](L1040-rejecting-firewall-costs-unasked-guests.md) | fixed |  |
| L1042 | [A store that checks no checksum could lose an acknowledged write](L1042-store-that-checks-no-checksum-loses-a-write.md) | fixed |  |
| L1056 | [A host that ran out of memory kept all its running guests, though others had room](L1056-short-host-keeps-its-running-guests.md) | fixed |  |
| L1057 | [One guest's growth could have another killed, if none could be moved in time](L1057-kernel-kills-a-guest-that-cannot-be-moved.md) | fixed | yes |
| L1060 | [A link that narrows while no peer can be reached costs a host its lease](L1060-narrow-link-and-no-peer-cost-the-lease.md) | fixed | yes |
| L1061 | [In a long outage, a machine answered while a file of over a minute was unsaved](L1061-long-outage-lets-files-get-old.md) | fixed |  |
| L1062 | [A crash could lose an unsynced file that was over a minute old](L1062-unsynced-files-can-be-older.md) | fixed | yes |
| L1063 | [A flush is late if a fast link suddenly becomes narrow](L1063-sudden-narrowing-makes-a-flush-late.md) | partly fixed |  |
| L1094 | [The replay of an upload cut off a later write that had been acknowledged](L1094-redo-undoes-an-acknowledged-append.md) | fixed |  |
| L1165 | [A `connect` undid a later pause, and its timeout destroyed the sandbox](L1165-connect-undoes-a-later-pause.md) | fixed |  |
| L1221 | [Repeats of packs filled a link during an outage, and cost a healthy host its lease](L1221-repeated-packs-fill-the-link.md) | fixed |  |
| L1255 | [`roost cp m:file /dev/stdout >> log` emptied the log](L1255-cp-to-stdout-empties-a-log.md) | fixed |  |
| L1350 | [A change was never told if its writer was superseded before it heard of the landing](L1350-superseded-writer-never-tells.md) | fixed |  |
| L1540 | [After a power cut, one rotten bit made `roost bucket` drop its last batch](L1540-power-cut-and-rot-drop-a-batch.md) | fixed |  |
| L1541 | [A machine whose image is of format 2 or older can overwrite its volume as it boots](L1541-old-init-overwrites-a-volume.md) | fixed |  |
| L1562 | [`roost mcp` carried out a call long after it was cancelled](L1562-mcp-carried-out-a-cancelled-call.md) | fixed |  |
| L1570 | [A broken tunnel's bytes arrived 20 s later](L1570-broken-tunnel-delivers-late.md) | fixed |  |
| L1822 | [Audit lines were dropped for other lines' sake](L1822-audit-lines-are-dropped-for-others.md) | fixed |  |
| L1890 | [A guest that crashed just after a failover lost writes that it had synced](L1890-guest-crash-after-a-resume-loses-synced-writes.md) | fixed |  |
| L1891 | [A fleet that an import founded did not know which hosts could resume its memory](L1891-import-changes-the-fleets-processors.md) | partly fixed |  |
| L1892 | [A large guest that gave way in a shortage was copied at once](L1892-large-guest-is-copied-at-once-in-a-shortage.md) | fixed |  |
| L1893 | [A file from the last instant before a sleep could be lost soon after the wake](L1893-files-of-the-last-instant-before-a-sleep.md) | fixed |  |
| L1910 | [An imported machine was restored, unasked, to a checkpoint from its old fleet](L1910-imported-checkpoint-is-restored-unasked.md) | fixed |  |
| L1911 | [A guest that waited behind others was lost, though its host was back in time](L1911-queued-guest-is-no-longer-awaited.md) | fixed |  |
| L1913 | [A host that was told to exit dropped guests that were being handed over](L1913-exit-cuts-a-hand-over-short.md) | fixed |  |
| L1960 | [Commands with long arguments filled the agent, and got other programs killed](L1960-long-arguments-fill-the-agent.md) | fixed |  |
| L1961 | [The agent kept the memory of each long listing](L1961-long-listings-stay-in-the-agent.md) | fixed |  |
| L1962 | [Many watchers of a busy directory get a guest's program killed](L1962-lagging-watchers-kill-a-program.md) | fixed |  |
| L3002 | [A host at its limit of tasks aborted, and all its machines went back](L3002-host-aborts-at-its-limit-of-tasks.md) | fixed |  |
| L3004 | [`roost rm` deleted a machine of another folder's `roost dev`](L3004-rm-goes-to-another-folders-fleet.md) | fixed |  |
| L3005 | [A move went to a host that could not resume the memory, and said 200](L3005-move-off-a-full-host-loses-memory.md) | fixed |  |
| L3008 | [A debugger that died while it stepped through init made the guest's kernel panic](L3008-dead-debugger-kills-init.md) | fixed |  |
| L3009 | [A host that loses a slow bucket and one peer loses its guests' memory](L3009-slow-bucket-and-two-cuts-end-a-lease.md) | fixed |  |
| L3012 | [A host that is starved just after its start loses its lease](L3012-starved-newcomer-loses-its-lease.md) | fixed |  |
| L3020 | [An unforced delete or reboot of a sleeping machine dropped files that had been closed](L3020-sleeper-drops-its-cached-files.md) | fixed |  |
| L3021 | [An unforced delete dropped what the guest had synced to its volume's device](L3021-delete-drops-synced-volume-writes.md) | fixed |  |
| L3023 | [A flush was answered before the volume had the writes that sent no flush](L3023-flush-answers-before-its-volume.md) | fixed |  |
| L3040 | [A save woke a sleeper with cached files, and cost its checkpoint its memory](L3040-save-wakes-a-sleeper.md) | fixed |  |
| L3041 | [A save of a sleeper leaves its cached files in its memory](L3041-save-of-a-sleeper-leaves-files-in-memory.md) | fixed |  |
| L3060 | [An outage that ended for one host first cost other hosts their leases](L3060-outage-that-ends-for-one-host-first.md) | fixed |  |
| L3061 | [A host that reached only its own zone lost its lease](L3061-host-that-reaches-only-its-own-zone.md) | fixed |  |
| L3066 | [A look-up that the rules refused kept a superseded guest from coming back](L3066-refused-look-up-counts-as-seen.md) | fixed |  |
| L3080 | [A quiet machine's flush waited for its neighbours' slow steps, and lost its memory](L3080-tiny-flush-waits-for-slow-steps.md) | fixed |  |
| L3100 | [A call that was refused for its epoch cost a stopped host its guest](L3100-refused-call-takes-a-stopped-hosts-guest.md) | fixed |  |
| L3101 | [A repeated checkpoint, which saves nothing, cost a stopped host its guest](L3101-repeated-checkpoint-takes-a-stopped-hosts-guest.md) | fixed |  |
| L3140 | [A refused delete of `/volume` had erased the volume](L3140-refused-delete-erases-a-volume.md) | fixed |  |
| L3141 | [A write under `/volume` was acknowledged by a machine that had none](L3141-write-to-a-missing-volume.md) | fixed |  |
| L3142 | [An unforced reboot tore a file that has two names](L3142-reboot-tears-a-linked-file.md) | fixed |  |
| L3143 | [A try that an SDK had given up undid a later write](L3143-late-try-undoes-a-later-write.md) | fixed |  |
| L3144 | [An old object's `delete` destroyed a later machine of its name](L3144-sdk-deletes-a-later-machine.md) | fixed |  |
| L3180 | [An export paired a machine with a later state of its volume](L3180-export-pairs-a-machine-with-a-later-volume.md) | fixed |  |
| L3183 | [A fork that was refused for a quota took a stopped host's machine](L3183-fork-refused-for-a-quota-takes-a-machine.md) | fixed |  |
| L3192 | [One damaged pack kept a backup's projects from being restored](L3192-one-damaged-pack-blocks-a-restore.md) | fixed |  |
| L3250 | [An exit with a deadline dropped the events that awaited a webhook](L3250-timed-exit-drops-events.md) | fixed |  |
| L3280 | [A slow reader loses part of a command's output in a restart of a host](L3280-restart-drops-a-slow-readers-output.md) | fixed |  |
| L3281 | [A move drops the output of a command whose reader pauses for over 30 s](L3281-move-drops-a-paused-readers-output.md) | fixed |  |
| L3282 | [A long outage of the bucket drops part of a command's output](L3282-outage-drops-a-commands-output.md) | fixed |  |
| L3283 | [Polling a command's output can fail its `exec` in a move](L3283-poll-fails-an-exec-in-a-move.md) | fixed |  |
| L3284 | [Many polls make a command forget a reader that is away](L3284-polls-make-a-command-forget-its-reader.md) | fixed |  |
| L3285 | [A flood of new commands keeps running ones from following a move](L3285-new-commands-crowd-out-running-ones.md) | fixed |  |
| L3460 | [Commands that ended in an outage of the bucket lost their results](L3460-outage-drops-the-results-of-many-commands.md) | fixed |  |
| L3461 | [A reader that is away when an outage begins loses output](L3461-outage-after-a-break-drops-output.md) | open |  |
| L3480 | [A superseded guest with a volume seldom keeps its memory](L3480-superseded-guest-with-a-volume-loses-its-memory.md) | open |  |
| L3530 | [An outage that begins in a move drops a slow reader's output](L3530-outage-in-a-move-drops-output.md) | open |  |

## Security

| Bug | What | State | Attacked |
| --- | --- | --- | --- |
| S1 | [Anyone, with no token, could fill a host's memory](S01-clients-fill-memory.md) | fixed | yes |
| S2 | [Root in a guest could abort its host with a SYN](S02-guest-syn-aborts-host.md) | fixed | yes |
| S3 | [A hostile archive put the operator's own files into an image](S03-archive-steals-files.md) | fixed | yes |
| S4 | [A deleted sandbox's token opened an imported machine of that name](S04-dead-sandbox-token-opens-an-imported-machine.md) | fixed |  |
| S5 | [A machine's token could lift that machine's limits](S05-token-lifts-its-machines-limits.md) | fixed | yes |
| S6 | [A revoked token went on working, through a host without the bucket and in open streams](S06-revoked-token-outlives-its-revocation.md) | fixed | by reading |
| S7 | [A generated name could be worked out from its idempotency key](S07-generated-names-can-be-worked-out.md) | fixed | yes |
| S8a | [One swamped machine took all of its owner's room for forwarded bodies](S08a-swamped-machine-takes-room-for-bodies.md) | fixed | yes |
| S8b | [Forks with a key read the bucket outside the budget for lookups](S08b-fork-with-a-key-swamps-the-bucket.md) | fixed | yes |
| S8c | [Boots that hung held all of a host's places for starting Linux guests](S08c-hung-boots-block-wakes.md) | fixed | yes |
| S8d | [Guests' outbound connections took all of a host's descriptors](S08d-outbound-uses-up-descriptors.md) | fixed | yes |
| S8e | [When memory ran out, the kernel would have killed the host and not a guest](S08e-kernel-would-kill-the-host.md) | fixed | by reading |
| S8f | [Long polls with no token kept a public machine's owner from its agent](S08f-long-polls-shut-out-the-agent.md) | fixed | by reading |
| S9 | [A deleted machine's memory and settings stayed in the bucket for ever](S09-deleted-machine-stays-in-the-bucket.md) | fixed | yes |
| S10a | [Every boot opened /volume to all accounts again](S10a-boot-opens-volume.md) | fixed | yes |
| S10b | [`roost cp` and `roost bucket` opened up private files](S10b-copies-open-private-files.md) | fixed | yes |
| S11a | [A guest with `outbound` could reach some clouds' platform and metadata addresses](S11a-cloud-addresses.md) | fixed | yes |
| S11b | [An import did not validate settings](S11b-import-does-not-validate-settings.md) | fixed | yes |
| S12 | [In a large fleet, a host that gossip did not reach accepted a revoked token for minutes](S12-revocation-is-found-late-in-a-large-fleet.md) | fixed | yes |
| S13 | [A revoked token's stream went on holding its machine while its client read nothing](S13-unread-stream-outlives-its-token.md) | fixed | yes |
| S14 | [A machine token swamped the bucket with `Roost-Moved-From`](S14-questions-about-moves-swamp-the-bucket.md) | fixed | yes |
| S146 | [A KVM fleet could emulate its guests, and nobody was told](S146-kvm-fleet-emulates-unnoticed.md) | fixed |  |
| S505 | [A project's uploads had the operator's connections cut](S505-uploads-count-as-the-operators.md) | fixed |  |
| S530 | [A project could be deleted in use, and the next of its name got what it had](S530-next-project-inherits.md) | fixed |  |
| S531 | [A deleted project's calls and tokens acted in the next of its name](S531-old-calls-act-in-the-next-project.md) | fixed |  |
| S532 | [What a project's token had fetched outlived its revocation](S532-derived-tokens-outlive-their-source.md) | fixed |  |
| S533 | [A machine token was handed out as its sandbox's traffic token](S533-traffic-token-is-the-key.md) | fixed |  |
| S534 | [A token for a free name opened a project's machine](S534-free-name-opens-a-projects-machine.md) | fixed |  |
| S546 | [During an upgrade, a machine token fetched a traffic token that outlived it](S546-traffic-token-of-a-mixed-fleet-lasts.md) | fixed |  |
| S560 | [A project could give the steps of another's template](S560-project-fills-anothers-template.md) | fixed |  |
| S561 | [A commit gave the copy of a closed machine the network](S561-commit-lets-a-closed-machine-out.md) | fixed |  |
| S562 | [A project was served the operator's cached stages](S562-project-reads-the-operators-stages.md) | fixed |  |
| S570 | [The next project of a name got the last one's builds](S570-builds-outlive-their-project.md) | fixed |  |
| S571 | [An upload was taken for the files that its name stood for](S571-upload-is-not-checked.md) | fixed |  |
| S650 | [One client got another's answer, or read its body](S650-answer-goes-to-another-client.md) | fixed |  |
| S657 | [A client could forge its address with `X_Forwarded_For`](S657-forwarded-header-with-underscores.md) | fixed |  |
| S671 | [A restored fleet encrypted under a retired data key](S671-restored-fleet-uses-a-retired-key.md) | fixed |  |
| S700 | [Giving a machine a header let it reach the whole internet](S700-header-opened-the-internet.md) | fixed |  |
| S701 | [A secret could be read by widening its domains](S701-widened-secret-was-read-back.md) | fixed |  |
| S702 | [A guest reached the bucket's endpoint if that had `{bucket}` in it](S702-guest-reached-a-virtual-hosted-bucket.md) | fixed |  |
| S703 | [A host without KVM ran guests with no isolation, by default](S703-host-emulated-by-default.md) | fixed |  |
| S736 | [A committed image had its machine's variables after a login](S736-commit-keeps-variables-after-a-login.md) | fixed |  |
| S739 | [`cp` of a pipe made a private file readable](S739-cp-of-a-pipe-opens-a-private-file.md) | fixed |  |
| S740 | [`ssh-config` joined the last line of its user's file](S740-ssh-config-joins-the-last-line.md) | fixed |  |
| S846 | [Tokens that were derived before the upgrade outlived the token that made them](S846-old-builds-tokens-outlive-their-source.md) | fixed |  |
| S854 | [A project with very many tokens could have the operator's connections closed](S854-connections-are-evicted-by-token.md) | fixed |  |
| S981 | [The operator's template could be a project's snapshot](S981-operators-template-is-a-projects-snapshot.md) | fixed |  |
| S1025 | [A sandbox from a closed sandbox's snapshot reached the internet](S1025-snapshot-lets-a-closed-sandbox-out.md) | fixed |  |
| S1026 | [`update_network` with only `rules` opened a closed sandbox](S1026-updating-a-sandboxs-headers-opens-it.md) | fixed |  |
| S1070 | [A Dockerfile could not take `sudo` from `user`](S1070-dockerfile-cannot-take-sudo-away.md) | fixed |  |
| S1090 | [An upload gave a private file to the account that had made its name](S1090-cp-gives-a-secret-to-whoever-made-the-name.md) | fixed |  |
| S1091 | [The owner of `/volume` could undo root's writes with an old record of an upload](S1091-kept-redo-record-undoes-roots-writes.md) | fixed |  |
| S1111 | [Old credentials outlived a token that expired after the upgrade](S1111-old-tokens-outlive-a-key-that-expires.md) | fixed |  |
| S1112 | [An old host's create undid a revocation](S1112-old-hosts-create-undoes-a-revocation.md) | fixed |  |
| S1113 | [An old host that joined revived access tokens that had ended](S1113-old-host-revives-revoked-access-tokens.md) | fixed |  |
| S1152 | [A change of only a sandbox's headers could undo a change of its lists](S1152-new-headers-undo-a-narrowed-allow-out.md) | fixed |  |
| S1175 | [An upload gave a private file to the account that had made its directory and its name](S1175-upload-gives-a-secret-to-a-directorys-maker.md) | fixed |  |
| S1220 | [Two deletes could close a project that had just been given a machine](S1220-two-deletes-close-a-project-in-use.md) | fixed |  |
| S1310 | [`rules` beside an empty list opened a closed sandbox](S1310-rules-with-an-empty-list-open-a-sandbox.md) | fixed |  |
| S1312 | [An upload that its guest had closed went on past a new rule](S1312-closed-upload-goes-on-past-a-new-rule.md) | fixed |  |
| S1313 | [A sandbox that was given empty `rules` kept its snapshot's headers](S1313-empty-rules-keep-a-snapshots-headers.md) | fixed |  |
| S1316 | [A long line hid a request's `Host`](S1316-long-line-hides-a-requests-host.md) | fixed |  |
| S1336 | [The loss of `sources/<project>` revived ended credentials, and `roost fsck` passed](S1336-lost-sources-revive-credentials.md) | fixed |  |
| S1374 | [A secret that has no `domains` can be read back through a server that echoes it](S1374-secret-without-domains-is-read-back.md) | fixed |  |
| S1378 | [A cache on a filesystem without holes kept a deleted machine's pages](S1378-cache-without-holes-keeps-deleted-pages.md) | fixed |  |
| S1431 | [A deleted machine's upload went on past a new rule](S1431-deleted-machines-upload-goes-on-past-a-rule.md) | fixed |  |
| S1441 | [A comment with no space after its `#` was taken for a token](S1441-comment-without-a-space-is-a-token.md) | fixed |  |
| S1520 | [A secret that an earlier release stored without `domains` can be read back](S1520-earlier-secret-without-domains-goes-anywhere.md) | fixed | yes |
| S1521 | [A host went on using a secret after its change had been confirmed](S1521-replaced-secret-is-used-after-its-change-is-confirmed.md) | fixed |  |
| S1523 | [A guest's answer could set a cookie for every machine](S1523-guests-answer-sets-a-cookie-for-every-machine.md) | fixed |  |
| S1550 | [An image kept the data of a file that its step had removed](S1550-image-keeps-a-removed-file.md) | fixed |  |
| S1571 | [Two empty quotes were the operator's token](S1571-empty-quotes-were-a-token.md) | fixed |  |
| S1572 | [A comment was taken for a cluster key](S1572-comment-was-a-cluster-key.md) | fixed |  |
| S1613 | [An image keeps a removed file's data in blocks that `fallocate` has reserved](S1613-fallocate-keeps-a-removed-file.md) | fixed | yes |
| S1821 | [A host's setting made `roost proxy` open a port](S1821-hosts-setting-opens-a-proxy.md) | fixed | yes |
| S1824 | [A host took tokens in the clear at a public address, and said nothing](S1824-tokens-in-the-clear.md) | fixed |  |
| S1930 | [A script that gave a limit in a variable ran without that limit](S1930-renamed-variable-drops-a-limit.md) | fixed |  |
| S1951 | [An image keeps a removed file that a loop device still holds](S1951-image-keeps-a-removed-file-that-is-held.md) | fixed |  |
| S3064 | [A project's name was given out again while some hosts accepted its old tokens](S3064-name-is-reused-while-its-tokens-are-trusted.md) | fixed |  |
| S3065 | [A host that had been cut off sent a secret that had been deleted](S3065-cut-off-host-sends-a-deleted-secret.md) | fixed |  |
| S3103 | [Root in a guest could fill its host's memory and its log](S3103-agent-fills-its-hosts-memory-and-log.md) | fixed |  |
| S3104 | [A made-up token was written to the audit log as another project's](S3104-made-up-token-is-audited-as-a-projects.md) | fixed |  |
| S3105 | [Another project's token shut a public machine's owner out](S3105-foreign-token-takes-the-owners-lane.md) | fixed |  |
| S3150 | [An image told every project of its maker's commands](S3150-image-lists-its-makers-commands.md) | fixed |  |
| S3220 | [A commit that waited copied a later machine of the name](S3220-commit-copies-a-later-machine.md) | fixed |  |
| S3293 | [A host behind a translated address, as on EC2, starts without TLS](S3293-private-address-needs-no-tls.md) | fixed |  |
| S3294 | [By default, anybody can read `/metrics`](S3294-anybody-reads-the-metrics.md) | fixed |  |
| S3297 | [Forks repeat the random bytes of a running program's own generator, such as OpenSSL's](S3297-forks-repeat-random-bytes.md) | open |  |
| S3533 | [Requests that wait in a host's queue reach the guest after their token is revoked](S3533-queued-requests-outlive-their-token.md) | open |  |

## Wrong answers

| Bug | What | State | Attacked |
| --- | --- | --- | --- |
| W1 | [`roost exec` exited with 0 though input was lost, and died in a move](W01-exec-loses-input.md) | fixed | yes |
| W2 | [`roost cp` exited with 0 with files missing](W02-cp-succeeds-with-files-missing.md) | fixed | yes |
| W3 | [Attaching again skipped output, or found no command after `--detach`](W03-attaching-skips-output.md) | limit | yes |
| W4 | [A stream that was cut looked complete](W04-cut-stream-looks-complete.md) | limit | yes |
| W5 | [An export and `roost fsck` reported the wrong outcome](W05-export-and-fsck-misreport.md) | fixed | yes |
| W6 | [E2B's pause and connect were refused, and had changed the timeout](W06-refused-pause-removes-timeout.md) | fixed | yes |
| W6b | [A paused sandbox was destroyed at the timeout that its pause had removed](W06b-paused-sandbox-killed-at-its-old-timeout.md) | fixed | yes |
| W7 | [A repeat with its `Idempotency-Key` did not get its first answer](W07-idempotency-key-ignored.md) | fixed | yes |
| W8a | [A sandbox made from a snapshot with an image's name was blank](W08a-snapshot-with-an-images-name.md) | fixed | yes |
| W8b | [A strict pause was accepted and ignored](W08b-strict-pause-ignored.md) | fixed | yes |
| W8c | [`write_files` doubled a backslash in a file's name](W08c-backslash-doubled-in-a-form.md) | fixed | yes |
| W8d | [E2B's list by a snapshot's name was empty](W08d-list-by-snapshot-is-empty.md) | fixed | yes |
| W8e | [Input that paused for a minute failed, and the host was blamed](W08e-paused-input-blames-the-host.md) | fixed | yes |
| W8f | [A living sandbox was reported as killed after its host crashed](W08f-living-sandbox-called-killed.md) | fixed |  |
| W8k | [`is_running` said yes just after a kill had cut the streams](W08k-running-just-after-a-kill.md) | fixed | yes |
| W9 | [A host without the bucket gave a status from its frozen replica](W09-status-from-a-frozen-replica.md) | fixed | yes |
| W10a | [A host that returned stopped listing what it had made](W10a-returning-host-forgets-its-writes.md) | fixed | yes |
| W10b | [A host listed a volume with a deleted machine, just after it had attached it to another](W10b-volume-list-names-a-deleted-machine.md) | fixed | yes |
| W10c | [A host that had paused a sandbox called it running](W10c-paused-sandbox-shown-as-running.md) | fixed | yes |
| W10d | [One owner that could not be reached made E2B's whole list a 503](W10d-one-silent-owner-refuses-a-list.md) | fixed | yes |
| W11a | [A running machine was listed as asleep until its epoch changed](W11a-running-machine-listed-asleep.md) | fixed | yes |
| W11b | [A host that joined was healthy with machines missing from its list](W11b-healthy-host-lists-too-few.md) | fixed | yes |
| W11c | [Live hosts of one name hid each other](W11c-hosts-of-one-name.md) | fixed | yes |
| W12a | [A host with a wrong clock called a live sandbox paused](W12a-sandbox-judged-by-the-hosts-clock.md) | fixed | yes |
| W12b | [A guest got its host's wrong time, and a stalled wake set its clock back](W12b-guest-gets-the-wrong-time.md) | fixed | by reading |
| W13 | [A forwarded request's deadline drifted without bound](W13-deadline-drifts.md) | fixed | yes |
| W14 | [A list of more than 64 ports was accepted if some were repeats](W14-repeated-ports-pass-the-limit.md) | fixed | yes |
| W15 | [A host listed a machine in a state that an earlier call had left](W15-list-shows-a-stale-state.md) | fixed | yes |
| W16 | [`roost cp project/. m:app` exited with 0 and left the old files](W16-cp-of-a-dot-leaves-old-files.md) | fixed | yes |
| W17 | [Creates in a full fleet took the slots of a restarted host's machines](W17-creates-take-orphans-slots.md) | fixed | yes |
| W18 | [After a change of cluster key, a large fleet that started afresh gave good tokens 401](W18-good-token-refused-after-a-new-key.md) | fixed | yes |
| W19 | [Output was skipped in silence when the host that an SDK talked to crashed](W19-crashed-entry-host-skips-output.md) | fixed | yes |
| W20 | [An ended command was forgotten while its `roost exec` was on its way back](W20-ended-command-evicted-too-soon.md) | fixed | by reading |
| W21 | [An upload was cut short, under a 2xx, if its guest answered before it had read all](W21-early-answer-cuts-an-upload.md) | fixed | yes |
| W22 | [Replicas kept the row of a lost log, and a token whose log was lost could not be revoked](W22-replicas-keep-a-lost-logs-row.md) | limit | yes |
| W25 | [A repeat of E2B's create or fork woke a sandbox that had been paused since](W25-repeat-wakes-a-paused-sandbox.md) | fixed | by reading |
| W26 | [After a suspend, `roost exec` advised an attachment that ended a slow pipe's input early](W26-advice-ends-a-slow-pipe.md) | fixed | by reading |
| W27 | [After a crash, a lost command's or watcher's id named another](W27-ids-are-given-out-twice.md) | fixed | by reading |
| W28 | [A body crossed a host without its transfer coding](W28-transfer-coding-is-dropped.md) | fixed | by reading |
| W29 | [A sandbox whose host had died was shown as paused, and then destroyed at its timeout](W29-orphan-past-its-timeout-is-shown-as-paused.md) | fixed | yes |
| W35 | [A Linux machine with a damaged pack of memory was refused as unavailable, and not as damaged](W35-damaged-linux-machine-says-try-again.md) | fixed | yes |
| W36 | [The loss of an imported machine's log went unreported](W36-import-does-not-note-its-last-birth.md) | fixed | yes |
| W37 | [A machine of a new image got the sizes of a deleted image of that name](W37-machine-gets-a-deleted-images-sizes.md) | fixed | by reading |
| W38 | [A save whose owner died under it was repeated on the machine that had gone back, and succeeded](W38-repeated-save-hides-lost-writes.md) | fixed | yes |
| W39 | [`roost exec` took an idle sleep for a suspend, and failed in a rolling restart](W39-exec-takes-idle-sleep-for-suspend.md) | fixed | yes |
| W40 | [A command whose end was still in a buffer was "not found"](W40-buffered-end-is-not-found.md) | fixed | yes |
| W41 | [An upload that a Linux guest answered early lost its last bytes](W41-early-answer-loses-an-uploads-end.md) | fixed | yes |
| W42 | [A watcher dropped changes in silence while its directory went on changing](W42-watcher-hides-a-gap.md) | fixed | by reading |
| W43 | [Two uploads at once tore a file that has a hard link, and an upload dropped set-id bits](W43-two-uploads-tear-a-linked-file.md) | fixed | yes |
| W44 | [A machine could sleep under a command that was to keep it awake](W44-machine-sleeps-as-its-lock-changes-hands.md) | fixed | yes |
| W45 | [`roost export` took a machine that had lost its end for a whole one](W45-export-of-a-machine-behind-its-volume.md) | fixed | yes |
| W46 | [An upload was cut short under a 2xx if its guest answered early and shut down its sending half](W46-half-closed-guest-cuts-an-upload.md) | fixed |  |
| W47 | [`write_files` wrote other files if a name had a tab, a newline or a quote](W47-escaped-name-writes-another-file.md) | fixed | yes |
| W49 | [`roost image import` made an image from a tar file that was cut short](W49-cut-tar-makes-an-image.md) | fixed | yes |
| W50 | [A date after 2038 wrapped in an imported image](W50-late-date-wraps.md) | fixed | yes |
| W51 | [E2B's SDKs repeated a save whose owner had died under it, and so it succeeded without the files](W51-sdks-repeat-a-lost-save.md) | fixed |  |
| W52 | [With `Connection: close`, an upload that was accepted early was dropped after 85 s](W52-closing-cuts-an-accepted-upload.md) | fixed | yes |
| W53 | [`roost doctor` passed a bucket whose `fleet.json` or leases no host could read](W53-doctor-passes-an-unreadable-fleet.md) | fixed |  |
| W54 | [A volume whose first claim failed stayed unfenced, and its old owner's write was read back](W54-volume-left-unfenced.md) | fixed | yes |
| W55 | [In HTTP/2, a pause lost output that was still waiting for the client's window](W55-output-that-waits-for-a-window-is-confirmed.md) | fixed | yes |
| W56 | [An SDK that disconnected over a long round trip skipped output that had not reached its computer](W56-disconnect-skips-output-on-its-way.md) | fixed | yes |
| W57 | [A restore that met a drain or a rescue blamed a call that was never made](W57-restore-blames-a-call-never-made.md) | fixed | yes |
| W58 | [Two exports that overlapped both reported one number](W58-two-exports-share-a-number.md) | fixed | yes |
| W59 | [`roost exec` exited with 0 though its input was lost, if another client had attached](W59-viewer-ends-the-input.md) | fixed |  |
| W60 | [`roost cp FILE m:dir/.` wrote the file `dir`](W60-copy-to-a-dot-writes-a-file.md) | fixed | yes |
| W61 | [After two directories were exchanged, a watcher was silent about one of them](W61-exchanged-directory-is-not-watched.md) | fixed | yes |
| W62 | [An upload to `/proc/sys` got 400, and had taken effect](W62-upload-to-proc-is-refused-and-takes-effect.md) | fixed | yes |
| W116 | [A restore missed a reboot that came just before a move, and undid it](W116-restore-misses-a-reboot-just-before-a-move.md) | fixed |  |
| W120 | [A fork had its parent's name in an `/etc/hosts` that `sed -i` had edited](W120-fork-keeps-its-parents-name-in-etc-hosts.md) | fixed |  |
| W125 | [A recursive watcher that could not watch a directory went on answering that nothing had changed](W125-deaf-watcher-answers-200.md) | fixed |  |
| W126 | [E2B's SDKs gave wrong advice for some of the agent's errors](W126-agents-errors-get-wrong-advice.md) | fixed |  |
| W128 | [Backspace in a machine's terminal erased one byte of a character](W128-terminal-erases-half-a-character.md) | fixed |  |
| W131 | [A fork or a restore lost a machine's processes, and did not say so](W131-fork-and-restore-boot-without-saying.md) | fixed |  |
| W132 | [A snapshot could be changed after it was taken](W132-snapshot-changes-after-it-was-taken.md) | fixed |  |
| W133 | [A sandbox that had to stay awake was left asleep, if it was resumed just before a crash](W133-sandbox-left-asleep-after-a-resume.md) | fixed |  |
| W134 | [The dashboard stayed green in an outage, forgot dead hosts, and miscounted](W134-dashboard-stays-green.md) | fixed |  |
| W140 | [`roost image import --url` wrote to another fleet, and exited with 0](W140-image-goes-to-another-fleet.md) | fixed |  |
| W142 | [The guide had balancers repeat requests that had taken effect](W142-guide-retries-a-guests-503.md) | fixed |  |
| W186 | [An image without bash was ready, and ran none of E2B's commands](W186-image-without-bash-runs-no-command.md) | fixed | no |
| W187 | [Servers did not find their directories in `/run`](W187-run-lacks-the-images-directories.md) | fixed | no |
| W188 | [A guest had no FUSE, overlays or bridges, and so no Docker](W188-guests-have-no-modules.md) | fixed | no |
| W189 | [Debian's NumPy killed its process in an emulated guest](W189-numpy-dies-in-an-emulated-guest.md) | fixed | no |
| W201 | [An image seemed to be missing while it was being replaced](W201-replaced-image-seems-missing.md) | fixed |  |
| W203 | [`COPY --from` and `ADD` dropped file capabilities and large owners](W203-copy-drops-capabilities.md) | fixed |  |
| W204 | [A repeated fork could give one machine's epoch with another's `memory_kept`](W204-repeated-fork-describes-a-successor.md) | fixed |  |
| W207 | [A project's stored bytes could be counted twice during a rescue](W207-partial-rescue-counts-twice.md) | fixed |  |
| W230 | [A repeated fork got 503 when its child was deleted twice during the call](W230-fork-whose-child-is-deleted-twice.md) | fixed |  |
| W250 | [Hosts that were cut off with the caller of the roll resigned late](W250-cut-off-hosts-follow-a-lost-caller.md) | fixed |  |
| W251 | [After two minutes of deletes, their sweeps crowded out their collection](W251-sweeps-crowd-out-collection.md) | fixed |  |
| W270 | [A new project could use a secret of the deleted project whose name it took](W270-namesake-project-uses-a-remembered-secret.md) | fixed |  |
| W280 | [A download that broke off left part of a new file under its name](W280-broken-download-leaves-part-of-a-new-file.md) | fixed |  |
| W380 | [A project's usage could fall between two readings](W380-usage-falls-between-two-readings.md) | fixed |  |
| W381 | [A suspend ended a probe's tunnel as if its data were complete](W381-suspend-ends-a-probes-tunnel-cleanly.md) | fixed |  |
| W420 | [A planned restart dropped the events that awaited a webhook](W420-planned-restart-drops-webhook-events.md) | fixed |  |
| W421 | [A guest with `sleep_while_waiting` could stay awake past its project's cap](W421-waiting-guest-passes-its-awake-cap.md) | fixed |  |
| W422 | [gRPC clients misread Roost's own errors](W422-grpc-clients-misread-errors.md) | fixed |  |
| W423 | [`ssh vole yes` never ended after its reader had](W423-ssh-command-outlives-its-reader.md) | fixed |  |
| W509 | [A busy registry was said to refuse the password](W509-busy-registry-is-said-to-refuse.md) | fixed |  |
| W540 | [A deleted machine kept its room if its reservation had not been settled](W540-deleted-machine-keeps-its-room.md) | fixed |  |
| W541 | [The repeat of a secret's create got 409 once the secret had changed](W541-repeated-secret-create-gets-409.md) | fixed |  |
| W542 | [Usage fell when machines moved, and hosts of one name hid each other's](W542-usage-is-counted-by-host.md) | fixed |  |
| W543 | [What only forks kept counted for little or nothing](W543-forks-data-is-not-counted.md) | fixed |  |
| W544 | [A restart in place billed processor time again, and could drop the last seconds](W544-restart-in-place-changes-the-bill.md) | fixed |  |
| W547 | [A good signed URL was refused in a large project](W547-signed-url-of-a-large-project.md) | fixed |  |
| W548 | [A fork by count was charged for the memory of an unrelated checkpoint](W548-forks-are-charged-for-a-checkpoint.md) | fixed |  |
| W549 | [Usage froze when a machine moved to a host that gives only a sum](W549-usage-freezes-after-a-move.md) | fixed |  |
| W565 | [A tag was missing while it passed to a new image](W565-template-is-missing-while-it-is-rebuilt.md) | fixed |  |
| W566 | [A sandbox of one build's id was made from another build](W566-pinned-build-gives-another-build.md) | fixed |  |
| W573 | [A commit ignored the sizes that it was given](W573-commit-ignores-its-sizes.md) | fixed |  |
| W574 | [A template copied to `/`, though its commands start at home](W574-template-copies-to-the-root.md) | fixed |  |
| W575 | [A template lost the start command of the one that it was built on](W575-derived-template-loses-its-start-command.md) | fixed |  |
| W578 | [An upload that did not match its hash was used again](W578-mismatched-upload-is-used-again.md) | fixed |  |
| W630 | [A template lacked files that its snapshot had](W630-template-lacks-files-of-its-snapshot.md) | fixed |  |
| W655 | [A gRPC call that its server cancelled was called unavailable, and so repeated](W655-cancelled-grpc-call-is-unavailable.md) | fixed |  |
| W658 | [A guest's own `Server-Timing` was dropped](W658-guests-server-timing-is-dropped.md) | fixed |  |
| W672 | [Commands ran without the variables that could not be decrypted](W672-commands-run-without-their-variables.md) | fixed |  |
| W673 | [Lost and damaged data keys passed every check](W673-lost-data-keys-pass-every-check.md) | fixed |  |
| W674 | [Hosts went by damaged documents, and `fsck` passed them](W674-documents-have-no-checksum.md) | fixed |  |
| W677 | [A failed export was restored as if it were whole](W677-failed-export-passes-for-whole.md) | fixed |  |
| W704 | [A download from a domain that has headers was cut short, and looked whole](W704-interception-rewrote-all-of-http.md) | fixed |  |
| W730 | [A terminal's job was killed when its reader left](W730-ssh-terminal-is-killed-when-its-reader-leaves.md) | fixed |  |
| W733 | [A broken SSH connection looked like the end of the data](W733-ssh-break-looks-like-the-end.md) | fixed |  |
| W734 | [SSH lost the status of a command](W734-ssh-loses-exit-status.md) | fixed |  |
| W742 | [SFTP listed a link as a writable file](W742-sftp-lists-a-link-as-a-writable-file.md) | fixed |  |
| W743 | [`cp` made read-only directories writable](W743-cp-makes-read-only-directories-writable.md) | fixed |  |
| W762 | [A click in the dashboard acted on another row](W762-dashboard-click-hits-another-row.md) | fixed |  |
| W763 | [The dashboard showed a machine's token as its project's](W763-dashboard-misnames-a-tokens-scope.md) | fixed |  |
| W766 | [The dashboard showed files from before a restore](W766-dashboard-shows-files-from-before-a-restore.md) | fixed |  |
| W768 | [A second Enter in the dashboard made a second machine](W768-dashboard-second-enter-makes-a-machine.md) | fixed |  |
| W771 | [A click that began on Wake could suspend, and one after scrolling was refused](W771-dashboard-click-changes-its-meaning.md) | fixed |  |
| W803 | [The answers to five calls said that `sleep_while_waiting` was off while it was on](W803-answers-deny-sleep-while-waiting.md) | fixed |  |
| W804 | [A build ignored `--build-arg http_proxy` unless the Dockerfile declared it](W804-build-ignores-its-proxy-arguments.md) | fixed |  |
| W805 | [What a step wrote to a cache mount stayed in the image](W805-cache-mount-stays-in-the-image.md) | fixed |  |
| W806 | [A fork by `count` that could not fit made some forks, and was called retryable](W806-fork-by-count-fills-the-fleet-and-fails.md) | fixed |  |
| W807 | [A fork by `count` got 507 just after slots were freed](W807-fork-by-count-says-full-with-free-slots.md) | fixed |  |
| W808 | [A fork by `count` got 507 while a lone host restarted](W808-fork-by-count-says-full-during-a-restart.md) | fixed |  |
| W809 | [A command that was cancelled at `/mcp` ran on](W809-mcp-cancelled-command-runs-on.md) | fixed |  |
| W810 | [Part of a command could outlive its timeout in MCP](W810-mcp-timed-out-command-runs-on.md) | fixed |  |
| W811 | [A repeated checkpoint gave two events](W811-repeated-checkpoint-is-told-twice.md) | fixed |  |
| W812 | [The repeat of a fork by `count` could get 429 though its forks existed](W812-repeated-fork-by-count-gets-429.md) | fixed |  |
| W813 | [E2B's fork got 409 if it was repeated across an upgrade from format 5](W813-repeated-fork-fails-after-an-upgrade.md) | fixed |  |
| W814 | [The repeat of a fork by `count` made a deleted fork again, from a later moment](W814-repeated-fork-revives-a-deleted-fork.md) | fixed |  |
| W815 | [`roost exec` dropped what a script's filter printed after the script had exited](W815-exec-drops-a-scripts-last-lines.md) | fixed |  |
| W816 | [A login shell overwrote the `PATH` in a sandbox's `envs`](W816-sandbox-path-is-overwritten.md) | fixed |  |
| W817 | [After `ADD rootfs.tar /`, an image resolved no name](W817-added-filesystem-resolves-no-name.md) | fixed |  |
| W818 | [`COPY` gave neither its owner nor its mode to directories that existed](W818-copy-leaves-existing-directories-as-they-were.md) | fixed |  |
| W819 | [A Dockerfile's substitution that replaced a slash gave rubbish](W819-dockerfile-garbles-a-replaced-slash.md) | fixed |  |
| W820 | [A GET that a suspend cut was sent again, and woke the machine](W820-earlier-get-undoes-a-pause.md) | fixed |  |
| W821 | [An imported machine's image counted against its project's quota](W821-import-counts-images-against-the-quota.md) | fixed |  |
| W822 | [MCP's `write_file` changed the owner of a file that existed](W822-mcp-write-gives-a-file-away.md) | fixed |  |
| W823 | [`$HOME` was empty in a template's `set_envs`](W823-template-envs-lose-home.md) | fixed |  |
| W845 | [`fsck` missed damage to a secret or a project that had not been written since the upgrade](W845-old-documents-never-get-a-checksum.md) | fixed |  |
| W855 | [A Unix socket that SSH forwarded saw a break as the end of the data](W855-forwarded-unix-socket-ends-cleanly.md) | fixed |  |
| W857 | [In the dashboard, a second Enter on Suspend woke the machine again](W857-dashboard-second-enter-undoes-suspend.md) | fixed |  |
| W858 | [In the dashboard, a second Enter on Checkpoint made a second one](W858-dashboard-second-enter-makes-a-second-checkpoint.md) | fixed |  |
| W901 | [A fork by `count` that was to be repeated lost its room in the quota](W901-unfinished-forks-lose-their-room.md) | fixed |  |
| W902 | [A lagging host let the operator's checkpoint pass a quota](W902-lagging-host-lets-the-operator-pass-a-quota.md) | fixed |  |
| W916 | [`roost cp` took a mode from a redirection](W916-cp-takes-a-mode-from-a-redirection.md) | fixed |  |
| W918 | [A broken SSH connection looked like the end of the data at the end of a pipeline](W918-ssh-break-ends-a-pipelines-input.md) | fixed |  |
| W930 | [`ADD` of a `.tar.zst` copied the file and did not unpack it](W930-add-leaves-zstd-packed.md) | fixed |  |
| W932 | [A whiteout under a link removed nothing](W932-whiteout-under-a-link.md) | fixed |  |
| W933 | [A `.dockerignore` in some encodings left nothing out](W933-dockerignore-in-another-encoding.md) | fixed |  |
| W934 | [A template's copy to `~/x` made a directory named `~`](W934-template-copies-to-a-tilde.md) | fixed |  |
| W935 | [A Dockerfile ignored the `SHELL` and the `ONBUILD` of its image](W935-images-shell-and-onbuild-are-ignored.md) | fixed |  |
| W936 | [Parts of a recipe were dropped in silence](W936-parts-of-a-recipe-are-dropped.md) | fixed |  |
| W955 | [A webhook's owner was not told of events that were lost](W955-lost-events-were-not-counted.md) | fixed |  |
| W956 | [A resumed stream, or a list from a new host, missed events without saying so](W956-resumed-stream-missed-a-host.md) | fixed |  |
| W958 | [A fork ran POSTs that its parent had answered](W958-fork-ran-its-parents-posts.md) | fixed |  |
| W982 | [An export failed over a build's hidden image](W982-export-fails-over-a-hidden-image.md) | fixed |  |
| W983 | [A project's images counted for nothing](W983-projects-images-count-for-nothing.md) | fixed |  |
| W1010 | [Usage fell when machines left a host that had over 512](W1010-usage-falls-past-512-machines.md) | fixed |  |
| W1011 | [A machine counted for the bytes of a deleted one of its name](W1011-namesake-counts-a-deleted-machines-bytes.md) | fixed |  |
| W1012 | [Usage did not catch up during a partition](W1012-usage-is-stale-in-a-partition.md) | fixed |  |
| W1013 | [A starting host answered from a replica and a membership that were still empty](W1013-starting-host-answers-from-nothing.md) | fixed |  |
| W1014 | [Usage fell for a moment during an upgrade](W1014-usage-falls-in-an-upgrade.md) | fixed |  |
| W1055 | [Copies of a guest that was slow to park drew the same random numbers](W1055-copies-of-an-unparked-guest-repeat-numbers.md) | fixed |  |
| W1064 | [A crash just after the move of a hung guest could repeat its random numbers](W1064-crash-resumes-unparked-memory-again.md) | fixed |  |
| W1071 | [A copied `/etc/passwd` made commands run as root](W1071-copied-passwd-makes-commands-run-as-root.md) | fixed |  |
| W1072 | [A `groupadd` took away the files of `user`](W1072-groupadd-takes-the-users-files-away.md) | fixed |  |
| W1092 | [MCP's timeout killed a server whose command had exited in time](W1092-mcp-kills-a-server-that-looks-like-a-filter.md) | fixed |  |
| W1097 | [With an older agent, a wake killed a command of MCP's that was to go on](W1097-mcp-kills-a-suspended-run-on-an-old-image.md) | fixed |  |
| W1127 | [A stream that was resumed after a restart of all hosts brought no gap](W1127-resumed-stream-hid-a-restart.md) | fixed |  |
| W1128 | [A host of the last release reset a webhook's `given_up`](W1128-old-host-erased-given-up.md) | fixed |  |
| W1129 | [What machines kept of a deleted image counted for nothing](W1129-deleted-images-bytes-counted-for-nothing.md) | fixed |  |
| W1202 | [A moment's contact in a long partition brought a deleted machine's row back](W1202-brief-return-brings-back-a-deleted-row.md) | fixed |  |
| W1250 | [Through a port that SSH forwards, a reset looks like the end of the data](W1250-ssh-forward-hides-a-reset.md) | limit |  |
| W1251 | [A script that ran as `./job.sh & wait` lost its filter's output](W1251-waited-script-loses-its-filters-output.md) | fixed |  |
| W1253 | [`roost cp` dropped a directory's sticky bit](W1253-cp-drops-the-sticky-bit.md) | fixed |  |
| W1254 | [The `user` of MCP's `write_file` moved a relative path](W1254-mcp-user-moves-a-relative-path.md) | fixed |  |
| W1256 | [An upload whose form had no field named `file` got 200](W1256-upload-with-no-file-succeeds.md) | fixed |  |
| W1311 | [A sandbox from a snapshot that `deny_out` had closed could not be opened](W1311-snapshot-closed-by-deny-out-cannot-be-opened.md) | fixed |  |
| W1314 | [A service that was set again was not started](W1314-service-set-again-starts-nothing.md) | fixed |  |
| W1331 | [A space after the bucket's prefix founded a second fleet](W1331-space-after-the-prefix-founds-another-fleet.md) | fixed |  |
| W1352 | [Deleted volumes were billed for ever](W1352-deleted-volumes-are-billed.md) | fixed |  |
| W1353 | [A webhook is told of a crash, but not how many of its last events that took](W1353-events-after-the-last-tally.md) | limit |  |
| W1370 | [`roost fsck` exited with 0 though it had not checked a log](W1370-fsck-passes-an-unchecked-log.md) | fixed |  |
| W1372 | [An upload by curl with two backslashes in its name wrote another file](W1372-curls-form-writes-another-name.md) | fixed |  |
| W1373 | [A restarted host's lists lacked what it did just before its crash](W1373-restarted-host-lacks-its-own-writes.md) | fixed |  |
| W1377 | [An outdated copy could answer on a host whose clock was being slewed](W1377-slow-clock-lets-an-outdated-copy-answer.md) | fixed | yes |
| W1390 | [`VOLUME` and `STOPSIGNAL` were ignored](W1390-volume-and-stop-signal-are-ignored.md) | fixed |  |
| W1391 | [Variables in names and in sources came out wrong](W1391-variables-in-names-and-sources.md) | fixed |  |
| W1392 | [Some patterns matched other files than in Docker](W1392-patterns-are-not-dockers.md) | fixed |  |
| W1393 | [A copy did something else where Docker refuses it](W1393-copy-accepts-what-docker-refuses.md) | fixed |  |
| W1394 | [`ADD` of a URL gave the file another name and date](W1394-download-loses-its-name-and-date.md) | fixed |  |
| W1395 | [A template's paths kept their variables, and its builds were not filtered](W1395-template-ignores-variables-and-filters.md) | fixed |  |
| W1421 | [A pipeline in the background made its command time out](W1421-background-pipeline-times-its-command-out.md) | fixed |  |
| W1422 | [A copy to `/dev/stderr` was overwritten, and one to a socket failed](W1422-cp-to-stderr-is-overwritten.md) | fixed |  |
| W1430 | [A job that was set again while it ran was run twice](W1430-service-set-twice-runs-twice.md) | fixed |  |
| W1510 | [A crash could leave a webhook's figures saying that nothing was lost](W1510-crash-left-a-webhooks-figures-unchanged.md) | fixed |  |
| W1511 | [A restarted host's lists can lack a change that it had passed on to another host](W1511-restarted-host-lacks-what-others-did-for-it.md) | fixed | yes |
| W1512 | [A machine that was deleted just before every host was lost is listed for a while](W1512-wiped-fleet-lists-a-deleted-machine.md) | fixed | yes |
| W1522 | [A create of a token that is repeated with its `Idempotency-Key` makes a second one](W1522-repeated-create-makes-a-second-token.md) | fixed | yes |
| W1551 | [A template's path lost the braces of a variable that was not set](W1551-template-drops-the-braces-of-a-path.md) | fixed |  |
| W1552 | [`roost image rm` did not take the listed name of a project's image](W1552-operator-cannot-remove-a-projects-image.md) | fixed |  |
| W1554 | [`ADD` left some tar files packed](W1554-add-leaves-some-tar-files-packed.md) | fixed |  |
| W1556 | [A directory that `COPY` made in `/run` was lost](W1556-copy-loses-directories-in-run.md) | fixed |  |
| W1557 | [An image lost the owners that its steps had given to `/run`](W1557-image-loses-its-owners-in-run.md) | fixed |  |
| W1558 | [`COPY` from the context dropped hard links and capabilities](W1558-context-loses-hard-links-and-capabilities.md) | fixed |  |
| W1560 | [A build's wipe cut `/etc/rc.local` off](W1560-wipe-cut-off-rc-local.md) | fixed |  |
| W1561 | [A build can leave the work of `/etc/rc.local` half done in its image](W1561-build-cuts-off-rc-local.md) | fixed | yes |
| W1564 | [Restarts multiplied a failing webhook's events](W1564-restarts-multiplied-waiting-events.md) | fixed |  |
| W1573 | [The copy of a deleted volume was not billed](W1573-copy-of-a-deleted-volume-was-not-billed.md) | fixed |  |
| W1574 | [A host that was cut off billed machines that others were running](W1574-cut-off-host-billed-machines-twice.md) | fixed |  |
| W1575 | [A restart in place dropped the latest usage](W1575-restart-in-place-dropped-usage.md) | fixed |  |
| W1611 | [A planned exit can show a webhook a gap, though it lost no event](W1611-planned-exit-shows-a-gap.md) | fixed | yes |
| W1614 | [`ADD` leaves some tar files in zstd packed, and does not say so](W1614-add-leaves-a-pzstd-tar-packed.md) | fixed | yes |
| W1615 | [A copy of a whole `FROM scratch` stage replaces the image's accounts](W1615-copy-of-a-scratch-stage-replaces-the-accounts.md) | fixed |  |
| W1630 | [A deleted volume can stay in a host's list after many faults](W1630-deleted-volume-stays-listed.md) | fixed | yes |
| W1760 | [After a sleep, a guest was refused an address that it had looked up](W1760-allowed-address-is-forgotten-in-a-sleep.md) | fixed | by reading |
| W1820 | [A misspelt filter listed every machine](W1820-misspelt-filter-lists-everything.md) | fixed | yes |
| W1823 | [In HTTP/2, an upload that was cut after its 2xx looked complete](W1823-cut-upload-looks-complete-in-http-2.md) | fixed | yes |
| W1825 | [With the mouse at rest, a new row made a click suspend another machine](W1825-dashboard-resting-mouse-hits-another-row.md) | fixed |  |
| W1826 | [After one refresh, a second click on a checkpoint's Fork made a second machine](W1826-dashboard-redrawn-button-acts-twice.md) | fixed |  |
| W1827 | [A deleted machine's token was listed as good for a new machine of that name](W1827-deleted-machines-token-is-listed-as-good.md) | fixed |  |
| W1912 | [A restore that nobody asked for undid what a client had read on the console](W1912-console-that-was-read-is-undone.md) | fixed |  |
| W1932 | [A host whose store was only busy became healthy with a short list](W1932-busy-store-shortens-a-healthy-hosts-list.md) | fixed |  |
| W1950 | [`ADD` unpacks a damaged archive, and the build succeeds](W1950-add-unpacks-a-damaged-archive.md) | fixed |  |
| W1952 | [A machine that is short of inodes boots the fleet's kernel without its modules](W1952-short-of-inodes-gets-other-modules.md) | fixed |  |
| W2221 | [A restored fleet told a deleted machine's token to try again, for ever](W2221-restored-token-of-a-deleted-machine.md) | fixed |  |
| W2223 | [A move ignored `Roost-If-Epoch`](W2223-move-ignores-its-epoch.md) | fixed |  |
| W3001 | [After a crash that booted, a lost command's pid named another command](W3001-boots-give-the-same-process-ids.md) | fixed |  |
| W3006 | [A move said 200 for a machine that had lost its memory](W3006-move-says-200-after-a-crash.md) | fixed |  |
| W3007 | [A move acted on another epoch than it named](W3007-move-ignores-its-epoch.md) | fixed |  |
| W3013 | [An MCP cancel is accepted and lost if the host that serves its call is paused for long](W3013-mcp-cancel-is-lost-in-a-long-pause.md) | fixed |  |
| W3022 | [A move or an exit whose last save had failed reported success](W3022-move-hides-a-failed-save.md) | fixed |  |
| W3024 | [A guest that was taken back was listed as outdated](W3024-guest-taken-back-is-outdated.md) | fixed |  |
| W3025 | [A refused call kept a guest from being taken back, and a refused update marked its machine](W3025-refused-edit-has-effects.md) | fixed |  |
| W3026 | [A machine that had been told to stay awake went to sleep for good](W3026-machine-told-to-stay-awake-sleeps.md) | fixed |  |
| W3028 | [A suspended machine was said not to be after a move](W3028-move-forgets-a-suspend.md) | fixed |  |
| W3102 | [An `exec` that followed a move gave the new epoch with the old host](W3102-exec-names-the-host-that-it-left.md) | fixed |  |
| W3107 | [A call that had been carried out was called refused](W3107-call-that-was-carried-out-is-called-refused.md) | fixed |  |
| W3145 | [Forked Python workers read each other's answers](W3145-forked-workers-share-connections.md) | fixed |  |
| W3146 | [An SDK's `reboot` hid a crash](W3146-sdk-reboot-hides-a-crash.md) | fixed |  |
| W3147 | [`exec` said that a command which ran had had no effect](W3147-running-command-not-in-doubt.md) | fixed |  |
| W3149 | [A new machine answered a keyed command with a deleted one's output](W3149-keys-outlive-their-machine.md) | fixed |  |
| W3151 | [A wait that was cancelled dropped output, and stalled its command](W3151-cancelled-wait-drops-output.md) | fixed |  |
| W3153 | [A delete of a listed name that is not UTF-8 claimed success](W3153-delete-misses-a-name-that-is-not-utf8.md) | fixed |  |
| W3160 | [An SDK's process took another command after a reboot](W3160-process-takes-another-command.md) | fixed |  |
| W3161 | [A process used up its machine's `WentBack`](W3161-process-uses-up-went-back.md) | fixed |  |
| W3170 | [After a restore, an SDK's object deleted another machine of its name](W3170-object-deletes-another-machine-after-a-restore.md) | fixed |  |
| W3171 | [An SDK's object that is first used after a restore may take another machine](W3171-unused-object-takes-another-machine.md) | open |  |
| W3181 | [An import took another fleet's project for this fleet's](W3181-import-takes-another-fleets-project-for-its-own.md) | fixed |  |
| W3182 | [A restored machine said that nothing was lost](W3182-restored-machine-says-nothing-was-lost.md) | fixed |  |
| W3184 | [A refused fork used up the warning of a crash](W3184-refused-fork-uses-up-a-warning.md) | fixed |  |
| W3185 | [A refused create or update gave a secret its domains](W3185-refused-call-binds-a-secret.md) | fixed |  |
| W3186 | [A repeated fork changed its `memory_kept`](W3186-repeated-fork-changes-memory-kept.md) | fixed |  |
| W3187 | [A repeated fork hid that its parent had gone back](W3187-repeated-fork-hides-a-loss.md) | fixed |  |
| W3188 | [A repeated create of a webhook got its later settings](W3188-repeated-webhook-create-gets-another-answer.md) | fixed |  |
| W3189 | [Machines that were imported by name lost their tokens](W3189-tokens-stay-dead-after-an-import-by-name.md) | fixed |  |
| W3190 | [The machines of a second import ran their schedules with no call](W3190-second-import-wakes-by-itself.md) | fixed |  |
| W3191 | [An export dropped a token with no word](W3191-export-drops-a-token-unsaid.md) | fixed |  |
| W3193 | [Two different creates could be taken for repeats](W3193-two-creates-hash-alike.md) | fixed |  |
| W3200 | [The first use of a secret failed a running guest's requests](W3200-first-use-of-a-secret-fails-a-guests-requests.md) | fixed |  |
| W3221 | [An image lacked files if the cache was deleted as it was unpacked](W3221-image-lacks-files-after-the-cache-is-deleted.md) | fixed |  |
| W3222 | [A second pull had what the first one's boot wrote](W3222-second-pull-has-the-first-ones-boot.md) | fixed |  |
| W3223 | [fsck passed the lost pin of a deleted image](W3223-fsck-passes-a-deleted-images-lost-pin.md) | fixed |  |
| W3224 | [An earlier build replaced an image that was made without a host](W3224-earlier-build-replaces-a-direct-image.md) | fixed |  |
| W3225 | [A build that was said to have failed went on, and moved its name](W3225-build-said-to-have-failed-goes-on.md) | fixed |  |
| W3251 | [A slow copy was told that its machine had gone back, after many others had passed it](W3251-many-copies-fail-a-slow-one.md) | fixed |  |
| W3253 | [The command of an MCP client that left during an outage was never killed](W3253-mcp-command-outlives-its-client.md) | fixed |  |
| W3254 | [An MCP cancel got 202 and was lost](W3254-mcp-cancel-is-accepted-and-lost.md) | fixed |  |
| W3256 | [`roost exec` undid a suspend while it was sending input](W3256-flowing-input-undoes-a-suspend.md) | fixed |  |
| W3257 | [A restart of the one host that held the format back raised it for good](W3257-restart-raises-the-format.md) | fixed |  |
| W3286 | [A suspended command is killed as timed out if its reader pauses](W3286-suspended-command-is-timed-out.md) | fixed |  |
| W3287 | [A command that timed out after a move is later said not to have](W3287-timed-out-command-is-said-not-to-be.md) | fixed |  |
| W3288 | [A script's `exit` under `set -e` gives 1 in an account that has Debian's `.bash_logout`](W3288-logout-file-replaces-an-exit-code.md) | fixed |  |
| W3295 | [An empty `project` or `host` lists every machine](W3295-empty-filter-lists-everything.md) | fixed |  |
| W3307 | [The dashboard strikes out living machines, tokens and volumes after a burst of new ones](W3307-dashboard-strikes-out-living-rows.md) | open |  |

## Hangs

| Bug | What | State | Attacked |
| --- | --- | --- | --- |
| H1 | [On a bucket that was short of bandwidth, nothing was ever saved](H01-narrow-bucket-never-saves.md) | fixed |  |
| H2 | [A fleet that was short of CPU collapsed at a fault](H02-fleet-short-of-cpu-collapses.md) | limit | yes |
| H3 | [A host that was killed during a Linux machine's cold wake never exited](H03-killed-host-never-exits.md) | fixed | by reading |
| H4 | [Two refused suspends left a running Linux machine unreachable](H04-refused-suspends-close-network.md) | fixed | yes |
| H5a | [Making a token could take 13 s](H05a-token-takes-two-deadlines.md) | fixed | yes |
| H5b | [API calls took over 10 s without progress, or never returned](H05b-calls-outlast-their-deadline.md) | fixed | yes |
| H6 | [A Linux machine that went idle during an outage was shut until the bucket returned](H06-sleep-in-an-outage.md) | fixed | yes |
| H7a | [A machine that could not boot starved a drain, and the PATCH that would repair it](H07a-failing-boots-starve-patch-and-drain.md) | fixed | yes |
| H7b | [A host with `--accel kvm` and no KVM took Linux machines that never booted](H07b-host-without-kvm.md) | fixed | by reading |
| H8 | [With a full or deleted cache, a Linux machine did not run](H08-full-or-deleted-cache.md) | fixed | yes |
| H9a | [One odd key failed every listing, so that no host could join](H09a-junk-key-fails-listings.md) | fixed | yes |
| H9b | [One object that could not be read stopped hosts](H09b-one-unreadable-object.md) | fixed | yes |
| H10 | [A host kept machines that it could not serve](H10-host-keeps-machines-it-cannot-serve.md) | fixed | yes |
| H11 | [`roost exec` ignored signals while its output was blocked](H11-blocked-exec-ignores-signals.md) | fixed | yes |
| H12 | [A host that had been stopped took the bucket for slow, and was minutes late in rejoining](H12-stopped-host-takes-the-bucket-for-slow.md) | fixed | by reading |
| H13 | [A save that was stuck went unanswered for as long as a drain waited for requests](H13-move-keeps-a-stuck-save-waiting.md) | fixed | by reading |
| H14 | [A damaged machine with many checkpoints could never be deleted](H14-damaged-machine-cannot-be-deleted.md) | fixed | yes |
| H15 | [On a throttling bucket, a dead host's machine never answered once its rescue had begun](H15-background-takeover-blocks-requests.md) | fixed | by reading |
| H16 | [A dead host's machines waited behind its tokens](H16-orphans-wait-behind-tokens.md) | fixed | yes |
| H17 | [A connection in HTTP/2 was taken for idle while a stream was open](H17-idle-goaway-cuts-a-stream.md) | fixed |  |
| H18 | [Eight uploads to one machine could stop all its file calls](H18-uploads-deadlock-the-agent.md) | fixed | yes |
| H19 | [In HTTP/2, one unread upload stopped every other body on its connection](H19-unread-upload-takes-the-window.md) | fixed | yes |
| H20 | [In HTTP/2, a body in many small pieces ended its connection](H20-small-frames-end-the-connection.md) | fixed | yes |
| H21 | [The command line hung when one of its hosts lost power](H21-command-line-hangs-on-a-dead-host.md) | fixed | yes |
| H25 | [Unread bodies outlived their connection, and a stranger filled a host's memory with them](H25-unread-bodies-outlive-their-connection.md) | fixed | yes |
| H26 | [One 503 from the bucket, on a link that had turned narrow, cost a host's guests their memory](H26-one-refusal-ends-the-wait-for-a-narrow-link.md) | fixed |  |
| H27 | [128 commands that had yet to read their input shut everyone out of the agent](H27-unread-input-shuts-the-agent.md) | fixed | by reading |
| H28 | [A machine's own flushes overtook its saves and its move, with no bound](H28-flushes-overtake-saves.md) | fixed | by reading |
| H29 | [A save that had moved data was answered over 10 s after it last did](H29-stalled-save-is-answered-late.md) | fixed | yes |
| H30 | [After the remedy for a lost log, its machine's volume could never be attached or deleted](H30-lost-log-keeps-its-volume.md) | limit | yes |
| H31 | [A fork spun on a host that had begun to lag](H31-late-fork-spins.md) | fixed | yes |
| H32 | [An import with read-only keys never ended](H32-import-with-read-only-keys-never-ends.md) | fixed | yes |
| H33 | [Linux guests hung on a host that ran Linux 6.18](H33-guests-hang-on-an-older-kernel.md) | fixed | yes |
| H34 | [A stream that was not read outlived its timeout, and blocked its command](H34-unread-stream-outlives-its-timeout.md) | fixed | yes |
| H35 | [A save whose entry kept failing was not answered for over a minute](H35-failing-entry-counts-as-waiting.md) | fixed | yes |
| H111 | [A host that refused an upload unread closed the connection without saying so](H111-refused-upload-closes-without-saying.md) | fixed |  |
| H119 | [A flush that had stalled was answered after 11 s](H119-stalled-flush-is-answered-late.md) | fixed |  |
| H174 | [A repeated fork got 503, though it had made a machine](H174-refused-fork-was-born.md) | fixed |  |
| H500 | [A project's volume with a long name ended every host](H500-long-name-ends-every-host.md) | fixed |  |
| H501 | [A panic in one call or pull ended the host](H501-panic-in-a-call-ends-the-host.md) | fixed |  |
| H502 | [A short Dockerfile took all of a host's memory, or its guests' threads](H502-recipe-has-no-budget.md) | fixed |  |
| H503 | [A registry's error took gigabytes of a host's memory](H503-registrys-answer-takes-gigabytes.md) | fixed |  |
| H504 | [One project's slow calls shut every other project out of a host](H504-one-project-takes-every-turn.md) | fixed |  |
| H545 | [One damaged usage record kept every project from reading its usage](H545-damaged-usage-record.md) | fixed |  |
| H563 | [A flipped bit in a build's record ended each host that read it](H563-flipped-bit-in-a-builds-record.md) | fixed |  |
| H568 | [A few thousand images could not be listed](H568-thousands-of-images-cannot-be-listed.md) | fixed |  |
| H572 | [One project's builds held up everyone's](H572-one-projects-builds-hold-up-everyones.md) | fixed |  |
| H595 | [A host that was cut off gave up machines which the others could not run](H595-host-resigns-machines-that-nobody-can-run.md) | fixed |  |
| H652 | [A kept connection starved other requests to a server with one thread](H652-kept-connection-starves-others.md) | fixed |  |
| H687 | [An upgrade stopped an imported machine's schedule](H687-upgrade-stops-an-imported-schedule.md) | fixed |  |
| H712 | [A refused upload hung in HTTP/2](H712-refused-upload-hangs-in-http2.md) | fixed |  |
| H731 | [SSH hung when a slow reader left](H731-ssh-hangs-when-a-slow-reader-leaves.md) | fixed |  |
| H735 | [An abandoned forward hung its server](H735-abandoned-ssh-forward-hangs-its-server.md) | fixed |  |
| H737 | [Each login on an old agent left its server running](H737-ssh-on-an-old-agent-leaks-its-server.md) | fixed |  |
| H800 | [A fork by `count` that was cut short could not be completed once its first forks had run](H800-forks-cannot-be-completed-once-the-first-has-run.md) | fixed |  |
| H801 | [`roost mcp` never answered a call that had half of a surrogate pair](H801-mcp-never-answers-half-an-emoji.md) | fixed |  |
| H802 | [`roost mcp` stayed with a host that was cut off](H802-mcp-stays-with-a-cut-off-host.md) | fixed |  |
| H900 | [Repeats of a fork by `count` got 502 for ever once the parent was deleted](H900-forks-of-a-deleted-parent-are-retried-for-ever.md) | fixed |  |
| H996 | [Behind the guide's HAProxy, clients of a host that had lost power hung](H996-client-stays-with-a-vanished-host.md) | fixed |  |
| H1041 | [A dead host's damaged lease stopped its failover for ever](H1041-damaged-lease-stops-a-failover.md) | fixed |  |
| H1043 | [`roost bucket` stayed full once its own data had filled its disk](H1043-local-bucket-stays-full.md) | fixed |  |
| H1058 | [A guest that flooded its disk and never synced held up a drain for ever](H1058-flooding-guest-holds-up-a-drain.md) | fixed |  |
| H1059 | [A guest whose process does not respond holds up a drain](H1059-stopped-process-holds-up-a-drain.md) | limit |  |
| H1093 | [A job under `nohup` hung at `sudo` after a broken SSH connection](H1093-ssh-break-hangs-a-nohup-job-with-sudo.md) | fixed |  |
| H1096 | [A script never ran its trap after a broken SSH connection](H1096-ssh-break-never-runs-a-scripts-trap.md) | fixed |  |
| H1252 | [A command ran on for ever after the reader of `roost exec` had gone](H1252-exec-command-outlives-its-reader.md) | fixed |  |
| H1330 | [Small writes used up the margin of a full `roost bucket`](H1330-small-writes-use-up-the-full-buckets-margin.md) | fixed |  |
| H1371 | [The command line's reads waited on a stopped host, though it knew of others](H1371-read-waits-on-a-stopped-host.md) | fixed |  |
| H1375 | [One object that the store throttles for ever keeps a restarted fleet unhealthy](H1375-one-throttled-object-keeps-hosts-unready.md) | fixed | yes |
| H1420 | [A job that kept printing held its command for a minute](H1420-printing-job-holds-its-command.md) | fixed |  |
| H1440 | [A fleet on a nearly full `roost bucket` could be unable to delete machines](H1440-nearly-full-bucket-refuses-deletes.md) | fixed |  |
| H1542 | [On a nearly full ext4, a `roost bucket` that ran as root held up small writes](H1542-full-ext4-holds-up-renewals.md) | fixed |  |
| H1543 | [A full `roost bucket` took a long record for pages, so its machine could not be deleted](H1543-full-bucket-takes-a-long-record-for-pages.md) | fixed |  |
| H1544 | [A machine whose flush a full bucket refuses cannot be deleted](H1544-delete-waits-behind-a-refused-flush.md) | fixed | yes |
| H1545 | [A host whose cache disk had failed exited at a reload, and could not start again](H1545-host-cannot-start-on-a-failed-cache-disk.md) | fixed |  |
| H1780 | [A machine whose reboot a full bucket refuses cannot be deleted](H1780-delete-waits-behind-a-refused-reboot.md) | fixed |  |
| H3000 | [A healthy guest hung for ever at a sync, or when its service was set](H3000-realtime-thread-spins-in-a-channel.md) | fixed |  |
| H3003 | [Paused guests took every descriptor, and no machine woke any more](H3003-paused-guests-take-every-descriptor.md) | fixed |  |
| H3252 | [A tunnel hung if its user sent something after its host had lost power](H3252-tunnel-hangs-after-its-host-has-vanished.md) | fixed |  |

## Other broken promises

| Bug | What | State | Attacked |
| --- | --- | --- | --- |
| P1 | [A machine that had to stay awake was left asleep](P01-left-asleep.md) | fixed | yes |
| P2 | [A drain or a SIGTERM failed any request that needed 3 s more](P02-move-fails-a-slow-request.md) | assumed | yes |
| P3 | [A busy guest with a large heap fell behind after a planned move](P03-busy-guest-falls-behind-after-a-move.md) | fixed | by reading |
| P4a | [A small body that took over 9 s was always refused](P04a-slow-small-body-is-refused.md) | fixed | yes |
| P4b | [A reader that paused for a minute lost the output of `roost exec`](P04b-paused-reader-loses-output.md) | fixed | yes |
| P5 | [The packs of a commit that was begun again were not collected](P05-abandoned-packs.md) | fixed | yes |
| P6 | [A delete that was refused left its host with more machines than slots](P06-refused-delete-leaves-host-over-its-slots.md) | fixed | yes |
| P7 | [A failover that needs a boot is late under emulation](P07-failover-with-a-boot-is-late.md) | assumed |  |
| P8 | [A cut chain of certificates was served, and HTTP/1.0 failed its handshake](P08-tls-cut-chain-and-http-1-0.md) | fixed | by reading |
| P8a | [`/dev/stdin` was denied, an odd name stopped `roost cp`, and edits of `/etc/hosts` vanished](P08a-stdin-odd-names-and-hosts.md) | fixed | yes |
| P8i | [`roost image import` dropped extended attributes and capabilities without a word](P08i-import-drops-attributes.md) | fixed | by reading |
| P8j | [Hosts that joined took few running machines](P08j-joiners-take-few-running-machines.md) | fixed | yes |
| P8r | [A host that was cut off resigned though the other side had no free slot](P08r-host-resigns-for-a-full-group.md) | fixed | yes |
| P9 | [Far less than 1 MiB of a detached command's output was kept](P09-little-detached-output-is-kept.md) | fixed | yes |
| P10 | [A backup with keys of its own could be only in us-east-1](P10-backup-ignores-the-region.md) | fixed | by reading |
| P11 | [After a crash, a machine that had to stay awake was left asleep](P11-left-asleep-after-a-crash.md) | fixed | yes |
| P12 | [The machines of a host that had resigned stood still for 21 s](P12-resigned-hosts-machines-wait.md) | fixed | yes |
| P13 | [An upload that its client broke off kept its machine awake for 2 s more](P13-broken-upload-keeps-a-machine-awake.md) | fixed | by reading |
| P14 | [`roost doctor` passed a host whose `ROOST_MAX_FORMAT` kept it from starting](P14-doctor-ignores-max-format.md) | fixed | yes |
| P15 | [An SDK that read nothing for a minute lost its command's output](P15-paused-sdk-is-dropped.md) | fixed | by reading |
| P16 | [Kept output filled a guest's memory, and every new command was killed](P16-kept-output-fills-the-guest.md) | fixed |  |
| P17 | [After a pause, all of a steady command's output came again](P17-steady-output-comes-again.md) | fixed | yes |
| P18 | [A damaged pack was reported as a crashing guest, and was not counted](P18-damaged-pack-looks-like-a-crash.md) | fixed | yes |
| P19 | [A chain of forks keeps the memory of every deleted ancestor](P19-chain-of-forks-keeps-its-ancestors.md) | fixed |  |
| P20 | [An attached `roost exec` undid a suspend that took over 10 s](P20-exec-undoes-a-slow-suspend.md) | fixed | by reading |
| P21 | [A guest that was slow to say that it was busy was put to sleep](P21-slow-guest-counts-as-idle.md) | fixed | by reading |
| P25 | [A timeout that came before a wake still ended that run on the next host](P25-spent-timeout-ends-a-later-run.md) | fixed | by reading |
| P26 | [A flipped bit in a closing mark stopped all forks of a machine, and nothing said why](P26-damaged-closing-mark-goes-unreported.md) | fixed | yes |
| P27 | [A parent that was forked often could no longer be forked, and kept its deleted forks' data](P27-shares-are-released-too-slowly.md) | fixed | yes |
| P28 | [A damaged pack of a root disk or a volume was reported as a crashing guest, or not at all](P28-damaged-disk-looks-like-a-crash.md) | fixed | by reading |
| P29 | [An imported image whose `/etc/passwd` lacked its last newline had no `user`](P29-account-joins-the-last-line.md) | fixed | by reading |
| P30 | [A second SIGTERM was dropped in silence for 65 s](P30-second-signal-is-dropped.md) | fixed | yes |
| P31 | [Deleting a parent and then its forks cost a million listings, and freed nothing for minutes](P31-forks-collect-their-parent-again-and-again.md) | fixed | yes |
| P32 | [In HTTP/2 a steady but slow download was cut after 95 s](P32-ping-cuts-a-slow-download.md) | fixed | yes |
| P33 | [An import wrote a sandbox's snapshot into a fleet whose format could not say it](P33-import-writes-a-newer-purpose.md) | fixed | yes |
| P34 | [An import or a new image founded a fleet above `ROOST_MAX_FORMAT`](P34-tools-found-a-fleet-above-max-format.md) | fixed | yes |
| P35 | [An export into an empty file left it readable by others](P35-export-keeps-an-empty-files-mode.md) | fixed | yes |
| P36 | [A long chain of deleted forks outlasted the five minutes of garbage collection](P36-long-chain-of-forks-is-collected-late.md) | fixed | yes |
| P37 | [With two hosts in `ROOST_URL`, `roost exec` mostly failed to follow a drain](P37-two-calls-come-round-to-a-dead-host.md) | fixed | yes |
| P38 | [A save got 502 for a machine that had been born on a host just as that left](P38-save-of-a-newborn-gets-502.md) | fixed | yes |
| P39 | [A long save got 502 if the host that forwarded it was restarted](P39-left-host-drops-a-long-call.md) | fixed | yes |
| P40 | [Images could not be listed once they had had some hundreds of names](P40-images-cannot-be-listed.md) | fixed | yes |
| P41 | [One byte of Latin-1 in an image's /etc/passwd gave `user` another account's id](P41-passwd-in-latin-1.md) | fixed | yes |
| P42 | [A guest could not resolve a name whose answer was over 512 bytes](P42-long-dns-answer-is-lost.md) | fixed | yes |
| P43 | [A console could not be read while its machine moved](P43-console-is-refused-in-a-move.md) | fixed | yes |
| P44 | [`roost image build` failed for a long list of packages](P44-long-list-of-packages.md) | fixed | yes |
| P45 | [A drain or a SIGTERM refuses requests while a machine's unsaved memory is uploaded](P45-move-refuses-while-memory-uploads.md) | fixed |  |
| P46 | [`roost doctor` said that a slow bucket did not answer, and left an object behind](P46-doctor-calls-a-slow-bucket-silent.md) | fixed | yes |
| P47 | [The format rises while the last old host is still forwarding calls](P47-format-rises-under-a-leaving-host.md) | fixed |  |
| P48 | [After another client had attached and left, `roost exec` lost output in a move](P48-viewer-loses-anothers-output.md) | fixed |  |
| P49 | [`roost doctor` promised emulation to a host that was told to use KVM](P49-doctor-ignores-accel.md) | fixed | yes |
| P50 | [Outbound connections that a guest had closed kept their places for ever](P50-closed-outbound-connections-keep-their-places.md) | fixed |  |
| P51 | [An answer that was followed by a reset did not reach the guest](P51-answer-before-a-reset-is-lost.md) | fixed | yes |
| P52 | [File calls could not follow a user's link in `/volume` or `/tmp`](P52-links-in-sticky-directories.md) | fixed | yes |
| P53 | [A watcher did not say that its own directory had gone](P53-watcher-is-silent-about-its-directory.md) | fixed | yes |
| P54 | [A daemon that a service had left was killed with no SIGTERM](P54-daemon-of-a-service-gets-no-sigterm.md) | fixed | yes |
| P55 | [A host that began to leave alone refuses a request that a newcomer could serve](P55-lone-leaver-refuses-beside-a-newcomer.md) | fixed |  |
| P58 | [After a stream of input was refused, the next call failed](P58-refused-input-fails-the-next-call.md) | fixed | yes |
| P101 | [What an abandoned import had uploaded stayed in the bucket for ever](P101-abandoned-import-is-never-collected.md) | fixed |  |
| P115 | [A starved host took itself for alone, and lost its new lease](P115-starved-host-takes-itself-for-alone.md) | fixed |  |
| P118 | [A renewal that a peer relayed unheard cost a slow host its lease](P118-relayed-renewal-lands-unheard.md) | fixed |  |
| P127 | [An upload could not replace a program that was running](P127-upload-over-running-program-fails.md) | fixed |  |
| P141 | [A token with a line ending shut everyone out of a healthy host](P141-secret-with-a-line-ending.md) | fixed |  |
| P143 | [`roost dev` dropped `ROOST_OUTBOUND_ALLOW`](P143-dev-drops-hosts-variables.md) | fixed |  |
| P144 | [Guests could look up no name while the host's first name server was down](P144-only-the-first-name-server-is-asked.md) | fixed |  |
| P156 | [Hot wakes took five times as long on a kernel before Linux 7.2](P156-faults-read-4-mib-on-older-kernels.md) | fixed |  |
| P157 | [A paused guest gave up pages that the cache then evicted](P157-hot-wakes-read-the-bucket.md) | fixed |  |
| P162 | [Hosts resigned as a bucket that had been slow for all of them recovered](P162-hosts-resign-as-a-slow-bucket-recovers.md) | fixed | no |
| P205 | [A host with a flaky path to the bucket lost its lease, though one peer could relay for it](P205-flaky-host-loses-its-lease.md) | fixed |  |
| P206 | [A starved host can refuse a create slightly late](P206-starved-host-refuses-late.md) | open |  |
| P260 | [A machine that had only been paused learnt no working set from its thaws](P260-thaws-teach-no-working-set.md) | fixed |  |
| P382 | [A boot could leave a Linux machine's commands far too little memory](P382-boot-gives-commands-too-little-memory.md) | fixed |  |
| P383 | [An event stream skipped the events of a host that was cut off](P383-stream-skips-events-of-a-cut-off-host.md) | fixed |  |
| P384 | [A starting host left no audit line for a project's call](P384-starting-host-writes-no-audit-line.md) | fixed |  |
| P506 | [Lists of secrets, or of machines by label, took gigabytes](P506-lists-take-gigabytes.md) | fixed |  |
| P507 | [A busy project erased others' events from the operator's list](P507-busy-project-erases-the-operators-events.md) | fixed |  |
| P508 | [A pull never sent its password to a registry that also has public images](P508-pull-never-sends-its-password.md) | fixed |  |
| P510 | [An import with a large disk filled the filesystem of the host's cache](P510-import-fills-the-disk.md) | fixed |  |
| P535 | [A new token for the operator ended tenants' links](P535-rotation-ends-tenants-links.md) | fixed |  |
| P536 | [Refused forks grew a project's record, and nothing bounded its tokens](P536-refused-forks-grow-the-ledger.md) | fixed |  |
| P537 | [A name that was used again needed no room](P537-reused-name-passes-the-quota.md) | fixed |  |
| P538 | [Lowering `memory_mib` freed memory that the guest kept](P538-shrinking-passes-the-quota.md) | fixed |  |
| P539 | [A host that lagged let the operator resize past a quota](P539-lagging-host-resizes-past-the-quota.md) | fixed |  |
| P567 | [A prune failed builds under way, even those of another project](P567-prune-fails-a-build.md) | fixed |  |
| P569 | [An outage of the bucket failed the build of a host that lived](P569-outage-fails-a-build.md) | fixed |  |
| P576 | [An inherited start command ran with the wrong settings](P576-derived-template-with-a-workdir-fails.md) | fixed |  |
| P577 | [A relative copy and a relative working directory disagreed](P577-relative-copy-and-workdir-disagree.md) | fixed |  |
| P590 | [A relay that had been stopped created a lease which its peer had given up](P590-stopped-relay-creates-an-abandoned-lease.md) | fixed |  |
| P594 | [The rescue of many sleepers held up the machines of the next host that died](P594-rescue-of-sleepers-holds-up-schedules.md) | fixed |  |
| P596 | [A host that was cut off stayed in the load balancer](P596-cut-off-host-stays-in-the-balancer.md) | fixed |  |
| P625 | [A save of many zeros failed on a sound bucket](P625-save-of-zeros-fails.md) | fixed |  |
| P626 | [Freed memory stayed in every later save](P626-freed-memory-stays-saved.md) | fixed |  |
| P631 | [A machine with a volume could not be committed while a command ran](P631-commit-fails-while-a-command-runs.md) | fixed |  |
| P632 | [A save on a narrow link was answered 14 to 21 s after it was asked for](P632-large-saves-are-answered-late.md) | fixed |  |
| P633 | [A pack that landed during a takeover was never collected](P633-pack-that-lands-during-a-takeover-stays.md) | fixed |  |
| P651 | [One client's 500 cost another its POST](P651-one-clients-error-loses-anothers-post.md) | fixed |  |
| P653 | [A server that hung up was taken for a lost host](P653-hang-up-holds-up-neighbours.md) | fixed |  |
| P656 | [A refused HEAD was malformed in HTTP/2](P656-refused-head-breaks-in-http2.md) | fixed |  |
| P661 | [A tunnel was cut if its reader paused for over a minute](P661-paused-reader-loses-its-tunnel.md) | fixed |  |
| P662 | [A failover waited for a lookup that it no longer needed](P662-failover-waits-for-a-needless-lookup.md) | fixed |  |
| P663 | [A moment's doubt about a second host refused the calls that awaited a failover](P663-moments-doubt-ends-a-failovers-wait.md) | fixed |  |
| P678 | [An imported machine woke on its schedule](P678-imported-machine-wakes-by-itself.md) | fixed |  |
| P679 | [A backup could not be in another region](P679-backup-in-another-region.md) | fixed |  |
| P680 | [A fleet could be founded in another's `builds/`](P680-fleet-founded-among-builds.md) | fixed |  |
| P681 | [An imported image hid a snapshot of its name](P681-imported-image-hides-a-snapshot.md) | fixed |  |
| P682 | [`roost doctor` blamed the endpoint and the keys when only deletes were denied](P682-doctor-blames-the-keys-for-denied-deletes.md) | fixed |  |
| P683 | [`export` and `import` refused an image's title](P683-backups-refuse-an-images-title.md) | fixed |  |
| P705 | [Each connection waited for a look-up of the bucket's name](P705-buckets-addresses-were-not-kept.md) | fixed |  |
| P706 | [With `ip_nonlocal_bind`, no guest or webhook reached anything](P706-nonlocal-bind-shut-every-guest-in.md) | fixed |  |
| P707 | [A WebSocket whose first message was compressed and in fragments was reset](P707-allowed-websocket-was-reset.md) | fixed |  |
| P711 | [A cancelled upload in HTTP/2 reset the requests beside it](P711-cancelled-upload-resets-its-neighbours.md) | fixed |  |
| P741 | [SFTP refused lawful ways to open a file](P741-sftp-cannot-create-a-file-to-read.md) | fixed |  |
| P764 | [The dashboard showed a project things that were not its own](P764-dashboard-shows-a-project-others-things.md) | fixed |  |
| P765 | [The dashboard did not warn a project that the bucket was away](P765-dashboard-hides-an-outage-from-a-project.md) | fixed |  |
| P769 | [The dashboard fell behind what had happened, in seven small ways](P769-dashboard-falls-behind-in-small-ways.md) | fixed |  |
| P770 | [After a reboot, the dashboard's terminal did not always connect at the first try](P770-dashboard-terminal-fails-after-a-reboot.md) | fixed |  |
| P824 | [A joining host cut the quiet connections of machines that slept while they waited](P824-balancer-cuts-waiting-connections.md) | fixed |  |
| P825 | [A machine that had to keep running could be left asleep after a crash](P825-crashed-guest-that-must-run-is-left-asleep.md) | fixed |  |
| P826 | [A guest whose machine moved during a restart in place lived on for a minute](P826-deleted-machines-guest-outlives-a-reload.md) | fixed |  |
| P827 | [`RUN useradd -u 1000` failed in a Dockerfile](P827-dockerfile-cannot-add-user-1000.md) | fixed |  |
| P828 | [A drain cut a scheduled wake short](P828-drain-cuts-a-scheduled-wake-short.md) | fixed |  |
| P829 | [A client that followed events kept a host shut for 10 s in a restart in place](P829-event-follower-shuts-a-reloading-host.md) | fixed |  |
| P830 | [Refused events with large labels held up a webhook's other events](P830-large-labels-block-a-webhook.md) | fixed |  |
| P831 | [A link got 403 once its page had a service worker](P831-link-is-refused-once-its-page-has-a-service-worker.md) | fixed |  |
| P832 | [MCP's official client could not read a file of over 512 KiB at `/mcp`](P832-mcp-cannot-read-a-file-of-600-kb.md) | fixed |  |
| P833 | [A long command at `/mcp` was silent, so its client timed out](P833-mcp-long-run-is-silent-and-times-out.md) | fixed |  |
| P834 | [A fork with a volume was refused if its memory took 25 s to upload](P834-slow-fork-with-a-volume-is-refused.md) | fixed |  |
| P835 | [A build's step failed if it removed its own `WORKDIR`](P835-step-that-removes-its-workdir-fails.md) | fixed |  |
| P836 | [SIGHUP could kill a host during a restart in place](P836-stray-signal-kills-a-reloading-host.md) | fixed |  |
| P837 | [A waiting guest that did not fit in `--paused-mib` was paused and thawed without end](P837-waiting-guest-past-the-bound-pauses-without-end.md) | fixed |  |
| P840 | [Python's `httpx` in HTTP/2 failed a request when its host restarted](P840-rolling-restart-behind-haproxy-fails-http2.md) | fixed |  |
| P841 | [A pull was not tried again if its registry refused connections for a moment](P841-registry-restart-fails-a-pull.md) | fixed |  |
| P842 | [Of several builds of one name that ran at once, the earlier ones failed](P842-same-template-built-at-once-fails.md) | fixed |  |
| P843 | [A host that was cut off stayed in the balancer while the others had no room for its machines](P843-cut-off-host-returns-to-the-balancer.md) | fixed |  |
| P844 | [A host that was cut off stayed unhealthy for up to 12 s after the others had died](P844-every-host-leaves-the-balancer.md) | fixed |  |
| P850 | [A mass rescue slows other machines' wakes where cores are few](P850-stampede.md) | open |  |
| P851 | [A failover is late if the bucket or the survivors are too small for it](P851-large-fleet-leaves-requests-unserved.md) | open |  |
| P852 | [Hosts on a failing network gossiped 18 MB/s](P852-gossip-floods-a-failing-network.md) | fixed |  |
| P903 | [Forks with thousands of tiny labels took a megabyte each](P903-tiny-labels-take-a-megabyte-for-each-fork.md) | fixed |  |
| P904 | [`roost fork` did not name the forks that it made after their parent went back](P904-doubtful-save-does-not-name-its-forks.md) | fixed |  |
| P917 | [`roost exec` took 30 s to say that a variable could not be decrypted](P917-damage-is-retried-for-30-s.md) | fixed |  |
| P931 | [An image whose entrypoint was one empty word could not run its command](P931-empty-entrypoint-cannot-run.md) | fixed |  |
| P937 | [`FROM scratch` could not `ADD` a root filesystem whose `/lib` is a link](P937-scratch-cannot-add-a-root-filesystem.md) | fixed |  |
| P938 | [`assign_tags` failed if its target was replaced meanwhile](P938-tag-fails-while-its-target-is-replaced.md) | fixed |  |
| P939 | [A host that was stopping began builds](P939-stopping-host-begins-builds.md) | fixed |  |
| P940 | [After an outage, a living host's build could still be taken for dead](P940-outage-fails-a-living-hosts-build.md) | fixed |  |
| P941 | [A template that was ordered on an older host failed on a new one](P941-template-ordered-on-an-old-host-fails.md) | fixed |  |
| P957 | [The last step of a save held up a root disk that was due](P957-last-step-held-up-a-disk.md) | fixed |  |
| P970 | [A host that is rolled back refuses projects' newer sandbox tokens and links](P970-roll-back-ends-sandboxes-tokens.md) | fixed |  |
| P971 | [A sandbox that was imported into its own fleet refused every signed URL](P971-imported-sandbox-refuses-signed-urls.md) | fixed |  |
| P1028 | [gRPC's binary metadata got 400 at a domain that has headers](P1028-grpc-binary-metadata-fails-with-a-secret.md) | fixed |  |
| P1029 | [HTTP/2 broke at a domain that has headers if a header table had an unusual size](P1029-small-header-table-hangs-with-a-secret.md) | fixed |  |
| P1030 | [A binary protocol was reset if its first byte was TLS's](P1030-binary-protocol-is-taken-for-bad-tls.md) | fixed |  |
| P1073 | [A Dockerfile could not put `user` in a new group](P1073-dockerfile-cannot-put-user-in-a-group.md) | fixed |  |
| P1074 | [A link from `/home` to the volume failed the build](P1074-home-linked-to-a-volume-fails-the-build.md) | fixed |  |
| P1075 | [A sparse file in a cache mount held up the build](P1075-sparse-file-in-a-cache-slows-the-build.md) | fixed |  |
| P1095 | [Uploads in place were refused for want of room or of a name for their records](P1095-upload-in-place-is-refused.md) | fixed |  |
| P1110 | [The end of an upgrade cut off the sandboxes of a token that stood](P1110-upgrade-ends-a-standing-keys-sandboxes.md) | fixed |  |
| P1125 | [A guest that kept crashing was woken for ever](P1125-crash-loop-outlived-its-timeout.md) | fixed |  |
| P1126 | [A crash within the idle timeout left a machine with a job asleep](P1126-early-crash-left-a-job-asleep.md) | fixed |  |
| P1140 | [A change that begins over 10 s after its host's death can still be refused](P1140-change-is-refused-long-after-a-death.md) | open |  |
| P1150 | [A restart in place cut a streamed answer after 10 s](P1150-reload-cuts-a-streamed-answer-early.md) | fixed |  |
| P1151 | [A host that sent httpx away overflowed its window](P1151-nudge-overflows-httpxs-window.md) | fixed |  |
| P1166 | [A host of an earlier release that was out of reach stopped creates](P1166-old-host-out-of-reach-stops-creates.md) | fixed |  |
| P1176 | [A job whose input is a spent pipe delays its command's end by 10 s](P1176-server-with-a-spent-pipe-delays-its-command.md) | open |  |
| P1200 | [Small cold wakes could swamp a bucket that was short of calls](P1200-small-wakes-swamp-a-bucket.md) | fixed |  |
| P1201 | [A host that could not be heard took up to 19 s to find its peers again](P1201-unheard-host-is-slow-to-find-its-peers.md) | fixed |  |
| P1222 | [A late copy of an abandoned pack was not collected](P1222-late-copy-of-an-abandoned-pack-stays.md) | fixed |  |
| P1223 | [A leaving host could stop a guest while most of its memory was still to upload](P1223-sigterm-stops-copying-early.md) | fixed |  |
| P1270 | [A warm wake of a Linux machine that is never idle waited for the bucket](P1270-warm-wake-waited-for-the-bucket.md) | fixed |  |
| P1290 | [A URL with a wrong signature can have a host read a project's tokens](P1290-wrong-signature-has-tokens-read.md) | open |  |
| P1315 | [A restarted service lacked the variables for the fleet's certificate](P1315-restarted-service-lacks-the-trust-variables.md) | fixed |  |
| P1317 | [A long first line of another protocol was taken for bad HTTP](P1317-long-first-line-is-taken-for-bad-http.md) | fixed |  |
| P1318 | [Another protocol is reset if its first line is also an HTTP request's](P1318-other-protocol-is-taken-for-bad-http.md) | open |  |
| P1319 | [A client that offers only P-521 is reset at a domain that has headers](P1319-client-with-only-p-521-is-reset.md) | open |  |
| P1332 | [A mistyped log level silenced a host](P1332-mistyped-log-level-silences-a-host.md) | fixed |  |
| P1333 | [Behind the guide's HAProxy, an outage of the bucket gave no error to retry](P1333-outage-behind-haproxy-gives-no-retryable-error.md) | fixed |  |
| P1334 | [A slow client that came during a restart in place kept the host shut](P1334-late-client-shuts-a-reloading-host.md) | fixed |  |
| P1335 | [`roost dev` found its port taken right after a `kill -9`](P1335-dev-finds-its-port-taken-after-a-kill.md) | fixed |  |
| P1337 | [A host that is cut off takes clients for a while after a host of the larger group restarts](P1337-cut-off-host-is-healthy-after-a-restart.md) | open |  |
| P1351 | [A crashed host was awaited for 20 s if its successor had its port](P1351-successor-hides-a-crash.md) | fixed |  |
| P1376 | [A volume that is not attached keeps the packs of its deleted copies](P1376-unattached-volume-keeps-a-deleted-copys-packs.md) | open |  |
| P1410 | [A crash forgot a wake that came beside a commit](P1410-wake-beside-a-commit-is-forgotten.md) | fixed |  |
| P1411 | [During an upgrade, a host of the earlier build may forget a wake](P1411-earlier-build-forgets-a-wake.md) | fixed |  |
| P1432 | [A host that was stopped cut off an upload that its guest had closed](P1432-host-restart-cuts-a-closed-upload.md) | fixed | by reading |
| P1450 | [By default, most requests' ids are in no log](P1450-good-requests-id-is-not-logged.md) | open |  |
| P1451 | [A host that makes an image goes past `--cache-mib`](P1451-build-outgrows-the-cache.md) | open |  |
| P1460 | [The oracle called a refusal late that came 8 s after a failover](P1460-request-that-spans-a-failover-is-refused-late.md) | fixed |  |
| P1553 | [A build missed an account on a last line with no newline](P1553-build-misses-the-last-account.md) | fixed |  |
| P1555 | [A pull missed the image in an index that names no platforms](P1555-pull-misses-the-image-in-an-index.md) | fixed |  |
| P1563 | [A build's wipe called a small, sound disk damaged](P1563-wipe-called-a-small-disk-damaged.md) | fixed |  |
| P1580 | [A bucket that has become slow is taken for a swamped one](P1580-slower-bucket-is-taken-for-swamped.md) | fixed |  |
| P1581 | [The pace of rescues made a failover late on a slow bucket](P1581-rescue-pace-makes-a-failover-late.md) | fixed |  |
| P1583 | [A large failover was slightly late while each call to the bucket took 0.8 s](P1583-large-failover-on-a-slow-bucket-is-late.md) | fixed |  |
| P1590 | [In a rolling restart, a restore was blamed on a later call that nobody had made](P1590-rolling-restart-fails-a-restore.md) | fixed |  |
| P1591 | [`roost mcp` gave up at a failed connection](P1591-mcp-gives-up-at-a-failed-connection.md) | fixed |  |
| P1592 | [A guest whose init is hung answers nothing after a move](P1592-guest-with-a-hung-init-is-shut-after-a-move.md) | limit |  |
| P1593 | [A restore of an orphan whose row lags takes the rescue for a later call](P1593-restore-of-an-orphan-is-blamed-on-its-rescue.md) | open |  |
| P1612 | [`COPY` fails at a file with over 4 KiB of extended attributes](P1612-copy-fails-at-a-large-attribute.md) | fixed |  |
| P1616 | [A build with a very large root disk does not boot](P1616-build-with-the-largest-disk-does-not-boot.md) | fixed |  |
| P1631 | [Forks that race for one name can all be held up](P1631-racing-forks-refuse-each-other.md) | open |  |
| P1828 | [A restore that worked showed only "No such file or directory"](P1828-dashboard-restore-shows-a-false-error.md) | fixed |  |
| P1829 | [A question that was left open for 3 s showed a false outage](P1829-dashboard-question-shows-an-outage.md) | fixed |  |
| P1860 | [A busy fleet stays swamped long after an outage or a surge](P1860-busy-fleet-stays-swamped.md) | open |  |
| P1861 | [A rolling restart of a busy fleet stalls requests](P1861-rolling-restart-stalls-a-busy-fleet.md) | partly fixed |  |
| P1862 | [One throttled folder starves a whole host of the bucket](P1862-one-throttled-folder-starves-a-host.md) | fixed |  |
| P1931 | [`roost webhook ls` got 400](P1931-webhooks-cannot-be-listed.md) | fixed |  |
| P2040 | [Hosts' cores can still be over 20 points apart 30 s after a fault](P2040-cores-stay-uneven-after-a-kill.md) | open |  |
| P2041 | [A machine that was shed during an outage of the bucket stopped answering](P2041-shedding-in-an-outage.md) | fixed |  |
| P2060 | [A conflict on one key slowed all of a host's calls](P2060-conflict-slows-a-host.md) | fixed |  |
| P2061 | [A store that wants bare ETags was called unsafe](P2061-bare-etags-are-called-unsafe.md) | fixed |  |
| P2100 | [A program that pip had installed was not found](P2100-installed-tool-is-not-found.md) | fixed |  |
| P2101 | [The result of a detached command, or of one with a key, was dropped too soon](P2101-result-of-a-key-is-dropped-at-once.md) | fixed |  |
| P2102 | [The API's `files` took a part of a file for the whole, and a path that was not UTF-8 for another](P2102-partial-write-replaces-a-file.md) | fixed |  |
| P2103 | [A command waited for a stream that its client had given up](P2103-command-waits-for-a-silent-host.md) | fixed |  |
| P2140 | [A machine's status was `unknown` or `orphaned` in the middle of a planned move](P2140-status-of-a-moving-machine.md) | fixed |  |
| P2141 | [A whole gRPC answer could break if its server closed straight after it](P2141-grpc-answer-breaks-when-its-server-closes.md) | fixed |  |
| P2160 | [Peers dialled a host again and again while its hypervisor withheld its time](P2160-peers-redial-a-slow-computer.md) | fixed |  |
| P2161 | [A host whose time was withheld kept its machines and its clients](P2161-host-does-not-notice-withheld-time.md) | fixed |  |
| P2162 | [Many hosts resigned as slow while the fleet was absorbing a lost zone](P2162-hosts-resign-while-a-zone-is-lost.md) | fixed |  |
| P2180 | [A busy machine that the operator moved came straight back](P2180-moved-machine-comes-back.md) | fixed |  |
| P2200 | [A connection that was opened ahead ended a server on a bare socket](P2200-empty-connection-ends-a-bare-server.md) | fixed |  |
| P2201 | [One client that hung up starved a guest's steady clients](P2201-one-hang-up-starves-steady-clients.md) | fixed |  |
| P2202 | [A server that waited for seconds had requests refused while its guest was busy and short of a core](P2202-long-waits-are-refused-beside-a-build.md) | fixed |  |
| P2203 | [A server with many short waits has requests refused while its guest is busy with other work](P2203-short-waits-are-refused-beside-a-build.md) | fixed |  |
| P2220 | [A restored fleet kept a deleted family's packs for an unrelated machine](P2220-restored-fleet-keeps-a-deleted-family.md) | fixed |  |
| P2222 | [One command left an audit line for each half MiB of its output](P2222-output-fills-the-audit-log.md) | fixed |  |
| P2240 | [A scan of the index looked up the deletes that its own host was collecting](P2240-scan-looks-up-what-its-host-is-collecting.md) | fixed |  |
| P2241 | [On a busy computer, a build with the largest disk ran out of time to boot](P2241-build-has-no-time-to-grow-its-disk.md) | fixed |  |
| P2520 | [A guest that was slow to answer was given its whole backlog, and never recovered](P2520-busy-guest-is-given-all-its-backlog.md) | fixed |  |
| P2620 | [A rolling restart of a busy fleet never became `settled`](P2620-rolling-restart-never-settles.md) | fixed |  |
| P3010 | [During an upgrade, a command that enters a full host waits 24 s for a failover](P3010-full-host-delays-a-failover-in-an-upgrade.md) | open |  |
| P3011 | [A call that named a life which its machine's name had not reached got 503 for ever](P3011-later-life-is-refused-for-ever.md) | fixed |  |
| P3014 | [A timed exit on a slow bucket can make a webhook report a loss that did not happen](P3014-timed-exit-shows-a-gap.md) | open |  |
| P3015 | [A new image counts twice against its project's quota for a moment](P3015-new-image-counts-twice.md) | open |  |
| P3016 | [A quiet tunnel is reset if new connections to its host are dropped](P3016-quiet-tunnel-is-reset.md) | open |  |
| P3017 | [A starved host can exit without ending its lease](P3017-exited-host-leaves-its-lease.md) | fixed |  |
| P3027 | [Changes whose callers had given up kept a moving machine unserved for a minute](P3027-queued-changes-hold-up-a-move.md) | fixed |  |
| P3062 | [A host that could send and not receive kept its machines for 37 s](P3062-deaf-host-keeps-its-machines.md) | fixed |  |
| P3063 | [A starved host took itself to be alone, and lost its lease](P3063-starved-host-takes-itself-to-be-alone.md) | fixed |  |
| P3067 | [A host whose lease had ended could not take another through a peer](P3067-ended-lease-is-not-replaced-through-a-peer.md) | fixed |  |
| P3068 | [A call that a relay declined failed, though the bucket was only throttled](P3068-declined-call-fails-though-the-bucket-answers.md) | fixed |  |
| P3069 | [A host failed its health check just as it recovered together with its peers](P3069-host-turns-unhealthy-as-it-recovers.md) | fixed |  |
| P3108 | [The packaged unit did not lift the journal's limit on lines](P3108-unit-leaves-the-journals-limit.md) | fixed |  |
| P3109 | [Calls were charged by a guess, twice, or by token alone](P3109-calls-are-charged-by-guess-and-by-token.md) | fixed |  |
| P3148 | [After a restore, a process raised `WentBack` at every call](P3148-process-raises-went-back-for-ever.md) | fixed |  |
| P3152 | [The SDKs took a slow upload for a silent host, and stayed with a silent one](P3152-sdk-takes-slowness-for-silence.md) | fixed |  |
| P3162 | [TypeScript's upload waited for a frozen host behind a load balancer](P3162-upload-waits-for-a-frozen-host.md) | fixed |  |
| P3201 | [Creates that shared a new secret waited for each other](P3201-creates-that-share-a-new-secret-wait-for-each-other.md) | fixed |  |
| P3202 | [On a slow bucket, creates that are the first to use a secret can get 502](P3202-first-use-of-a-secret-outlasts-a-create.md) | open |  |
| P3226 | [Images passed the quota of storage](P3226-images-pass-the-storage-quota.md) | fixed |  |
| P3227 | [A commit failed in an outage of the bucket](P3227-commit-fails-in-an-outage.md) | fixed |  |
| P3228 | [An outage during a build's boot failed the build](P3228-outage-fails-a-builds-boot.md) | fixed |  |
| P3255 | [Refused events held up those of other machines](P3255-refused-events-hold-up-others.md) | fixed |  |
| P3258 | [An endless answer blocks every move that the operator asks for](P3258-stream-blocks-every-move.md) | fixed |  |
| P3290 | [Machines that are handed to a new host during an outage of the bucket are refused until it ends](P3290-balancer-moves-machines-in-an-outage.md) | fixed |  |
| P3291 | [A drain or a SIGTERM during an outage of the bucket stops the host's machines](P3291-drain-in-an-outage-stops-machines.md) | fixed |  |
| P3292 | [Each move keeps the records of all a machine's checkpoints until the machine is deleted](P3292-moves-keep-checkpoints-records.md) | open |  |
| P3296 | [Silent connections stall the admin port](P3296-silent-connections-stall-the-admin-port.md) | open |  |
| P3298 | [Machines move to and fro for as long as one host is short of CPU](P3298-machines-move-to-and-fro.md) | fixed |  |
| P3299 | [A waiting request can run seconds after its client has closed](P3299-request-runs-after-its-client-has-closed.md) | fixed |  |
| P3300 | [A few dozen slow requests get the quick ones behind them refused](P3300-slow-requests-get-quick-ones-refused.md) | fixed |  |
| P3301 | [A large read of a cold disk gets an idle server's requests refused](P3301-cold-read-gets-requests-refused.md) | fixed |  |
| P3302 | [One client that hangs up gets others in a long queue refused](P3302-one-hang-up-gets-others-refused.md) | fixed |  |
| P3303 | [A restore strands the requests that wait for its machine](P3303-restore-strands-waiting-requests.md) | fixed |  |
| P3304 | [Cold wakes during an outage of the bucket get warm ones refused](P3304-cold-wakes-hold-up-warm-ones.md) | fixed |  |
| P3305 | [Quotes in a container's `--env-file` become part of the operator's token](P3305-quotes-become-part-of-a-token.md) | open |  |
| P3306 | [A PROXY header that is `LOCAL`, and has a family but no addresses, is refused](P3306-local-proxy-header-is-refused.md) | open |  |
| P3308 | [A machine that is made in the dashboard gets no row after 100 others have come and gone](P3308-dashboard-omits-a-new-machine.md) | open |  |
| P3309 | [First steps failed for a reader who had followed the README](P3309-first-steps-fails-after-the-readme.md) | fixed |  |
| P3310 | [The guide's container had no certificate, so its host exited at once](P3310-container-lacks-its-certificate.md) | fixed |  |
| P3400 | [Long waits that begin together with a build can be refused](P3400-waits-that-begin-with-a-build-are-refused.md) | open |  |
| P3401 | [An overloaded server with very heavy requests can be given its whole backlog](P3401-heavy-requests-can-flood-a-guest.md) | open |  |
| P3481 | [After a link had narrowed, uploads timed out together again and again](P3481-uploads-time-out-together-again.md) | fixed |  |
| P3500 | [A host that joined a large fleet waited for one page of the replica after another](P3500-newcomer-copies-one-page-at-a-time.md) | fixed |  |
| P3501 | [A host that resigned gave an actor to every dormant machine](P3501-resigning-revives-every-dormant-machine.md) | fixed |  |
| P3520 | [A machine is woken for a request that has gone](P3520-machine-is-woken-for-a-request-that-has-gone.md) | fixed |  |
| P3521 | [A popular guest gets a third of a share](P3521-popular-guest-gets-a-third-of-a-share.md) | fixed |  |
| P3522 | [A flood of creates leaves a small host little time to make any](P3522-flood-of-creates-collapses-a-host.md) | open |  |
| P3531 | [A drain or a SIGTERM stops machines while only the bucket's writes fail](P3531-drain-stops-machines-while-writes-fail.md) | open |  |
| P3532 | [A host that has only sleepers exits in an outage, and they are refused](P3532-host-of-sleepers-exits-in-an-outage.md) | open |  |
