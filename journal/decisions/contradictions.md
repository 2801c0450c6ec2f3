# Where the documents contradicted each other

A reading of the documents of `4f9b157d` found 21 contradictions. Each was checked against the code, and settled for the stronger promise if that could be kept.
Most checks were by reading. Four promises now say less than their words did: `memory-resumed` (CT4), `busy-guest` (CT6), `unforgeable` (CT10) and `upgrade` (CT17). Each takes in a condition that the documents already had elsewhere.
`request-id` (CT11) and `only-cache` (CT14) were cut too. [A separate reading](../reviews.md) named a fix for each, so they have their old words again, and are open bugs.

| Id | Question | Outcome | Why |
| --- | --- | --- | --- |
| CT1 | Which list says what is broken? | The known issues are the only one. | The four breaks on the page of promises are P851, L14 and P7. `scripts/known-issues` lists every unfixed bug. |
| CT2 | May a refused call have effect? | The promise stands, and its exception is deleted. | A refusal that begins a failover is a known issue (L24). E2B's pause after a crash gets 502, which is no refusal. |
| CT3 | When does a machine boot after a crash? | The limits now link to the reference's whole table. | `linux-crash` already did. No case was removed. |
| CT4 | Is saved memory always resumed? | `memory-resumed` now names the two promises that come first. | Resuming older memory would break `linux-crash`'s minute. Another QEMU or processor cannot resume it, so it is kept as a checkpoint. |
| CT5 | Does `roost exec` give each byte once? | Stronger: the bound of 1 MiB is deleted. | Since P4b a command waits for acknowledgements. Only a new `--attach` with no `--offset`, after a killed `exec`, can repeat output. |
| CT6 | Does a time limit end a guest? | `busy-guest` now says that it means Roost's own limits. | A timeout that kills is one that the client asked for. The guide now mentions its wait for a volume's files. |
| CT7 | How long is the ride-out? | The flag's help, the README and the limits now agree with `ride-out`. | The flag gives the lease's length. An outage may begin just before a renewal. |
| CT8 | How soon does a revocation bite? | The guide now agrees with `token-scope`. | A host that is cut off cannot hear of it in a second, unless every request reads the bucket. |
| CT9 | Can a machine token fork? | SECURITY.md now says that only Roost's own API lets it. | E2B's calls refuse it. The heading on limits now names those that it cannot lift. |
| CT10 | Does a request with no token wake or read anything? | `unforgeable` now says less, since it leaves out public ports. `floods` stands, and its break is a known issue (P1290). | A public port must wake its machine with no token, as the API's reference says. A signed URL is tried against the replica, and wakes only its own sandbox. |
| CT11 | Is a request's id logged? | `request-id` stands, and its break is a known issue (P1450). | A line for every request by default would fill the 4,096 that `log-reader` allows, and push out errors. To give errors a queue of their own is untried. |
| CT12 | Is 429 documented? | It is in the table of errors. | It had been left out. |
| CT13 | Does an old agent have SSH? | Both pages now say who brings the server. | The API gives 422, and `roost ssh` then copies one in. |
| CT14 | Does a host stay within `--cache-mib`? | `only-cache` stands, and its break is a known issue (P1451). | A build could take its room from the cache, and be refused if that is too small. That is untried. |
| CT15 | When does the epoch rise? | The guide and the reference now name a new lease too. | A rise alone shows no loss, so the guide points to `went_back_unix_ms`. |
| CT16 | Where is the API's name? | The guide allows `api` under the domain, and `routing` covers ports' addresses. | The headers had been mended: HAProxy now passes TCP on, and sets none. |
| CT17 | Can every fleet be upgraded with no failed request? | `upgrade` now says from which formats. | Hosts do not speak the protocols of formats below 5. Their stored data opens. |
| CT18 | Is any `id` good for a lost `fleet.json`? | The page says where to find the old one, and what a new one ends. | Access tokens and links are good by a tag that is made with it. Secrets keep their own salt. |
| CT19 | What may stay after collection? | Stronger: `collected`'s exception lasts only while the machine does. | The pass of `erased` removes late writes from deleted machines. |
| CT20 | Do E2B's programs run unchanged? | `e2b` stands, and the README names the differences. | The SDKs are unmodified. E2B's default would destroy the sandboxes of programs that follow Roost's guide. |
| CT21 | Has systemd been tried? | Stronger: the sentence that denied it is deleted. | `packaging/follow-guide` checks a guest's control group under systemd. |
