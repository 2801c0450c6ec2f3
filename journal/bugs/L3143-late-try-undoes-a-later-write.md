# L3143. A try that an SDK had given up undid a later write

**State:** fixed

**Found by:** a separate test of `a353ee4d`.

## How it showed

Two writes in turn succeeded while the way to one host was down. Once it was back, the file had the first contents again.

## Cause

The SDKs closed the first try's socket in the ordinary way, so the kernel went on sending it. Nothing told the machine that it had been repeated.

## Fix

Such a try is reset. Each try also has a number, and the agent refuses one that has been repeated or abandoned: see [the decision](../decisions/late-tries-and-lives.md).

## Test

`a_try_that_its_client_has_repeated_or_abandoned_does_not_undo_a_later_write`, `python_keeps_each_object_to_one_history_and_voids_the_tries_that_it_gives_up` and `typescript_keeps_each_object_to_one_history_and_voids_the_tries_that_it_gives_up`

## Cost

There is a new header, `Roost-Attempt`. TypeScript's SDK uses `node:http` in place of `fetch`. With an older host or agent only the reset protects a write.
