# The soak

Does anything grow for ever? `roost-test soak` runs a small fleet for half an hour, with machines coming
and going under load, and watches.

```sh
roost-test soak --out DIR     # writes DIR/soak.csv and DIR/soak.svg as it goes
```

It fails on a wrong answer, if the bucket settles at more than twice the live data, or if a
measure's last quarter is more than a tenth above its third.

![Bucket size, cache size, memory and descriptors over 30 minutes](soak.svg)

At `2bd0c7e`, on a shared 32-core machine that was busy:

```text
270367 requests, 27023 wakes, 0 wrong
4906 checkpoints, 4862 creates, 14539 deletes, 9825 forks, 1276 restores, 28182 rewrites
                         third quarter  last quarter
bucket over live data             1.49          1.51  level
cache, MiB                      256.00        256.00  level
host memory, MiB                 78.86         76.83  level
descriptors                     222.51        219.71  level
```

One earlier run, of an older build, levelled off too: at 1.52 times the live data, 71 MiB and 172 descriptors.

## What runs

- Three hosts, each with a 256 MiB cache, and a bucket with S3's delays. The data does not fit in
  the caches with room to spare, so they evict throughout.
- 300 machines take the reference load at 3×.
- Twelve families of a dozen machines each create, fork, checkpoint, restore, rewrite and delete.
  Forks are made of forks, and parents are deleted under them. All of a machine's memory is read and
  checked before each rewrite and before its delete.

**Live data** is counted by the client: the distinct pages that some machine or checkpoint holds.
It leaves out page maps, the guests' own pages and the few pages on volumes, so it errs against Roost.
**Memory** is anonymous resident memory. Where hosts differ, the plot shows the largest.

## What does not level off

The number of objects in the bucket. A deleted name leaves two small records for good: its birth and
its tombstone. They are what refuses a paused owner's write, however late it comes.
This run deleted 14,539 machines and ended with 33,420 objects. Their bytes are in the plot.
