//! The allocator, chosen for how much it gives back after a surge: see
//! `journal/decisions/memory.md`.

#![allow(unsafe_code)]

#[global_allocator]
static ALLOCATOR: tikv_jemallocator::Jemalloc = tikv_jemallocator::Jemalloc;

/// Each arena keeps free memory of its own, and huge pages would swell a host. There is no
/// background thread, because this binary is also the jailer, which must have only one. A block past the
/// `oversize_threshold` is new memory each time, so that is above the longest read of a pack.
// SAFETY: jemalloc reads this symbol as a pointer to a C string, which it is.
#[unsafe(export_name = "_rjem_malloc_conf")]
static OPTIONS: &[u8; 68] =
    b"narenas:2,dirty_decay_ms:1000,oversize_threshold:16777216,thp:never\0";
