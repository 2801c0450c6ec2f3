# L20. A service that was not root could panic its guest's kernel

**State:** fixed

**Found by:** the directed faults that were aimed at `8c13f9e`.

**Attacked:** yes

## How it showed

A service made its output non-blocking, as event loops do, and failed while the console was full. The
guest's kernel panicked, and the machine lost its memory.

## Cause

The service shared init's open console. Init's message about the failure got `EAGAIN`, `eprintln!`
panicked, and init ended. Had the output been left blocking, init would have waited for ever instead, and
neither restarted the service nor killed a process that was out of memory.

## Fix

Init writes its messages to the kernel's log, which reaches the console whatever state the terminal is in,
and ignores a failure (`crates/guest/init/src/console.rs`). A lint forbids printing in that crate. Each run
of the service gets the console opened afresh, with its flow started again.

## Tests

`linux::service::a_service_that_jams_the_console_is_started_again_and_harms_nothing_else`, which leaves the
console stopped and full, first non-blocking and then blocking. Without the fix: "Kernel panic - not
syncing: Attempted to kill init!", and a new epoch.

The reproduction on real processes no longer crashes the guest.

## Cost

Init's lines in `roost logs` begin with the kernel's timestamp. A machine keeps the init of its image, so
images must be made again to get the fix.

## Attempts to break it

These were made separately from the fix. It changed no existing test, and its reproduction on real processes
still holds.

Staged: in successive runs a service made the console exclusive and stopped it, hung it up with a speed of 0,
changed its line discipline, and ran out of memory. Init restarted it each time and killed it for its memory, all of
init's lines were in `roost logs`, the epoch stayed, and a suspend succeeded. Init does not undo a change of line
discipline, so such a service may lose its own later output.
