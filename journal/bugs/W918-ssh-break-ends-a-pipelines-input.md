# W918. A broken SSH connection looked like the end of the data at the end of a pipeline

**State:** fixed

**Found by:** a separate test of the fix of W733.

**Reproduction:** wrong/ssh-break-ends-a-pipelines-input

## How it showed

After a suspend, `cat | su user -c "cat > new && mv new file"` installed half a file. So did `| nohup`.

## Cause

The hang-up ended the pipeline's first command, which closed the pipe, and not its last.

## Fix

The server first opens every pipe that a process which it hangs up is writing, and holds it while it has a reader. It also hangs up a process of another session whose
input is such a pipe (`crates/guest/agent/src/ssh/hang_up.rs`). A pipeline that is all under `nohup` still ends in good order. Named pipes and sockets are not held.
[H1093](H1093-ssh-break-hangs-a-nohup-job-with-sudo.md) and [H1096](H1096-ssh-break-never-runs-a-scripts-trap.md) narrowed which processes are hung up, and which pipes are held.

## Test

`crates/server/cli/tests/e2e/linux/ssh_endings.sh`

## Cost

A reader under `nohup` keeps its server until it is killed.
