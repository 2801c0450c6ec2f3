//! The durations and limits of this crate.

use std::time::Duration;

use roost_types::PAGES_PER_MIB;

/// The size of the temporary chunk cache, from which the new image boots.
pub const CACHE_BYTES: u64 = 2 << 30;
/// A commit is made whenever this many pages are held in memory.
pub const COMMIT_AT_PAGES: usize = 512 * PAGES_PER_MIB as usize;
/// How much of the root filesystem is read at a time.
pub const READ_BYTES: u64 = 1 << 20;
/// How often the image is woken before it is saved. A page that two wakes use joins the working
/// set.
pub const WARM_UP_WAKES: usize = 2;
/// How long the new image's agent is given to run a command.
pub const COMMAND_TIMEOUT: Duration = Duration::from_secs(60);
/// How many of a failed program's last lines are shown.
pub const ERROR_LINES: usize = 3;

/// The longest header of one member of an archive.
pub const MAX_TAR_HEADER_BYTES: u64 = 16 << 20;
/// How much the extended attributes of all an archive's files may take, with their paths.
pub const MAX_ATTRIBUTE_BYTES: usize = 256 << 20;
