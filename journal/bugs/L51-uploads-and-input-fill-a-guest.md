# L51. Parallel uploads or input filled a guest with the agent's buffers, and its programs were killed

**State:** fixed

**Found by:** a tester of the clients.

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
- Unread input may take another 32nd, and 16 KiB for each call. The rest waits in files without names in `/tmp`
  (`crates/guest/agent/src/commands/backlog.rs`). Such messages are decoded one at a time.

Each call still has a least cost, by arithmetic about 230 kB for an upload, so only the host's limits bound the sum of those.
Decoding the largest message takes 28 MiB for a moment. `StreamInput`, which neither `roost` nor E2B's Python SDK calls, still keeps
each stream's message in memory.

## Tests

`the_more_calls_are_receiving_the_less_each_reads_at_a_time` and `input_past_the_limit_waits_on_the_disk_and_comes_back_whole`, in
`roost-agent`, each failed without its limit. No test covers the receive buffer, without which the tester's 48 commands still cost the program its life.

The program now outlives 32 and 64 uploads and the 48 commands. The agent's peak was 17 MiB with 64 uploads, and 27 MiB with the
commands. On crowded cores the 64 uploads took 79 s, which is more than the tester's client waits, and on free ones they ended in time.

## Cost

Under emulation, on a crowded computer, one upload of 32 MiB takes 1.9 to 3.8 s where it took 1.6 to 2.8 s, for the smaller receive buffer.
Many at once, or one beside many stalled calls, go in smaller pieces and so more slowly. Input past the limit is written to the root
disk, and if that is full the call gets 507 and the command gets none of that message. Images must be made again.
