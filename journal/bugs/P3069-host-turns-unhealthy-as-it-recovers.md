# P3069. A host failed its health check just as it recovered together with its peers

**State:** fixed

**Found by:** `no_host_is_unhealthy_or_resigns_when_most_are_slow`, when the fix of P3063 had shifted its schedules.

## How it showed

Three of five computers were slow for 20 s. Four seconds after that had ended, one of their hosts failed its health check.

## Cause

A host counted as struggling until it was prompt again, whether or not it had ever been slower than its peers. One of those became prompt a round before it did, and made a majority.

## Fix

Only a host that has been slower than most stays so until it is prompt. To become so takes six long waits in ten, at a time when most are prompt.

## Test

That scenario failed without the fix, in its third schedule. About one in seven other schedules failed it on the build before, too. Most of those failed at the onset: a slow peer
was still counted as prompt some 3.5 s after it became slow. It said so only after three late rounds, and that news takes up to three more, which is when a host begins to struggle.
So a host is now no longer prompt as soon as its latest wait was long.

## Cost

None.
