//! The process's limit on file descriptors, and the share of them that clients may take.

use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};

use crate::tuning::{EXPECTED_DESCRIPTORS, MAX_CLIENT_CONNECTIONS};

/// How many connections clients may have open, if the process may have so many `descriptors`. Each
/// connection may need one more to reach its guest. The rest are for peers, guests and the bucket.
pub fn max_client_connections(descriptors: u64) -> usize {
    (descriptors / 8 * 3).clamp(1, MAX_CLIENT_CONNECTIONS) as usize
}

/// Grows the table of descriptors before there are threads. The kernel doubles it when it is full,
/// which stalls every thread that opens anything for some 20 ms, just when many requests arrive.
pub fn grow_descriptor_table() {
    let highest = EXPECTED_DESCRIPTORS.min(raise_descriptor_limit()).saturating_sub(1);
    // If this fails, the table grows on demand.
    drop(rustix::io::fcntl_dupfd_cloexec(std::io::stderr(), highest as i32));
}

/// Raises the limit on open files as far as is allowed, and returns it.
pub fn raise_descriptor_limit() -> u64 {
    let Rlimit { maximum, .. } = getrlimit(Resource::Nofile);
    if let Err(error) = setrlimit(Resource::Nofile, Rlimit { current: maximum, maximum }) {
        tracing::warn!(%error, "cannot raise the limit on open files");
    }
    getrlimit(Resource::Nofile).current.unwrap_or(u64::MAX)
}
