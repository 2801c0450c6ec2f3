# L628. A restore that had been given up followed a move, and undid a flushed write

**State:** fixed

**Found by:** a separate test of the stated limits.

**Reproduction:** lost/given-up-restore-follows-a-move

## How it showed

A client gave a slow restore up. The machine moved, and the client rebooted it, wrote a page and flushed it. The restore then arrived at the new owner.

## Cause

Only an owner knew in which epoch a restore had begun, and the next owner began afresh.

## Fix

The host that sends the attempts remembers the machine's epoch. Once the call is a second old it follows only an epoch that is a change of owner, and tells the owner to act in no later one. That uses a field which every owner reads already.

## Test

`a_restore_follows_a_move_unless_a_later_call_has_overtaken_it`.

## Cost

A restore that has waited gets 502 if its guest crashed meanwhile, or its host missed one of two moves.
