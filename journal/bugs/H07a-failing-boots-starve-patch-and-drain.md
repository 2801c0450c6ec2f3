# H7a. A machine that could not boot starved a drain, and the PATCH that would repair it

**State:** fixed

## How it showed

With a broken init and 50 requests a second, a drain did not move the machine in 30 s, and PATCHes got 503.

## Cause

A failed boot answered one request, and the oldest message that was still waiting began the next. That was
nearly always a request.

## Fix

After a failed start, commands that need no guest go ahead of requests. They also cut short a boot that
follows a failed start, since that may hang for longer than any call waits.

## Tests

In the simulator, `starting::a_machine_that_cannot_boot_is_updated_and_drained_under_traffic`, with boots
that fail after 2 s and after 28 s. Without the fix the first update got 503. The reproduction with a real
guest held in 3 runs of 3.

## Cost

A command can make a boot begin again, if the start before it had failed. During a first boot, commands
still wait, and get 503 if it takes over 9 s.
