# L592. An alarm took a stopped host's running machine

**State:** fixed

**Found by:** a separate test of ownership.

**Reproduction:** lost/schedule-takes-a-stopped-hosts-machine

## How it showed

A host was stopped for 7 s. Nobody asked for its running machine with `wake_every_s`, which was claimed all the same and lost its memory.

## Cause

An alarm ended the 20 s for which a machine is left to its host.

## Fix

It does so only if that host [is gone](../decisions/absent-hosts.md).

## Test

`an_alarm_does_not_take_a_stopped_hosts_machine` failed without the fix.

## Cost

If a host is frozen or loses power, its machines' alarms are up to about 23 s late. Those of a host that has exited are not.
