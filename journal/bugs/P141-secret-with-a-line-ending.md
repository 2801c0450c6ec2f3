# P141. A token with a line ending shut everyone out of a healthy host

**State:** fixed

## How it showed

A host started with a `ROOST_TOKEN` that ended in a newline or a carriage return. No header can carry such a token, so every call got 401.

## Cause

Variables were taken byte for byte, in eight places, one of them inside the S3 library.

## Fix

The environment is tidied once, before anything reads it. A secret with a control character inside is refused by its name.

Tidying the cluster key in the same way would have locked out any fleet that was founded with a newline in its key, which works. So a host keeps the line ending only if `fleet.json` has that key's fingerprint.

## Tests

`secrets_with_a_line_ending_are_the_same_as_clean_ones` and `a_fleet_whose_recorded_key_has_a_line_ending_still_opens`.
