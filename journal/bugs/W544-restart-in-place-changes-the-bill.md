# W544. A restart in place billed processor time again, and could drop the last seconds

**State:** fixed

**Found by:** a separate test of projects.

**Reproduction:** wrong/reload-bills-cpu-again

**Reproduction:** wrong/reload-drops-usage

## How it showed

15.5 s were billed as 47 after two restarts. With a slow bucket, 7 s awake were never billed.

## Cause

The new process counted an adopted guest from zero, and the old one gave its last write 500 ms.

## Fix

An adopted guest counts from its adoption. An exiting host tries its last write for up to 4 s.

## Test

`a_restart_in_place_does_not_bill_a_guests_processor_time_again`

## Cost

A host that has projects' machines exits up to 4 s later while the bucket is away.
