# The promises added since 8c13f9e

This adds to [the frozen list](promises.md), which still stands. It is what the interface and the user documents promised at
`f0608c07`, and was listed separately from the code's authors, without sight of the code. The brief has not changed. **Do not edit it.**

## 1. New in docs/promises.md

| Id | Promise |
| --- | --- |
| `flush-minute` | A running machine's root disk is flushed at most 60 s apart, however much its host is uploading, so a crash loses no write that is older. Writes are slowed to keep this. It needs a link to the bucket of 2 MiB/s for each host, which does not suddenly fall below a quarter of what it was carrying. Until an upgraded fleet has reached format 6, a write can still be late behind a checkpoint or a fork. |
| `tunnels` | A tunnel, to a TCP port or to SSH, needs a token for its machine, and ends with that token. It is fenced and broken off as a WebSocket is. It carries its bytes once and in order, and a break never looks like the end of the data, on either side. |
| `links` | A link opens one port of one machine, until it expires or the token that made it ends. Its guest never sees it or its cookie. |
| `zone-loss` | If hosts have `--zone`, each has its witnesses in other zones while it reaches hosts there. So `failover` holds for a whole zone, whatever `--ride-out-s` is. |
| `sleep-while-waiting` | With `sleep_while_waiting`, a Linux machine's own connections, WebSockets and tunnels outlive an idle pause, and whatever comes on one wakes it. If its paused process is lost, other than by a call that ends it, they are reset and it is woken. |
| `schedule` | A machine with `wake_every_s` is woken once in each period, through drains, restarts and failovers. Wakes that no host could make are made up for with one. |
| `project-scope` | A project's token sees and changes only that project's machines, volumes and images, and may use the operator's images. Another project's get 404. |
| `quotas` | A call that would pass a project's quota gets 429, and changes nothing. Calls that race do not pass it, even in a partition, but for [the stated exceptions](../docs/guide/projects.md#quotas). |
| `events` | A project is told only of its own machines, and of a change only once that is durable. A stream and a webhook get each event at least once, [for as long as its host keeps it](../docs/guide/events.md#what-is-promised). A webhook reaches only what a guest could. |
| `usage` | A project's usage outlives every host. While the bucket is up it lags by at most 60 s, and a crash loses no more of it than that. |
| `egress` | A guest reaches and looks up only what [its machine's rules](../docs/guide/egress.md) allow, from the moment that a change is answered, and on whichever host it runs. Its forks have the same rules. |
| `secret-values` | A [secret's](../docs/guide/secrets.md) value is in no answer of the API, no log and no guest, and is not in the bucket in the clear. It goes only to a server with a good certificate for a domain that a rule of its own project names. |
| `restart-in-place` | A restart by SIGUSR2 loses nothing that a SIGTERM would not, even if the new binary fails. |
| `linger` | After its `/healthz` has turned 503, a leaving host goes on forwarding for `--linger-s`. |
| `cache-kept` | A host that is started again with the same `--name` and `--cache` finds its cache there. With no `--cache-mib`, caches never fill a disk. |
| `cache-forgets` | A running host erases a page from its cache's disk within `--cache-keep-s` of the page's last use, which is a day by default. A host that was down then does so when it starts. |

[The check from outside](../testing/blackbox/promises/README.md) judges all of these but `sleep-while-waiting`, `egress` and
`cache-forgets`. Of `secret-values` it judges only the logs.

## 2. Old ids that now promise more

| Id | What was added |
| --- | --- |
| `back-only-on-crash` | A host that loses only the bucket loses nothing, since it goes through a peer. |
| `token-scope` | A host that is cut off stops accepting a revoked token too, and the token's open streams end. |
| `images` | A name that is being replaced always has the old image or the new. A lost build leaves only its log and its finished steps. |
| `fork` | A copy of the volume is of a moment of the call, and is made with the fork or not at all. `memory_kept` says whether it will boot. |
| `restore` | A damaged checkpoint is refused. `memory_kept` says whether it will boot. |
| `linux-reboot` | Unless it is forced, a reboot, a restore or a delete drops no file on a disk that it keeps. |
| `e2b-crash` | After a crash, none of E2B's saves succeeds until a client can have learnt of it. |

## 3. Promises made only in other documents

| Id | Promise | Where | Mix |
| --- | --- | --- | --- |
| N1 | A burst of creates or forks leaves no call in doubt. One that would wait too long gets 503, and one with no slot 507. | limits | `bursts` |
| N2 | A fork with `count` makes that many, all from one moment and all durable. After a 502, a repeat with its key makes the rest from the same moment. | interface, limits | `bursts` |
| N3 | A list has only the machines that match its filters, and its pages together have them all, however large their labels. | interface, limits | `bursts` |
| N4 | A delete gives its room in a quota back. So does a call that failed, within 60 s. | projects | `projects` |
| N5 | Every API call but a read leaves one audit line on the host that answered it, with the caller and the outcome. | projects | `projects` |
| N6 | A project's two times only rise, so it can be billed by the difference between two readings. | projects, API | `projects`, as `usage` |
| N7 | A machine's events from one host come in order. | events | `projects` |
| N8 | A webhook's posts are signed as Standard Webhooks are. | events | `projects` |
| N9 | A build whose host dies or is stopped fails within about 20 s, and can be run again. | images | `builds` |
| N10 | It then goes on from its last finished step, on any host. | images | `builds` |
| N11 | A planned exit or restart loses no webhook's event. | events | `projects-moves`, as `events` |
| N12 | A host that is back within 10 s takes its sleeping machines back, and their wakes are warm. | running a fleet | `restarts`, as `cache-kept` |
| N13 | A host whose new binary does not run logs that, and carries on. | running a fleet | `in-place`, as `restart-in-place` |
| N14 | A link or a tunnel ends within about a second of when its host knows that its token has ended. A host that is cut off finds that out from the bucket. | security | `access`, as `links` and `tunnels` |
| N15 | A host pulls only with TLS and from public addresses, but for `--registry-allow`. A registry's password is neither stored nor logged. | images | none |
| N16 | A guest keeps itself awake for no longer than its project's `max_keep_awake_s`. | projects | none |
| N17 | A guest gets a fair share of its host, and is slowed to its rates. | guests' limits | none |
| N18 | SSH needs no `sshd`, gRPC reaches a guest in HTTP/2, and a client cannot forge `X-Forwarded-*`. | connections | none |
| N19 | MCP's tools can do exactly what their token can. | MCP | none |

## 4. Where the documents promise less

| Id | Beside | What they excuse |
| --- | --- | --- |
| W36 | N1 | A fork with `count` may get 502 with no fault, when other calls take its slots half way. |
| W37 | I18: a reboot answers whatever its guest was doing. | A guest that cannot sync needs `force`. The interface says so too. |
| W38 | I22: SIGTERM hands a host's machines over. | Sleeping ones are only freed, and wait 10 s for their host unless they are asked for. |
| W39 | B17: no machine is left with no owner. | With over 10,000 orphans, or too few slots, a sleeping one is taken only when it is asked for. |
| W40 | `quotas` | Guests' writes may pass `max_stored_mib`, and a call whose write lands over 60 s late may pass any quota. Otherwise the documents are stricter than the interface, which allows one machine too many for each host. The check allows none. |
| W41 | `events` | A crash loses the events that its host had not handed on. Lists and streams have none of a host that has exited. |
