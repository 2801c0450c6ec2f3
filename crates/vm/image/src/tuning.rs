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
