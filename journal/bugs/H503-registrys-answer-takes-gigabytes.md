# H503. A registry's error took gigabytes of a host's memory

**State:** fixed

**Found by:** a separate test of bad input.

**Reproduction:** stuck/registrys-answer-takes-gigabytes

## How it showed

A registry answered with an error whose `detail` was 100 MB of JSON. Each pull took over 2 GB.

## Cause

`oci-client` reads errors and tokens whole, into a tree. The only bound was the proxy's, of 120 MiB, which was sized for layers.

## Fix

Roost makes the calls of a pull itself ([the decision](../decisions/containment.md)). It reads 256 KiB of an error or a token and 4 MiB of a manifest, into types that skip
the rest. The proxy no longer counts bytes.

## Tests

`an_error_of_megabytes_is_not_read` and `a_wrong_endless_or_telltale_answer_gets_a_clear_error`.

## Cost

Some 250 lines are now Roost's own to keep.
