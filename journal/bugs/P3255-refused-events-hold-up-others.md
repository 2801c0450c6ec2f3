# P3255. Refused events held up those of other machines

**State:** fixed

**Found by:** a separate test of `a353ee4d`.

## How it showed

A receiver at once refused the events of 300 forks. Another machine's event waited 17 s for its first post.

## Cause

Every failure kept one of the webhook's 16 turns for a second, so as to spare a receiver that is down.

## Fix

A failure gives its turn back at once. Only the tries that follow the longest pause are paced, in a line of their own. To pace all retries would have put another machine's first retry behind them all.

## Tests

`the_refused_events_of_many_machines_delay_neither_the_first_post_of_another_nor_its_retry`

## Cost

A receiver that is down gets the first seven tries for each machine unpaced, though still no more than 16 at once.
