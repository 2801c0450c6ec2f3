# L57. Pages that compress passed the test of a narrow link, and a neighbour lost its memory

**State:** fixed

**Found by:** a tester of the core, on `6fecece0`.

**Attacked:** yes

## How it showed

A host's link carried a steady 0.6 MiB/s. A machine with 100 MiB of new memory, whose first MiB was like text, was suspended, and 11 s later an
idle neighbour had booted on another host. At 2 MiB/s, a Linux guest's snapshot let a lone host's lease lapse in the same way.

## Cause

The pack that tests a link ([H1](H01-narrow-bucket-never-saves.md)) had 256 pages, whatever they compressed to. A light one is quick on any link,
and packs of 8 MiB followed it.

## Fix

- The test pack now grows until it has 1 MiB of compressed bytes (`chunks_short_of_test`, in `crates/core/chunks/src/commit/writer.rs`).
  If it is full before that, it is sent as any small write is, and the next pack is the test.
- An upload of under 1 MiB shows that the link is quick only if it took no more than its share of the 400 ms.

To send packs of 256 pages until their bytes added up would have cut memory that compresses well into many small packs, sent one at a time.

## Tests

`pages_that_compress_do_not_pass_the_test_of_a_narrow_link` had a pack of 8 MiB without the fix.
`pages_that_compress_are_not_cut_into_small_packs_to_test_a_link` guards the fix itself. In the tester's case at 0.6 MiB/s, on real
processes, the neighbour kept its memory and none of its requests was refused. The Linux guest's snapshot was not run again.

## Cost

Until the link has been tested, a commit compresses its pages twice. That is 1 to 1.25 MiB of compressed bytes, or more if whole packs
compress to under 1 MiB. The time was not measured. A link of just under 2.5 MiB/s now counts as narrow whatever the pages hold.
