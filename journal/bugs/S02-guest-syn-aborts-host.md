# S2. Root in a guest could abort its host with a SYN

**State:** partly fixed

The panic is closed, and so is its class in the guest's network, where all four such panics were. A
panic in Roost's own parsers of a guest's HTTP answers, or of QEMU's requests for disks and memory,
would still end the host. None is known, so no test can show one.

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

Each guest's frames are parsed, and smoltcp is given them and polled, on a thread of that guest's own
(`crates/vm/qemu/src/net/stack_thread.rs`). The release build still has `panic = "abort"`, which
aborts when the panic hook returns. On that thread alone the hook does not return: it closes the
guest's connections, frees their buffers and parks. The guest then ends as in a crash.

The HTTP parser runs on the threads that serve all requests, which cannot be parked. Containing it
would take a change of thread for every response, or a build that unwinds, with a hook that aborts
outside marked code.

## Tests

- `a_guest_cannot_answer_a_syn_with_a_bare_syn` and
  `a_guest_cannot_acknowledge_a_syn_that_has_not_been_sent` said "attempt to subtract sequence numbers
  with underflow".
- `a_panic_over_a_guests_packet_ends_only_that_guests_network`: with a hook that aborts, its process
  died.

The reproduction on real processes holds. It also held on a release build that had the thread but
not the check on SYNs: the host logged the panic, and the neighbour kept its memory.

## Cost

One more thread for each QEMU, and two changes of thread for each batch of frames. Each contained
panic leaks a parked thread until the host restarts, and is counted in
`roost_linux_network_panics_total`.
