# S1310. `rules` beside an empty list opened a closed sandbox

**State:** fixed

**Found by:** a separate test of the clients.

**Reproduction:** security/rules-with-an-empty-list-open-a-sandbox

## How it showed

After an `update_network` with `rules` and `allow_out=[]`, a closed sandbox reached the whole internet.

## Cause

One place counted an empty list as a list, and the next as none.

## Fix

Both go by `Network::lists`.

## Test

`test_an_empty_list_beside_rules_opens_nothing`

## Cost

None.
