# P30. A second SIGTERM was dropped in silence for 65 s

**State:** fixed

**Found by:** the check from outside, on `821b80c3`.

**Attacked:** yes

## How it showed

A guest hung with a request in it. Its host got SIGTERM, and another 20 s later. It neither logged the second nor acted on it, and
waited for ever. That breaks F4 of [the frozen promises](../promises.md).

## Cause

So that two signals at once should cost no guest its memory, a signal counted only if it came after the host had logged what it was waiting
for. That line comes after the hand-overs and the wait for requests, which took up to 65 s.

## Fix

A signal that comes 4 s or more after the first is remembered, by the host and not by its incarnation. It takes effect when the host logs that
line, so every guest still has its time to finish its requests and to pause. A sooner one is taken for an echo of the first. Both are logged.
A host that has been signalled again also ends its hand-overs 46 s after it began to leave, and saves what is left.

## Tests

`a_second_signal_is_remembered_while_a_hung_guest_has_a_request` failed without the fix. The reproduction on real processes now exits with 1 after 23 s.
The mix `last-resorts` signals early again. It broke F4 until the hand-overs were cut short too, and then held twice.
`a_second_signal_costs_a_healthy_guest_neither_its_long_request_nor_its_memory` guards the other side, as do the earlier tests of two signals at once.

## Cost

A host can still take about 56 s from the first signal to exit, since it cannot tell a hung guest from one that is working on a long request. An operator who
signals again after 4 s now gives up a busy guest's memory before the log has named that guest.
