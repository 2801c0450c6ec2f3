# P3309. First steps failed for a reader who had followed the README

**State:** fixed

**Found by:** a separate test of `a353ee4d`.

## How it showed

The guide's fork got `name_taken`, and the next `cat` said "No such file" where the guide prints "two".

## Cause

Both documents named their forks `egret`.

## Fix

The README's fork is `ibis`.

## Test

The commands of both documents were run in turn, as printed. No stage of `scripts/test` does that.
