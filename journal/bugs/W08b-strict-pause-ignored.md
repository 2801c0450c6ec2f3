# W8b. A strict pause was accepted and ignored

**State:** fixed

**Found by:** the directed faults that were aimed at `8c13f9e`.

**Attacked:** yes

## How it showed

`pause(strict=True)` asks for a refusal if the guest's agent does not answer. With the agent stopped
it succeeded.

## Cause

The field `requireHealthyGuest` was not read.

## Fix

It gets the 422 of whatever else Roost does not support, and the guide lists it.

## Tests

`linux::e2b_control::a_strict_pause_is_refused` failed without the fix.

## Cost

Callers that ask for a strict pause must ask for a plain one.

## Attempts to break it

Made separately from the fix, by reading only. The refusal comes before any step, and `false` is
accepted.
