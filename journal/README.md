# The journal

The journal keeps every design decision and every run, failed ones too. It tells how Roost came to
be as it is, and [the documents](../README.md#documents) tell how it is now.

**Entries keep their original words, so old ones use earlier names** for concepts, files, tests and
commands. [The table below](#earlier-names) translates them.

[The table of bugs](bugs/README.md) has those that were found in `8c13f9e` and since, with their state and a
file for each. [bugs.md](bugs.md) lists the earlier ones, with the test that now holds each.
[reviews.md](reviews.md) has the reviews of changed tests and of the documents, and says how each
review was made.

## Decisions

Each entry gives the problem, the options with their numbers, and what we got wrong.

| Subject | Entries |
| --- | --- |
| who owns a machine | [the fence](decisions/fence.md), [a head or a log](decisions/fence-head-or-log.md), [the lease](decisions/lease.md), [witnesses](decisions/witnesses.md), [the default ride-out](decisions/default-ride-out.md), [relaying](decisions/relaying.md), [a way to renew](decisions/a-way-to-renew.md), [resigning](decisions/resigning.md), [leaving](decisions/leaving.md), [restarts](decisions/restarts.md), [paced moves](decisions/paced-moves.md), [restarting in place](decisions/restarting-in-place.md), [starved hosts](decisions/starved-hosts.md), [slow computers](decisions/slow-computers.md), [what a takeover rests on](decisions/takeover-proof.md), [rescue](decisions/rescue.md), [the second claim](decisions/second-claim.md), [absent hosts](decisions/absent-hosts.md), [losing many hosts](decisions/losing-many.md), [zones](decisions/zones.md), [unclaimed sleepers](decisions/unclaimed-sleepers.md), [schedules](decisions/schedules.md), [reasons to run](decisions/reasons-to-run.md), [deadlines](decisions/deadlines.md), [routing](decisions/routing.md), [holding or refusing](decisions/holding-or-refusing.md), [lingering](decisions/lingering.md), [private connections](decisions/private-connections.md), [superseded guests](decisions/superseded-guests.md) |
| what hosts tell each other | [membership](decisions/membership.md), [replication](decisions/replication.md), [the reconciler](decisions/reconciler.md), [the peer transport](decisions/peer-transport.md), [fewer connections](decisions/fewer-connections.md), [gossip in a mass failover](decisions/gossip-floods.md), [lists by label](decisions/lists.md), [large replicas](decisions/large-replicas.md), [thousands of hosts](decisions/thousands-of-hosts.md), [reasons to list](decisions/reasons-to-list.md), [marking a delete](decisions/marked-intent-records.md) |
| what is stored | [the chunk layout](decisions/chunk-layout.md), [a Linux machine's sleeps](decisions/linux-sleeps.md), [the cache](decisions/cache.md), [keeping the cache](decisions/kept-cache.md), [collection and forks](decisions/collection.md), [forks with volumes](decisions/forks-with-volumes.md), [sets of forks](decisions/sets-of-forks.md), [erasing a deleted machine](decisions/redaction.md), [compression](decisions/compression.md), [damage](decisions/damage.md), [backups](decisions/backups.md), [restoring a whole fleet](decisions/whole-restores.md), [what a birth records](decisions/births.md), [patches](decisions/patches.md) |
| the bucket | [the limiter](decisions/limiter.md), [backing off by folder](decisions/backing-off.md), [its distance](decisions/bucket-distance.md), [uploads](decisions/uploads.md), [prefetching](decisions/prefetch.md), [chunks from other hosts](decisions/shared-packs.md), [a host's budget](decisions/bucket-budget.md), [mass recovery](decisions/mass-recovery.md), [a wipe at the peak](decisions/wipe-at-peak.md), [the data path in an outage](decisions/riding-out.md), [volume writes](decisions/volume-writes.md), [checksums on uploads](decisions/upload-checksums.md), [its keys](decisions/bucket-keys.md), [the local server](decisions/bucket-server.md), [its full disk](decisions/full-bucket.md) |
| guests | [paging](decisions/paging.md), [starting guests](decisions/starting-guests.md), [busy guests](decisions/busy-guests.md), [hung guests and `force`](decisions/force.md), [files in a guest's cache](decisions/cached-files.md), [the recovery point](decisions/recovery-point.md), [Linux guests](decisions/linux-guests.md), [container images](decisions/container-images.md), [pulls and builds](decisions/image-builds.md), [each part of a recipe](decisions/recipes.md), [flushing memory](decisions/flushing-memory.md), [limits inside a guest](decisions/guest-limits.md), [noisy neighbours](decisions/neighbours.md), [guests that outgrow their host](decisions/shortage.md), [what a host knows for a guest](decisions/state-beside-a-guest.md), [a fleet's processor](decisions/fleet-processor.md), [several processors](decisions/processors.md), [testing KVM](decisions/kvm.md), [packages](decisions/packages.md), [hosts that are not alike](decisions/platforms.md), [what every image has](decisions/any-image.md), [E2B](decisions/e2b.md), [its interpreter and frameworks](decisions/e2b-frameworks.md), [the agent's memory](decisions/agent-memory.md), [a command's clients](decisions/named-clients.md), [a request's epoch and life](decisions/conditions-at-the-entrance.md), [verified callers](decisions/verified-callers.md), [guessing what an SDK has read](decisions/guessing-output.md), [sealed snapshots](decisions/sealed-snapshots.md), [telling of a loss](decisions/telling-of-a-loss.md), [sleeping while waiting](decisions/sleeping-while-waiting.md), [supplying init and the kernel](decisions/supplied-init.md) |
| speed | [measuring](decisions/measuring.md), [why a busy fleet collapsed](decisions/peak.md), [CPU in the guest](decisions/cpu-in-the-guest.md), [CPU in the host](decisions/cpu-in-the-host.md), [large failovers](decisions/large-failovers.md), [paused guests](decisions/paused.md), [their memory](decisions/paused-memory.md), [warm wakes](decisions/warm-wakes.md), [cold wakes](decisions/cold-wakes.md), [restores of Linux guests](decisions/linux-restores.md), [their cold wakes](decisions/linux-cold-wakes.md), [hops](decisions/hops.md), [overload](decisions/overload.md), [admission control](decisions/admission.md), [the CPU's scheduler](decisions/cpu-scheduler.md), [backlogs](decisions/backlogs.md), [a guest's limit](decisions/adaptive-concurrency.md), [the stampede](decisions/stampede.md), [bursts of creates and deletes](decisions/create-bursts.md), [dormant machines](decisions/dormant-machines.md), [their cycles](decisions/cheap-cycles.md), [sleeps that are abandoned](decisions/abandoned-sleeps.md), [the rest of their pages](decisions/fetching-the-rest.md), [freed memory](decisions/freed-memory.md) |
| checking | [the model](decisions/model.md), [the simulator](decisions/simulator.md), [the gate's seeds](decisions/seeds-from-the-code.md), [its links](decisions/simulated-links.md), [simulated CPU](decisions/simulated-cpu.md), [end-to-end tests](decisions/end-to-end-tests.md), [checking records](decisions/checking-records.md), [the test harness](decisions/test-harness.md), [faults by the clock](decisions/scheduled-faults.md), [a shorter `scripts/test`](decisions/gate.md), [the size of the binary](decisions/binary-size.md) |
| running it | [the fleet record and formats](decisions/fleet-record.md), [format 8](decisions/format-8.md), [contexts and the traffic token](decisions/contexts-and-the-traffic-token.md), [tagged fields](decisions/tagged-fields.md), [tokens](decisions/tokens.md), [links, tunnels and SSH](decisions/reaching-a-machine.md), [the audit log and the admin port](decisions/audit-and-admin-port.md), [hosts in containers](decisions/containers.md), [projects and quotas](decisions/projects.md), [usage](decisions/usage.md), [room for images](decisions/room-for-images.md), [egress rules](decisions/egress.md), [secrets](decisions/secrets.md), [keys and checksums](decisions/keys-and-checksums.md), [dates and clocks](decisions/clocks.md), [keeping strangers out](decisions/strangers.md), [containing tenants](decisions/containment.md), [watching a fleet](decisions/watching.md), [a host's memory](decisions/memory.md), [keeping the documents true](decisions/documents.md), [limits that stood in for a fix](decisions/stated-limits.md), [contradictions](decisions/contradictions.md), [long chains of forks](decisions/long-chains.md), [events](decisions/events.md), [those of a timed exit](decisions/events-in-a-timed-exit.md), [one type for stored documents](decisions/stored-documents.md), [repeating a create of one](decisions/repeated-token-creates.md) |
| the code | [the restructuring](decisions/restructuring.md), [the owner's phases](decisions/owner-phases.md), [ending a run](decisions/ending-a-run.md), [one mover](decisions/one-mover.md), [keeping output](decisions/keeping-output.md), [accepted changes](decisions/accepted-changes.md), [the dashboard and MCP](decisions/dashboard-and-mcp.md), [how a command ends](decisions/ending-a-command.md), [late tries and lives](decisions/late-tries-and-lives.md), [commands in the API](decisions/commands-in-the-api.md) |

## Runs

| Entry | What it records |
| --- | --- |
| [Recorded benchmarks](runs/benchmarks/README.md) | The data from which the page of benchmarks is made, and how the peak load was chosen. |
| [The peak load](runs/peak-in-turn.md) | A killed host, a silent zone, a surge, an outage and a flood of creates at 60% CPU, in turn with `51536816`. Only the outage is clearly better. |
| [The peak load after pacing](runs/peak-after-pacing.md) | No fault, a killed host, a silent zone and a surge at 52 calls a second, in turn with `a353ee4d`. A calm fleet did not collapse, and each fault still misses its target. |
| [The version with format 7](runs/format-7-in-turn.md) | A rolling restart, a silent zone, an outage of the bucket, wakes and tool calls, in turn with `51536816`. |
| [The version with format 6](runs/format-6-in-turn.md) | Every run behind that page before it had the peak load, in turn with `90e4309c` and `ea8e327`. |
| [Figures of earlier builds](runs/earlier-figures.md) | What that page held before. |
| [The baseline](runs/baseline.md) | The first version that ran the reference load, `ea8e327`. Data files and plots label it "baseline". |
| [Performance](runs/performance.md) | Wakes, failovers and overload with test guests, over several builds. |
| [Linux guests](runs/linux.md) | The Linux reference load in turn with `ebe6d54`, and a small machine against QEMU alone. |
| [Many Linux guests at once](runs/linux-bursts.md) | A wipe of paused machines, a hundred forks, and creates in groups. |
| [A fleet of Linux machines](runs/linux-fleet.md) | Sixteen hosts with real guests, through lost hosts and a rolling restart. |
| [Scale](runs/scale.md) | A run of 400 hosts with its misses, the S3 bill, and how to repeat it. |
| [Running 400 hosts](runs/running-400-hosts.md) | The runs before that one, and what broke in each. |
| [600 hosts under faults](runs/600-hosts-under-faults.md) | A slow computer, a lost zone and a rolling restart cost no living host any state. It has the table of where the time went. |
| [600 hosts](runs/600-hosts.md) | A run that ended before it measured anything, with its rehearsal and its baseline. |
| [Wrong digests](runs/wrong-digests.md) | Why the checker judged 1,001 answers wrong on 400 hosts, and why a load generator stalled. |
| [Fresh seeds](runs/fresh-seeds.md) | How many fresh seeds failed, what the oracle no longer excuses, and scenarios that depend on their schedule. |
| [Faults at the peak](runs/faults-at-peak.md) | Six runs of 400 hosts through every fault, with witnesses, and what is still open. |
| [Trials](runs/trials.md) | Every fault trial, with its seed and its verdict. |
| [Checks from outside](runs/outside-checks.md) | Every run of the check of [the frozen promises](promises.md), and [those added since](promises-added.md), on real processes, with its build, seed and verdict. |
| [A check of sharing and reaching machines](runs/sharing-and-reaching-check.md) | Forks with volumes, tunnels, links, egress, events and restarts in place, checked separately under faults, with what was found. |
| [The closing check](runs/closing-check.md) | What was run after the last fixes, and what was not. |
| [What the fixes cost](runs/cost-of-the-fixes.md), [the cost of private connections](runs/cost-of-private-connections.md), [of reasons to run](runs/cost-of-reasons-to-run.md), [of paced takeovers](runs/cost-of-paced-takeovers.md), [of the whole round](runs/cost-of-the-round.md) | Wakes of probes and of Linux guests, in turn with `8c13f9e` or `4f9b157d`. |
| [Wakes of separate Linux machines](runs/linux-wakes.md) | 48 machines with default flags, beside QEMU alone and in turn with `90e4309c`, with each target. |
| [The soak](runs/soak.md) | Half an hour of churn, to see whether anything grows without end. |
| [Breaking the recovery point](runs/breaking-the-recovery-point.md) | The recovery point, the lease clock, shortages and the fleet's processor, checked separately. |
| [Breaking tokens, lists and documents](runs/breaking-tokens-and-lists.md) | Format 7 beside `51536816` on real processes, and a judgement of the tests that changed with it. |
| [Breaking supplied boots](runs/breaking-supplied-boots.md) | The init and kernel that hosts supply, and the fixes of builds, checked separately. |
| [Breaking format 6](runs/breaking-format-6.md) | Uploads, upgrades, leaving, relays and `force` on real processes, checked separately. |
| [Breaking the hand-over of superseded guests](runs/breaking-superseded-guests.md) | Stopped hosts, imports, queues, exits and a mixed fleet, checked separately. |

## Earlier names

| Old entries say | The project now says |
| --- | --- |
| run (of a host) | incarnation |
| seal | fence entry |
| grave, bury | tombstone, and the garbage collection of a deleted machine |
| marker | intent record |
| register | shard snapshot |
| strays, bin, collection | garbage, delete queue, garbage collection |
| scribe | log writer |
| desk, mail, order, obey | actor context, message, command, execute |
| door, pass, back door | request gate, permit, egress gate |
| errand, courier, bounce | routed call, routed command, routing error |
| lookout, concern | failure detector, suspicion |
| coroner | crash monitor |
| roll, roster | lease listing, membership |
| pulse | load report |
| audit | anti-entropy between replicas, or the reconciler that reads the bucket's index |
| chore | background task |
| sluice | concurrency limit |
| turnstile | admission control |
| allowance, pace | rate limit |
| gleaning, landing, atlas | prefetch |
| understudy, spare, nursery | warm pool |
| line, link | peer connection, guest connection |
| ticket, parcel, receipt | request head, body, response head |
| detour, glance | relay, crash check |
| census or quorum check, hearing or confirming pings, stand-in or backup watcher, probation, revocation by peers | nothing: [witnesses](decisions/witnesses.md) and [resigning](decisions/resigning.md) have replaced them |
| fate, fact | departure |
| tenure | ownership |
| go back | roll back |
| slot (of a pack, or of the cache) | index, or block |
| patience, nap, doze | deadline, timeout, interval |
| the crates model, modelcheck, wire and guest | `crates/core/types`, `testing/model`, `crates/server/peer` and `crates/vm/driver` |
| roost bench, roost soak, roost trial | `roost-test bench`, `roost-test soak`, `roost-test trial` |
| the feature sabotage | the feature `test-hooks` |
