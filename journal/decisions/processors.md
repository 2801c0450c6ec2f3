# Several processors in a guest

## The problem

No two copies of a machine may draw the same random bytes. With one processor that rested on
[parking](linux-guests.md#clock-and-randomness): init spins at the highest real-time priority while the
guest is saved, so every copy wakes in that loop and is reseeded before anything else runs. A second
processor would run other tasks meanwhile.

## The options

These were compared by reading, and only the last was built.

| Option | Outcome |
| --- | --- |
| Take the other processors offline for a save | Each sleep and each wake would run the kernel's hotplug code, and tasks would lose the processors that they had been bound to. |
| Freeze the commands' cgroup | Every wake would run every process once, and the agent is outside that group. |
| Resume only the first processor until it has reseeded | QMP starts all of them together. |
| **Park every processor** | Init has a thread bound to each, asleep until a save. They all spin until the first has reseeded. |

Only the first processor's spin has a timeout. After a resume it may wait any time for a page while the
guest's clock runs, and a timeout on the others would then let tasks run before the reseeding.

The price is that every processor spins from the parking to the stop, and again from the resume to the
reseeding. That has not been measured, and nor has how much faster several emulated processors compile.

## Checks

`linux::state::no_processor_draws_random_bytes_between_a_fork_and_its_reseeding` keeps a real-time
process drawing on each of three processors, restores a checkpoint three times, forks it twice, and demands
that no draw repeats. `linux::sizes` checks that each processor has a thread of its own after a pause and a suspend.
