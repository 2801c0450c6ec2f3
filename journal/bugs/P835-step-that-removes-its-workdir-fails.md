# P835. A build's step failed if it removed its own `WORKDIR`

**State:** fixed

**Found by:** a separate test of images.

**Reproduction:** promised/step-that-removes-its-workdir-fails

## How it showed

The step exited with 0, and the build said "there is no directory /build to start in".

## Cause

Roost's own commands started in the step's directory.

## Fix

They start in `/`, and the directory is made again only for a step that needs it.

## Test

`steps_get_their_arguments_and_caches_and_the_image_keeps_only_what_it_should`.

## Cost

None.
