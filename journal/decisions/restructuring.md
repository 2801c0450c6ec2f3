# The restructuring

## The problem

At `ebe6d54` an outside engineer could not read Roost. It used coined words with no glossary, one type had 74 methods in 11
files, hundreds of constants stood in no stated relation to each other, and a quarter of the code in the host's binary tested
the rest. The aim was to mend that with no change of behaviour. Two targets were numbers:

| Target | Result |
| --- | --- |
| Clearly less code: some 11,000 lines moved out and 4,500 deleted | **Half met.** 10,428 lines moved out. On balance none were deleted: the restructuring added 2,086, and bug fixes 3,907. |
| Half as many tunables | **Missed.** Bug fixes took the constants from 845 to 921, and the restructuring took them to 818, which is 11% fewer. |

## The first attempt, `ebe6d54..18303d2`

It renamed and regrouped. Fixes for the known bugs are in the same range.

- **Names.** Files, types, metrics and prose use the field's words. [The journal's index](../README.md#earlier-names) has the old ones.
- **Layout.** `crates/` has the core, the server, the virtual machines and the guests, and `testing/` has what tests them. The
  benchmark, the soak, the trials, the checker and the planted bugs left for `roost-test`. The stripped binary went from 31.1 to
  25.9 MB.
- **One of each.** There is one [traffic generator and checker](test-harness.md), one [limiter](limiter.md), one module of
  [admission control](admission.md), one of [prefetching](prefetch.md) and one [reconciler](reconciler.md). No path is taken only
  by large fleets.
- **State.** The type with 74 methods became parts that own their state, and [routing](routing.md) became a state machine.
- **Numbers.** Each crate's tunables are in a module named `tuning`, with 37 compile-time assertions between them, where there
  were none.
- **Documents** were [rewritten and sorted by reader](documents.md).

## The second attempt: `970f3b0`, `7418222` and `f5b34ef`

It read for whatever could go: mechanisms, options, wrappers, code that a library could replace, and constants that could be
shared. It covered `vm/`, `guest/`, `chunks`, `types`, the command line, the local store, `fsck`, and the parts of `host`, `fence`
and `node` that failure detection does not touch. The rest was being rewritten, and **was not read**: `gossip`, `store`, `peer`,
ingress, routing, admission control, leases and liveness.

- The command line had two HTTP clients, and used the tests' launcher for `roost dev`. It now has one client and a small launcher
  of its own. So `client` and `launcher` moved to `testing/`: 1,251 lines out, and 193 in. The price is that two launchers now
  know how to start a host.
- Three loops that read while the bucket is away became `Space::read_or_stall`.
- Some fifteen short pauses became `TICK`, `SHORT_PAUSE` and `RETRY_INTERVAL`. A few values changed with that, and none is on the
  path of a wake that meets no fault. Two polls went from 10 and 16 ms to 20, two retries from 200 and 250 ms to 100, a page of
  rows from 500 to 200, and the node's tries at a claim from 4 to the fence's 8.
- Creating a machine uses the fence's claim loop. A takeover still has a loop of four lines, because its attempts borrow the
  actor's context mutably. We tried `AsyncFnMut`, and the compiler could not then prove the futures `Send`. A volume's claim has
  a loop too. Both use the fence's limit. (Since `22ea569` both use the fence's loop as well: an attempt at a takeover returns
  what it has gained, and so needs no mutable borrow. Every claim that a host makes now goes through `Log::retry_claim`. `roost import`, which came later, has a loop of its own.)
- A boot's reads are planned with the other prefetching, a guest's network has no circle of imports, and more old words are gone.

## The measure

This prints each crate's lines and constants at a commit. It leaves out tests, comments and blank lines. It counts every named
constant, so the numbers that a format or the kernel fixes are counted along with the tunables.

```sh
git grep -n '' 18303d2 -- 'crates/*/src/*.rs' ':!*/tests.rs' ':!*/tests/*' | awk -F: '
  { file = $2; text = $0; sub(/^[^:]*:[^:]*:[0-9]*:/, "", text) }
  file != last { last = file; tests = 0; c = file; sub(/\/src\/.*/, "", c); sub(/.*\//, "", c) }
  text ~ /^mod tests \{/ { tests = 1 }
  tests || text ~ /^ *(\/\/|$)/ { next }
  { lines[c]++ }
  text ~ /^ *(pub(\([a-z]*\))? )?const [A-Z][A-Z0-9_]*:/ { constants[c]++ }
  END { for (c in lines) print c, lines[c], constants[c] + 0 }' | sort
```

At `ebe6d54`, `types` was `model`, `peer` was `wire`, `cli` was `roost` and `driver` was `guest`. Its test tools are `checker`,
`load` and `trial`, and its `sim` and `modelcheck` were never in the binary. `490dfdb` has nine tenths of the bug fixes' lines and
none of the renaming. The last column is `18303d2` plus what the three commits changed, because other work landed between them.
With that work, `f5b34ef` itself measures 40,399 / 847.

