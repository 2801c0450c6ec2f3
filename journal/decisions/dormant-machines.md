# Dormant machines

## The problem

A sleeping machine took 22 kB at its owner: two tasks, their channels, three open spaces and its decoded record. The host also copied its whole table every second, to find the machines that were awake.

## The options

| Option | Verdict |
| --- | --- |
| Smaller tasks | Their large futures were boxed already. |
| Release a machine that has slept for long | Its next wake would be a takeover, with several calls to the bucket and a row. |
| End the tasks, and keep the log's writer with its record encoded | Chosen. The protocol does not change, and a wake still needs no bucket. |

The entry for a dormant machine is made before its actor ends, and removed after the next actor has published the record. So a message needs no special path, and a reader always finds the machine.

## What it gained

One host made 100,000 probes and was left idle. The computer was busy with other work, and each figure is from one run. The old build was a release build, and the new one had the development profile.

| | `b4483e74` | dormant |
| --- | ---: | ---: |
| resident bytes for each machine, with its row | 22,651 | 963, 885 |
| the same just after the last create | 22,606 | 1,855, 1,487 |
| CPU while idle, in percent of a core | 4.7 | 5.6, 9.4 |

No gain in CPU was shown. The wrong guess was that the table's copy was the cost. The profile is led by reading the replica's rows and by listings of the index.

With 1,000 probes that had each run three times, the host had grown by 3.4 kB a machine, which includes its cache's index. Their wakes were all warm. They took 2.05 ms at p50, beside 1.18 to 1.74 ms for the
same machines with actors. That is why a machine which has run keeps its actor for a minute.

## What is left

- When a host's lease ends, all its dormant machines get actors at once. [A resignation's saves no longer give them any.](../bugs/P3501-resigning-revives-every-dormant-machine.md)
- A machine whose timeout deletes it keeps its actor.
- A console of up to 32 KiB is kept whole.
- A dead host's sleepers are still claimed one by one.

## Two tests on the edge

A first version had one more task for each host, which moved the simulator's schedules. Two tests of `slow_bucket` then failed, though no machine in them sleeps. That task has gone, and both weaknesses remain.

- `machines_are_handed_over_while_only_one_host_in_five_is_prompt` delays answers by 7.4 s against a ride-out of 7.5 s, and one lease was ended. That host's second save had not been sent, because the write of its first
  was given up after 3 s, and a repeat needs two slow answers. So a guest's memory was lost, which the promises allow. Awaiting the first write beside its repeat should mend that.
- `a_save_that_stalls_after_a_pack_whose_answer_was_slow_is_refused_in_time` waits for a side pack, which its workload does not always make.
