# S2. Root in a guest could abort its host with a SYN

**State:** fixed

**Found by:** the directed faults that were aimed at `8c13f9e`.

**Attacked:** yes

## How it showed

A guest stopped taking frames until the host's queue for it was full, and then sent a bare SYN for a
connection that the host was opening. smoltcp panicked, and the host aborted with every neighbour's
memory.

## Cause

Until its own SYN has left, smoltcp has offered a window of zero, and a SYN that it accepts overruns
that. A SYN-ACK with a guessed number does the same. And smoltcp ran on the host's shared threads, in
a build where any panic aborts.

## Fix

A connection that is being opened takes no segment until its SYN has been queued, and never one
without an acknowledgement.

The release build now unwinds, and a hook aborts before any unwinding unless the thread is in code
that is marked as handling one guest's bytes (`crates/vm/driver/src/panics.rs`). A panic in a guest's
network, in its requests by NBD or FUSE, or in a probe's messages ends that guest, as a crash would.
One in the parser of QMP fails that command, and one over an HTTP answer fails that request.

Locks are not poisoned, so code that guests share is left unmarked: the cache of pages, the store, and
hyper as it writes a parsed answer to a client. A panic there still ends the host. Every other program
in the binary aborts as before, and so do the simulator and the harness. The probe is still built to
abort. A debug build of `roost` has no hook, and unwinds as it always did.

The first fix kept `panic = "abort"`, and gave each guest's network a thread whose panic hook parked
it. That covered only the network, leaked the thread, and needed `unsafe`.

## Tests

- `a_guest_cannot_answer_a_syn_with_a_bare_syn` and
  `a_guest_cannot_acknowledge_a_syn_that_has_not_been_sent` said "attempt to subtract sequence numbers
  with underflow".
- `a_panic_over_a_guests_packet_ends_only_that_guests_network`,
  `a_panic_in_one_connection_ends_the_network_that_it_may_have_damaged` and
  `a_panic_over_what_qemu_sends_only_ends_its_export`: without the marks, the panic got out.
- `only_a_contained_panic_is_survived` tests the hook, in child processes.

The reproduction on real processes holds.

## Cost

A larger binary, which has the code to unwind. Its speed was not measured. Each contained panic is
counted in `roost_guest_panics_contained_total`.

## Attempts to break it

A separate reading found no way round the check on SYNs. It did find that connections' reads and writes
called smoltcp off the guest's thread. That, and the parsers that were left out, led to the fix above,
which nobody else has yet tried to break.

A release build was then given a panic at five places, each set off by a file. In the HTTP parser it
gave one 502. In the network, NBD and FUSE the guest began a new epoch, and a neighbour kept its
memory. In the unmarked call on a disk the host aborted. The command line, made to panic by a full
standard error, aborted too. No test in the project covers the marks in FUSE, QMP, HTTP or the probe's
channel, or that `main` sets the hook.

`a_panic_over_a_guests_packet_ends_only_that_guests_network` no longer needs a child process, and has
the same assertions.
