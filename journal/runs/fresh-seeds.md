# Fresh seeds, and a narrower oracle

The aim was that 200,000 fresh seeds pass, and 20,000 with `--large`. **It has not been met.** The computer was shared, at load averages of 60 to 320.

| Build | Seeds | Run | Failed |
| --- | --- | ---: | ---: |
| `9a3e77ea` | ordinary | 26,500 | 0 |
| `9a3e77ea` | `--large` | 20,000 | 3 |
| `9a3e77ea` | `--projects` | 23,000 | 2 |
| its core with the three fixes below, and the new oracle | `--large`, a quarter with projects | 5,000 | 0 |
| the same | `--projects` | 2,500 | 0 |
| the commit that added this page, before its last rebase | ordinary, a quarter with projects | 1,000 | 0 |
| `bd7104ed` | ordinary, a quarter with projects | 54,000 | 1 |
| `bd7104ed` | `--large` | 5,400 | 0 |
| `afc938b6` | ordinary, a quarter with projects | 34,000 | 1 |
| `afc938b6` | `--large` | 3,400 | 0 |

The last two failures are [W1630](../bugs/W1630-deleted-volume-stays-listed.md) and [P1631](../bugs/P1631-racing-forks-refuse-each-other.md).
At that rate, CI's 1,000 fresh seeds fail about one run in 44.

On `9a3e77ea`, both seeds with projects were [S1220](../bugs/S1220-two-deletes-close-a-project-in-use.md). Two large ones were [L1221](../bugs/L1221-repeated-packs-fill-the-link.md) and [P1222](../bugs/P1222-late-copy-of-an-abandoned-pack-stays.md).

The third, 50036698272039, seems to have been the oracle's mistake. It counts the first answer to a pack as progress. A relay got that answer in a partition, and
the owner's own answer, 5 s later, then counted for nothing. Now only an answer that reaches the pack's writer counts, and still only once.
The seed had stopped failing by then, so `a_relayed_pack_counts_as_acknowledged_only_once_its_writer_hears` tests it.

At 3 in 20,000, CI's 50 fresh large seeds would fail one run in 130, so it has no more yet.

## What the oracle no longer excuses

| Excuse | Now |
| --- | --- |
| Any host's uploads were progress, if any link was narrow. | Only the owner's are, and only if its own link is narrow. |
| A narrow link excused a lost lease, if no peer could relay. | It counts only for the time that writes of leases really waited for it. |
| A 429 was excused by any quota of memory or storage, or by all creates ever asked for. | What the project has, and what calls may still have reserved, must pass a quota. |
| Calls that got 429 themselves counted as holding room, so two could excuse each other. | They hold none. A 429 is judged again when a call that seemed to explain it gets 429 too. |
| A 507 was excused by every machine that a host had during the call. | Only those that it had at one moment count. A drain that was refused excuses nothing. |
| Any 404 was excused while the caller's project was not open. | Only a create's is. The answers to making and deleting a project are checked too. |

## Scenarios that depend on their schedule

`FIRST_SCHEDULE=300` runs a scenario under other schedules. None of these has been changed.

| Scenario | Failed | What was seen |
| --- | ---: | --- |
| `a_sigterm_refuses_no_request_while_much_memory_is_uploaded` | 3 of 5 | A bug: [P1223](../bugs/P1223-sigterm-stops-copying-early.md). |
| `a_running_machine_always_has_saved_memory_beside_neighbours_sleeps_that_take_minutes` | 1 of 4 | A flush went without its memory behind steps of 9 s each. A bug: [L3080](../bugs/L3080-tiny-flush-waits-for-slow-steps.md). |
| `hosts_that_lag_hand_their_machines_over_in_time_when_they_are_cut_off` | 1 of 5 | The slowest machine took 10.39 s. It was not traced. |
| `a_large_fleet_that_is_split_in_two_reads_few_leases` | 0 of 2 | |

The two random mixes of `uploads` were not tried.