| Lines / constants | `ebe6d54` | `490dfdb` | `18303d2` | second attempt |
| --- | ---: | ---: | ---: | ---: |
| `types` | 783 / 19 | 913 / 25 | 927 / 29 | 929 / 31 |
| `store` | 1,454 / 47 | 1,493 / 46 | 1,645 / 39 | 1,645 / 39 |
| `chunks` | 3,080 / 67 | 3,496 / 85 | 3,562 / 71 | 3,589 / 71 |
| `fence` | 1,345 / 23 | 2,403 / 40 | 2,572 / 38 | 2,572 / 38 |
| `gossip` | 2,638 / 63 | 2,678 / 64 | 2,782 / 54 | 2,782 / 54 |
| `node` | 5,992 / 165 | 7,057 / 181 | 8,161 / 144 | 8,148 / 134 |
| `peer` | 1,646 / 47 | 1,739 / 52 | 1,807 / 48 | 1,807 / 48 |
| `host` | 4,459 / 94 | 5,129 / 95 | 5,288 / 94 | 5,289 / 91 |
| `cli` | 1,488 / 20 | 1,498 / 20 | 1,508 / 18 | 1,701 / 19 |
| `bucket` | 1,622 / 34 | 1,624 / 34 | 1,652 / 37 | 1,652 / 37 |
| `fsck` | 255 / 3 | 459 / 5 | 482 / 4 | 482 / 4 |
| `driver` | 2,038 / 44 | 1,791 / 32 | 1,845 / 29 | 1,842 / 28 |
| `qemu` | 2,619 / 107 | 2,647 / 107 | 2,692 / 102 | 2,687 / 100 |
| `image` | 481 / 13 | 483 / 13 | 488 / 13 | 488 / 13 |
| `init` | 437 / 37 | 629 / 52 | 678 / 55 | 678 / 55 |
| `agent` | 1,654 / 33 | 1,662 / 33 | 1,678 / 28 | 1,677 / 27 |
| `probe` | 1,286 / 29 | 1,286 / 29 | 1,302 / 29 | 1,302 / 29 |
| `client` | - | 748 / 8 | 756 / 8 | - |
| `launcher` | - | 488 / 2 | 495 / 2 | - |
| **the product** | **33,277 / 845** | **38,223 / 923** | **40,320 / 842** | **39,270 / 818** |
| test tools in its binary | 10,428 / 163 | - | - | - |

| Of the constants | `ebe6d54` | `490dfdb` | `18303d2` | second attempt |
| --- | ---: | ---: | ---: | ---: |
| in `node`, `fence`, `gossip` and `store` | 298 | 331 | 275 | 265 |
| durations in those four | 132 | 140 | 110 | 102 |
| durations in the product | 222 | 236 | 201 | 186 |
| durations that are written as a number, and not derived | 217 | 231 | 158 | 143 |

The target was set on a count of 274 constants in four core crates, 133 of them durations. We could not reproduce that exactly.

Measuring every commit, and sorting each by its purpose, gives this account:

| | Lines | Constants |
| --- | ---: | ---: |
| `ebe6d54`, without its test tools | 33,277 | 845 |
| bug fixes | +3,907 | +76 |
| first attempt: `client` and `launcher`, split from the test tools and kept | +1,236 | +10 |
| first attempt: all else | +1,900 | -89 |
| second attempt | -1,050 | -24 |
| the end | 39,270 | 818 |

So the binary holds 10% less of our code than the 43,705 lines that it held, and the product proper is 18% larger.

## Why the targets were missed

**The fixes were new mechanisms.** The largest were surviving a damaged bucket (+787), the fleet record (+650), tokens (+540) and
busy guests (+504).

**Structure costs lines.** Splitting the large type added 314, laying out admission control and the actor 308, the longer names
that cross crates 249, and the routing state machine 239. There are 398 source files where there were 287. From `490dfdb` to
`18303d2` alone there are 577 more `use` and `mod` statements.

**No merge saved any.** The estimate took things with like purposes for copies. But the [limiter](limiter.md) needs both of its
control laws, and the [two kinds of readahead](prefetch.md) see different events. The commit that made one limiter added 70 lines,
one reconciler 133, and one claim loop 77.

**Little is dead or copied.** Every dependency is used. Only four public functions are not named elsewhere in the product, and
tests use those. A search of the whole tree for runs of six like lines found 133 pairs, and those in the product were mostly
signatures and field lists.

**Most constants are not ratios of one another.** Of the 818, 632 are not durations: they are sizes, bounds on queues, and names
and numbers in formats. To halve the count we would have to write numbers inline, or tie together bounds that are equal only by
chance. Either would make the code harder to change.

## What we judged not worth deleting

| What | Why it stays |
| --- | --- |
| The local store's multipart uploads and its older kind of listing | It promises S3's protocol, and stock clients use them. |
| The probe's own HTTP parser, and hashing pages in batches | Both are on the path of a wake, and are there for its speed. |
| Two kinds of readahead, and two ways to learn a working set | To merge them would change which reads are made, and nobody has measured that. |
| Writing the older stored format | It is what exercises an upgrade. |
| The API's types, which mirror the node's | They keep the API's description and its library out of the core. |
| `MemoryMedium` and `TokioTimeRuntime`, about 100 lines that only tests use | Tests in many crates share them, and the first implements a private trait. |
| The local store's own dozen lines for listening and for descriptors | To share the host's, it would depend on the peer network. |

To be clearly smaller, Roost would have to lose a feature, such as the local store (1,652 lines) or the agent (1,677). That is a
decision about the product, and not a restructuring.

## Waits, and a reading

`18303d2` ran in turn with `ebe6d54` on a quiet computer, three times each, with 8 hosts at ten times
the reference load. No answer was wrong. The second attempt was not timed.

| | `ebe6d54` | `18303d2` |
| --- | --- | --- |
| warm p50, ms | 1.98, 1.98, 1.99 | 1.93, 1.93, 1.96 |
| warm p99, ms | 3.88, 3.65, 3.76 | 3.76, 3.74, 3.65 |
| cold p99, ms | 129, 130, 123 | 133, 131, 122 |
| CPU for a wake, ms | 9.22, 9.30, 9.27 | 9.08, 8.96, 9.18 |

A reading that started from the README explained a wake, a failover and a garbage collection
correctly. [Its stumbles](documents.md#a-reading-that-started-from-the-readme) have been mended.
