# W3007. A move acted on another epoch than it named

**State:** fixed

**Found by:** a separate test of `a353ee4d`.

## How it showed

A move and a reboot for the same epoch both got 200.

## Cause

The epoch was compared once, with a status. The taker's call and the release carried neither the epoch nor the life.

## Fix

Both carry them, and the owner checks them as it does for any command. A taker of format 7 would check them only after the release, so until the format has risen only the status is compared.

## Tests

`of_two_moves_for_one_epoch_only_one_succeeds`

## Cost

None is known.
