//! The tunables of the chunk store. A chunk is one page, so 256 chunks are a mebibyte.
//!
//! Sizes that are part of a stored format stand beside that format instead.

use std::ops::Range;
use std::time::Duration;

use roost_types::PAGE_BYTES;
use roost_types::tuning::{LEASE_TERM, fraction};

// Threads.

/// The most pages that are handled in one step (some 200 µs of hashing): on a thread that serves
/// requests, under the cache's lock, or in one system call.
pub const BATCH_PAGES: usize = 256;

// One system call takes a buffer for each page, and Linux's `IOV_MAX` is 1,024.
const _: () = assert!(BATCH_PAGES <= 1024);

/// How many reads that nobody waits for are hashed and cached at once. A host has up to eight
/// threads for such work, and the rest stay free for reads that a request needs.
pub const BACKGROUND_THREADS: usize = 4;

// Bucket reads and writes.

/// The longest read. On S3 it takes about twice as long as a single page, and a longer range
/// arrives sooner as several reads. It is also the most that a guest's first miss may set off in
/// the background.
pub const READ_CHUNKS: u32 = 512;
/// The longest read of a wake that has many to make (4 MiB).
pub const LONG_WAKE_READ_CHUNKS: u32 = 2 * READ_CHUNKS;
/// The same for readahead (8 MiB). The side packs of a large space are as long, since a cold wake
/// may have to read them all.
pub const LONG_READ_CHUNKS: u32 = 4 * READ_CHUNKS;
/// A read up to this size is cheap. It is hashed and cached without a change of thread, and the
/// slower copy of a hedged one runs to its end, because cancelling it would close its connection.
pub const SMALL_READ_CHUNKS: usize = 32;
/// How many pages count as one page's neighbours. They add little to the time of a read or a fault,
/// so they are brought in along with it.
pub const NEIGHBOUR_PAGES: u32 = 8;
/// A read spans up to this many unwanted chunks rather than become two. Two reads that are closer
/// would overlap in their neighbours.
pub const GAP_CHUNKS: u32 = 2 * NEIGHBOUR_PAGES;
/// The same for bulk reads, which prefetch or verify, and for which the number of reads counts for
/// more than their bytes.
pub const BULK_GAP_CHUNKS: u32 = READ_CHUNKS / 4;
/// How many reads one caller has in flight.
pub const PARALLEL_READS: usize = 128;
/// The same for readahead. With 8, a cold Linux guest overtook the fetch of its memory.
pub const PARALLEL_BULK_READS: usize = 24;
/// How much of whole spaces a host has in flight (64 MiB), which is all that a miss can find ahead
/// of it. That keeps a link of 5 Gbit/s busy.
pub const MAX_BACKGROUND_CHUNKS: u32 = 8 * LONG_READ_CHUNKS;
/// How many whole packs one commit or one verification has in memory and in flight.
pub const PARALLEL_PACKS: usize = 8;
/// A commit of more than one page in this many of a space is a bulk write, which arrives sooner as
/// side packs that are written in parallel. Any other is one bucket write, if a pack can hold it.
pub const BULK_WRITE_ONE_IN: u64 = 16;
/// A read is hedged after the host's median time to the first byte. The estimate starts here.
pub const INITIAL_HEDGE_DELAY: Duration = Duration::from_millis(25);
/// The estimate never falls below this.
pub const MIN_HEDGE_DELAY: Duration = Duration::from_millis(2);

// Reading back.

/// The longest read that checks a checkpoint (1 MiB), which must arrive in time on a narrow link too.
pub const READ_BACK_CHUNKS: u32 = READ_CHUNKS / 2;
/// The most of those that a host has in flight.
pub const READ_BACK_READS: u32 = 16;
/// That number rises after a read that took less than this beyond the bucket's latency.
pub const QUICK_READ_BACK: Duration = Duration::from_millis(150);
/// It falls after one that took more than this.
pub const SLOW_READ_BACK: Duration = Duration::from_millis(750);
/// How many nodes of a layer of the map it reads at a time, which is enough for 42 MiB of pages.
pub const READ_BACK_NODES: usize = 128;
/// How often each read is tried, so that one failure seldom wastes all that was read before it.
pub const READ_BACK_ATTEMPTS: u32 = 5;

