# The closing check of the round of fixes

No test lost acknowledged data. **The check is not complete,** and three of its reports have not been traced. Guests were emulated, on a computer that was busy with other work.

| Check | Build | Result |
| --- | --- | --- |
| `scripts/test` | `afc938b6` | Every stage passed. |
| `scripts/test old_data package` | `afc938b6` | Both passed. |
| The tests of the stage `kvm`, on an emulated computer | `afc938b6` | The four of KVM passed, once `scripts/emulated-host` had been given a missing program. The run of the two on a shortage of memory was stopped before its verdict. |
| The round's 282 reproductions | `bd7104ed` | 277 held. Three are the open L24, P7 and P206. Two cannot be set up. |
| The 87 of those that later changes could touch | `afc938b6` | All held. |
| A separate checker's record, in six mixes of faults | `bd7104ed` | All 925,277 checks held. |
| That checker's `crashes`, `bucket`, `forks`, `moves` and `tight` | `afc938b6` | The first three held. The others are below. |
| [Fresh seeds](fresh-seeds.md) | both | Under half of the aim ran, and two failed. |
| [Timing](cost-of-the-round.md) | `bd7104ed` | Awake requests are slower. |

That checker's four other mixes were not run, and nor were those of `testing/blackbox/promises/check`.

One of the two reproductions expects `cp` to send files one by one. The other slows a thread that no longer serves, in `4f9b157d` too. With the serving thread slowed, both builds refuse its request in 2.7 s,
and `lookups_that_follow_each_other_end_at_the_deadline_or_when_the_host_is_short_of_cpu` is stricter.

## Reports that were not traced

Each was seen in one run, and may be a bug. None has a test.

| Mix | Promise | What was seen |
| --- | --- | --- |
| `tight` | `idempotency` | A create took 3.5 s and got 201. A repeat with its key, through another host and while it was under way, got 507. |
| `tight` | `all-answer` | 16 of 1,107 calls got 503 at the end of the run. It has `--ride-out-s 30` and a wipe, so this may be the documented wait. |
| `moves` | `idle-sleep` | In 1 of 80 checks, a machine's status was not what the checker expected of its idle timeout. |
