# P653. A server that hung up was taken for a lost host

**State:** fixed

**Found by:** a separate test of the front door.

**Reproduction:** promised/guest-that-hangs-up-holds-up-its-neighbours

## How it showed

A GET whose handler raised was run about 60 times. Meanwhile requests for the owner's other machines took 85 ms at p50, and not 2.

## Cause

The owner reported its guest's silence with the error that a host's silence has, and the router could not tell them apart.

## Fix

A server's hang-up is a final 502 that says so. A GET is sent once more only if its connection was a kept one.
Any answer of an owner now shows that it is there, even one which says that a request was cut off.

## Test

`a_server_that_hangs_up_is_asked_once_and_its_host_is_not_taken_for_lost`

## Cost

A GET that meets the very moment of a Linux guest's crash may get a 502, which is retryable, where it used to be held for the next guest.
