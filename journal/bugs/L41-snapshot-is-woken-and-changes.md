# L41. A snapshot was woken by its first use, ran on, and lost files

**State:** fixed

**Found by:** a tester of the clients, on `f9b1cd6e`.

**Attacked:** yes

## How it showed

With no fault, a snapshot was made of a sandbox that had a command attached. The first sandbox that was made from it woke the snapshot's own machine,
whose copy of the command ran on and deleted a file. The second sandbox lacked that file. That broke `fork` and `e2b`.

## Cause

[L39](L39-save-after-a-crash-lacks-files.md)'s fix marks a capture as unsynced if a request was in the guest during its sync. A fork inherited the mark, and a marked machine is woken
before it is saved or forked.

## Fix

A fork does not inherit the mark. Its parent had synced for it, so its disk has everything that was written before it was asked for.

## Tests

`a_fork_is_not_woken_to_be_forked_though_a_request_came_during_its_parents_sync`, in the simulator, failed without the fix.

## Cost

A file that was written while the fork was being made may be in its memory alone, and is lost if the fork is rebooted while it has only its first state.
A snapshot that `f9b1cd6e` made keeps its mark, so make it again.
