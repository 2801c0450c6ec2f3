//! The limits of `roost fsck`.

/// How many logs, or other objects, are checked at once.
pub const CONCURRENCY: usize = 48;
/// How often the check of a log starts again because its owner has committed meanwhile.
pub const MAX_ATTEMPTS: usize = 8;
/// How many of the things that need a lost data key are named.
pub const MAX_NAMES_SHOWN: usize = 20;
