# H1059. A guest whose process does not respond holds up a drain

**State:** limit

**Found by:** a separate review of the limits in the documents.

## What was fixed

A process that had been stopped by a signal held up a drain or an exit for ever. Once either has tried to save a guest for 15 s, each further attempt first sends its process SIGCONT.
Nothing is lost by that. No other save overrides whoever stopped it.

e2e `busy_guests::a_drain_and_a_sigterm_continue_a_process_that_stays_stopped` and `linux::trouble::an_exit_saves_a_guest_whose_qemu_was_left_stopped` test it.

## The limit

A drain or an exit waits for as long as a guest's process on the host is hung, or is held by a debugger or a frozen control group. A forced reboot or a second signal ends the wait, and loses that guest's memory.

## Why no system can prevent it

Only that process can give the state of the guest's processors and devices, without which its memory cannot be resumed. A host cannot tell a process that is hung from one that will run again.
So any time limit would lose memory in a drain, which `back-only-on-crash` forbids. A Linux guest that is hung inside is another matter, since QEMU stops it without its help.

The choice is between waiting and losing, and only the operator knows which is worse. [The assumptions](../../docs/promises.md#assumptions) now say so.

## What holds

The host's other machines move meanwhile, and that one follows with its memory as soon as its process responds, even after ten minutes:
`a_drain_waits_for_a_process_that_cannot_be_paused_and_moves_it_with_its_memory_once_it_can`. Its root disk is flushed during the wait, and a reboot or a delete ends that at once:
`a_host_that_waits_for_a_hung_guest_has_saved_its_disk_and_leaves_once_it_is_rebooted_or_deleted`.
