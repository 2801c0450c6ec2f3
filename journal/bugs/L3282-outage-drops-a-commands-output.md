# L3282. A long outage of the bucket drops part of a command's output

**State:** fixed

**Found by:** a separate test of `a353ee4d`.

## How it showed

The bucket was away for a minute. Over half of a running command's output was missing, and a plain `exec` got 502.

## Cause

The owner ended the stream when it could not release output, or the SDK did when an acknowledgement was refused. The guest ran on, so the agent's 30 s ran out while every attach was refused.
The host's follower gave up after 30 s too.

## Fix

When a command's stream is given up while the bucket is away, the owner keeps its connection to the agent open until it can answer again. The agent's 30 s begin only then, in an agent of any release.
A follower no longer counts the time in which hosts refuse it, up to an hour.

## Test

`every_reader_gets_each_byte_once_through_a_move_a_restart_and_an_outage_and_hears_of_a_crash`.

## Cost

A command whose client is killed in an outage waits for it until 30 s after the outage.
