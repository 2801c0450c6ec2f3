# H21. The command line hung when one of its hosts lost power

**State:** fixed

**Found by:** a tester of the clients.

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
