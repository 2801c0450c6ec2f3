# W10d. One owner that could not be reached made E2B's whole list a 503

**State:** fixed

**Found by:** the directed faults that were aimed at `8c13f9e`.

**Attacked:** yes

## How it showed

Since [W10c](W10c-paused-sandbox-shown-as-running.md), E2B's info and lists are refused while a sandbox's owner is
alive and does not answer. With only the link between two hosts broken, that went on for as long as the fault did,
though requests were served and no host had cause to resign.

## Cause

Requests and commands go through a third host if need be. A question for a status did not.

## Fix

It does, if the owner has not answered within a second.

## What stays refused

If no host on this side can reach the owner, the list is still refused, until the smaller side has resigned or an
even split has healed. No true answer exists then. A request wakes a paused sandbox without a write to the bucket,
and a suspend leaves a record like that of any other sleep. So only the owner knows which of E2B's two states is
right, and E2B has no third. To leave the sandbox out would say that it is gone. The refusal is retryable, and so
breaks no promise.

## Tests

`lists::a_host_that_cannot_reach_an_owner_asks_for_a_status_through_another`, in the simulator, got `unknown` without
the fix.

## Cost

An owner that takes over a second to answer is asked twice.
