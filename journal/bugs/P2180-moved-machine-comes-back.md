# P2180. A busy machine that the operator moved came straight back

**State:** fixed

**Found by:** a separate test. No release had it.

## How it showed

`POST /v1/machines/{name}/move` got 502 in 13 of 18 tries, and the machine was often on its old host, in a new epoch.

## Cause

The call goes to the taker, so the owner named no heir. A held request then took the machine to the first host of its ranking.

## Fix

The owner names the host that the call chooses: the best other taker.

## Test

`a_busy_machine_that_the_operator_moves_does_not_come_straight_back`.
