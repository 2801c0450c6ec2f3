# P37. With two hosts in `ROOST_URL`, `roost exec` mostly failed to follow a drain

**State:** fixed

**Found by:** a tester of the fix for P17

**Attacked:** yes

## How it showed

`ROOST_URL` named two hosts. The first owned the machine, and was sent SIGTERM. In 33 of 50 tries `roost exec` exited with 1 and "cannot reach",
although the second host was running its command. With three hosts it did not happen.

## Cause

The calls of one `roost` share the index of the host to use, and a failed attempt added one to whatever that was by then. After attaching again, `exec` makes two calls
at once. One moved the index to the second host and the other moved it back. Each was then refused as many times as there are hosts, and gave up.

## Fix

Each call keeps its own place in the list, and sets the shared index to that (`crates/server/cli/src/client/api.rs`). So it tries every host before it gives up.

## Tests

`calls_that_find_a_host_gone_at_once_all_go_on_to_the_next`, in `roost`.

## Cost

None.
