# H1059. A guest whose process does not respond holds up a drain

**State:** open

**Found by:** a separate review of the limits in the documents.

## What was fixed

A process that had been stopped by a signal held up a drain or an exit for ever. Once either has tried to save a guest for 15 s, each further attempt first sends its process SIGCONT.
Nothing is lost by that. No other save overrides whoever stopped it.

e2e `busy_guests::a_drain_and_a_sigterm_continue_a_process_that_stays_stopped` and `linux::trouble::an_exit_saves_a_guest_whose_qemu_was_left_stopped` test it.

## Known issue

A drain or an exit waits for as long as a guest's process on the host is hung, or is held by a debugger or a frozen control group. A forced reboot or a second signal ends the wait, and loses that guest's memory.
`known_bug_a_guest_whose_process_cannot_be_paused_holds_up_a_drain` shows it.

## Why it stays

Only that process can give the state of the guest's processors and devices, without which its memory cannot be resumed. A host cannot tell a process that is hung from one that will run again.
So any time limit would lose memory in a drain, which `back-only-on-crash` forbids. A Linux guest that is hung inside is another matter, since QEMU stops it without its help.
