//! The durations and limits of this crate.

use std::time::Duration;

use roost_node::Quota;
use roost_types::tuning::is_shorter;
use roost_types::{PAGES_PER_MIB, Shape};

/// The size of the temporary chunk cache, from which the new image boots.
pub const CACHE_BYTES: u64 = 2 << 30;
/// A commit is made whenever this many pages are held in memory. At twice as many, a guest waits.
pub const COMMIT_AT_PAGES: usize = 64 * PAGES_PER_MIB as usize;
/// How much of the root filesystem is read at a time.
pub const READ_BYTES: u64 = 1 << 20;
/// How often the image is woken before it is saved. A page that two wakes use joins the working
/// set.
pub const WARM_UP_WAKES: u8 = 2;
/// How long the new image's agent is given to run a command, which waits for its `/etc/rc.ready`.
pub const COMMAND_TIMEOUT: Duration = Duration::from_secs(300);
/// How long a saved guest that is to be built on may go on with what it was doing.
pub const MAX_WAIT_FOR_QUIET: Duration = Duration::from_secs(5);
/// It is done once it uses no more CPU time than this in one interval.
pub const QUIET_CPU_TIME: Duration = Duration::from_millis(30);
pub const QUIET_INTERVAL: Duration = Duration::from_millis(500);
/// A guest that has waited this long for its disk may be late through no fault of its own.
pub const DISK_STALL: Duration = Duration::from_secs(2);
/// How often a guest is started, if the bucket or a shortage keeps getting in the way.
pub const START_ATTEMPTS: u32 = 5;
/// How long a guest is given to write its cache out.
pub const SYNC_TIMEOUT: Duration = Duration::from_secs(600);
/// The usual sizes of the image `code-interpreter-v1`, whose libraries need more than others have.
pub const INTERPRETER_MEMORY_MIB: u32 = 1024;
pub const INTERPRETER_DISK_MIB: u32 = 4096;
/// How many of a failed program's last lines are shown.
pub const ERROR_LINES: usize = 3;

/// About how many files and directories an archive may unpack to.
pub const MAX_ARCHIVE_NAMES: usize = 4_000_000;
/// How much the extended attributes of all an archive's files may take, with their paths.
pub const MAX_ATTRIBUTE_BYTES: usize = 256 << 20;

/// A container image's archive, and all its layers together, may each unpack to this many times the
/// disk's size. It is more than one since layers replace files, and an archive has other platforms.
pub const UNPACKED_DISKS: u64 = 4;
/// How many files an image's archive may have. These are layers and manifests, not the image's own.
pub const MAX_ARCHIVE_MEMBERS: usize = 10_000;
/// The longest manifest, configuration or list of accounts in an image. Registries take 4 MiB.
pub const MAX_TEXT_BYTES: u64 = 4 << 20;
/// The longest path in an image, which is Linux's limit.
pub const MAX_IMAGE_PATH_BYTES: usize = 4095;
/// How many symbolic links a path may lead through, which is Linux's limit.
pub const MAX_LINKS_FOLLOWED: usize = 40;
/// How much memory the names and attributes in all an image's layers may take: a million files.
pub const MAX_TREE_BYTES: usize = 384 << 20;

// Sizes.

/// The sizes of an image that asks for none.
pub const DEFAULT_SHAPE: Shape = Shape { memory_mib: 256, disk_mib: 2048, cpus: 1 };
/// A host gives a larger image a disk of this many times what was downloaded or uploaded.
pub const DISK_PER_SOURCE: u64 = 4;
/// A build that has steps gets this much disk for what they add. Unused disk costs nothing.
pub const ROOM_FOR_STEPS_MIB: u32 = 8192;
/// Steps run with at least this much memory, since package managers need more than small machines have.
pub const MIN_STEPS_MEMORY_MIB: u32 = 1024;
/// The most that a host downloads for one image, or takes in one upload.
pub const MAX_SOURCE_BYTES: u64 = 32 << 30;
/// A build fails rather than leave less than this free on its host's disk, which it looks at so often.
pub const SPARE_DISK_BYTES: u64 = 1 << 30;
pub const DISK_CHECK_INTERVAL: Duration = Duration::from_millis(20);

// Registries.

/// Docker allows 127.
pub const MAX_LAYERS: usize = 512;
pub const LAYERS_AT_ONCE: usize = 3;
pub const CONNECT_TIMEOUT: Duration = Duration::from_secs(10);
/// For how long a server may send nothing.
pub const STALL_TIMEOUT: Duration = Duration::from_secs(20);
/// How long it may take to log in and find a manifest. A download has this long too, and a second more
/// for each so many bytes.
pub const MANIFEST_TIMEOUT: Duration = Duration::from_secs(45);
pub const SLOWEST_DOWNLOAD_BYTES_PER_S: u64 = 32 << 10;
/// The longest answer that holds a token or an error.
pub const MAX_SHORT_ANSWER_BYTES: u64 = 256 << 10;
/// How often a call to a busy registry, or one that was cut, is tried. Each pause is twice the last.
pub const PULL_ATTEMPTS: u32 = 4;
pub const FIRST_PULL_PAUSE: Duration = Duration::from_millis(500);
/// If a registry asks for a longer pause than this, the pull fails at once.
pub const LONGEST_PULL_PAUSE: Duration = Duration::from_secs(12);
pub const TUNNEL_BUFFER_BYTES: usize = 128 << 10;
/// How many of an image's largest layers are looked for in other images.
pub const LAYERS_LOOKED_FOR: usize = 16;
/// An image that has this many above it lends no chunks, so that an image which is replaced every
/// day does not keep an ever longer chain of tombstones.
pub const MAX_DONORS_ANCESTORS: u32 = 96;

