# W36. The loss of an imported machine's log went unreported

**State:** fixed

**Found by:** a tester of the operator's tools, on `821b80c3`.

**Attacked:** yes

## How it showed

A machine was imported, and the bucket later lost its log. `roost fsck` found nothing, and `roost export` left the machine out. Both exited with 0.

## Cause

An intent record is told in the background that its birth has landed. The import exited before that, so its last item looked like a creation that was cut short.

## Fix

An import ends by noting the birth of every item that it was asked for, including those of an earlier run. Where `roost fsck` advises writing a lost intent
record again, it now says to give it a body.

## Tests

`an_import_has_noted_every_birth_in_the_index_when_it_returns` failed without the fix.

## Cost

An import takes a listing and two more reads for each item.
