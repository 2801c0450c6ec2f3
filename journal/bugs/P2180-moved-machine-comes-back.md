# P2180. A busy machine that the operator moved came straight back

**State:** fixed

**Found by:** a separate test. No release had it.

## How it showed

`POST /v1/machines/{name}/move` got 502 in 13 of 18 tries, and the machine was often on its old host, in a new epoch.

## Cause

The call goes to the taker, so the owner named no heir. And a request that the old owner held made that host claim the machine again, in a move by pressure too.

## Fix

The owner names the host that the call chooses: the best other taker. For 2 s it then claims no machine that it has released for an heir.

## Test

`a_busy_machine_that_the_operator_moves_does_not_come_straight_back`.
