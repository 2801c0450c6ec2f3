# Routing as a state machine

## The problem

One struct of fourteen fields decided where a request goes. Its methods slept, read the bucket and called the failure
detector as they went, so what a request was waiting for could be told only from where in the code it stood. None of it
could be tested without a simulated fleet.

## What was chosen

`routing/router.rs` takes an event and a view of the host, and gives the next action. Each of its states names one thing
that a call can wait for. A short driver does the waiting, the lookups and the attempts.

The router tells the failure detector of its suspicions through the same narrow trait by which it reads verdicts. The other
option was to return them as further actions. That would have made every action a list, for calls that never wait.

## How we know that nothing changed

The simulator's debug traces of seeds 0 to 499 were compared before and after, and are the same byte for byte. The first two
attempts were not:

| attempt | traces that differed | why |
| --- | --- | --- |
| the driver took this host's current run before every step | 29 of 200 | a waiting call used to keep the run that it began waiting with, even after that had lost its lease |
| it took the run only after an attempt | 5 of 500 | a call gave up its place in the backlog before it waited for its turn, and not after |

The first may well be the better behaviour. It was left for a change that is meant to alter behaviour.

## What was left

A guest that takes no connection is tried again by the owner, in the host's `visit`, and not by the router. Only the owner
knows what the request has waited for so far, and the router takes "try later" from a peer as a reason to suspect it.

## The parts around it

The router's view used to rest on one struct with some 75 methods in 11 files, which every module both extended and
imported. It was split into parts that own their state: membership, the failure detector, the quorum check, the replica
with its lookup budgets, the ranking, and the table of machines. The incarnation now only holds them. Two moves removed
the circles of imports. Commands are messages between hosts, so they went below the machines' actors. And the table of
machines was given its own handles on the lease, the fence and the replica, so that an actor no longer reaches up.

The six token buckets became values of one rate limiter, which also replaced the separate pacer of background work.
They were not merged into one budget, because each protects against a different flood, and a flood of one kind would
then starve the others.
