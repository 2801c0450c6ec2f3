# H3003. Paused guests took every descriptor, and no machine woke any more

**State:** fixed

**Found by:** a separate test of `a353ee4d`.

## How it showed

With 16,384 descriptors and 4,100 paused probes, every wake got "Too many open files", with no load, and that did not pass.

## Cause

Paused guests were bounded by their memory alone.

## Fix

As for [tasks](L3002-host-aborts-at-its-limit-of-tasks.md). The size of `/proc/self/fd` is the number in use, so clients' connections and the bucket's count too.
At first strangers' idle WebSockets could therefore have every wake refused, which `idle_websockets_to_a_public_machine_cannot_lock_a_host` showed. Running guests now always get an eighth.

## Tests

`paused_guests_give_way_for_descriptors_and_tasks_and_then_a_wake_is_refused`, `this_processs_descriptors_and_threads_are_counted`

## Cost

An eighth of the descriptors holds no paused guest.
