# Recorded benchmark runs

`scripts/benchmarks-page` makes [the page of benchmarks](../../../docs/benchmarks.md) and the
README's table from the files here. Each file holds what was measured with one build, one kind of
guest and one kind of hardware. Files are read in the order of their names. A figure in a later file
replaces the figure with the same id on the page, and the earlier file stays here as history.

## Adding a run of `roost-test bench`

`scripts/wakes` runs the benchmark in a named configuration and prints one line for each run. Name a
configuration three times to run it three times.

```sh
cargo build --release && cargo build --release -p roost-harness
scripts/wakes 10x 10x 10x crash crash crash | scripts/benchmarks-page add --hardware "A quiet virtual machine with 32 AMD EPYC cores"
```

If you already have the output of `roost-test bench --json`, name the configuration that it ran:

```sh
scripts/wakes 10x --from run1.json run2.json run3.json | scripts/benchmarks-page add --hardware "…"
```

`add` writes a new file here and makes the page again. It labels the run with the commit that is
checked out, unless you give `--build`. The README shows the configurations `10x`,
`cold-wiped-each-second`, `crash` and `silence`, and those of Linux. Record every run that you made, the
bad ones too. Linux's targets compare it with `ebe6d54`, so run the two builds in turn:

```sh
for run in 1 2 3; do
    ROOST_SECONDS=60 scripts/wakes --binary ../ebe6d54/target/release/roost linux+linux-only-wakes
    ROOST_SECONDS=60 scripts/wakes linux+linux-only-wakes+linux-quarter+linux-none+linux-cold qemu-alone
done | awk 'NR == 1 || !/^row\t/' | scripts/benchmarks-page add --hardware "…"
```

## Adding other figures

Write a file by hand, after the pattern of those here, and run `scripts/benchmarks-page`.

| key | meaning |
| --- | --- |
| `title` | A short name for the setup, which the page shows beside each figure. |
| `guests`, `emulation`, `hardware`, `build` | The labels that every figure must have. |
| `method` | How the runs were made, and how many there were. |
| `source` | The journal's entry that tells the whole story, as a path from the repository's root. It is optional. |
| `runs` | Lines from `scripts/wakes`, from which figures are worked out. It is optional. |
| `[figures.<id>]` | One figure, with `what` and `result`. If it has a `target`, it also has `met`. The first word of the id chooses the section of the page. |
