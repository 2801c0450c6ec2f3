# P931. An image whose entrypoint was one empty word could not run its command

**State:** fixed

**Found by:** a lead from a separate test of images.

## How it showed

`/.roost/entrypoint` tried to run a program with no name.

## Cause

To Docker, `ENTRYPOINT [""]` means none.

## Fix

It does so to Roost, in an image's settings and in a Dockerfile.

## Test

`steps_get_their_arguments_and_caches_and_the_image_keeps_only_what_it_should`.

## Cost

None.
