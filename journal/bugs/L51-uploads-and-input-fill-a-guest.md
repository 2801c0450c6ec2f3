# L51. Parallel uploads or input filled a guest with the agent's buffers, and its programs were killed

**State:** partly fixed

**Found by:** a tester of the clients. Two testers then found what the first fix had missed.

**Attacked:** yes

## How it showed

In a machine of 256 MiB, a program held 100 MiB. 32 uploads of 4 MiB at once all succeeded, and the program had been killed. So it
was by 48 `roost exec` whose commands waited before they read 4 MiB each. With 128 uploads the kernel killed the agent too.

## Cause

The host limits how many calls an agent has, but nothing limited their bytes. An upload kept about a dozen pieces of up to 400 kB, its
socket's buffer could grow to 1.6 MB, and a message of input stayed in memory until its command had read it.

## Fix

No call waits for memory, since whoever had it could be waiting for that call ([H18](H18-uploads-deadlock-the-agent.md), H27).

- The more transfers and calls with input there are, the less the agent reads from a connection at a time: from 65 kB down to 8 kB,
  so that their pieces fit in a 32nd of the guest's memory for as long as they can (`crates/guest/agent/src/intake.rs`).
- Each connection's receive buffer stays at 128 KiB.
- Unread input may take another 32nd, and 16 KiB for each call. The rest waits in files without names on the root disk
  (`crates/guest/agent/src/commands/backlog.rs`). Such messages are decoded one at a time.

### What the first fix missed

- **It brought a hang.** Its files were in `/tmp`. If that had been removed, the call got `not_found`, which `roost exec` takes to mean that the
  command has ended. So it sent neither the rest of the input nor its end. The files are now made in `/`, and a failure to make one is only
  ever `resource_exhausted` or `internal`.
- **Streamed input.** This record used to say that E2B's Python SDK does not call `StreamInput`. That was wrong: its `commands.stream_input` does.
  Twelve streams of 4 MiB killed a program of 100 MiB, and sixteen killed the agent too. Each message of a stream now takes the same way as a `SendInput`.
- **Unread downloads.** Each held over half a megabyte, and 160 killed that program. A download now counts as a call until it ends, its pieces shrink
  from 128 KiB to 16 KiB as calls grow many, and only two of them may wait for its client.
- Listings are in [L55](L55-long-listings-fill-a-guest.md).

## What is left

- Each call has a least cost, by arithmetic about 230 kB for an upload, and only the host's limits bound the sum, whatever the guest's memory. 128 uploads
  and 256 calls with unread input kill a program of 120 MiB in a guest of 256 MiB. In one run, 200 commands with 1 MiB of input each killed one of 100 MiB.
  The host's limits or the receive buffer could be scaled with the guest's memory. That has not been tried.
- A message of input is decoded whole, which takes up to 28 MiB for a moment. One of 11 MiB kills a program of 145 MiB. It could be decoded from its
  file piece by piece. That has not been tried either.
- By reading, a download of a file that does not know its length, as in `/proc`, still holds up to 8 MiB.

The first two each have a script in `testing/blackbox/known-bugs`.

## Tests

`the_more_calls_are_receiving_the_less_each_reads_at_a_time` and `input_past_the_limit_waits_on_the_disk_and_comes_back_whole`, in
`roost-agent`, each failed without its limit. No test covers the receive buffer, without which the tester's 48 commands still cost the program its life.

The program now outlives 32 and 64 uploads and the 48 commands. The agent's peak was 17 MiB with 64 uploads, and 27 MiB with the
commands. On crowded cores the 64 uploads took 79 s, which is more than the tester's client waits, and on free ones they ended in time.

`input_that_cannot_be_kept_is_not_taken_for_the_end_of_its_command` and `downloads_that_are_not_read_hold_little_and_go_on_when_they_are` each failed
with its fix taken out. `streamed_input_past_the_limit_waits_on_the_disk_too` tests how a stream is now read, and cannot be built without that.
The testers' scripts for a missing `/tmp`, for streams in plain HTTP and in the Python SDK, and for downloads now hold.

## Cost

Under emulation, on a crowded computer, one upload of 32 MiB takes 1.9 to 3.8 s where it took 1.6 to 2.8 s, for the smaller receive buffer.
Many at once, or one beside many stalled calls, go in smaller pieces and so more slowly. Input past the limit is written to the root
disk, and if that is full the call gets 507 and the command gets none of that message. Images must be made again.

A tester measured that 32 uploads of 2 MiB at once take 6 to 8 s where they took 3 s. On a full root disk, 6 MiB of input in one call was refused
though its command was reading. Streamed input can now be refused in the same way. An open stream of input and an unread download count as calls, so
many of them slow the other transfers. One download of 32 MiB took 0.25 to 0.45 s, and 0.30 to 0.37 s before.

## Known issue

The agent's buffers can still get a program killed that is within the commands' share of a small guest's memory. In 256
MiB, several hundred uploads and calls with unread input at once kill a program of 100 to 120 MiB, and one call with 11
MiB of input kills one of 145 MiB. No fix has been tried for these two.

Shown by `testing/blackbox/known-bugs/L51-hundreds-of-calls-kill-a-program.py`,
`testing/blackbox/known-bugs/L51-one-large-input-kills-a-program.py`.
