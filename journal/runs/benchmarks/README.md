# Recorded benchmark runs

`scripts/benchmarks-page` makes [the page of benchmarks](../../../docs/benchmarks.md), its plot and the README's table
from [figures.toml](figures.toml). That file has one figure for each thing, of the current version.

When you measure something again, record every run and its commands in an entry of `journal/runs`, the bad runs too.
Then replace the figure's numbers here, and run the script.

A section has a `title`, a `method`, its `figures`, and perhaps `notes`. Its `before` names the other build, if that is not the previous version.
A figure has these keys:

| key | meaning |
| --- | --- |
| `what`, `unit` | What was measured. |
| `now`, `before` | One number for each run of this version, and of the build that ran in turn with it, if any. |
| `at_most` or `at_least` | Its target, if it has one. |
| `headline`, `bar` | Its name in the README's table, or in the plot, if it is to be there. |

The numbered files hold the lines that `scripts/wakes` printed for [earlier builds](../earlier-figures.md). The script does not read them.