// Shared packs.

/// A pack's home reads it in whole blocks, since its peers' reads are alike but seldom the same.
pub const SHARED_BLOCK_BYTES: u64 = 128 << 10;
/// For how long it holds what it has read, unless it needs the room sooner.
pub const HOLD_FOR_PEERS: Duration = Duration::from_secs(10);
/// How much it holds, with the reads that are in flight.
pub const MAX_HELD_BYTES: u64 = 16 << 20;

// Borrowing.

/// The most chunks that one host asks another for at a time (1 MiB).
pub const LENT_CHUNKS: usize = 256;
/// How many such calls a host has in flight. Its other calls to that peer queue behind no more.
pub const PARALLEL_BORROWS: usize = 4;
/// For how long a wake counts on what was borrowed for it. No move waits as long.
pub const BORROWED_FOR: Duration = Duration::from_secs(120);

// The working set.

/// The most pages that are brought in before a guest runs (64 MiB).
pub const MAX_WORKING_SET_PAGES: usize = 16_384;
/// How many pages on each side of a run are kept cached with it, because working sets drift.
pub const MARGIN_PAGES: u64 = 1;
/// A shorter run has no margins. Most of a Linux guest's are, and theirs would nearly double what
/// its cold wake reads.
pub const MIN_DRIFTING_PAGES: u32 = 3;
/// A trusted page is sampled, by being staged, at one wake in this many.
pub const SAMPLE_PERIOD_WAKES: u64 = 4;
/// Where nothing can be staged, a new page is trusted after up to this many wakes that use it. A trusted page
/// that has gone unused is kept for up to as long.
pub const PROBATION_WAKES: u64 = 16;
/// There, a page joins the set if it faults twice within this many wakes.
pub const CANDIDATE_WAKES: usize = 4;
/// A wake that uses less than one in this many of the staged pages says little about them.
pub const QUIET_ONE_IN: usize = 8;
/// Neighbours are worth staging if one in this many gets used, since a fault costs that much more.
pub const DRIFT_ONE_IN: usize = 64;
/// For how many wakes neighbours are staged after the set was last seen to drift. A new set is
/// assumed to drift for half as long, because finding that out by faults costs far more.
pub const DRIFT_MEMORY_WAKES: u8 = 4;

// Prefetching.

