# S3064. A project's name was given out again while some hosts accepted its old tokens

**State:** fixed

**Found by:** reading `a353ee4d`, in a separate test of it.

## How it showed

In the simulator, three hosts were cut off from the other three and lost the bucket. They still accepted a token of a deleted project when a new project had been given its name.

## Cause

The name was kept for 50 s: a scan of the index, and the 20 s for which a host trusts its replica after its lease has lapsed. That left out the ride-out in between.
A host whose lease had ended was not waited for at all, though it goes on trusting its replica for those 20 s.

## Fix

`revocation_known_within` adds the three spans up. For each host that does not answer, the create reads its lease and goes by the ride-out that it records,
or by the date of its end. A lease that was its process's last, or whose holder has a successor, holds nothing up.

## Test

`a_projects_name_is_kept_while_hosts_that_ride_out_an_outage_accept_its_tokens` failed without the fix.

## Cost

While a host is out of reach, a name is kept for 58 s by default, 88 s across zones and 109 s at most, where it was 50. After a computer is lost it is kept for up to 22 s
from the end of that lease. Such a create reads each lease whose holder does not answer.
