# L50. A drain kept a new timeout out until the old one had killed the sandbox

**State:** fixed

**Found by:** a tester of the core, on `7ef4810f`.

**Attacked:** yes

## How it showed

A sandbox whose timeout kills had changed 100 MiB and had 20 s left, on a link of 2 MiB/s. Its host was drained, or got SIGTERM. E2B's SDK then called
`set_timeout(600)`, and got 503 four times in 37 s. The next host took the machine and deleted it.

## Cause

A release keeps the owner's other commands waiting for the whole upload. So does a save that first has to stage its memory.

## Fix

An owner now carries out changes of timeout during both waits (`take_timeouts`, in `crates/core/node/src/machine/owner/execute.rs`). Their entries land before the release.
[L56](L56-reboot-keeps-a-new-timeout-out.md) covers its other waits.

## Test

`a_timeout_can_be_put_off_while_its_machine_is_being_moved`, in the simulator, failed without the fix.

## Cost

Such a call still waits for the upload to be committed. If that takes over 9 s it gets 502, and has effect all the same.
