# W1314. A service that was set again was not started

**State:** fixed

**Found by:** a separate test of the clients.

**Reproduction:** wrong/service-set-again-starts-nothing

## How it showed

`service rm` and `service set` on a sleeping machine left the old process running. And `service set` did not start a service that had exited with 0.

## Cause

The host and init compared only the command's text.

## Fix

The record counts removals and repeats, and a guest is saved with the counts that it has acted on. After a removal the host declares no service, and then the command.
After a repeat it does so only if the service's cgroup has no process, which it reads through the agent. A checkpoint keeps its counts, so later calls do not restart the service in it.

| option | why not |
| --- | --- |
| Have init decide. | A machine keeps its image's init. |
| Restart at every `set`. | A client that repeats a call would stop a running service. |
| Keep a flag, and clear it once the guest is told. | That takes a second write, and a crash can bring back memory from before it. |

## Test

e2e `a_service_that_is_set_again_starts_only_if_it_was_removed_or_has_ended`

## Cost

A repeated `set` now writes an entry, and runs a command again that has finished. The counts need format 6.
Init replies before it starts a service, so the host waits 2 s before it looks for a process. If init takes longer than that, a repeat stops the service as it starts, and starts it again.
An owner that runs 4f9b157d does not note the counts, so the next owner may restart the service once more.
