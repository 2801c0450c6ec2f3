# P4b. A reader that paused for a minute lost the output of `roost exec`

**State:** fixed

**Found by:** the directed faults that were aimed at `8c13f9e`.

**Attacked:** yes

## How it showed

After a pause of 80 s, `exec` ended with "that part of the command's output is not kept".

## Cause

`exec` held the command back by not reading its connection, and a host drops such a connection after 60 s. More was then on its way than the agent keeps.

## Fix

`exec` always reads, and acknowledges each 256 KiB that it has written. The agent keeps all that is not acknowledged, and
has the command wait once that is 1 MiB. It goes on doing so for 30 s after the stream breaks, so a move loses no output
however much was on its way. An `exec` that leaves on purpose says so. An acknowledgement wakes no machine:
at first it did, and so undid a suspend.

## Tests

- `linux::interruptions::a_reader_may_pause_for_longer_than_a_host_waits`
- `commands::output_log::tests::output_is_kept_until_it_is_acknowledged_or_its_client_is_long_gone`, in `roost-agent`

## Cost

One call for each 256 KiB of output, and at most 1 MiB in each round trip. A command whose `exec` was killed may wait for 30 s.