/// A cold wake reads all of a space whose packs have no more than this (8 MiB).
pub const SMALL_SPACE_CHUNKS: u32 = 2048;
/// It does not if that adds less than this to what it reads anyway, for the rest is mostly garbage.
pub const MIN_REMAINDER_CHUNKS: u32 = 128;
/// A cold wake reads a whole map with a working set that is at least this many times as large.
pub const SET_TO_MAP_RATIO: u64 = 2;
/// A host remembers the hashes at up to twice this many places that it has read (2 MiB of memory).
pub const RECENT_PLACES: usize = 131_072;
/// How many chunks on each side of a frugal space's miss are read with it.
pub const FRUGAL_MARGIN_CHUNKS: u32 = 32;
/// A Linux guest's uses of pages outside its working set are counted in *clumps* of this many.
pub const CLUMP_PAGES: u64 = 256;
/// They are remembered for this many wakes, or until there are this many later ones.
pub const REMEMBERED_WAKES: usize = 64;
pub const REMEMBERED_PAGES: usize = 4096;
/// A clump is likely to be used if it has had this many times the uses of the median one.
pub const LIKELY_CLUMP_RATIO: usize = 3;
/// A cold wake reads at most this many such clumps (16 MiB).
pub const MAX_LIKELY_CLUMPS: usize = 16;
/// A miss this close to an area of misses belongs to it. One miss can bring in as many: a whole
/// compressed frame.
pub const NEAR_PAGES: u64 = 64;
/// An area of misses counts as at least and at most this long. It grows by twice that, so by 0.5 to
/// 16 MiB.
pub const READAHEAD_PAGES: Range<u64> = NEAR_PAGES..2048;
/// At any wake Linux hands out new pages in up to about this many places. They are seldom misses,
/// since they hold zeros or lie beside pages that the wake reads anyway.
pub const HARMLESS_CLUMPS: u32 = 12;
/// How many areas of misses a space remembers.
pub const MAX_AREAS: usize = 256;
/// How many of them it may be fetching at once.
pub const MAX_READAHEADS: usize = 4;
/// How much background prefetching each miss pays for (64 MiB). A 10 Gbit/s link carries about that
/// much while the guest waits for a leaf of the map and then for its page.
pub const PREFETCH_CHUNKS_PER_MISS: u64 = 16_384;
/// The same for the pages that a frugal space still has from its image (4 MiB). Most machines use
/// little of their image, and to fetch this much takes as much CPU time as a miss takes time.
pub const IMAGE_CHUNKS_PER_MISS: u64 = 1024;
/// A frugal space is fetched ahead of its answer if it expects the lower number of misses, and whatever
/// the budget once it has had the upper.
pub const FRUGAL_MISSES: Range<u64> = 6..32;
/// One that expects this many, and is not fetched whole, gets the *surroundings* of its working set.
pub const SURROUNDINGS_MISSES: u64 = 16;
/// Those are the aligned blocks of this many pages (512 KiB) in which the set has a page.
pub const SURROUNDING_PAGES: u64 = 128;
/// A host's budget for fetching the rest of its machines (128 MiB a second, or nearly half a core).
pub const REST_CHUNKS_PER_S: u64 = 32_768;
/// It may spend this far ahead.
pub const REST_BURST: Duration = Duration::from_secs(2);
/// Nothing larger is prefetched in the background, so the host's limit has room for two spaces.
pub const MAX_PREFETCH_CHUNKS: u64 = roost_store::MAX_PREFETCH_BYTES / 2 / PAGE_BYTES as u64;
/// A prefetch that evicts chunks keeps its permit for this long afterwards. A host whose cache is
/// too small would otherwise fetch the same spaces over and over at full speed.
pub const EVICTION_PAUSE: Duration = Duration::from_secs(12);

// Caches.

/// How many parsed nodes of its map a running space keeps (some 1.5 MiB).
pub const CACHED_NODES: usize = 256;
/// The same for a Linux guest's memory, whose patches alone may fill most of this.
pub const KEPT_NODES: usize = 4 * CACHED_NODES;
/// Each revolution of the cache's clock hand evicts the oldest one chunk in this many.
pub const EVICT_ONE_IN: usize = 16;
/// The hand doubles its stride each time that it has made this many steps in vain.
pub const HAND_STEPS: u32 = 4096;
/// It gives up after this many, since it moves under the index's lock.
pub const MAX_HAND_STEPS: u32 = u32::BITS * HAND_STEPS;
/// The ages of chunks are told apart to one part in this many of the cache.
pub const TICKS_PER_TURNOVER: usize = 4096;
/// The index has a hash table for each so many blocks, because nothing is read while one grows.
pub const BLOCKS_PER_TABLE: u32 = 16_384;
/// How many chunks are sampled to find the age at which to evict.
pub const AGE_SAMPLES: usize = 512;
/// Probationary chunks replace one another once they have one block of the cache in this many.
pub const PROBATIONARY_ONE_IN: usize = 10;
/// They do so at this many (8 GiB) however large the cache is.
pub const MAX_PROBATIONARY_CHUNKS: usize = 1 << 21;
/// Up to this many overwritten chunks stay cached (16 MiB), in case a fork still reads them.
pub const MAX_SUPERSEDED_CHUNKS: usize = 4096;
/// A new pin is refused if pins would then hold more than the lower share of the cache. The upper
/// one leaves room for the pages that were still unsaved when they were pinned.
pub const PINNED_PERCENT: Range<usize> = 50..75;
/// How many rounds of bucket reads a pin may take. Each goes one level down the map.
pub const PIN_ROUNDS: usize = 8;
/// After a damaged chunk, this many are written even if they seem to be cached (256 MiB).
pub const REWRITES_AFTER_DAMAGE: usize = 65_536;
/// After a failed write, this many chunks replace others before the file may try to grow again.
pub const DISK_FULL_INSERTS: u32 = 1024;

