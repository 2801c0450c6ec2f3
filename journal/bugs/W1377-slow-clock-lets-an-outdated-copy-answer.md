# W1377. An outdated copy can answer on a host whose clock stood still or ran slow

**State:** open

**Found by:** trying [the stated limits](../decisions/stated-limits.md).

## How it showed

In the simulator, an owner whose clock ran far slower than its peers' was cut off. It was still answering when they had ended its lease.

## Cause

A host answers for as long as its own clock says that its lease lasts.

## Why it stays

A host that is frozen with its clock cannot tell that time has passed, unless it asks someone else before each answer. That puts a round trip to its witnesses, or to the bucket,
into every request. So a fix exists, and is untried: to ask a witness before each answer, which costs only speed and availability.

## Known issue

If a host's clock runs over 2% slow, or its virtual machine is frozen together with its clock, it can answer from an outdated copy for the rest of its lease. Stored data is safe.
`known_bug_an_outdated_copy_answers_on_a_host_whose_clock_runs_slow` shows it.
