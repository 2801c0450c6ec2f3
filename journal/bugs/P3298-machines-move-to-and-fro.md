# P3298. Machines move to and fro for as long as one host is short of CPU

**State:** fixed

**Harm:** high

**Found by:** a separate test of `a353ee4d`.

## How it showed

While one host was short of CPU, running machines moved between it and another about every 20 s, and each move reset their connections. At the peak load a fleet with no fault moved 12 to 31 machines.

## Cause

Two loops had different aims. A host that was short of CPU shed its busiest machines, and `Balancer::plan`, which ignores pressure, handed them back.

## Fix

Shedding by pressure is deleted. On one core the usual peak already read as a shortage, and each move cost its taker a cold emulator. The price is that [cores stay uneven](P2040-cores-stay-uneven-after-a-kill.md) after a fault.

## Test

`no_machine_moves_because_its_host_is_short_of_cpu`.
