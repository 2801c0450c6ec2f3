# P3062. A host that could send and not receive kept its machines for 37 s

**State:** fixed

**Found by:** a separate test of `a353ee4d`.

## How it showed

Nothing reached one of six hosts in three zones, but what it sent still left. Its machines were refused for 37 s, against `failover`.

## Cause

Its witnesses granted to every heartbeat, though no grant arrived. So the lease stood for its whole ride-out, which across zones is 37.7 s.

## Fix

A holder whose renewal is overdue sends no heartbeat to a witness that has left four in a row unanswered. It sends a ping, which renews no grant, and goes back
to heartbeats once one is answered. The ping is the existing question to an observer, about the holder itself, so hosts of the last release answer it.

## Test

`the_machines_of_a_host_or_a_zone_that_sends_and_receives_nothing_answer_within_10_s` failed without the fix.
`a_host_that_hears_its_witnesses_again_in_an_outage_answers_again` holds the way back.

## Cost

A cut that heals during an outage takes one more heartbeat, 250 ms, before the host answers again. A host that can neither renew nor hear one witness
now loses its lease as soon as if that cut went both ways.
