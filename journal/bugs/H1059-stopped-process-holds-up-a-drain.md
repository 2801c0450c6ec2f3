# H1059. A guest whose process does not respond holds up a drain

**State:** open

**Found by:** a separate review of the limits in the documents.

## Known issue

A drain or an exit waits for as long as a guest's process on the host is stopped or hung. A forced reboot or a second signal ends the wait, and loses that guest's memory.
`known_bug_a_guest_whose_process_cannot_be_paused_holds_up_a_drain` shows it.

## Why it stays

Only that process can give the state of the guest's processors and devices, without which its memory cannot be resumed. A host cannot tell a process that is hung from one that will run again.
So any time limit would lose memory in a drain, which `back-only-on-crash` forbids. A Linux guest that is hung inside is another matter, since QEMU stops it without its help.
