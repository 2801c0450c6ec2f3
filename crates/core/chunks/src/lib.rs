//! Memory and disks as 4 KiB chunks, named by BLAKE3, kept in the bucket and cached on the host.
//!
//! ```text
//! Manifest ─► layers of the page map ─► chunks        each arrow is a hash, checked when read
//!    │           (trees of chunks)
//!    └─► the packs that hold all these, and the ranges of them that a wake needs
//! ```
//!
//! A [`Space`] is an array of pages: a [`Manifest`], and the writes made since. A [`Draft`] turns
//! those writes into the bytes of one bucket object and a new manifest, and compacts as it goes.
//! The [`Cache`] only saves bucket reads: it may lose or garble anything at any time.

mod cache;
mod commit;
mod error;
mod fetch;
mod frames;
mod hash;
mod manifest;
mod map;
mod pack;
mod pages;
pub mod prefetch;
mod read_back;
mod references;
mod space;
mod tuning;
mod verify;

pub use cache::{Cache, CacheConfig, CachePin, MemoryMedium};
pub use commit::{Added, Draft, Staged};
pub use error::{DraftError, ReadError};
pub use fetch::{Chunks, PackHomes, PackRead};
pub use hash::{Hash, hash_pages};
pub use manifest::Manifest;
pub use map::KeptMap;
pub use pack::PackId;
pub use pages::{PageRun, PageSet, runs_of};
pub use read_back::{InUse, ReadBack};
pub use space::{Frozen, Space};
pub use tuning::DEFAULT_CACHE_KEEP;
pub use verify::{PackUse, Problem, Verification, verify, verify_pages};

/// The bytes of a page, and so of a chunk.
type Page = [u8; roost_types::PAGE_BYTES];

const ZERO_PAGE: Page = [0; roost_types::PAGE_BYTES];
