# S1313. A sandbox that was given empty `rules` kept its snapshot's headers

**State:** fixed

**Found by:** a separate test of the clients.

## How it showed

It was made with `rules={}`, and its requests still got the snapshot's secrets.

## Cause

Empty rules were taken for no word on the rules.

## Fix

They now replace the snapshot's headers, as in `update_network`.

A list of its own still replaces all of the snapshot's rules, headers too, as in `update_network` and in 4f9b157d.
To keep the headers then would give secrets to sandboxes that do not get them today.

## Test

`test_empty_rules_take_away_a_snapshots_headers_and_nothing_else`

## Cost

None.
