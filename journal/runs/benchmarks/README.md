# Recorded benchmark runs

`scripts/benchmarks-page` makes [the page of benchmarks](../../../docs/benchmarks.md), its plot and the README's table
from [figures.toml](figures.toml). When you measure a build, record every run and its commands in the journal, the bad
runs too. Then replace the numbers there, and run the script.

A section has a `title`, a `method`, its `figures`, and perhaps `notes`. A figure has these keys:

| key | meaning |
| --- | --- |
| `what`, `unit` | What was measured. |
| `runs`, `alone` | One number for each run, and for QEMU alone in that run if it was timed. |
| `samples` | The fewest that a run had. |
| `at_most` or `at_least` | Its target, if it has one. |
| `headline`, `bar` | Its name in the README's table, or in the plot, if it is to be there. |

The other files hold the figures of [earlier builds](../earlier-figures.md), and the script does not read them. The scripts
that made them are in `51536816`.

## The baseline of `51536816`, and what went wrong with it

All guests were emulated.

- **Twelve machines for each core were too many.** On 32 cores that made 288 forks of 16 parents, with heaps of 100 MB. At 117 calls a
  second the hosts were 61% busy, half of the calls were wakes, and p50 and p99 were 62 and 797 ms (3,513 calls). The rolling restart
  then took 312 s, left 17,744 of 38,988 calls unserved, and moved 218 machines twice. The run was stopped after 870 s, unjudged, before
  the next fault had ended. The cause was not traced. There are now six machines for each core and at least 72, and the rolling restart comes last.
- **Seven minutes were too few for the small form.** Each run had four fleets side by side, with `--faults surge outage`, `--faults kill zone`,
  `--faults roll` and the load `wakes`, and was stopped after 405 s. The surge and the kill were measured. No outage, silent zone or rolling
  restart was. The calls of all those runs were judged, and none was wrong. In two runs the fleet was not usual again before the silent zone.
- **Fleets side by side slow each other.** An awake request in QEMU alone took 25 to 28 ms, where earlier runs had about 16.
- With no fault, the nine fleets made 33 to 38 calls a second at 57 to 73% CPU, with a p99 of 1.1 to 3.1 s. So the rate is found only roughly,
  and hosts of one core make a loose bar for "usual again".
- `tools --machines 24` was stopped after 540 s on a busy computer, each time before its tool calls had ended. In a trial with three machines
  and three samples, a tool call and its sleep took 4.2 writes and 6.0 MiB.
- The figures that those runs missed come from [later ones](../format-7-in-turn.md), with one fault for each fleet, a fixed rate and a shorter `tools`.

Each host has cores of its own, so that a killed host takes its capacity with it. CPU is counted by process, since a count by core would take
other programs for load. Popularity is dealt evenly over the hosts before each fault, so that runs do not differ by where the busiest machines fell.
