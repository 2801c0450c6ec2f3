# W15. A host listed a machine in a state that an earlier call had left

**State:** fixed

**Found by:** a tester of the core, on `6a99c521`.

**Attacked:** yes

## How it showed

A host that had woken a machine, deleted it and made another of its name listed the new one as running for 8 s. One that had
suspended a machine, and then passed it a request, listed it as asleep for as long.

## Cause

A host remembers the outcome of its calls until gossip has had time to bring it. That was kept by name alone, and only another such call replaced it.

## Fix

The outcome is kept with its epoch, and does not hold for a later one. A guest's answer to a later request removes it.

## Test

`what_a_host_knew_of_a_machine_is_not_listed_for_the_next_of_its_name_or_after_a_request` failed without the fix.

## Cost

Each answered request takes one more lock.

## A request made a host forget its wake

**Found by:** a tester of the fix for W15, on `dec3641f`.

A host woke a machine and passed it a request. It then listed the machine as asleep, six times of six, against `own-writes`. The answer had
removed what the host knew, and gossip had yet to bring the wake. An answer now turns that outcome into "running", and does not remove it.
`a_request_does_not_make_a_host_forget_that_it_has_woken_the_machine` failed without that.
