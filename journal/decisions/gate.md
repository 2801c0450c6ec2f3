# A shorter `scripts/test`, and a smaller binary

## The problem

`scripts/test` took 50 minutes on 32 cores, and every change waited for it. Reading it showed three causes.

- **Only two Linux tests ran at once, on any computer.** Their group allowed four threads, and each test's two threads counted against it.
- **The workspace was compiled in seven configurations,** and several stages overwrote `target/debug/roost`. So no two stages could run at once.
- **The stages ran in turn,** each with every core, though most of them mainly wait.

## Measurements

These are samples on four cores, beside other work. The last column is an estimate from them.

| Work | Sample | CPU in use | The whole |
| --- | --- | --- | --- |
| Building the tests, with the dependencies built and no debug information | 428 s | 3.8 cores | 1,650 s of CPU |
| End-to-end tests with probes | 29 of 355, at 8.5 s each | 0.14 cores for each test | 3,000 s of tests |
| Linux tests | 8 of 141, at 18 s each | about 0.5 cores for each test | 2,500 s of tests |
| Other tests | 98 of 1,370, in 18 s | 2.9 cores | 1,000 s of cores |
| The simulator, in the dev profile | 2,000 seeds, in 121 s | 4 cores | 480 s of CPU |
| The trial `mixed` | 323 s | 1.7 cores | the longest of the trials |
| `fleet`, `overloaded`, `linux_trial` | 101, 164 and 82 s | about 1.2, not measured and 1.9 cores | each passed on these four, and is given six |

## Options

| Option | For | Against |
| --- | --- | --- |
| Run everything at once, on all cores | It is the shortest, since the tests mostly wait. | A build or the simulator would take CPU from tests in real time, and one flaky test refuses a change. |
| Run builds at idle priority beside the tests | It would save about three minutes. | Tests measure how long threads wait for a core, and some lower their own priority. Not tried. |
| Fixed lanes, each a list of stages | It is the simplest. | A lane that ends early stands idle, and each size of computer needs lanes of its own. |
| **A pool of cores, from which each stage takes its own** | It packs itself, and on two cores it is the old order. | It needs a small scheduler. |

GNU make and GNU parallel count jobs, and cannot hand out particular cores. Neither ends what a job has left behind.

## What was built

The stages that only compute go first and share every core. Then each stage in real time gets cores of its own. nextest and `scripts/trials` size
themselves by those cores, so a test still has one core, a Linux test two and a trial four. No limit, seed, workload or retry count changed.

| Change | What it gains by itself, by estimate |
| --- | --- |
| No group for the Linux tests | 21 minutes become 7, on 12 cores. |
| The tests that run alone go first, and the long ones next | The pool is not emptied in mid-run, which cost up to four minutes in each of two stages. |
| The simulator is the one that the tests' build made | A release build goes. The seeds now also run with debug assertions. |
| The trials' `roost` is linked against the tests' libraries | A build of the workspace becomes 15 s. |
| The scripts of known bugs run on the dev profile | The release build of `roost` goes. |

Three configurations are left: the tests', clippy's, and a `roost` with only the product's features. That last could have gone too, but then nothing
would run the code that users get.

**What it costs.** A test can no longer spill onto cores that other stages have, and the stages share one disk. Nothing builds the release profile any
more, so only `scripts/release` checks the binary's size.

**A wrong guess.** The simulator was thought to need the release profile. Its 2,000 seeds take less CPU in the dev profile than that build did.

## The binary's size

The release binary was 243 MB, of which 187 MB was debug information.

| Option | Size | Cost |
| --- | ---: | --- |
| No debug information | 56 MB | It is still over 50 MB. |
| No names either | 46 MB | A backtrace has only addresses, though a panic still gives its file and line. |
| One unit of code generation, with names | 38 MB | The last three crates compile on one core each, for 143, 187 and 200 s on a busy computer. With 16 units and a quiet one they took 28, 46 and 61 s. |
| One unit, with no names | 32 MB | The same. |

The first plan was one unit for every release build, since it keeps the names. That would have added minutes to a newcomer's first `scripts/dev`, and to
every benchmark. So `cargo build --release` takes the second row, and `scripts/release` takes the last and keeps the names and lines in a file of their own.

## The whole, on 32 cores

Each run was of a fresh clone with no `target` folder, with `bash .ci/run`, and with the incremental caches in memory. The clone then took 9 GB of disk.

| Commit | Beside it | Time | What failed |
| --- | --- | --- | --- |
| `baa9e501` | eight other builds | 19 min 22 s | A fresh seed (P115), a test of checksums that met the relay's wrapper, the new test of the base image, and a stale reference. |
| `92ddd6b1` | 30,000 seeds at the lowest priority | 16 min 1 s | A stale reference. |

The first run showed that `nice` counted for nothing. Each stage had a session of its own, and Linux shares the cores equally between sessions. In the second, clippy waited
for the product's build to release cargo's lock, and the tests waited for clippy, which cost a minute. Both are mended.

## From 32 minutes to 23

By `51536816` the gate had grown to 32 minutes and 43 GB. The aim was 20 minutes and 30 GB, with the outside checker in it. **Both are missed.**
A fresh clone of `0ca74f57` took 23 min 2 s, and the disk grew by 35.5 GB at its peak. That includes about 3 GB of old builds that were being made beside it, at idle priority.

These changes were not timed apart.

| Change | What it does |
| --- | --- |
| Format 5 is a committed export, and no longer a build | One old build is left. It still ends last among the builds, at 429 s, 61 s after the others. |
| SeaweedFS gets 78 tests in place of about 500 | It takes 153 s on 4 cores. `seaweedfs_all` has the rest. |
| The release build replaces the third build of the dev profile | Its size is checked, and users' own binary is tested. The stages that had run with assertions now use the tests' binary, and keep those. |
| That build has 8 cores of its own | With all cores shared, every stage in real time had waited 140 s for its serial end, on a busy computer. |
| Most known bugs with scripts were fixed | `known_bugs` takes 78 s on 6 cores. |
| Added: four mixes of the outside checker, and a short benchmark | They take 178 s and 107 s, on 8 cores or more. |

The builds take 7 minutes, and the stages in real time 16, in which nearly every core is taken. The largest are `linux` (577 s on 14 cores), `tests` (593 s on 10) and `trials` (579 s on 8).
Most of those tests wait, so the next three minutes would have to come from running more of them on each core. That was not tried. Two runs at a load of 60 to 140 suggest the risk:
one test of floods was refused for lack of CPU, and one of an SDK ran out of time. Both passed on the quiet computer.
