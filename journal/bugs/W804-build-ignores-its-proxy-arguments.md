# W804. A build ignored `--build-arg http_proxy` unless the Dockerfile declared it

**State:** fixed

**Found by:** a separate test of images.

**Reproduction:** wrong/build-ignores-its-proxy-arguments

## How it showed

A step behind a proxy got no proxy.

## Cause

Of Docker's predefined arguments, only those of the platform were known.

## Fix

Every `RUN` gets the five arguments for proxies, in both cases. As in Docker, they are not in the image or in the cache's keys. The log warns of any other argument that no `ARG` declares.

## Test

`steps_get_their_arguments_and_caches_and_the_image_keeps_only_what_it_should`.

## Cost

None.
