# Breaking tokens, lists and documents

A separate test tried to break the fixes that came with format 7 for tokens, secrets, webhooks, lists, deletes and strict calls. It ran debug builds as real processes beside
`51536816`, on one busy computer, and each script ran once. Linux guests were emulated.

## What broke

- [S1930](../bugs/S1930-renamed-variable-drops-a-limit.md): a renamed variable dropped a limit.
- [P1931](../bugs/P1931-webhooks-cannot-be-listed.md): `roost webhook ls` got 400.
- [W1932](../bugs/W1932-busy-store-shortens-a-healthy-hosts-list.md): a busy store gave a healthy host a short list.

## What held

| What was tried | Outcome |
| --- | --- |
| Three hosts were upgraded, all rolled back, upgraded again and wiped. Up to 140 tokens and links were made on both builds, and revoked on other hosts or left to expire. | Each was tried on every host at nine stages. None came back, none ended early, and the lists of machines were exact. `roost fsck` of both builds passed in the mixed fleet. |
| Keyed creates of tokens were repeated at those stages, and six at once while a fifth of the bucket's answers to writes were lost. | Each key had one token. After a revocation or an expiry the repeat got another, and the first stayed dead. |
| Both builds changed one project, one secret and one record of webhooks at once, with such losses. | No update was lost or made twice. An unknown field was written back. |
| A project's token and a machine's tried to place a secret with null `domains`. | They got 422 and 403. |
| Three hosts exited at once, with 18 events waiting and slow tallies. | Every event came, with no gap. Only an heir of format 6 showed a `given_up`, as W1611 says. Two heirs that start together can both take the events, and `pending` then counts them twice. |
| A delete raced a commit in doubt, which landed before it, after it or never. | Each took at most 3.3 s. Both builds found no garbage and no damage. |
| An export of format 7 was imported into a fleet of `51536816`. | Its 17 test guests kept their memory. An export drops the only required fields that format 7 has. |
| One connection of HTTP/2 had accepted and refused uploads. | Each answer came whole. A refusal of an upload that began before an accepted one is followed by `INTERNAL_ERROR`, as W1823 says. |

Two slips still widen a list. `?project=` and `?host=` with no value list everything, where `?label=` is refused. And a host of `51536816` ignores `outdated`, by reading, so the changelog says to use that only after the upgrade.

## The tests that changed

| Change | Judgement |
| --- | --- |
| A delete may make 6.5 calls, and not 5.5. | As strict: the mark is one write, and the slack is the same. |
| The model's collector ignores a tombstone that its generation has passed. | Right. The real readers use a confirmed end or `fence_entries`. `tail_after_delete` lists only once, but every caller knows by then that the life has ended. |
| H1375's test allows the one sound log to be missing. | It hid W1932, which now has an exact test. The case of 199 throttled logs is a stated limit. |
| `upgrade::rolling` checks no version bytes. | Both formats have the same one. Only the run with the real `51536816` can show a record that it cannot read. |
| `an_entry_is_read_only…` lost its half about formats. | Weaker. That half is back, with a required field of format 7. |
| The tests of format 5 and `4f9b157d` were removed. | They guarded writers and mixed fleets. Stored records, flat leases and unfinished lists of makers still have tests. No test has a real machine token of `4f9b157d` that names no maker. |
| The expected failures of W4, H2, L14, W22, H30 and W1353 were removed. | Each has a sound argument and a test of what holds. The rests of W4 and H30 are trade-offs rather than impossible, and their files say so. |
| The test of flags' variables was replaced. | It still demands a variable of every flag. Its neighbour accepted a mere warning (S1930). |
| `labels.rs` and `tenants.rs`. | As strict. A blank label moved to the refusals, and each list gets the one cursor that it reads. |
| W1630's directed scenario. | It fails without either half of its fix. |
