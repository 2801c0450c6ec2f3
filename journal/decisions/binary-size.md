# The size of the binary

## The problem

`cargo build --release` gave 85.5 MB at `51536816`. Of 63 MB of code, 10.3 MB was Roost's own futures and 5.5 MB their drop glue.
An `async fn` is compiled again in each unit that awaits it: `Bucket::get` was there 36 times, `put` 30 times and `handler::execute` 15 times.
`nm -S -C --size-sort`, on a build with `CARGO_PROFILE_RELEASE_STRIP=none`, shows this.

## Boxing

| Option | Outcome |
| --- | --- |
| Write `BoxFuture` by hand | It indents each body again, and every lifetime must be named. Not tried. |
| The crate `async-recursion`, which does the same as an attribute | It cannot compile an argument such as `Target<'_>`, which most of the node's API has. Its future also drops an unused argument at once, which would free a guard early. |
| **An attribute of our own, `boxed`** | It is about 100 lines, and one line for each `impl`. The binary has 73.4 MB. |

The first try boxed only the 70 functions with the most copies, missed those of the node by a slip, and gave 78.2 MB. The host's crate went on compiling the node's API.

## The profile

Each row adds to the one above. They are of different commits on one day, so differences under 1 MB mean nothing.

| Change | Size |
| --- | ---: |
| `51536816` | 85.5 MB |
| Boxing | 73.4 MB |
| Four units for each of our crates and one for each library; crates that no request runs are built for size; the linker merges functions and packs relocations. These were not measured apart. | **59.6 MB** |
| The host's crate is built for size too. Not kept. | 55.4 MB |

With the rest of that day's code the binary had 60.2 MB, which left too little room for new features. Both of these are of that commit:

| Units | Size | The host, and then `roost` with LTO |
| --- | ---: | ---: |
| **One for every crate but the host and `roost`, which keep four** | **57.1 MB** | 179 s and 405 s |
| One for every crate | 53.5 MB | 411 s and 342 s |

Each was built once, with its symbols, and stripped afterwards. That left the guests' program with its symbols, so their 1.0 MB has been subtracted. The computer had five tasks for each core,
and the times show only that the host's one unit takes minutes more. The speed of neither binary was measured. If room runs out again, the second row is two lines less in `Cargo.toml`.

With a setting of its own, the package `roost` lost the profile's `strip`, and the first real build had 73.8 MB, of which 14.7 were symbols. It now has that setting too.

The aim was 50 MB, and **it is missed.** What is left is spread thinly: no function of ours has more than 0.4 MB, and the standard library's generic code, such as `BTreeMap` and sorting, has about 9 MB.
The known ways down are that second row, and building the host and the last pass of LTO for size. [`scripts/release` does two of those](packages.md#the-binarys-size). The first makes each build minutes longer,
and the others touch the code that every request runs, by an amount that nobody has measured. So `scripts/test` holds `cargo build --release` to 62 MB, and `scripts/release` holds its own binary to 50, though the gate does not run that script.

Moving the API and the command line's client to crates of their own would let those be built for size alone. That should give about 6 MB, and was not tried.

## The build's time

The aim was 2.5 minutes on 32 cores. The build is one chain of crates, and most of each link is the compiler's front end, which has one thread. On a busy computer:

| Seconds | The node | The host | `roost`, with LTO |
| --- | ---: | ---: | ---: |
| `51536816` | 45 | 113 | 85 |
| With boxing | 53 | 72 | 60 |
| With four units too | 67 | 90 | 82 |

The whole build took 324 s against the 339 s of `51536816`, [once each, side by side on 16 cores](../runs/format-7-in-turn.md). **So that aim is missed too.**
Fewer units give back in time much of what boxing gained. We took the size. Before boxing, `-Z time-passes` gave the host 7 s of type checking, 12 s of borrow checking and 40 s of collecting generic code.
We had guessed that proving nested futures `Send` was the cost.
