# What the prefetch policies share

Five policies decide what to read before a guest asks: the working set, a cold wake's reads, readahead that grows while a guest
reads in order, aligned windows, and background fetches. We looked for what could be merged without costing reads.

- The wake and the background each planned bulk reads with a gap of their own, 64 and 128 chunks. Both now use
  `Extent::bulk_reads`, with 128. A wider gap never adds a read, and adds at most 256 KiB for each read that it saves. The chunk
  store's `costs` and `recovery` tests printed the same figures before and after. No real fleet was measured.
- The two kinds of background fetch, after misses and after a commit, now belong to one `Background` for each space.
- Three sizes of a page's neighbourhood, all 8, are one tunable. So are the longest read, the aligned window and what a first miss
  may fetch, all 2 MiB.
- What to read during a boot was planned in the QEMU driver, with a gap of its own that equalled `GAP_CHUNKS`. It is now
  `prefetch::for_boot`. `vm/qemu/src/readahead.rs` and `vm/driver/src/probe/memory/prefetch.rs` only carry plans out.
- The limits on how much may be prefetched are in [the limiter](limiter.md).

The two kinds of readahead remain, because the drivers see different things. The probe's sees each fault, and a Linux guest's kernel
reads ahead by itself. The working set has two ways of learning for a like reason: under QEMU nothing can be staged. To merge either
pair would change which reads are made, and we have not measured that.
