# L1911. A guest that waited behind others was lost, though its host was back in time

**State:** fixed

**Found by:** a [separate test](../runs/breaking-superseded-guests.md) of superseded guests, on `7bcaa2f5`.

## How it showed

A host returned with many guests, and their owners' uploads were slow. Those that had not begun to arrive twelve minutes after the takeover were refused, and their memory was lost. That broke `set-aside`.

## Cause

Only a committed step gave a guest more time. But a host captures one guest at a time and offers 64, and an owner reads 256 MiB at a time. The host also gave up a guest that had waited twelve minutes for its capture.

## Fix

From when it finds a machine taken, the host reminds the owner of the guest about twice a minute. The owner renews the wait once half of it is over. No time limit of the host's counts a wait in a queue.

## Test

`guests_that_wait_for_a_quarter_of_an_hour_to_be_captured_are_all_kept`.

## Cost

A guest that waits costs two calls a minute, and one write in six minutes.
