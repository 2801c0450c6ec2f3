# S546. During an upgrade, a machine token fetched a traffic token that outlived it

**State:** fixed

**Found by:** a separate test of the fixes to projects.

**Reproduction:** security/mixed-fleet-gives-a-lasting-traffic-token

## How it showed

The upgrade was finished and the machine token was revoked. Its traffic token still opened the sandbox's ports.

## Cause

No source is named while some host would refuse it. The fix of S533 then made the operator's kind of traffic token, which names none.

## Fix

Until every host checks sources, a machine token is its own traffic token, as it is on the hosts of the last release. A derived one would have got 401 from those.

## Test

Its tests went with the code for running beside `4f9b157d`. What is left is tested by `credentials_cross_between_this_build_and_format_7_and_end_with_their_key_on_both`
and `a_token_that_names_no_maker_ends_with_any_key_that_could_have_made_it_and_with_no_later_one`.

## Cost

The fix of S533 takes effect only once every host has been upgraded.
