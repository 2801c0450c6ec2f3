# W3225. A build that was said to have failed went on, and moved its name

**State:** fixed

**Found by:** a separate test of `a353ee4d`.

## How it showed

In an outage longer than `--retry-s`, `roost image build --replace` said "cannot make image". The name moved once the bucket was back.

## Cause

A failure to read the build was reported as the build's own failure.

## Fix

The two are told apart. The command says that the build goes on, and how to follow it, as after Ctrl-C. With `--bucket` it says that it cannot tell how the build has ended.

## Test

`a_command_that_cannot_follow_its_build_does_not_say_that_the_build_has_failed`
