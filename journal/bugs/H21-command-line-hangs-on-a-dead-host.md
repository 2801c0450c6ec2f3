# H21. The command line hung when one of its hosts lost power

**State:** fixed

**Found by:** a tester of the clients.

**Attacked:** yes

## How it showed

With two hosts in `ROOST_URL`, the first one's packets vanished. An `exec` that had begun hung for ever, and each `roost ls` took
135 s to try the second.

## Cause

Connections had no timeout for connecting, and nothing probed one that was silent.

## Fix

A host has 4 s to accept a connection. TCP's keepalive ends a silent one after 11 s. That does not run while a request is
unacknowledged, so a call that waits also opens a connection every 5 s, and gives up when three in a row get no answer.
TCP's own timeout for unacknowledged data was not used, because it also ends an upload that a guest is slow to read.
A host that is unreachable, unlike one that refuses, is tried again for all of `--retry-s`, so that an `exec` still outlasts
a short loss of its own network.

## Test

`vanished_hosts::the_command_line_turns_to_another_host_before_during_and_after_an_answer`

## Cost

A call that is cut off from its host for 11 s is given up, and one that cannot be repeated says that it may have had effect. An
address to which there is no route fails after `--retry-s`, and not at once. A host whose process is stopped, while its kernel
answers, is still waited for.

## A correction: a call that was given up could still arrive

A tester of this fix cut the way to a host between two calls of `roost exec`, which failed after 17 s. A look through another host showed
that the command had not run. Once the way was back it ran, 11 s after `exec` had ended, so a user who had repeated it ran it twice.

The kernel goes on sending what a closed socket holds. The command line's connections now end in a reset, which discards that, also when
the process is killed. The test is `vanished_hosts::a_call_that_was_given_up_does_not_arrive_once_the_host_is_back`. A proxy in
front of the hosts may log those resets. A request that a proxy or a host has already taken can still have its effect late.