/// A chunk is erased from the cache's disk within this time of its last use, unless the host is told
/// another. A machine that has slept for longer wakes cold.
pub const DEFAULT_CACHE_KEEP: Duration = Duration::from_secs(24 * 3600);
/// That time has one period more than this. A chunk goes once this many have begun since its last use.
pub const IDLE_PERIODS: u8 = 23;
// As many may pass between two sweeps, and periods are counted in a byte.
const _: () = assert!(IDLE_PERIODS <= u8::MAX / 2);
/// A cache that shares its disk takes one part in this many of what it has and what is free.
pub const DISK_SHARE_ONE_IN: u64 = 2;
/// One part in this many of the disk does not count as free.
pub const DISK_RESERVE_ONE_IN: u64 = 10;
/// That part is no larger than this, so that a large disk which is nearly full still has a cache.
pub const MAX_DISK_RESERVE_BYTES: u64 = 2 << 30;
/// How often the janitor looks at the time and at the free space.
pub const JANITOR_INTERVAL: Duration = Duration::from_secs(1);
/// In one round of this many it removes the files of hosts that are not running.
pub const ABANDONED_FILE_ROUNDS: u32 = 600;
/// It asks the disk for the labels of this many groups at once.
pub const LOAD_GROUPS: u32 = 64;
/// A host waits this long at most for its cache to load. What has yet to load is a miss.
pub const MAX_LOAD_WAIT: Duration = Duration::from_secs(1);

/// A batch that takes the cache's disk longer than this is a miss, or is not kept there.
pub const DISK_TIMEOUT: Duration = fraction(LEASE_TERM, 1, 5);
/// That time is waited in this many steps, so that a pause of the whole host uses up only one.
pub const DISK_TIMEOUT_STEPS: u32 = 10;
/// A batch that takes the disk longer than this is slow. Each holds up its caller's thread.
pub const SLOW_DISK_CALL: Duration = fraction(DISK_TIMEOUT, 1, 5);
/// A disk counts as late once slow batches in a row have taken this long in all.
pub const MAX_SLOW_DISK_TIME: Duration = fraction(DISK_TIMEOUT, 2, 1);
/// A disk that was late is left alone for this many times as long as it took.
pub const REST_PER_DISK_DELAY: u32 = 4;
/// But for no longer than this, which is also its rest after it has failed a read or stayed slow.
pub const MAX_DISK_REST: Duration = Duration::from_secs(10);
/// How many threads read the cache's file.
pub const DISK_READERS: usize = 8;
/// How many write it. Linux lets one at a time write to a file.
pub const DISK_WRITERS: usize = 2;
/// While the disk fails, this much is cached in memory. It holds the working sets of a few Linux
/// guests, and what they read ahead.
pub const FALLBACK_CACHE_BYTES: u64 = 256 << 20;

// Patches.

/// A page whose difference is longer is stored whole, which compresses to about as much.
pub const MAX_PATCH_BYTES: usize = 1536;
/// A space has no patches until one commit has this many. Fewer save less than their layers cost.
pub const MIN_PATCHED_PAGES: usize = 4;
/// When a space's patches fill the upper number of chunks (3 MiB), pages are stored whole until they
/// fill the lower. A cold wake reads them all. At twice the upper number, commits make no more.
pub const PATCH_CHUNKS: Range<u64> = 384..768;
/// The most layers of patches, and so the longest chain.
pub const MAX_PATCH_LAYERS: usize = 8;
/// A layer of patches up to this size (32 KiB) is merged into the next commit's. That costs less than
/// to keep its pack, and a line for both in every manifest.
pub const SMALL_PATCH_LAYER_CHUNKS: u64 = 8;
/// How many written pages are compared at a time. They and their bases stay in a core's cache.
pub const COMPARED_PAGES: usize = 64;

