//! The tunables of exports and imports.

use std::time::Duration;

use roost_store::Class;

/// This process has a limiter of its own, and nothing else in it competes for the bucket.
pub const CLASS: Class = Class::Waiting;
/// How many machines, volumes and images are copied at once.
pub const ITEMS_AT_ONCE: usize = 8;
/// How many packs of each are in memory and in flight. Most have at most 8 MiB.
pub const PACKS_AT_ONCE: usize = 8;
/// How many times an export reads a log again, because packs were collected before it had copied
/// them. Each round copies only what was committed during the one before.
pub const MAX_ROUNDS: usize = 50;
/// How often an item is tried while a bucket fails. Each call within an attempt has retries too.
pub const ATTEMPTS: usize = 3;
/// For how long an import repeats one write to a log.
pub const CLAIM_TIMEOUT: Duration = Duration::from_secs(120);
/// A deleted name keeps a few entries for ever, which are smaller than this. An export does not read
/// a log that has nothing larger, unless the index has it.
pub const MAX_TOMBSTONE_BYTES: u64 = 128;
/// How far an imported machine's epoch is above its export's, besides one for each second of the export's age.
/// Its original may have gone on to later epochs, and no client may take a new epoch for one of those.
pub const EPOCH_GAP: u64 = 1_000_000;
/// Epochs must stay within the 32 bits that a life has for them, so no gap reaches past this.
pub const LAST_EPOCH_OF_A_GAP: u64 = 1 << 31;
/// How many times an export lists the fleet, while machines are deleted before their turn.
pub const MAX_LISTINGS: usize = 8;
