# W2223. A move ignored `Roost-If-Epoch`

**State:** fixed

**Found by:** a separate test of the call, before any release had it.

## How it showed

A move that named epoch 1 got 200, and took the machine into epoch 16. So a client could not safely repeat a move after a 502.

## Cause

The call took only the machine's name from its request.

## Fix

The call checks the header against the owner's status before it asks a host to take the machine.

## Tests

`a_machine_that_is_told_to_move_keeps_its_memory_on_another_host_if_there_is_one`

## Cost

The check and the move are two steps. A restore or a reboot that comes between them does not stop the move.
