# W134. The dashboard stayed green in an outage, forgot dead hosts, and miscounted

**State:** fixed

**Found by:** a look at the dashboard during faults, on `90e4309c`.

## How it showed, and the fixes

| What it did | Why | Now |
| --- | --- | --- |
| It stayed green while the bucket was down. | It showed only what gossip says, and gossip needs no bucket. | The list of hosts has `bucket_answers`. That, or a 503 from `/healthz`, raises a red banner and takes the green from every row. |
| It stayed green while its own host hung. | A stopped host keeps its connections open, and the page waited for ever. | A reading is given up after 3 s. The page then turns grey, and says when it last had an answer. |
| It forgot a dead host after a minute. | So does gossip. | Each host remembers for a day whom it has seen, and lists them as `gone`. A page that is opened later shows them too. |
| It counted a draining host's slots as free. | It added up every host that was not dead. | It counts only hosts that take machines. |
| It showed no orphans after a host had restarted under its name, or been forgotten. | It added up the dead hosts that were listed. | The host counts them in its replica, as `orphans`. |

The hosts that have gone are a list of their own, since programs wait for every entry of `hosts` to be alive after a fleet has been replaced.

## Tests

`dashboard::the_dashboard_counts_through_a_restart_and_a_drain_and_shows_an_outage_and_a_hang` drives Chromium. It is handed a host that has gone, since waiting for one takes over a minute.
`a_host_that_gossip_has_forgotten_is_gone_until_it_returns_or_a_day_has_passed` tests the remembering.

## Cost

A host that was stopped on purpose is shown as gone too, until it is dismissed in that tab. A host that restarts forgets them all.