// Compaction. `commit::compaction` explains the three rules.

/// How many reads the wake rule lets a cold wake take, besides those that its size calls for.
pub const WAKE_READS: usize = 12;
/// The wake rule leaves alone a read that brings this many of an ancestor's chunks.
pub const SHARED_READ_CHUNKS: usize = 64;
/// With patches, the wake rule leaves alone a read that brings this many hot chunks.
pub const SETTLED_CHUNKS: usize = 512;
/// It allows this many other reads.
pub const MAX_UNSETTLED_READS: usize = 8;
/// The longest such read, which is all that one commit gathers, with its map.
pub const SETTLED_READ_CHUNKS: u32 = 3 * MAX_SETTLING_CHUNKS as u32 / 2;
/// A read is gathered anew once it has this many unwanted chunks for each hot one.
pub const MAX_WASTE_RATIO: usize = 3;
/// Fewer chunks than this (1 MiB) are not worth a read if they are only likely, nor a copy if they
/// are waste.
pub const MIN_LONG_READ_CHUNKS: usize = 256;
/// A wake's reads span one unwanted chunk at a time for each so many that it wants, within the
/// bounds of [`GAP_CHUNKS`] and [`BULK_GAP_CHUNKS`].
pub const PLACES_PER_GAP_CHUNK: u32 = 64;
/// Each 100 changed chunks earn this much credit for writing maps and for moving chunks. It is below
/// 100, so that the wake rule never takes large commits to twice what they changed.
pub const CREDIT_PERCENT: u64 = 80;
/// The first few chunks of a commit earn more, because even the smallest must write a map and the
/// working set's list.
pub const FIRST_CREDIT_PERCENT: u64 = 135;
/// How many chunks those are.
pub const FIRST_CHANGED_CHUNKS: u64 = 32;
/// No more credit than this can be saved up.
pub const MAX_CREDIT_CHUNKS: i64 = 256;
/// The space rule starts when packs hold the upper number of chunks for each 100 live ones, and
/// stops at the lower. It ignores garbage that is no larger than a read's gap.
pub const SPACE_PERCENT: Range<u64> = 155..175;
/// Beyond this many, compaction takes what room it needs even if that costs more bucket writes.
pub const URGENT_SPACE_PERCENT: u64 = 200;
/// The count rule's tiers of packs, in live chunks. A larger pack is left alone.
pub const TIERS: [Range<u32>; 3] = [0..4, 4..32, 32..256];
/// The count rule starts when the tiers have this many packs in all.
pub const MAX_SMALL_PACKS: usize = 36;
/// Compaction moves at most this much in one commit (3 MiB), or twice what changed. That bounds how
/// long a commit takes.
pub const MAX_MOVED_CHUNKS: u64 = 768;
/// The same for a space with patches (8 MiB), whose commits are small but for these few.
pub const MAX_SETTLING_CHUNKS: u64 = 2048;
/// A layer of the map is merged into the next once the next has at most this many times its
/// entries.
pub const LAYER_RATIO: u64 = 3;
/// A cold wake reads up to this many inner nodes of a large layer, which is enough for 1.7 GiB.
pub const WAKE_INNER_NODES: u64 = 64;

/// How many damaged or missing packs of one open space the log names. `roost fsck` names them all.
pub const MAX_LOGGED_PACKS: usize = 16;
/// So many pages of zeros weigh as much as one other page. Their entries in the map take less room.
pub const ZEROS_PER_PAGE: usize = 64;
const _: () = assert!(ZEROS_PER_PAGE <= crate::map::FANOUT);
