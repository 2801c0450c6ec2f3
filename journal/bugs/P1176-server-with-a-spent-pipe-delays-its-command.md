# P1176. A job whose input is a spent pipe delays its command's end by 10 s

**State:** open

**Found by:** a separate test of the fix of W810 and W815.

## How it shows

`echo password | job &` takes 10 s to end, if the job holds the output. On `4f9b157d` it ended at once. The fixes of W815 and [W1251](W1251-waited-script-loses-its-filters-output.md) brought this.

## Cause

`crates/guest/agent/src/commands/drain.rs` takes the job for a filter, and waits for its output.

## What is fixed

The wait ends once the job listens on a TCP port, as in `echo password | sudo -S server &`. The test is
`linux::commands::a_server_is_not_waited_for_though_its_input_is_a_spent_pipe`.

## Why the rest stays

Any other job can be in the very state of a slow filter, as [the decision](../decisions/ending-a-command.md) shows. To drop that filter's output is worse than to wait.

## Known issue

A command takes up to 10 s longer to end if it leaves a job whose input is a pipe that has ended, and which listens on no TCP port. `cat list | work &` is one, and so is a job that reads a here-document.
Redirect the job's output and errors to avoid that. `testing/blackbox/known-bugs/run P1176` shows it.
