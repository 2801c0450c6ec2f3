//! The local store's timeouts and limits. S3's own limits are beside the calls that they bound.

use std::time::Duration;

// The process.

/// On a computer that a fleet shares, more threads only pass connections back and forth.
pub const MAX_THREADS: usize = 16;
/// These threads read what is not in the page cache.
pub const MAX_BLOCKING_THREADS: usize = 4 * MAX_THREADS;
/// How many descriptors there is room for from the start.
pub const EXPECTED_DESCRIPTORS: u64 = 16_384;

// Connections.

/// A whole fleet may connect at once.
pub const BACKLOG: u32 = 4096;
/// The pause after a failed accept, which nearly always means that descriptors have run out.
pub const ACCEPT_BACKOFF: Duration = Duration::from_millis(50);
pub const MAX_CONNECTIONS: usize = 65_536;
/// Hosts keep the connections of a burst. Past this many, or half of the descriptors, a new
/// connection is closed after its response, so that idle ones never keep a caller out.
pub const MAX_KEPT_CONNECTIONS: u64 = EXPECTED_DESCRIPTORS / 2;
/// This is small because a fleet keeps thousands of connections.
pub const CONNECTION_BUFFER_BYTES: usize = 64 << 10;

const _: () = assert!(MAX_KEPT_CONNECTIONS < MAX_CONNECTIONS as u64);

// Bodies.

/// An object is held in memory until it is on disk.
pub const MAX_OBJECT_BYTES: u64 = 1 << 30;
/// The room for all large bodies together. Without room, a writer waits.
pub const MAX_BUFFERED_BYTES: usize = 2 * MAX_OBJECT_BYTES as usize;
/// A sender that is silent for this long loses its room.
pub const STALL_TIMEOUT: Duration = Duration::from_secs(60);
/// How much of an object is read from the disk at a time.
pub const PIECE_BYTES: u64 = 256 << 10;

// A semaphore's permits are counted in a `u32`.
const _: () = assert!(MAX_OBJECT_BYTES <= u32::MAX as u64);

// Rate limits.

/// An idle store saves up this much of its rate of calls.
pub const CALL_BURST: Duration = Duration::from_secs(1);
/// The rates of idle folders are forgotten once there are this many, or twice as many as were in use.
pub const MIN_FOLDERS_KEPT: usize = 1024;
/// An idle store saves up this much of its bandwidth, which covers a late timer.
pub const BYTE_BURST: Duration = Duration::from_millis(10);
/// Under a limit on bandwidth, transfers take turns by pieces this small.
pub const CAPPED_PIECE_BYTES: u64 = PIECE_BYTES / 8;
/// A body of one packet is charged for but not delayed, as on a real link shared by many flows.
pub const PACKET_BYTES: usize = 1500;

// Writing segments.

/// Bodies up to this size have a writer of their own, so a lease never queues behind a pack.
pub const SMALL_BYTES: u64 = 16 << 10;
/// Large bodies have several writers, so that others go on while one waits for the disk.
pub const LARGE_LANES: usize = 4;
/// A group commit takes no more writes once it has this much.
pub const BATCH_BYTES: u64 = 8 << 20;
/// Only a segment of one batch is larger than this. The tests want many segments.
pub const SEGMENT_BYTES: u64 = if cfg!(test) { 64 << 10 } else { 64 << 20 };
/// On a small disk segments are smaller, since room is kept for a copy of one.
pub const MIN_SEGMENTS_PER_DISK: u64 = 8;
pub const MIN_SEGMENT_BYTES: u64 = SEGMENT_BYTES / 64;
/// Small objects have segments that are so many times smaller, which can be copied in little room.
pub const SMALL_SEGMENTS_PER_SEGMENT: u64 = if cfg!(test) { 1 } else { 16 };

// Recovery.

/// A killed predecessor holds the directory until its last write to the disk has returned.
pub const LOCK_TIMEOUT: Duration = Duration::from_secs(5);
/// One read of this size is enough for nearly every record's head.
pub const HEAD_GUESS_BYTES: u64 = 512;
/// How much is read at a time in checking bodies, or in searching for a record after damage.
pub const SCAN_BYTES: u64 = 1 << 20;

// Compaction.

pub const COMPACTION_INTERVAL: Duration = Duration::from_millis(if cfg!(test) { 1 } else { 250 });
/// A segment that is still being written is left alone until it has this much garbage.
pub const MIN_OPEN_GARBAGE_BYTES: u64 = if cfg!(test) { 4 << 10 } else { 256 << 10 };
/// How many records are handled each time that the index is locked.
pub const RECORDS_PER_LOCK: usize = 256;
/// The margins of a full disk are counted in such parts of a segment.
pub const SHARES_PER_SEGMENT: u64 = 32;
/// This is more than the largest segment and all margins, so with it free no segment need be looked at.
pub const AMPLE_BYTES: u64 = MAX_OBJECT_BYTES + BATCH_BYTES + 2 * SEGMENT_BYTES;
/// A smaller body holds no page. Such ones are refused last, since a fleet can delete nothing without
/// renewing its leases and writing tombstones.
pub const PAGELESS_BYTES: u64 = 4096;
