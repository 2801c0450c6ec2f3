# Bugs

Directed faults found these in `8c13f9e`. Each one that has been worked on has a file, which says how
it showed, what caused it, how it was fixed, which tests show it and what the fix cost. A letter after
a number marks a part with a cause of its own. Earlier bugs are in [one list](../bugs.md).

Of the 86 below, 53 are fixed, 9 are partly fixed and 24 are open. The README's
[known issues](../../README.md#known-issues) describe what is left, and name its tests. The last column
says whether the fix has been attacked, separately from its making.

## Lost data

| Bug | What | State | Attacked |
| --- | --- | --- | --- |
| L1 | [A slow listing confirmed a claim that had lost, and two hosts wrote in one epoch](L01-slow-listing-gives-two-writers.md) | partly fixed | yes |
| L2 | [An error page was taken for an empty listing, and a living fork's packs were deleted](L02-error-taken-for-an-empty-listing.md) | fixed | yes |
| L3 | [A later export overwrote the packs of earlier exports](L03-export-overwrites-earlier-exports.md) | fixed | yes |
| L4 | [`roost rm` and `roost restore` repeated themselves, and destroyed later work](L04-command-repeats-a-delete.md) | fixed | yes |
| L5 | [A delete of an image that got 502 later destroyed a new image of that name](L05-late-delete-takes-a-new-image.md) | fixed | yes |
| L6 | [An import that stalled took the volume from a living machine](L06-stalled-import-steals-volume.md) | fixed | yes |
| L7a | [A fork inherited being killed at its timeout, unseen](L07a-fork-inherits-kill-at-timeout.md) | fixed | yes |
| L7b | [An import dated a timeout by its own computer's clock](L07b-import-goes-by-its-own-clock.md) | fixed | yes |
| L8 | [A save of a Linux machine lacked files that were written before it](L08-saves-lack-files.md) | partly fixed | yes |
| L9 | [A checkpoint got 201 and captured nothing](L09-checkpoint-saves-nothing.md) | fixed | yes |
| L10 | [A small volume had no journal, and lost fsynced files in a crash](L10-small-volume-has-no-journal.md) | fixed | yes |
| L11 | [Init formatted a volume that had data, if its first page was zeros](L11-volume-with-data-formatted.md) | fixed | yes |
| L12 | [A machine with a large root disk never booted](L12-large-disk-never-boots.md) | fixed | yes |
| L13 | [An upload that broke off, or met a full disk, destroyed the file that was there](L13-broken-upload-destroys-file.md) | fixed | yes |
| L14 | [A slow bucket cost a living host its guests' memory](L14-slow-bucket-costs-a-lease.md) | partly fixed | yes |
| L15 | [A host took its own commit for another's takeover, and killed the guest](L15-own-commit-taken-for-a-takeover.md) | fixed | yes |
| L16a | [A host misjudged its own processor, and its own QEMU](L16a-host-misjudges-its-platform.md) | fixed | yes |
| L16b | [The first hosts of a restarted fleet kept machines that only others could resume](L16b-first-host-up-keeps-memory-it-cannot-resume.md) | fixed | yes |
| L17 | [A host that had never heard the owner claimed its machines without the 20 s](L17-newcomer-claims-without-the-delay.md) | fixed | yes |
| L18 | [A cache disk that stalled cost running guests their state](L18-stalled-cache-disk.md) | fixed | yes |
| L19a | [SIGHUP killed a host](L19a-hangup-kills-a-host.md) | fixed | yes |
| L19b | [A wall clock that was 20 minutes out cost a host its lease](L19b-wrong-clock-spoils-signatures.md) | fixed | yes |
| L19c | [A host that lost a machine's state as it left exited with 0](L19c-lost-sleep-exits-0.md) | fixed | yes |
| L20 | [A service that was not root could panic its guest's kernel](L20-service-panics-init.md) | fixed | yes |
| L21 | [A crash resumed memory of any age](L21-crash-resumes-old-memory.md) | partly fixed | yes |
| L22 | [A host that was starved of CPU lost its guests' memory](L22-starved-host-loses-its-lease.md) | partly fixed | yes |
| L23a | [A thaw or a resume of over 30 s could lose the memory of a machine with a volume](L23a-slow-thaw-loses-memory.md) | fixed | yes |
| L23b | [The lease depended on threads that may get no core](L23b-liveness-thread-waits-for-others.md) | fixed | yes |

## Security

| Bug | What | State | Attacked |
| --- | --- | --- | --- |
| S1 | [Anyone, with no token, could fill a host's memory](S01-clients-fill-memory.md) | fixed | yes |
| S2 | [Root in a guest could abort its host with a SYN](S02-guest-syn-aborts-host.md) | fixed | yes |
| S3 | [A hostile archive put the operator's own files into an image](S03-archive-steals-files.md) | fixed | yes |
| S4 | [A deleted sandbox's token opened an imported machine of that name](S04-dead-sandbox-token-opens-an-imported-machine.md) | partly fixed | yes |
| S5 | [A machine's token could lift that machine's limits](S05-token-lifts-its-machines-limits.md) | fixed | yes |
| S6 | [A revoked token went on working, through a host without the bucket and in open streams](S06-revoked-token-outlives-its-revocation.md) | partly fixed | yes |
| S7 | [A generated name could be worked out from its idempotency key](S07-generated-names-can-be-worked-out.md) | fixed | yes |
| S8a | [One swamped machine took all of its owner's room for forwarded bodies](S08a-swamped-machine-takes-room-for-bodies.md) | fixed | yes |
| S8b | A fork with a key reads the bucket outside the budget for lookups | open |  |
| S8c | Boots that hang hold all of a small host's places for starting guests | open |  |
| S8d | [Guests' outbound connections took all of a host's descriptors](S08d-outbound-uses-up-descriptors.md) | fixed | yes |
| S8e | The kernel would kill a host before a guest when memory runs out | open |  |
| S8f | [Long polls with no token kept a public machine's owner from its agent](S08f-long-polls-shut-out-the-agent.md) | fixed | yes |
| S9 | [A deleted machine's memory and settings stayed in the bucket for ever](S09-deleted-machine-stays-in-the-bucket.md) | partly fixed | yes |
| S10a | [Every boot opened /volume to all accounts again](S10a-boot-opens-volume.md) | fixed | yes |
| S10b | [`roost cp` and `roost bucket` opened up private files](S10b-copies-open-private-files.md) | fixed | yes |
| S11a | [A guest with `outbound` could reach some clouds' platform and metadata addresses](S11a-cloud-addresses.md) | fixed | yes |
| S11b | [An import did not validate settings](S11b-import-does-not-validate-settings.md) | fixed | yes |

## Wrong answers

| Bug | What | State | Attacked |
| --- | --- | --- | --- |
| W1 | `roost exec` can lose part of its input and exit with 0 | open |  |
| W2 | `roost cp` can exit with 0 with files missing | open |  |
| W3 | Attaching to a command again can skip output | open |  |
| W4 | A stream that was cut can look complete | open |  |
| W5 | [An export and `roost fsck` reported the wrong outcome](W05-export-and-fsck-misreport.md) | fixed | yes |
| W6 | [E2B's pause and connect were refused, and had changed the timeout](W06-refused-pause-removes-timeout.md) | fixed | yes |
| W7 | [A repeat with its `Idempotency-Key` did not get its first answer](W07-idempotency-key-ignored.md) | fixed | yes |
| W8a | [A sandbox made from a snapshot with an image's name was blank](W08a-snapshot-with-an-images-name.md) | fixed | yes |
| W8b | [A strict pause was accepted and ignored](W08b-strict-pause-ignored.md) | fixed | yes |
| W8c | [`write_files` doubled a backslash in a file's name](W08c-backslash-doubled-in-a-form.md) | fixed | yes |
| W8d | Four smaller wrong answers to E2B's SDKs | open |  |
| W9 | [A host without the bucket gave a status from its frozen replica](W09-status-from-a-frozen-replica.md) | fixed | yes |
| W10a | A host that returns stops listing what it made | open |  |
| W10b | A volume is listed as attached to a deleted machine | open |  |
| W10c | [A host that had paused a sandbox called it running](W10c-paused-sandbox-shown-as-running.md) | fixed | yes |
| W11 | Lists of machines and hosts can be wrong for long | open |  |
| W12a | [A host with a wrong clock called a live sandbox paused](W12a-sandbox-judged-by-the-hosts-clock.md) | fixed | yes |
| W12b | A guest is given a wrong or an old time | open |  |
| W13 | [A forwarded request's deadline drifted without bound](W13-deadline-drifts.md) | fixed | yes |

## Hangs

| Bug | What | State | Attacked |
| --- | --- | --- | --- |
| H1 | [On a bucket that was short of bandwidth, nothing was ever saved](H01-narrow-bucket-never-saves.md) | partly fixed | yes |
| H2 | A fleet that is short of CPU collapses at a fault | open |  |
| H3 | A host that is killed during a Linux cold wake never exits | open |  |
| H4 | [Two refused suspends left a running Linux machine unreachable](H04-refused-suspends-close-network.md) | fixed | yes |
| H5 | Calls outlast their 10 s | open |  |
| H5a | [Making a token could take 13 s](H05a-token-takes-two-deadlines.md) | fixed | not yet |
| H6 | [A Linux machine that went idle during an outage was shut until the bucket returned](H06-sleep-in-an-outage.md) | fixed | yes |
| H7 | A machine that cannot boot starves a drain, and a host without KVM takes Linux machines | open |  |
| H8 | [With a full or deleted cache, a Linux machine did not run](H08-full-or-deleted-cache.md) | fixed | yes |
| H9a | [One odd key failed every listing, so that no host could join](H09a-junk-key-fails-listings.md) | fixed | yes |
| H9b | [One object that could not be read stopped hosts](H09b-one-unreadable-object.md) | fixed | yes |
| H10 | A host keeps machines that it cannot serve | open |  |
| H11 | `roost exec` ignores signals while its output is blocked | open |  |

## Other broken promises

| Bug | What | State | Attacked |
| --- | --- | --- | --- |
| P1 | A machine that must stay awake is left asleep after a move | open |  |
| P2 | A drain or a SIGTERM fails a slow request | open |  |
| P3 | A busy Linux guest falls behind after a planned move | open |  |
| P4 | A slow small body is refused, and a reader that pauses loses output | open |  |
| P5 | [The packs of a commit that was begun again were not collected](P05-abandoned-packs.md) | fixed | yes |
| P6 | [A delete that was refused left its host with more machines than slots](P06-refused-delete-leaves-host-over-its-slots.md) | fixed | yes |
| P7 | A failover that needs a boot is late under emulation | open |  |
| P8 | Smaller faults in guests, images, TLS and balancing | open |  |
