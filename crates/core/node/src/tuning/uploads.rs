//! Tunables of uploads. `docs/internals/uploads.md` derives the promise from them.

use std::time::Duration;

use roost_types::PAGES_PER_MIB;
use roost_types::tuning::is_shorter;

use super::machine::{FLUSH_LATE_AFTER, MAX_RECOVERY_AGE};

const MIB: usize = PAGES_PER_MIB as usize;

// What has landed.

/// A step may be as large as what its class has landed in this time.
pub const STEP_TIME: Duration = Duration::from_secs(1);
/// Root disks may hold as much as the whole host has landed in this time.
pub const BUDGET_TIME: Duration = Duration::from_secs(2);
/// Both times are longer by this many calls to an idle bucket, or no step to a distant one would
/// ever grow. A step is two calls in a row.
pub const CALLS_ALLOWED_FOR: u32 = 4;
/// No call counts for more than this.
pub const MAX_CALL_TIME: Duration = Duration::from_secs(4);
/// What lands within this time is added up as one.
pub const LANDED_SLOT: Duration = Duration::from_millis(50);
/// How often the limits are worked out again, while they could hold something up.
pub const REVIEW_INTERVAL: Duration = Duration::from_millis(250);

// Turns.

/// An entry with no more pages than this needs no turn.
pub const FREE_PAGES: usize = 4;
/// A running guest's save of no more than this need not wait for the steps in flight. With its record it
/// is a small upload, which the bucket's limiter does not queue behind their packs either.
pub const TINY_SAVE_PAGES: usize = 3 * MIB / 8;
/// A step may always have this many pages.
pub const MIN_STEP_PAGES: usize = MIB;
/// It may have this many unless the link has been seen to be short of room.
pub const USUAL_STEP_PAGES: usize = 8 * MIB;
pub const MAX_STEP_PAGES: usize = 128 * MIB;
/// In the queue for turns, a save stands as if it had come this much later for each page that it has
/// left. So small saves pass large ones, but not for ever.
pub const HANDICAP_PER_PAGE: Duration = Duration::from_millis(4);

// The budget of root disks.

/// The least and the most that a host's root disks may hold that is not uploaded.
pub const MIN_BUDGET_PAGES: usize = 8 * MIB;
pub const MAX_BUDGET_PAGES: usize = 256 * MIB;
/// The most that one of them may hold, so that it lands in time even if the link falls to the narrowest.
pub const MAX_DISK_PAGES: usize = 48 * MIB;
/// A larger write is let in piece by piece.
pub const WRITE_PIECE_PAGES: usize = MIB;
/// A disk that holds no more than this is quiet. It does not queue behind its busy neighbours, and
/// quiet disks may together go over the budget by the reserve.
pub const QUIET_DISK_PAGES: usize = MIB / 4;
pub const QUIET_RESERVE_PAGES: usize = 2 * MIB;
/// A disk that has not uploaded this long after it was asked to, though the link has room, is stuck.
/// Its neighbours then stop waiting for it.
pub const DISK_STUCK_AFTER: Duration = Duration::from_secs(5);
/// For how long a link that was full is taken to carry no more than it did then, should the bucket fail.
pub const FULL_LINK_LASTS: Duration = Duration::from_secs(60);

// Copying ahead of a move.

/// A guest may always be stopped with this much left to upload.
pub const MIN_LAST_COPY_PAGES: usize = MIB / 4;
/// It is stopped after a round that has had all its changes, and has landed within this time.
pub const QUICK_ROUND: Duration = Duration::from_secs(1);

/// The narrowest link over which flushes are promised to be a minute apart.
const FLOOR_PAGES_PER_S: usize = 2 * MIB;

// A disk that is due waits for one step of memory, which gets at least a ninth of the link, and for
// the other disks, which get four ninths. Two classes of memory share that ninth, each with a tiny
// save beside its step.
const _: () = {
    let memory = 2 * (MIN_STEP_PAGES + TINY_SAVE_PAGES);
    let pages = 9 * memory + 9 * (MIN_BUDGET_PAGES + QUIET_RESERVE_PAGES) / 4;
    let wait = Duration::from_secs(pages.div_ceil(FLOOR_PAGES_PER_S) as u64);
    assert!(is_shorter(FLUSH_LATE_AFTER.saturating_add(wait), MAX_RECOVERY_AGE));
};
// A disk that is alone on the link lands in time, however wide that was until the disk fell due.
const _: () = {
    let upload = Duration::from_secs(MAX_DISK_PAGES.div_ceil(FLOOR_PAGES_PER_S) as u64);
    assert!(is_shorter(FLUSH_LATE_AFTER.saturating_add(upload), MAX_RECOVERY_AGE));
};
const _: () = assert!(2 * WRITE_PIECE_PAGES <= MIN_BUDGET_PAGES);
