# W1353. Events after a crashed host's last tally are counted nowhere

**State:** open

**Found by:** a review of issue 55.

## How it shows

A host crashes just after an event that a webhook has not taken. That webhook shows 0 `given_up`.

## Cause

A host writes a tally only once a webhook has fallen behind ([W955](W955-lost-events-were-not-counted.md)). An exact count would take a write for each event.

No fix has been built. An empty tally that each sender writes at its start would still miss a crash before that write. So each process would have to leave
a mark in the bucket before it serves, and remove it at a planned exit. A webhook could then show how many hosts have crashed in its time.

## Known issue

A webhook's `given_up` lacks the events of a crashed host's last seconds. After a crash, list your machines again even if it is 0.
`known_bug_an_event_that_a_crash_takes_before_its_tally_is_counted_nowhere` shows it.
