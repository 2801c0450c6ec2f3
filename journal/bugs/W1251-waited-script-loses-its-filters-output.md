# W1251. A script that ran as `./job.sh & wait` lost its filter's output

**State:** fixed

**Found by:** a separate test of the clients.

**Reproduction:** wrong/script-that-is-waited-for-loses-its-filters-output

## How it showed

The script began with `exec > >(sleep 1; sed …)`. E2B's SDK gave the exit code 0, and none of the output.

## Cause

The agent took whatever ignored SIGINT for a job in the background, but every descendant of a job inherits that.

## Fix

Every reader of a spent pipe is waited for, unless it listens on a TCP port (`crates/guest/agent/src/commands/drain.rs`). [The decision](../decisions/ending-a-command.md) says why no rule is exact.

## Test

`linux::commands::output_that_comes_after_a_commands_exit_arrives_or_is_said_to_be_dropped`

## Cost

A job such as `cat list | work &` now delays its command's end by up to 10 s ([P1176](P1176-server-with-a-spent-pipe-delays-its-command.md)).
A filter that ignores SIGINT gets 10 s in all, and not 10 s after its last input. A machine with an older agent keeps the bug.