// Recipes.

/// The longest call that has a Dockerfile or a template's steps.
pub const MAX_RECIPE_BYTES: usize = 1 << 20;
/// What a recipe may come to, once as it is read and once as it is built, with every copy counted.
pub const RECIPE_BUDGET_BYTES: usize = 8 * MAX_RECIPE_BYTES;
/// Each word, variable and step counts as this much besides its text.
pub const RECIPE_ITEM_BYTES: usize = 64;
/// So many comparisons of a pattern's character with a value's count as one byte.
pub const COMPARISONS_PER_BYTE: usize = 4;
pub const MAX_STEPS: usize = 1000;
/// How many tags one build may have, and how long a template's name or a tag may be.
pub const MAX_TITLES: usize = 32;
pub const MAX_TITLE_BYTES: usize = 200;
/// How much an image's `ENV` and `CMD` may take in a build. Linux allows one argument 128 KiB.
pub const MAX_SETTINGS_BYTES: usize = 120_000;
pub const MAX_WORD_DEPTH: usize = 16;
/// The longest value or pattern in the likes of `${name%pattern}`.
pub const MAX_MATCHED_BYTES: usize = 1024;
/// These three are E2B's, but that it checks only every 2 s.
pub const READY_CHECK_INTERVAL: Duration = Duration::from_millis(500);
pub const READY_TIMEOUT: Duration = Duration::from_secs(600);
pub const UNCHECKED_START_TIME: Duration = Duration::from_secs(20);

// A host's builds.

/// By project, of which the operator counts as one. Past four, only a project that has none gets a turn.
pub const RUNNING_BUILDS: Quota = Quota { total: 8, each: 4, each_when_crowded: 1 };
/// How many may be running or waiting to.
pub const ACCEPTED_BUILDS: Quota = Quota { total: 256, each: 128, each_when_crowded: 16 };
pub const BUILD_TIMEOUT: Duration = Duration::from_secs(6 * 3600);
/// How often a build's record is written: while its log grows, and while it does not.
pub const LOG_INTERVAL: Duration = Duration::from_secs(1);
pub const HEARTBEAT_INTERVAL: Duration = Duration::from_secs(3);
/// How many of those writes may await their answers.
pub const HEARTBEATS_AT_ONCE: usize = 8;
/// A build has lost its host if its record has not been written for this long, though it could be.
pub const SILENCE_LIMIT: Duration = Duration::from_secs(20);
/// After this much of that, another host begins to watch. If the build is naming its image, that host
/// takes over at once, since clients may be waiting and two hosts can safely do that side by side.
pub const SUSPECT_AFTER: Duration = Duration::from_secs(6);
/// If a watcher's look at a record takes this long, the build's host may not be getting through either.
pub const SLOW_LOOK: Duration = Duration::from_secs(5);
/// How many builds may have a bid for one name, and for how long. The earliest lose theirs.
pub const MAX_BIDS: usize = 1000;
pub const KEEP_BIDS_FOR: Duration = KEEP_RECORDS_FOR.saturating_mul(2);
/// A cached step that has this many users forgets those that have ended.
pub const TRIM_USERS_AT: usize = 32;
/// For how long a command tries a bucket that fails. A host tries for as long as a build may last.
pub const RETRY_FOR: Duration = Duration::from_secs(120);
pub const UPDATE_ATTEMPTS: usize = 5;
pub const READS_AT_ONCE: usize = 16;
pub const MAX_LINE_BYTES: usize = 2000;
/// How much of its commands' output a build's log keeps.
pub const MAX_LOG_BYTES: usize = 4 << 20;
pub const MAX_LOG_LINES: usize = 50_000;

// Uploads.

pub const PART_BYTES: usize = 4 << 20;
pub const PARTS_AT_ONCE: usize = 4;
/// How long a client may take to send one part.
pub const UPLOAD_PART_TIMEOUT: Duration = Duration::from_secs(120);

// What is kept.

pub const SWEEP_INTERVAL: Duration = Duration::from_secs(10 * 60);
/// This is for builds' records, their logs, and uploads.
pub const KEEP_RECORDS_FOR: Duration = Duration::from_secs(24 * 3600);
/// A scope's cache drops the steps that were used least recently, to keep within these.
pub const KEEP_STEPS_FOR: Duration = Duration::from_secs(7 * 24 * 3600);
pub const MAX_CACHED_STEPS: usize = 2000;
pub const MAX_CACHED_BYTES: u64 = 100 << 30;

const _: () = assert!(is_shorter(HEARTBEAT_INTERVAL.saturating_mul(5), SILENCE_LIMIT));
// Writes that hang never hold the next one up.
const _: () = assert!(is_shorter(
    SILENCE_LIMIT,
    HEARTBEAT_INTERVAL.saturating_mul(HEARTBEATS_AT_ONCE as u32)
));
// An upload that is said to be there must last for a whole build.
const _: () = assert!(is_shorter(BUILD_TIMEOUT.saturating_mul(2), KEEP_RECORDS_FOR));
const _: () = assert!(is_shorter(SWEEP_INTERVAL, roost_fence::tuning::LONGEST_MOVE_OF_A_NAME));
// A registry that stays busy is said to be so, and not to have stalled.
const _: () =
    assert!(is_shorter(LONGEST_PULL_PAUSE.saturating_mul(PULL_ATTEMPTS - 1), MANIFEST_TIMEOUT));
